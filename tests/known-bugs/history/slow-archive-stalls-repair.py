#!/usr/bin/env python3
"""DU2: repair starts at once when a tab closes, if a source and a destination have spare capacity.

A new archive with a download limit of 1 Mbit/s copies a title from three tabs with 16 Mbit/s uplinks. One of them closes,
and three empty tabs are idle. The title must be safe within DEADLINE_S. --control gives the archive no limit.
"""
import os
import signal
import sys
import time

sys.dont_write_bytecode = True
from network_cluster import MIB, Cluster, require, require_success, run_script, wait_until

DEADLINE_S = 75


def check_promise(is_control):
    with Cluster(1, 3) as cluster:
        title_id = require_success(cluster.run_command("upload", "--raw", cluster.create_file(os.urandom(32 * MIB))))["title_id"]
        for tab in cluster.tabs:
            tab.kill_process()
            tab.arguments += ["--upload-mbit-s", 16]
            tab.start_process()
        require(wait_until(cluster.is_settled, 60), "the holders did not register")
        for _ in range(3):
            cluster.add_tab()
        require(wait_until(cluster.is_settled, 60), "the empty tabs did not register")
        time.sleep(5)
        cluster.add_archive(*([] if is_control else ["--download-mbit-s", 1]))
        time.sleep(8)
        cluster.tabs[0].kill_process(signal.SIGTERM)
        start = time.time()
        time.sleep(2)
        is_safe = wait_until(lambda: cluster.run_command("status", title_id).get("state") == "safe", DEADLINE_S, 1)
        status = cluster.run_command("status", title_id)
        return is_safe, (f"{time.time() - start:.0f} s after the closure, {status['under_replicated_pack_count']} of "
                         f"{status['pack_count']} packs lack a replica")


run_script(check_promise)
