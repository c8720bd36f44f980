"""AR3: seeks from a bucket overtake background reads, and take under 2 s, also after one object has been damaged.

The archive reaches its bucket at 20 Mbit/s, and is the only holder of a film of 4 Mbit/s. One object of another title is
damaged, and a download of that title meets the damage. --control leaves the object intact.
"""
import os
import signal
import time

from loopback_bucket import add_bucket_archive
from network_cluster import Cluster, generate_film, require, require_success, run_script
from replica_support import log_message, upload_random_file, wait_for_repair
from shared_link_bucket import SharedLinkBucket

LINK_MBIT_S = float(os.environ.get("LINK_MBIT_S", 20))
MAX_SEEK_DURATION_S = 2


def check_promise(is_control):
    with Cluster(router_count=1, tab_count=3, tab_quota_mib=1024) as cluster:
        bucket, _ = add_bucket_archive(cluster, bucket=SharedLinkBucket(cluster.directory))
        film_path = cluster.create_path(".mp4")
        generate_film(film_path, 60, "4M")
        wait_for_repair(cluster)
        objects = bucket.backend.objects
        small_title = require_success(upload_random_file(cluster, 0.2))
        small_keys = [key for key in objects if key.endswith(".pack")]
        film = require_success(cluster.run_command("upload", film_path))
        require_success(upload_random_file(cluster, 120))
        log_message(f"film_length={film_path.stat().st_size}")
        for tab in cluster.tabs:
            tab.kill_process(signal.SIGTERM)
        time.sleep(3)
        bucket.downlink.bytes_per_s = LINK_MBIT_S * 125_000

        def measure_seeks(times_s):
            replies = [cluster.read_link(film["link"], time_s, timeout_s=30) for time_s in times_s]
            return [round(reply["end"] - reply["start"], 2) if reply["ok"] else float("inf") for reply in replies]

        durations_before = measure_seeks(range(2, 26, 4))
        require(max(durations_before) < MAX_SEEK_DURATION_S, f"seeks are late without a fault: {durations_before}")
        if not is_control:
            for key in sorted(small_keys)[:2]:
                objects[key] = objects[key][:-1000] + bytes(1000)
        cluster.read_link(small_title["link"], timeout_s=3)
        byte_count = bucket.sent_byte_count
        durations_after = measure_seeks(range(30, 58, 4))
        return max(durations_after) < MAX_SEEK_DURATION_S, (
            f"seeks took {durations_before} s before, and {durations_after} s after, while the bucket sent "
            f"{(bucket.sent_byte_count - byte_count) / 1e6:.0f} MB")


run_script(check_promise)
