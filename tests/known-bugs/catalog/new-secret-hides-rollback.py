#!/usr/bin/env python3
"""recovery.md, rules 5 and 6: a router that lacks the latest withdrawal that tabs remember refuses viewers, if a known secret signed it.

A link is revoked. All routers' volumes are then rolled back, and the operator also replaces cluster_secret, as after a
compromise. The rolled-back catalog has recorded the former secret, and all tabs keep running. With --control the secret stays.
"""
import secrets
import time

from recovery_harness import IS_CONTROL, require, run_scenario, start_nodes, wait_until


def run_test(cluster):
    title = cluster.upload_file()
    snapshots = cluster.snapshot_routers()
    require(cluster.download_title(title)["ok"], "the first download failed")
    time.sleep(3)
    cluster.check("revoke", title["title_id"], "--link", title["link"])
    time.sleep(1)
    cluster.roll_back_routers(snapshots)
    if not IS_CONTROL:
        cluster.secret = secrets.token_hex(32)
        for router in cluster.routers:
            router.write_config()
    start_nodes(cluster.routers)
    require(wait_until(lambda: all(router.get_readiness()[0] for router in cluster.routers), 20), "a router did not start")
    time.sleep(12)
    is_served = cluster.download_title(title, timeout_s=8)["ok"]
    return not is_served, f"the revoked link downloads: {is_served}; /ready: {[router.get_readiness()[1][:70] for router in cluster.routers]}"


run_scenario(run_test, archive_count=0)
