#!/usr/bin/env python3
"""SF31: no late event changes the statement of a month that has ended, with another provider than Stripe too.

Two films are each paid with 10.00 and partly refunded, and the month's statement is printed. Then two events arrive:
- The first film's refund event is repeated, now with the optional `currency`.
- The second film's order gets a payment of a wrong amount, which equals its earlier refund.
--control: both refund events are repeated unchanged.
"""

from month_harness import *

END_S = get_next_month_start_s()


def check_promise(cluster):
    month, orders = format_month(END_S - 1), []
    for _ in range(2):
        title = cluster.upload_film(chapter_s=1)
        cluster.run_command("publish", title, "--offer", "film=10")
        orders.append(Viewer(cluster).buy_offer(f"{title}:film")["order"])
        require(send_payment_event("refunded", orders[-1], amount="4.00") == 204, "the refund's event was refused")
    require(time.time() < END_S, "the month ended before the refunds")
    sleep_until(END_S + 2)
    nets = [wait_for_net(cluster, month)]
    require(nets == [12], f"the first statement has {nets[0]}")
    send_payment_event("refunded", orders[0], amount="4.00", **({} if IS_CONTROL else {"currency": "EUR"}))
    nets.append(wait_for_net(cluster, month))
    if IS_CONTROL:
        send_payment_event("refunded", orders[1], amount="4.00")
    else:
        send_payment_event("succeeded", orders[1], amount="4.00", currency="EUR")
    nets.append(wait_for_net(cluster, month))
    due = [refund["price"] for refund in try_statement(cluster, month)["due_refunds"]]
    return nets == [12] * 3, (f"the net of {month} was {nets[0]} at its end, {nets[1]} after the first event and "
                              f"{nets[2]} after the second; due refunds: {due}")


run_before_month_end(check_promise, 25, has_stripe=False)
