#!/usr/bin/env python3
"""DU5 and P7: parity restores a lost pack, and repair keeps up while sources and destinations have spare capacity.

Three tabs hold a title of 240 MiB beside three empty tabs. Two holders have upload limits of 200 Mbit/s. One pack loses its
three replicas, and the uplink of the third holder falls to 1 Mbit/s.
Every other pack still has two fast holders, so the pack must be restored within DEADLINE_S.
--control: the third holder closes instead, which leaves less capacity.
"""
import os
import sys
import time

sys.dont_write_bytecode = True
sys.path.insert(0, "tests/known-bugs/history")
from network_cluster import MIB, Cluster, require, require_success, run_script, run_shell, wait_until

DEADLINE_S, TIMEOUT_S = 30, int(os.environ.get("TIMEOUT_S", 180))


def count_sent_bytes(node):
    lines = run_shell("cat /proc/net/dev", node.prefix).splitlines()
    return next(int(line.split(":")[1].split()[8]) for line in lines if "eth0:" in line)


def check_promise(is_control):
    with Cluster(int(os.environ.get("ROUTER_COUNT", 1)), 1) as cluster:
        holders = [cluster.tabs[0], *(cluster.add_tab("--upload-mbit-s", 200) for _ in range(2))]
        require(wait_until(cluster.is_settled, 60), "the holders did not register")
        title = require_success(cluster.run_command("upload", "--raw", cluster.create_file(os.urandom(240 * MIB))))
        for _ in range(3):
            cluster.add_tab()
        require(wait_until(cluster.is_settled, 60), "the empty tabs did not register")
        time.sleep(5)
        pack_name = sorted(holders[0].list_pack_names())[0]
        for tab in holders:
            path = tab.directory / f"{pack_name}.pack"
            os.truncate(path, 0)
            path.unlink()
        # The reads make the holders report the missing files.
        download = cluster.start_command("download", "--output", cluster.create_path(), title["link"])
        require(wait_until(lambda: cluster.run_command("status", title["title_id"]).get("unavailable_pack_count"), 30, 0.02),
                "the loss was not reported")
        cluster.finish_command(download, 0)
        if is_control:
            holders[0].kill_process()
        else:
            run_shell("tc qdisc add dev eth0 root tbf rate 1mbit burst 32k latency 100ms", holders[0].prefix)
        start, initial_byte_counts = time.time(), list(map(count_sent_bytes, holders))
        is_restored = wait_until(lambda: any(pack_name in tab.list_pack_names() for tab in cluster.tabs), TIMEOUT_S)
        elapsed_s = time.time() - start
        sent_mib = [(count_sent_bytes(tab) - byte_count) // MIB for tab, byte_count in zip(holders, initial_byte_counts)]
        return is_restored and elapsed_s <= DEADLINE_S, (
            f"the pack is {'restored' if is_restored else 'still lost'} after {elapsed_s:.0f} s; the holders sent {sent_mib} MiB")


run_script(check_promise)
