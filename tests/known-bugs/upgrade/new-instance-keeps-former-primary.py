#!/usr/bin/env python3
"""An instance never returns to a former primary, and "a new instance starts with an empty" data directory.

After a failover a viewer pays. In a power failure both machines stop, and the former primary boots first. The instance starts with an
empty data directory, as a container does. The promoted server boots 5 s later. --control: it boots before the instance.
"""
from failover_support import *


def check_promise(cluster, title, primary, standby):
    primary.kill_server()
    standby.promote_standby()
    require(wait_for_health(), "no failover")
    viewer = buy_film(cluster, title)
    cluster.stop_storefront()
    standby.kill_server()
    shutil.rmtree(cluster.get_data_directory())
    restart_server(primary)
    if IS_CONTROL:
        restart_server(standby)
    cluster.start_storefront()
    if not IS_CONTROL:
        time.sleep(5)
        restart_server(standby)
    has_link = bool(wait_until(lambda: viewer.get_access(title)["link"], 40))
    return has_link, f"the buyer gets a link within 40 s: {has_link}; /healthz: {get_health()}"


run_with_servers(check_promise, has_stripe=False)
