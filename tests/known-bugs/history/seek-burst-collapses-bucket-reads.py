#!/usr/bin/env python3
"""P2 and AR3: a title plays from its archive when tabs lack it, and an intact title is not reported as lost.

A film of 6 Mbit/s is only in a healthy bucket, and the archive's downlink has 4 Mbit/s. For 50 s, six viewers each seek,
wait for the result, and pause for 1 s. Slow or failed seeks are accepted, but the title must never be `lost`.
--control: a downlink of 20 Mbit/s.
"""
import collections
import os
import random
import signal
import sys
import threading
import time

sys.dont_write_bytecode = True
from bucket_proxy import Bucket
from network_cluster import Cluster, generate_film, require, require_success, run_script, run_shell, wait_until

VIEWER_COUNT, BURST_S = 6, 50


def check_promise(is_control):
    with Cluster(1, 3) as cluster:
        bucket = Bucket(cluster.directory)
        cluster.environment.update(bucket.environment)
        archive = cluster.create_node("archive-0")
        archive.arguments = ["archive", "--store", "s3://films/archive", "--token-file", cluster.directory / "archive.token",
                             "--router", cluster.router_urls]
        cluster.archives.append(archive)
        archive.start_process()
        require(wait_until(cluster.is_settled, 60), "the archive did not register")
        path = cluster.create_path(".mp4")
        generate_film(path, 60, "6M")
        film = require_success(cluster.run_command("upload", path, "--no-renditions"))
        for tab in cluster.tabs:
            tab.kill_process(signal.SIGTERM)
        run_shell(f"tc qdisc add dev veth{len(cluster.nodes)} root tbf rate {20 if is_control else 4}mbit burst 32k latency 200ms")
        require_success(cluster.read_link(film["link"], 59))
        start, results, state_times_s = time.time(), [], collections.defaultdict(list)

        def repeat_seeks():
            while time.time() - start < BURST_S:
                results.append(cluster.read_link(film["link"], random.randrange(56), timeout_s=40)["ok"])
                time.sleep(1)

        def record_state():
            state = cluster.run_command("status", film["title_id"]).get("state")
            state_times_s[state].append(round(time.time() - start))
            return state

        threads = [threading.Thread(target=repeat_seeks) for _ in range(VIEWER_COUNT)]
        for thread in threads:
            thread.start()
        while any(thread.is_alive() for thread in threads):
            record_state()
            time.sleep(1)
        end = time.time()
        has_recovered = wait_until(lambda: record_state() == "archive_only" and cluster.read_link(film["link"], 57)["ok"], 90, 1)
        lost_times_s = state_times_s["lost"]
        return has_recovered and not lost_times_s, (
            f"{sum(results)} of {len(results)} seeks succeeded; `lost` during {lost_times_s[:1] + lost_times_s[-1:]} s; "
            f"has_recovered={has_recovered} {time.time() - end:.0f} s after the last viewer")


run_script(check_promise)
