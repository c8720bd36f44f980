#!/usr/bin/env python3
"""AR10: retiring a running archive that has the only copy of a pack, or has yet to list its packs, needs --force.

The tabs are closed, and the bucket archive restarts. The listing of its packs takes 25 s, as 250 pages of 1,000 objects do.
The operator runs `archives retire` meanwhile. With --control, the listing is not delayed.
"""
import signal
import time

from loopback_bucket import Bucket, add_bucket_archive
from recovery_harness import IS_CONTROL, require, run_scenario, stop_nodes, wait_until

LISTING_DURATION_S = 0 if IS_CONTROL else 25


def delay_pack_listing(request):
    if "list-type" in request.query and "start-after" not in request.query:
        time.sleep(LISTING_DURATION_S)


def run_test(cluster):
    bucket = Bucket(cluster.directory)
    archive = add_bucket_archive(cluster, bucket)
    cluster.upload_file()
    stop_nodes(cluster.tabs)
    require(wait_until(lambda: any(packs["sole_copy_count"] for packs in cluster.check("archives", "list")["packs"]), 30),
            "the archive does not have the only copy")
    key = cluster.check("archives", "list")["archives"][0]["key"]
    archive.stop(signal.SIGTERM)
    bucket.hook = delay_pack_listing
    archive.start()
    time.sleep(2)
    reply = cluster.run("archives", "retire", key)
    require(archive.is_running(), "the archive has exited")
    return not reply["ok"], f"archives retire: {reply.get('error', 'succeeds without --force')}"


run_scenario(run_test, archive_count=0)
