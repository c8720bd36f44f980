#!/usr/bin/env python3
"""storefront-instances.md: an instance that cannot tell uses a former primary only "until the later term answers", or answers 503.

Under 0.4.0, a viewer pays after a failover. All machines reboot for the upgrade, and the former primary answers first.
--control: the promoted server answers first, and the former primary stays down. BLINDCAST_PREVIOUS_DIR is a built checkout of 0.4.0.
"""
from failover_support import *


def check_promise(cluster, title, primary, standby):
    primary.kill_server()
    standby.promote_standby()
    require(wait_for_health(), "no failover")
    viewer = buy_film(cluster, title)
    time.sleep(7)
    cluster.stop_storefront()
    standby.kill_server()
    restart_server(standby if IS_CONTROL else primary)
    upgrade_release(cluster)
    wait_for_health(8)
    if not IS_CONTROL:
        restart_server(standby)
    has_link, health = bool(wait_until(lambda: viewer.get_access(title)["link"], 15)), get_health()
    return has_link or health[0] == 503, f"the buyer gets a link: {has_link}; /healthz: {health}"


use_previous_release()
run_with_servers(check_promise, has_stripe=False)
