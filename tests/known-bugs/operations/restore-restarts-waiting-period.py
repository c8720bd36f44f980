#!/usr/bin/env python3
"""SF25, BK7: restoring a fresh backup must leave a started rental's end as it was, apart from the downtime.

A viewer pays, and opens the player 5 s later. The operator stops the storefront just then, backs it up, and restores that backup
as the manual says. With --control, the storefront is stopped 5 s after the player has opened.
"""
import shutil
import signal
import time

from money_harness import Viewer
from recovery_harness import IS_CONTROL, require, run_scenario
from storefront_support import add_storefront, create_film, start_storefront

MAX_DOWNTIME_S = 120


def run_test(cluster):
    storefront = add_storefront(cluster)
    title, backup_path = cluster.check("upload", create_film(cluster))["title_id"], cluster.directory / "storefront.backup"
    cluster.check("publish", title, "--offer", "film=3.50")
    viewer = Viewer(cluster)
    viewer.buy_offer(f"{title}:film")
    time.sleep(5)
    access = viewer.get_access(title)
    require(access["link"], "the purchase gives no link")
    time.sleep(5 * IS_CONTROL)
    storefront.stop(signal.SIGTERM)
    cluster.check("storefront-backup", "--data-dir", storefront.directory, "--output", backup_path)
    for path in storefront.directory.glob("storefront.sqlite*"):
        path.unlink()
    shutil.copy(backup_path, storefront.directory / "storefront.sqlite")
    start_storefront(storefront)
    time.sleep(3)
    change_s = viewer.get_access(title)["expires_at"] - access["expires_at"]
    return 0 <= change_s <= MAX_DOWNTIME_S, f"the restore has moved the rental's end by {change_s} s ({change_s / 86400:.1f} days)"


run_scenario(run_test, router_count=1)
