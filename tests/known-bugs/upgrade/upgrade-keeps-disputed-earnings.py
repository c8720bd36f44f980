#!/usr/bin/env python3
"""SF30, SF17: after the first start's reconciliation, a lost dispute is not in the member's earnings.

Under 0.4.0, a payment of 10.00 is disputed and the dispute is lost. The storefront is upgraded two hours later, in the
same month, and Stripe still lists the dispute and its events.
--control: the upgrade follows at once. BLINDCAST_0_4_0_DIR is a built checkout of 0.4.0.
"""
from dispute_mock import enable_disputes, lose_dispute
from upgrade_support import *

read_real_time = time.time
DELAY_S = 0 if IS_CONTROL else 7200


def set_clock_offset(cluster, offset_s):
    """Restarts the storefront. Only that and the Stripe mock have the shifted clock."""
    cluster.storefront.stop(signal.SIGTERM)
    cluster.storefront.set_clock_offset(offset_s)
    time.time = lambda: read_real_time() + offset_s
    start_storefront(cluster.storefront)


def check_promise(cluster):
    require(time.gmtime(time.time() + DELAY_S + 300)[1] == time.gmtime()[1], "the month ends within this test")
    add_storefront(cluster)
    enable_disputes(cluster.stripe)
    title, viewer = publish_film(cluster, "--offer", "film=10"), Viewer(cluster)
    statuses = lose_dispute(cluster.stripe, viewer.buy_offer(f"{title}:film"))
    # The restart stands for the hourly reconciliation of 0.4.0.
    set_clock_offset(cluster, DELAY_S)
    time.sleep(5)
    upgrade_storefront(cluster)
    upgrade_nodes(cluster)
    time.sleep(15)
    net, has_link = get_statement(cluster)["rows"][-1]["net"], bool(viewer.get_access(title)["link"])
    return net == "0.00", f"0.4.0 answered the events with {statuses}; the member's net is {net}; the viewer gets a link: {has_link}"


run_scenario(check_promise, router_count=1, archive_count=0, binary=PREVIOUS_BINARY)
