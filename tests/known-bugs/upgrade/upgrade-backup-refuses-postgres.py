#!/usr/bin/env python3
"""UG1, BK1: the backup command of the upgrade's step 2 saves the storefront of 0.4.0.

The storefront of 0.4.0 runs on PostgreSQL, and the operator runs `NEW/blindcast storefront-backup`, as CHANGELOG.md prints it.
--control: it runs on SQLite. BLINDCAST_0_4_0_DIR is a built checkout of 0.4.0.
"""
from upgrade_support import *


def check_promise(cluster):
    add_storefront(cluster, uses_postgres=not IS_CONTROL)
    Viewer(cluster).buy_offer(publish_film(cluster, "--offer", "film=4") + ":film")
    reply = cluster.run("storefront-backup", "--data-dir", cluster.storefront.directory,
                        "--output", cluster.directory / "storefront.backup", binary=BINARY)
    return reply["ok"], f"storefront-backup: {reply}"


run_scenario(check_promise, router_count=1, archive_count=0, binary=PREVIOUS_BINARY)
