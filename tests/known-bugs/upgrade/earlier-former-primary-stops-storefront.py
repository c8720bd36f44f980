#!/usr/bin/env python3
"""storefront-instances.md: if a former primary boots, "Instances stay, and mark that host".

0.4.0 sells a rental and fails over. The storefront is upgraded and sells another. The former primary then boots.
--control: the former primary has no rental. BLINDCAST_PREVIOUS_DIR is a built checkout of 0.4.0.
"""
from failover_support import *


def check_promise(cluster, title, primary, standby):
    if not IS_CONTROL:
        buy_film(cluster, title)
    time.sleep(1)
    primary.kill_server()
    standby.promote_standby()
    require(wait_for_health(), "no failover")
    upgrade_release(cluster)
    require(wait_for_health(), "no upgrade")
    viewer = wait_until(lambda: Viewer(cluster).start_checkout(f"{title}:film")[0] == 303, 30) and buy_film(cluster, title)
    require(viewer, "no sale after the upgrade")
    restart_server(primary)
    time.sleep(15)
    access, health = viewer.get_access(title), get_health()
    return bool(access["link"]) and health[0] == 200, f"the buyer gets a link: {bool(access['link'])}; /healthz: {health}"


use_previous_release()
run_with_servers(check_promise)
