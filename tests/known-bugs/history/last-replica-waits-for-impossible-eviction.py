#!/usr/bin/env python3
"""DU2 and P7: repair starts at once when a tab closes.

Six nearly empty tabs have a download limit of 1 Mbit/s. Three hold a title of 48 MiB, and three one of 100 kB. Two of
those close, and the third closes CLOSURE_DELAY_S later. The small title must remain readable. --control: no download limit.
"""
import os
import signal
import sys
import time

sys.dont_write_bytecode = True
from network_cluster import MIB, Cluster, hash_file, require, require_success, run_script, wait_until

CLOSURE_DELAY_S = float(os.environ.get("CLOSURE_DELAY_S", 9))


def check_promise(is_control):
    with Cluster(1, 3) as cluster:
        require_success(cluster.run_command("upload", "--raw", cluster.create_file(os.urandom(48 * MIB))))
        destinations = list(cluster.tabs)
        for tab in destinations:
            tab.kill_process(signal.SIGTERM)
        options = [] if is_control else ["--download-mbit-s", 1]
        holders = [cluster.add_tab(*options) for _ in range(3)]
        require(wait_until(cluster.is_settled, 60), "the holders did not register")
        path = cluster.create_file(os.urandom(100_000))
        title = require_success(cluster.run_command("upload", "--raw", path))
        pack_names = set(holders[0].list_pack_names())
        for tab in destinations:
            tab.arguments += options
            tab.start_process()
        require(wait_until(cluster.is_settled, 60), "the destinations did not register")
        time.sleep(15)
        for tab in holders[:2]:
            tab.send_signal(signal.SIGTERM)
        start = time.time()

        def count_copied_packs():
            return len(pack_names & {name for tab in destinations for name in tab.list_pack_names()})

        wait_until(lambda: count_copied_packs() == len(pack_names), CLOSURE_DELAY_S, 0.05)
        summary = f"{count_copied_packs()} of {len(pack_names)} packs had a second replica after {time.time() - start:.1f} s"
        time.sleep(max(0, start + CLOSURE_DELAY_S - time.time()))
        holders[2].kill_process(signal.SIGTERM)
        is_readable = cluster.read_link(title["link"], timeout_s=15)["digest"] == hash_file(path)
        state = cluster.run_command("status", title["title_id"]).get("state")
        return is_readable, f"{summary}; is_readable={is_readable}; state={state}"


run_script(check_promise)
