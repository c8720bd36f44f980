#!/usr/bin/env python3
"""SF31, SF17: a payment counts in its own month, and never changes the statement of one that has ended.

The month ends, and its statement is printed. While the storefront's machine reboots, a viewer pays 10.00. The storefront
starts with its clock an hour behind, and 5 s later with the correct clock. Stripe then repeats the event.
--control: the clock is correct at both starts.
"""

from month_harness import *

END_S = get_next_month_start_s()


def check_promise(cluster):
    stripe, title = cluster.stripe, cluster.upload_film(chapter_s=1)
    ended_month, current_month = format_month(END_S - 1), format_month(END_S)
    cluster.run_command("publish", title, "--offer", "film=10")
    sleep_until(END_S + 2)
    before = wait_for_net(cluster, ended_month)
    require(before == 0, f"the statement of {ended_month} has {before} before any payment")
    session = Viewer(cluster).open_payment_page(f"{title}:film")
    cluster.stop_storefront()
    stripe.submit_payment(session)
    event = stripe.create_event("checkout.session.completed", session)
    cluster.start_instance(0, environment=create_clock_environment(get_clock_offset_s() - (0 if IS_CONTROL else 3600)))
    time.sleep(5)
    cluster.stop_storefront()
    cluster.start_storefront()
    require(stripe.deliver_event(event) == 204, "the event was refused")
    after, current = wait_for_net(cluster, ended_month), wait_for_net(cluster, current_month)
    return (after, current) == (0, 10), (
        f"10.00 was paid in {current_month}, whose statement has {current}; that of {ended_month} went from {before} to {after}")


run_before_month_end(check_promise, 12)
