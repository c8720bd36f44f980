#!/usr/bin/env python3
"""CO4, and storefront.md: "Only a restore can move an amount to another month or to other shares".

A viewer's first card is declined, which creates the PaymentIntent. The owner then gives a co-producer 50%.
The viewer pays with another card while the storefront restarts, and Stripe repeats the event afterwards.
--control: the storefront is running, and gets the event at once.
"""

from month_harness import *


def check_promise(cluster):
    stripe, (_, key), title = cluster.stripe, add_member(cluster, "partner"), cluster.upload_film(chapter_s=1)
    cluster.run_command("publish", title, "--offer", "film=10")
    session, declined_at = Viewer(cluster).open_payment_page(f"{title}:film"), int(time.time())
    time.sleep(2)
    cluster.run_command("co-producer", "add", title, key, "--share", "50")
    time.sleep(3)
    if not IS_CONTROL:
        cluster.stop_storefront()
    stripe.submit_payment(session)
    session["submitted_at"] = declined_at
    event = stripe.create_event("checkout.session.completed", session)
    if not IS_CONTROL:
        cluster.start_storefront()
        time.sleep(3)
    require(stripe.deliver_event(event) == 204, "the event was refused")
    month = format_month(event["created"])
    total, part = wait_for_net(cluster, month), wait_for_net(cluster, month, key)
    return (total, part) == (10, 5), f"of {total} paid after the change, the co-producer with 50% has {part}"


run_test(check_promise)
