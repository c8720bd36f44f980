#!/usr/bin/env python3
"""BK4: a restore must not end without the commands of an enrolled archive node that the operator has started first.

The directory archive is stopped, and a bucket archive enrolls and confirms an upload and a revocation. The bucket lists an object
10 s after its PUT. All routers are lost, and the listing catches up. As the manual says, the operator restores, starts both archive
nodes, and 20 s later the routers. With --control the listings are current.
"""
import signal
import time

from loopback_bucket import Bucket, MemoryBackend, add_bucket_archive
from recovery_harness import IS_CONTROL, log_step, require, run_scenario, start_nodes, stop_nodes, wait_until

LISTING_DELAY_S = 0 if IS_CONTROL else 10


def run_test(cluster):
    first_title, backup_path = cluster.upload_file(), cluster.directory / "catalog.backup"
    cluster.check("catalog", "backup", "--output", backup_path)
    cluster.archives[0].stop(signal.SIGTERM)
    bucket, write_times = Bucket(cluster.directory), {}
    add_bucket_archive(cluster, bucket)
    second_title = cluster.upload_file()
    receipt = cluster.check("revoke", first_title["title_id"], "--link", first_title["link"])
    require(second_title["is_archived"] and not receipt["is_archive_pending"], "the bucket archive did not confirm the commands")

    def delay_listing(request):
        if request.method == "PUT":
            write_times.setdefault(request.key, time.time())
        if "list-type" in request.query:
            view = MemoryBackend()
            view.objects = {key: body for key, body in list(bucket.backend.objects.items())
                            if write_times.get(key, 0) < time.time() - LISTING_DELAY_S}
            return view.execute_request(request)

    cluster.remove_routers_data()
    stop_nodes(cluster.archives, signal.SIGTERM)
    bucket.hook = delay_listing
    cluster.restore_catalog(backup_path)
    start_nodes(cluster.archives)
    time.sleep(2 * 10)
    start_nodes(cluster.routers)
    require(wait_until(cluster.routers[0].is_ready, 60), f"/ready: {cluster.routers[0].get_readiness()}")
    log_step("the restore has ended")
    is_revoked_link_served = cluster.download_title(first_title, timeout_s=5)["ok"]
    has_conflict = wait_until(cluster.has_archive_conflict, 20)
    has_title = not has_conflict and second_title["title_id"] in cluster.list_title_ids()
    return has_title and not is_revoked_link_served, (
        f"the restored catalog has the saved title: {has_title}; the revoked link downloads: {is_revoked_link_served}; "
        f"the routers then refuse sessions: {bool(has_conflict)}")


run_scenario(run_test)
