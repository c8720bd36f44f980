#!/usr/bin/env python3
"""P7 and AR3: repair refills empty tabs from a bucket that limits the rate of each connection, also beside seeks.

A film of 76 MB is only in a bucket with a latency of 100 ms and 1 MB/s per connection, so every seek is slow and pauses repair.
Six empty tabs open while three viewers seek without a pause. Every pack must be on a tab within 40 s. One connection needs 76 s.
--control: no viewer seeks.
"""
import random
import signal
import sys
import threading
import time

sys.dont_write_bytecode = True
from bucket_proxy import add_bucket_archive
from network_cluster import Cluster, generate_film, require, require_success, run_script, wait_until

VIEWER_COUNT, REFILL_TIMEOUT_S = 3, 40


def limit_request(request):
    time.sleep(0.1)
    request.bytes_per_s = 1_000_000


def check_promise(is_control):
    with Cluster(1, 3) as cluster:
        bucket, archive = add_bucket_archive(cluster)
        path = cluster.create_path(".mp4")
        generate_film(path, 120, "5M")
        film = require_success(cluster.run_command("upload", path, "--no-renditions"))
        packs = set(cluster.tabs[0].list_pack_names())
        require(wait_until(lambda: sum(key.endswith(".pack") for key in list(bucket.backend.objects)) == len(packs), 60),
                "the archive is incomplete after 60 s")
        for node in [*cluster.tabs, archive]:
            node.kill_process(signal.SIGTERM)
        archive.start_process()
        require(wait_until(cluster.is_settled, 60), "the archive did not register within 60 s")
        time.sleep(8)
        bucket.hook, is_finished, replies = limit_request, threading.Event(), []

        def repeat_seeks(generator):
            while not is_finished.is_set():
                replies.append(cluster.read_link(film["link"], 2 * generator.randrange(59) + 1, timeout_s=60))

        viewers = [threading.Thread(target=repeat_seeks, args=[random.Random(seed)]) for seed in range(0 if is_control else VIEWER_COUNT)]
        for viewer in viewers:
            viewer.start()
        start_time, tabs = time.time(), [cluster.add_tab() for _ in range(6)]

        def count_missing_packs():
            return len(packs.difference(*(tab.list_pack_names() for tab in tabs)))

        is_refilled = wait_until(lambda: count_missing_packs() == 0, REFILL_TIMEOUT_S)
        message = f"{count_missing_packs()} of {len(packs)} packs were on no tab after {time.time() - start_time:.0f} s"
        is_finished.set()
        for viewer in viewers:
            viewer.join()
        failure_count = sum(not reply["ok"] for reply in replies)
        return is_refilled and failure_count == 0, f"{message}; {failure_count} of {len(replies)} seeks failed"


run_script(check_promise)
