#!/usr/bin/env python3
"""BK4: a restore must not end without the commands of an enrolled archive node that the operator has started first.

The directory archive is stopped, and a bucket archive enrolls and confirms 100 commands, an upload and a revocation. Each
request to the bucket takes 80 ms. All routers are lost. As the manual says, the operator restores, starts both archive nodes,
and 15 s later the routers. With --control, the bucket answers at once.
"""
import signal
import time

from loopback_bucket import Bucket, add_bucket_archive
from recovery_harness import IS_CONTROL, log_step, require, run_scenario, start_nodes, stop_nodes, wait_until

LATENCY_S = 0 if IS_CONTROL else 0.08


def run_test(cluster):
    first_title, backup_path = cluster.upload_file(), cluster.directory / "catalog.backup"
    cluster.check("catalog", "backup", "--output", backup_path)
    cluster.archives[0].stop(signal.SIGTERM)
    bucket = Bucket(cluster.directory)
    add_bucket_archive(cluster, bucket)
    for index in range(100):
        cluster.check("member", "add", cluster.owner_key, "--name", f"name {index}")
    second_title = cluster.upload_file()
    receipt = cluster.check("revoke", first_title["title_id"], "--link", first_title["link"])
    require(second_title["is_archived"] and not receipt["is_archive_pending"], "the bucket archive did not confirm the commands")

    cluster.remove_routers_data()
    stop_nodes(cluster.archives, signal.SIGTERM)
    bucket.hook = lambda request: time.sleep(LATENCY_S)
    cluster.restore_catalog(backup_path)
    start_nodes(cluster.archives)
    time.sleep(15)
    start_nodes(cluster.routers)
    require(wait_until(cluster.routers[0].is_ready, 60), f"/ready: {cluster.routers[0].get_readiness()}")
    log_step("the restore has ended")
    is_revoked_link_served = cluster.download_title(first_title)["ok"]
    has_title = second_title["title_id"] in cluster.list_title_ids()
    has_conflict = wait_until(cluster.has_archive_conflict, 20)
    return has_title and not is_revoked_link_served and not has_conflict, (
        f"the saved title is listed: {has_title}; the revoked link downloads: {is_revoked_link_served}; "
        f"the routers then refuse sessions: {bool(has_conflict)}")


run_scenario(run_test)
