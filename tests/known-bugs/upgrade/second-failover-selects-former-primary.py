#!/usr/bin/env python3
"""An instance or a command uses the host that was promoted last, and never returns to a former primary.

The URL names a primary A and two standbys B and C. A dies, and B is promoted. B dies, C is promoted, and a viewer pays.
B's machine boots. The storefront then starts with the data directory of an instance that was stopped before the failovers.
--sibling: C has not followed B before B dies, so both have timeline 2. The running instance is restarted instead.
--control: B stays down.
"""
from failover_support import *

IS_SIBLING = "--sibling" in sys.argv


def check_promise(cluster, title, first, second, third):
    data, stopped_data = cluster.get_data_directory(), cluster.directory / "stopped-instance"
    shutil.copytree(data, stopped_data)
    first.kill_server()
    second.promote_standby()
    require(wait_for_health(), "no failover to B")
    if not IS_SIBLING:
        recreate_standby(third, second)
    time.sleep(3)
    second.kill_server()
    third.promote_standby()
    require(wait_for_health(), "no failover to C")
    time.sleep(4)
    viewer = buy_film(cluster, title)
    if not IS_CONTROL:
        restart_server(second)
    cluster.stop_storefront()
    if not IS_SIBLING:
        shutil.rmtree(data)
        stopped_data.rename(data)
    cluster.start_storefront()
    has_link = bool(wait_until(lambda: viewer.get_access(title)["link"], 20))
    backup_count = count_backup_rentals(cluster.create_backup())
    return has_link and backup_count == 1, (
        f"the buyer gets a link: {has_link}; the backup has {backup_count} of 1 rentals; /healthz: {get_health()}")


run_with_servers(check_promise, server_count=3, has_stripe=False)
