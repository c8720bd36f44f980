#!/usr/bin/env python3
"""After `revoke --ticket` succeeds, the link is not delivered.

An owner with two titles revokes a labeled screener's ticket under the other title's ID. --control names the screener's title.
"""
import os
import sys
import time

sys.dont_write_bytecode = True
from network_cluster import MIB, Cluster, require_success, run_script


def check_promise(is_control):
    with Cluster(3, 3) as cluster:
        title_id, other_title_id = (
            require_success(cluster.run_command("upload", "--raw", cluster.create_file(os.urandom(MIB))))["title_id"] for _ in range(2))
        screener = require_success(cluster.run_command("grant", title_id, "--label", "Festival"))
        reply = cluster.run_command("revoke", title_id if is_control else other_title_id, "--ticket", screener["ticket_id"])
        time.sleep(31)
        is_delivered = cluster.read_link(screener["link"], timeout_s=30)["ok"]
        return not (reply["ok"] and is_delivered), f"revoke: {reply.get('error', 'success')}; delivered 31 s later: {is_delivered}"


run_script(check_promise)
