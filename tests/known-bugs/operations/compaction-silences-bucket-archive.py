#!/usr/bin/env python3
"""AR7, MO3: a bucket archive that answers every request must confirm commands within 4 s, and must not count as offline.

The archive replaces its log segments by a snapshot after 256 commands. Each request to the bucket takes 80 ms. With
--control, the same number of commands runs at that latency, but before the 256th.
"""
import time

from loopback_bucket import Bucket, add_bucket_archive
from recovery_harness import IS_CONTROL, log_step, run_scenario


def run_test(cluster):
    bucket = Bucket(cluster.directory)
    add_bucket_archive(cluster, bucket)
    for index in range(20 if IS_CONTROL else 235):
        cluster.check("member", "add", cluster.owner_key, "--name", f"earlier {index}")
    bucket.hook = lambda request: time.sleep(0.08)
    pending_count, was_offline = 0, False
    for index in range(40):
        if cluster.check("member", "add", cluster.owner_key, "--name", f"later {index}")["is_archive_pending"]:
            pending_count += 1
            was_offline |= cluster.check("archives", "list")["archives"][0]["is_known_offline"]
            log_step(f"command {index} is not confirmed by the archive; it has been listed as offline: {was_offline}")
    return pending_count == 0, f"{pending_count} of 40 commands warned of a restore; the archive was listed as offline: {was_offline}"


run_scenario(run_test, archive_count=0)
