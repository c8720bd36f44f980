#!/usr/bin/env python3
"""An upload fails for its quota only if the quota is too small.

A member starts two uploads at once, in up to 100 rounds. The quota has space for either file but not for both, so one should be
saved. --control runs them one after the other.
"""
import os
import sys

sys.dont_write_bytecode = True
from network_cluster import MIB, Cluster, map_concurrently, require_success, run_script

ROUND_COUNT = 100


def check_promise(is_control):
    with Cluster(3, 3) as cluster:
        device = cluster.create_owner("member", quota="26MiB")
        for round_index in range(ROUND_COUNT):
            paths = [cluster.create_file(os.urandom(12 * MIB)) for _ in range(2)]
            replies = list(map_concurrently(
                lambda path: cluster.run_command("upload", "--raw", path, device=device), paths, 1 if is_control else 2))
            saved_ids = [reply["title_id"] for reply in replies if reply["ok"]]
            if not saved_ids:
                return False, f"both uploads failed in round {round_index + 1}: {[reply['error'] for reply in replies]}"
            for title_id in saved_ids:
                require_success(cluster.run_command("delete", title_id, "--yes", device=device))
            for path in paths:
                os.unlink(path)
        return True, f"an upload was saved in each of {ROUND_COUNT} rounds"


run_script(check_promise)
