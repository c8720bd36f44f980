#!/usr/bin/env python3
"""SF31: no late event changes an ended month's statement.

A payment of 10.00 gets a partial refund of 2.00, and its cardholder then disputes the whole charge. The month ends and
its statement is printed. The dispute is won in the next month.
--control: there is no partial refund.
"""

from month_harness import *

END_S = get_next_month_start_s()


def check_promise(cluster):
    stripe, title = cluster.stripe, cluster.upload_film(chapter_s=1)
    ended_month, current_month = format_month(END_S - 1), format_month(END_S)
    cluster.run_command("publish", title, "--offer", "film=10")
    session = Viewer(cluster).buy_offer(f"{title}:film")
    if not IS_CONTROL:
        stripe.refund_in_dashboard(session, 200)
    time.sleep(2)
    dispute = {"id": "dp_0", "amount": 1000, "currency": session["currency"], "status": "needs_response",
               "payment_intent": session["payment_intent"], "created": int(time.time())}
    stripe.send_event("charge.dispute.created", dispute)
    require(time.time() < END_S, "the month ended before the dispute")
    sleep_until(END_S + 2)
    before = wait_for_net(cluster, ended_month)
    stripe.send_event("charge.dispute.closed", {**dispute, "status": "won"})
    after, current = wait_for_net(cluster, ended_month), wait_for_net(cluster, current_month)
    return before == after and current > 0, (
        f"the statement of {ended_month} went from {before} to {after}, and that of {current_month} has {current}")


run_before_month_end(check_promise, 30)
