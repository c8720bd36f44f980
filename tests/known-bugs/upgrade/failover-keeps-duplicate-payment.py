#!/usr/bin/env python3
"""A second payment for something that the viewer has rented is due a refund, also after a failover that has lost nothing.

With another provider, a viewer opens a chapter's payment page, and PostgreSQL fails over. The viewer rents the whole film, and then
pays on the first page. --control: no failover.
"""
from failover_support import *


def check_promise(cluster, title, primary, standby):
    cluster.run_command("publish", title, "--offer", "chapters=2")
    viewer = Viewer(cluster)
    page = viewer.open_payment_page(f"{title}:chapter:1")
    time.sleep(3)
    if not IS_CONTROL:
        primary.kill_server()
        standby.promote_standby()
        require(wait_for_health(), "no failover")
    time.sleep(8)
    viewer.buy_offer(f"{title}:film")
    time.sleep(3)
    require(send_payment_event("succeeded", page["order"], amount=page["amount"], currency=page["currency"]) == 204, "event refused")
    reply = cluster.run_command("rentals", title)
    return bool(reply["due_refunds"]), f"due: {reply['due_refunds']}; {len(reply['rentals'])} rentals"


run_with_servers(check_promise, has_stripe=False)
