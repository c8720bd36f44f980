#!/usr/bin/env python3
"""SF15: with another provider, refunds of equal amounts are told apart by `webhook-id`.

Half of a payment of 4.00 is refunded under 0.4.0, and the other half after the upgrade.
--control: both are refunded after the upgrade. BLINDCAST_0_4_0_DIR is a built checkout of 0.4.0.
"""
from upgrade_support import *


def check_promise(cluster):
    add_storefront(cluster, has_stripe=False)
    title, viewer = publish_film(cluster, "--offer", "film=4"), Viewer(cluster)
    order = viewer.buy_offer(f"{title}:film")["order"]
    refund_half = lambda: require(send_payment_event("refunded", order, amount="2.00", currency="EUR") == 204, "event refused")
    if not IS_CONTROL:
        refund_half()
    upgrade_storefront(cluster)
    upgrade_nodes(cluster)
    for _ in range(1 + IS_CONTROL):
        refund_half()
    net, has_link = get_statement(cluster)["rows"][-1]["net"], bool(viewer.get_access(title)["link"])
    return net == "0.00" and not has_link, f"the member's net is {net}, expected 0.00; the viewer gets a link: {has_link}"


run_scenario(check_promise, router_count=1, archive_count=0, binary=PREVIOUS_BINARY)
