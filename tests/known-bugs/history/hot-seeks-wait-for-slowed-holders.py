#!/usr/bin/env python3
"""P4: a seek returns within 2 s whenever a replica is reachable.

Three tabs hold a film of 6 Mbit/s, and their uplinks fall to 10 Mbit/s after their measurement. Twelve tabs of 50 Mbit/s are
idle, and the router has uplink_mbit_s = 50. Twelve viewers seek to one scene at once, in four rounds.
--control: the holders have 10 Mbit/s already when they are measured.
"""
import json
import os
import statistics
import subprocess
import sys
import time

sys.dont_write_bytecode = True
from network_cluster import BINARY, Cluster, generate_film, map_concurrently, require, require_success, run_script, run_shell, wait_until

VIEWER_COUNT, ROUND_COUNT, DEADLINE_MS = 12, 4, 2000
UPLINK_MBIT_S = int(os.environ.get("ROUTER_UPLINK_MBIT_S", 50))


def measure_seek(cluster, viewer, link, time_s):
    arguments = ["--json", "--config", cluster.device, "seek", "--time", time_s, "--output", cluster.create_path(".mp4"), link]
    result = subprocess.run([*viewer.prefix, BINARY, *map(str, arguments)], env=cluster.environment, capture_output=True, timeout=60)
    require(result.returncode == 0, f"the seek failed: {result.stderr}")
    return round(json.loads(result.stdout)["latency_ms"])


def check_promise(is_control):
    with Cluster(1, 3, router_options=f"uplink_mbit_s = {UPLINK_MBIT_S}") as cluster:
        path = cluster.create_path(".mp4")
        generate_film(path, 24, "6M")
        link = require_success(cluster.run_command("upload", path, "--no-renditions"))["link"]
        for _ in range(12):
            cluster.add_tab("--upload-mbit-s", 50)
        time.sleep(8)
        for tab in cluster.tabs[:3]:
            run_shell("tc qdisc add dev eth0 root tbf rate 10mbit burst 32k latency 100ms", tab.prefix)
        if is_control:
            for tab in cluster.tabs[:3]:
                tab.kill_process()
            for tab in cluster.tabs[:3]:
                tab.start_process()
        viewers = [cluster.create_node(f"viewer-{index}") for index in range(VIEWER_COUNT)]
        require(wait_until(cluster.is_settled, 60), "the tabs did not register within 60 s")
        time.sleep(10)
        latencies_ms = []
        for index in range(ROUND_COUNT):
            latencies_ms += map_concurrently(lambda viewer: measure_seek(cluster, viewer, link, 5 + 4 * index), viewers, VIEWER_COUNT)
            time.sleep(3)
        late_count = sum(latency_ms > DEADLINE_MS for latency_ms in latencies_ms)
        return late_count == 0, (f"{late_count} of {len(latencies_ms)} seeks exceeded {DEADLINE_MS} ms; "
                                 f"median {statistics.median(latencies_ms)} ms, maximum {max(latencies_ms)} ms")


run_script(check_promise)
