#!/usr/bin/env python3
"""A title stays deleted after a successful `delete`, whatever an earlier, failed `undelete` has left in the network.

The connections that carry the request of `undelete` stall, so the command fails. The owner then runs `delete`, which
succeeds, and the stall ends. With --control the stall ends before `delete`.
"""
import os
import sys

sys.dont_write_bytecode = True
from network_cluster import CLIENT_ADDRESS, ROUTER_PORT, Cluster, require, require_success, run_script, wait_until

# Bytes. Of the packets that these commands send, only those with the revisions' headers are longer.
MAX_PACKET_LENGTH = 900


def check_promise(is_control):
    with Cluster(3, 3, 1) as cluster:
        def list_titles():
            return require_success(cluster.run_command("list"))["titles"]

        def end_stall():
            cluster.restore_links("stall")
            wait_until(list_titles, 35, 1)

        title = require_success(cluster.run_command("upload", "--raw", cluster.create_file(os.urandom(100_000))))["title_id"]
        for name in ("second", "third"):
            require_success(cluster.run_command("edit", title, "--name", name))
        require_success(cluster.run_command("delete", title, "--force"))
        for router in cluster.routers:
            router.set_rules("stall", [f"ip saddr {CLIENT_ADDRESS} tcp dport {ROUTER_PORT} ip length > {MAX_PACKET_LENGTH} drop"])
        undeletion = cluster.run_command("undelete", title)
        require(not undeletion["ok"] and not list_titles(), f"expected `undelete` to fail without an effect, got {undeletion}")
        if is_control:
            end_stall()
        require_success(cluster.run_command("delete", title, "--force"))
        require(not list_titles(), "the title is listed right after `delete`")
        end_stall()
        titles = list_titles()
        return not titles, f"`undelete` failed with {undeletion['error']!r}, `delete` succeeded, and {len(titles)} titles are listed afterwards"


run_script(check_promise)
