#!/usr/bin/env python3
"""SF14, SF31: events may repeat in any order, and none changes an ended month's statement.

With another provider, an order of 10.00 gets a payment of 3.00 with its `payment` ID, and the operator refunds that.
The month ends, and the provider repeats the payment's event.
--control: the event has no `payment` ID.
"""

from month_harness import *

END_S = get_next_month_start_s()


def check_promise(cluster):
    title, months = cluster.upload_film(chapter_s=1), (format_month(END_S - 1), format_month(END_S))
    cluster.run_command("publish", title, "--offer", "film=10")
    order = Viewer(cluster).open_payment_page(f"{title}:film")["order"]
    fields = {"amount": "3.00", "currency": "EUR", **({} if IS_CONTROL else {"payment": "tr_1"})}
    require(send_payment_event("succeeded", order, **fields) == 204, "the payment's event was refused")
    require(send_payment_event("refunded", order, amount="3.00", currency="EUR") == 204, "the refund's event was refused")
    require(time.time() < END_S, "the month ended too early")
    sleep_until(END_S + 2)
    before = [wait_for_net(cluster, month) for month in months]
    statuses = [send_payment_event("succeeded", order, **fields) for _ in range(2)]
    after = [wait_for_net(cluster, month) for month in months]
    return before == after and statuses == [204, 204], (
        f"the repetitions got {statuses}, and the net totals of {months} went from {before} to {after}")


run_before_month_end(check_promise, 25, has_stripe=False)
