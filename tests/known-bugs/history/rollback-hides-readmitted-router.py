#!/usr/bin/env python3
"""A revoked link does not play.

Router 0 is rolled back to a time at which it had removed router 1, which was readmitted since and is now stopped.
--control starts router 1 before the download.
"""
import os
import sys
from pathlib import Path

sys.dont_write_bytecode = True
from network_cluster import Cluster, require, require_success, run_script, wait_until
from volume_snapshots import copy_volume


def check_promise(is_control):
    with Cluster(2, 3) as cluster:
        (first, second), snapshot = cluster.routers, cluster.create_path()
        upload = require_success(cluster.run_command("upload", "--raw", cluster.create_file(os.urandom(100_000))))
        require_success(cluster.run_command("routers", "remove", 1))
        for router in cluster.routers:
            router.kill_process()
        copy_volume(first.directory, snapshot)
        first.start_process()
        require_success(cluster.run_command("routers", "wait"))
        require_success(cluster.run_command("routers", "add", 1))
        second.start_process()
        require_success(cluster.run_command("routers", "wait", "--count", 2))
        require_success(cluster.run_command("revoke", upload["title_id"], "--link", upload["link"]))
        for router in cluster.routers:
            router.kill_process()
        copy_volume(snapshot, first.directory)
        # /dev/shm is a tmpfs of this script's mount namespace.
        for path in Path("/dev/shm").glob("blindcast-witness-*"):
            path.unlink()
        first.start_process()
        wait_until(lambda: first.get_readiness()[0] == 200, 20)
        if is_control:
            second.start_process()
            require(wait_until(lambda: first.get_readiness()[0] == 503, 20), "router 0 reports no conflict")
        reply = cluster.read_link(upload["link"], timeout_s=20)
        return not reply["ok"], f"the download ended with: {reply.get('error', 'success')}"


run_script(check_promise)
