#!/usr/bin/env python3
"""P7 and DU4: a slow tab does not keep last replicas from faster tabs with space.

Three tabs hold a title beside eight empty direct tabs with a download limit of 2 Mbit/s. A tab with --relay-only joins, whose
downlink has 500 kbit/s and no declared limit. Two holders close, and the third closes CLOSURE_DELAY_S later.
The title must remain readable.
--control: the relay-only tab does not join.
"""
import os
import signal
import sys
import time

sys.dont_write_bytecode = True
from network_cluster import MIB, Cluster, hash_file, require, require_success, run_script, run_shell, wait_until

CLOSURE_DELAY_S = int(os.environ.get("CLOSURE_DELAY_S", 60))


def check_promise(is_control):
    with Cluster(1, 3) as cluster:
        path = cluster.create_file(os.urandom(48 * MIB))
        title = require_success(cluster.run_command("upload", "--raw", path))
        pack_names = set(cluster.tabs[0].list_pack_names())
        for _ in range(8):
            cluster.add_tab("--download-mbit-s", 2)
        if not is_control:
            cluster.add_tab("--relay-only")
        require(wait_until(cluster.is_settled, 60), "the empty tabs did not register")
        if not is_control:
            run_shell(f"tc qdisc add dev veth{len(cluster.nodes)} root tbf rate 500kbit burst 8kb latency 100ms")
        time.sleep(10)
        for tab in cluster.tabs[:2]:
            tab.send_signal(signal.SIGTERM)
        start = time.time()

        def count_copied_packs():
            return len(pack_names & {name for tab in cluster.tabs[3:] for name in tab.list_pack_names()})

        wait_until(lambda: count_copied_packs() == len(pack_names), CLOSURE_DELAY_S)
        summary = f"{count_copied_packs()} of {len(pack_names)} packs had a second replica after {time.time() - start:.0f} s"
        time.sleep(2)
        cluster.tabs[2].kill_process(signal.SIGTERM)
        pack_counts = [len(tab.list_pack_names()) for tab in cluster.tabs[3:]]
        is_readable = cluster.read_link(title["link"], timeout_s=30)["digest"] == hash_file(path)
        state = cluster.run_command("status", title["title_id"]).get("state")
        return is_readable, f"{summary}; is_readable={is_readable}; state={state}; packs on the other tabs: {pack_counts}"


run_script(check_promise)
