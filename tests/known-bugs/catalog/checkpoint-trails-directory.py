#!/usr/bin/env python3
"""recovery.md, rule 5: a router that lacks the latest withdrawal that tabs remember refuses viewers.

A link is revoked, and all tabs see that. All routers are then rolled back and boot, while viewers keep downloading the revoked
link. No tab restarts, so every holder is a witness. With --control the viewers start 10 s after the routers.
"""
import time

from recovery_harness import IS_CONTROL, log_step, require, run_scenario, start_nodes, wait_until

TRIAL_COUNT = 8
VIEWER_COUNT = 6


def run_test(cluster):
    title = cluster.upload_file(20_000)
    link = title["link"]
    snapshots = cluster.snapshot_routers()
    require(cluster.download_title(title)["ok"], "the first download failed")
    time.sleep(3)
    cluster.check("revoke", title["title_id"], "--link", link)
    time.sleep(1)
    served_counts = []
    for trial in range(3 if IS_CONTROL else TRIAL_COUNT):
        cluster.roll_back_routers(snapshots)
        start_nodes(cluster.routers)
        time.sleep(10 if IS_CONTROL else 0)
        paths = [cluster.directory / f"output-{trial}-{index}" for index in range(VIEWER_COUNT)]
        viewers = []
        for path in paths:
            viewers.append(cluster.spawn("download", link, "--output", path))
            time.sleep(0.15)
        require(wait_until(lambda: all("a tab has seen" in router.get_readiness()[1] for router in cluster.routers), 30),
                f"no tab presented the revocation: {[router.get_readiness() for router in cluster.routers]}")
        time.sleep(2)
        for viewer in viewers:
            cluster.collect_reply(viewer, 0.01)
        served_counts.append(sum(path.exists() and path.read_bytes() == title["path"].read_bytes() for path in paths))
        log_step(f"trial {trial}: {served_counts[-1]} of {VIEWER_COUNT} viewers downloaded the revoked link")
    return not any(served_counts), f"complete downloads of the revoked link in each trial: {served_counts}"


run_scenario(run_test, tab_count=3, archive_count=0)
