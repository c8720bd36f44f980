#!/usr/bin/env python3
"""A copy never displaces a storefront that is running, and a confirmed purchase stays.

A standby is promoted, as in a rehearsal or by a failover manager's mistake, while the primary keeps serving. A viewer pays
at another provider, the hourly backup runs, and the storefront is restarted.
--repaired: before the restart, the operator makes the promoted server a standby again.
--control: nothing is promoted.
"""
from failover_support import *


def check_promise(cluster, title, primary, standby):
    if not IS_CONTROL:
        standby.promote_standby()
    time.sleep(7)
    viewer = buy_film(cluster, title)
    backup_count = count_backup_rentals(cluster.create_backup())
    if "--repaired" in sys.argv:
        recreate_standby(standby, primary)
    cluster.stop_storefront()
    cluster.start_storefront()
    has_link = bool(wait_until(lambda: viewer.get_access(title)["link"], 20))
    return has_link and backup_count == 1, (
        f"the backup has {backup_count} of 1 rentals; the buyer gets a link: {has_link}; /healthz: {get_health()}")


run_with_servers(check_promise, has_stripe=False)
