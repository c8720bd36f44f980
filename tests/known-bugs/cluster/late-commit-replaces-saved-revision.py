#!/usr/bin/env python3
"""The file of the last successful `upload --revision-of` stays the latest revision.

The owner uploads a wrong file, whose commit stalls in the network, and ends that command with Ctrl-C. The owner then uploads
the right file again, which prints "Saved", and the stall ends. With --control the stall ends before that second upload.
"""
import os
import signal
import sys
import time

sys.dont_write_bytecode = True
from network_cluster import CLIENT_ADDRESS, ROUTER_PORT, Cluster, hash_file, require, require_success, run_script, wait_until

# Bytes. With LONG_NAME in the revision's header, the commit is the only longer packet, so the stall starts with it.
MAX_PACKET_LENGTH = 1400
LONG_NAME = "n" * 1000


def check_promise(is_control):
    with Cluster(3, 3, 1) as cluster:
        def count_revisions():
            return require_success(cluster.run_command("list"))["titles"][0]["revision_count"]

        def end_stall():
            cluster.restore_links("stall")
            wait_until(lambda: count_revisions() > 1, 20, 1)

        right_path, wrong_path = (cluster.create_file(os.urandom(100_000)) for _ in range(2))
        title = require_success(cluster.run_command("upload", "--raw", right_path, "--name", LONG_NAME))["title_id"]
        for router in cluster.routers:
            router.set_rules("stall", [f"ip saddr {CLIENT_ADDRESS} tcp dport {ROUTER_PORT} ip length > {MAX_PACKET_LENGTH} drop"])
        process = cluster.start_command("upload", "--raw", wrong_path, "--revision-of", title)
        time.sleep(5)
        process.send_signal(signal.SIGINT)
        require(not cluster.finish_command(process)["ok"] and count_revisions() == 1, "the commit of the wrong file did not stall")
        if is_control:
            end_stall()
        saved = require_success(cluster.run_command("upload", "--raw", right_path, "--revision-of", title))
        end_stall()
        digest = require_success(cluster.read_link(require_success(cluster.run_command("grant", title))["link"]))["digest"]
        is_right = digest == hash_file(right_path)
        require(is_right or digest == hash_file(wrong_path), f"the download has the unknown digest {digest}")
        return is_right, (f"the last upload saved the right file as {saved['merkle_root'][:12]}, and a later `grant` "
                          f"delivers the {'right' if is_right else 'wrong'} file")


run_script(check_promise)
