#!/usr/bin/env python3
"""SF14, SF15, CO5: events may arrive in any order, and the statement adds up to what viewers paid.

With another provider, a pass of two films costs 10.00, and one film is deleted. The adapter returns the due 5.00 and
sends `payment.refunded` for `ORDER-N`. The operator then returns 2.00 more. The two events arrive in reverse order.
--control: they arrive in order.
"""

from month_harness import *


def check_promise(cluster):
    month, titles = format_month(time.time()), [cluster.upload_film(chapter_s=1) for _ in range(2)]
    for title in titles:
        cluster.run_command("publish", title, "--offer", "film=10", "--collections", "Season")
    pass_id = cluster.propose_pass(titles[0], "Season", "10", time.time(), time.time() + 86_400)
    order = Viewer(cluster).buy_offer(f"pass:{pass_id}")["order"]
    cluster.run_command("delete", titles[1], "--force")
    due = wait_until(lambda: cluster.get_statement(month)["due_refunds"], 30, 1)
    require(due and due[0]["price"].startswith("5.00"), f"the due refunds are {due}")
    events = [(due[0]["order"], {}), (order, {"amount": "2.00", "currency": "EUR"})]
    for order_id, fields in events if IS_CONTROL else reversed(events):
        require(send_payment_event("refunded", order_id, **fields) == 204, "an event was refused")
        time.sleep(1.5)
    net = wait_for_net(cluster, month)
    return net == 3, f"the cooperative has kept 3.00, and the statement pays out {net}"


run_test(check_promise, has_stripe=False)
