#!/usr/bin/env python3
"""UG1, SF10: a rental that ran when its title was taken down is refunded if the title is then deleted.

Under 0.4.0, a played rental's title is taken down, so its refund is due. The rental's period ends between steps 3 and 4 of
the upgrade, while the new storefront cannot talk to the routers. The operator then deletes the title.
--control: the period ends just after step 4. BLINDCAST_0_4_0_DIR is a built checkout of 0.4.0.
"""
from upgrade_support import *

PERIOD_S = 60


def check_promise(cluster):
    add_storefront(cluster)
    title, viewer = publish_film(cluster, "--offer", "film=4", "--rental-period", f"{PERIOD_S}s"), Viewer(cluster)
    session = viewer.buy_offer(f"{title}:film")
    require(viewer.get_access(title)["link"], "the rental has no link")
    end_s = time.time() + PERIOD_S
    # 0.4.0 checks the title every 6 s, and a rental counts as played only if a check has followed its start.
    time.sleep(14)
    cluster.check("catalog", "takedown", title)
    require(wait_until(lambda: get_statement(cluster)["due_refunds"], 15), "0.4.0 lists no due refund")
    upgrade_storefront(cluster)
    if not IS_CONTROL:
        money_harness.sleep_until(end_s + 3)
    upgrade_nodes(cluster)
    money_harness.sleep_until(end_s + 15)
    cluster.check("catalog", "delete", title)
    refunded = wait_until(lambda: cluster.stripe.sum_refunds(session), 40) or 0
    return refunded == 400, (f"{refunded} of 400 are refunded; due: {get_statement(cluster)['due_refunds']}; "
                             f"the viewer's link: {viewer.get_access(title)['link']}")


run_scenario(check_promise, router_count=1, archive_count=0, binary=PREVIOUS_BINARY)
