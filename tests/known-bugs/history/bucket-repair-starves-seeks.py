#!/usr/bin/env python3
"""P4, RD10 and AR3: seeks return within 2 s and overtake repair, also from an archive in a bucket.

A film of 5 Mbit/s is only in a healthy bucket, which the archive node reads at 30 Mbit/s. Six empty tabs open, and repair
refills them from the archive. Meanwhile a viewer seeks to a new segment every second.
--control: no tab opens.
"""
import os
import random
import signal
import sys
import time

sys.dont_write_bytecode = True
from bucket_proxy import add_bucket_archive
from network_cluster import Cluster, generate_film, map_concurrently, require, require_success, run_script, run_shell, wait_until

DOWNLINK_MBIT_S = int(os.environ.get("DOWNLINK_MBIT_S", 30))
UPLINK_MBIT_S = int(os.environ.get("UPLINK_MBIT_S", 0))
SEEK_COUNT, DEADLINE_MS = 16, 2000


def check_promise(is_control):
    with Cluster(1, 3) as cluster:
        bucket, archive = add_bucket_archive(cluster)
        bucket.hook = lambda _: time.sleep(0.04)
        path = cluster.create_path(".mp4")
        generate_film(path, 120, "5M")
        film = require_success(cluster.run_command("upload", path, "--no-renditions"))
        require(wait_until(lambda: len([key for key in list(bucket.backend.objects) if key.endswith(".pack")])
                           == len(cluster.tabs[0].list_pack_names()), 60), "the archive is incomplete after 60 s")
        for node in [*cluster.tabs, archive]:
            node.kill_process(signal.SIGTERM)
        run_shell(f"tc qdisc add dev {archive.interface} root tbf rate {DOWNLINK_MBIT_S}mbit burst 32k latency 100ms")
        if UPLINK_MBIT_S:
            run_shell(f"tc qdisc add dev eth0 root tbf rate {UPLINK_MBIT_S}mbit burst 32k latency 100ms", archive.prefix)
        archive.start_process()
        require(wait_until(cluster.is_settled, 60), "the archive did not register within 60 s")
        time.sleep(8)
        for _ in range(0 if is_control else 6):
            cluster.add_tab()

        def measure_seek(item):
            time.sleep(1 + item[0])
            reply = cluster.read_link(film["link"], 2 * item[1] + 1, timeout_s=60)
            return round(reply["latency_ms"]) if reply["ok"] else reply["error"]

        results = map_concurrently(measure_seek, enumerate(random.sample(range(59), SEEK_COUNT)), SEEK_COUNT)
        late_count = sum(isinstance(result, str) or result > DEADLINE_MS for result in results)
        return late_count == 0, f"{late_count} of {SEEK_COUNT} seeks failed or exceeded {DEADLINE_MS} ms: {results}"


run_script(check_promise)
