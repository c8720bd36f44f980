#!/usr/bin/env python3
"""P4: a seek returns within 2 s whenever a replica is reachable.

Three tabs hold an announced film of 6 Mbit/s, beside twelve idle tabs of 50 Mbit/s. The router has uplink_mbit_s = 50.
Viewers seek to twelve segments in turn, which fills the caches. Then the holders' uplinks fall to 4 Mbit/s, and twelve viewers
seek to those segments at once, in three rounds.
--control: the holders' uplinks stay unlimited.
"""
import json
import os
import statistics
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from network_cluster import BINARY, Cluster, generate_film, map_concurrently, require, require_success, run_script, run_shell, wait_until

ROUND_COUNT, DEADLINE_MS = 3, 2000
VIEWER_COUNT = int(os.environ.get("VIEWER_COUNT", 12))
UPLINK_MBIT_S = int(os.environ.get("ROUTER_UPLINK_MBIT_S", 50))


def measure_seek(cluster, viewer, link, time_s):
    arguments = ["--json", "--config", cluster.device, "seek", "--time", time_s, "--output", cluster.create_path(".mp4"), link]
    result = subprocess.run([*viewer.prefix, BINARY, *map(str, arguments)], env=cluster.environment, capture_output=True, timeout=60)
    require(result.returncode == 0, f"the seek failed: {result.stderr}")
    return round(json.loads(result.stdout)["latency_ms"])


def check_promise(is_control):
    with Cluster(1, 3, router_options=f"uplink_mbit_s = {UPLINK_MBIT_S}") as cluster:
        path = cluster.create_path(".mp4")
        generate_film(path, 60, "6M")
        film = require_success(cluster.run_command("upload", path, "--no-renditions"))
        for _ in range(12):
            cluster.add_tab("--upload-mbit-s", 50)
        viewers = [cluster.create_node(f"viewer-{index}") for index in range(VIEWER_COUNT)]
        require(wait_until(cluster.is_settled, 60), "the tabs did not register within 60 s")
        time.sleep(8)
        require_success(cluster.run_command("announce", film["title_id"]))
        seek_segment = lambda index: measure_seek(cluster, viewers[index], film["link"], 5 + 2 * index)
        print("sequential seeks, ms:", [seek_segment(index) for index in range(VIEWER_COUNT)])
        for tab in [] if is_control else cluster.tabs[:3]:
            run_shell("tc qdisc add dev eth0 root tbf rate 4mbit burst 32k latency 100ms", tab.prefix)
        latencies_ms = []
        for _ in range(ROUND_COUNT):
            # One viewer keeps the caches allocated between the rounds.
            end_time = time.monotonic() + 9
            while time.monotonic() < end_time:
                seek_segment(0)
                time.sleep(1)
            latencies_ms += map_concurrently(seek_segment, range(VIEWER_COUNT), VIEWER_COUNT)
            print("concurrent seeks, ms:", sorted(latencies_ms[-VIEWER_COUNT:]), flush=True)
        late_count = sum(latency_ms > DEADLINE_MS for latency_ms in latencies_ms)
        return late_count == 0, (f"{late_count} of {len(latencies_ms)} seeks exceeded {DEADLINE_MS} ms; "
                                 f"median {statistics.median(latencies_ms)} ms, maximum {max(latencies_ms)} ms")


run_script(check_promise)
