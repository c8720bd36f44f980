#!/usr/bin/env python3
"""After a successful `catalog delete`, the owner's `undelete` needs `catalog takedown --lift`.

The operator and the owner delete one title at about the same time. With --control the owner starts after the operator's command has ended.
"""
import os
import sys
import time

sys.dont_write_bytecode = True
from network_cluster import Cluster, require, require_success, run_script

ATTEMPT_COUNT = 60


def check_promise(is_control):
    with Cluster(3, 3, 1) as cluster:
        success_count, delay_s = 0, 0.0
        for attempt in range(5 if is_control else ATTEMPT_COUNT):
            title = require_success(cluster.run_command("upload", "--raw", cluster.create_file(os.urandom(1000))))["title_id"]
            if is_control:
                operator = cluster.run_command("catalog", "delete", title)
                cluster.run_command("delete", title, "--force")
            else:
                owner_process = cluster.start_command("delete", title, "--force")
                time.sleep(delay_s)
                operator = cluster.run_command("catalog", "delete", title)
                cluster.finish_command(owner_process)
                # Converges on the delay_s at which both deletions reach the leader together.
                delay_s = max(0.0, delay_s + (0.004 if operator["ok"] else -0.004))
            success_count += operator["ok"]
            if operator["ok"] and (undeletion := cluster.run_command("undelete", title))["ok"]:
                is_readable = cluster.read_link(undeletion["link"])["ok"]
                return False, f"attempt {attempt + 1}: `catalog delete` succeeded, and so did `undelete` without --lift; is_readable={is_readable}"
        require(success_count, "`catalog delete` never succeeded")
        return True, f"`undelete` was refused after each of {success_count} successful `catalog delete` commands"


run_script(check_promise)
