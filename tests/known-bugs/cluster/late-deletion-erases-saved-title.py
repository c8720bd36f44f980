#!/usr/bin/env python3
"""A title that `upload` has reported as saved is not deleted by a `delete` that had failed before that upload started.

The owner's network fails for 30 s just as `delete` sends its request, so that command fails. Afterwards the title is still
listed. The owner decides to keep it and runs `upload`, which prints "Saved" and a link. TCP's next retransmission of the
request is due about 52 s after the first transmission. With --control the owner runs `upload` only after that.
"""
import contextlib
import os
import socket
import struct
import sys
import time

sys.dont_write_bytecode = True
from network_cluster import CLIENT_ADDRESS, ROUTER_PORT, Cluster, hash_file, require, require_success, run_script, run_shell, wait_until

ETH_P_ALL = 3
OUTAGE_S = 30


def list_packet_lengths(cluster, *arguments):
    """Run a command, and return the lengths of the IPv4 packets that it has sent to the routers."""
    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_ALL)) as capture:
        capture.bind(("br0", ETH_P_ALL))
        require_success(cluster.run_command(*arguments))
        capture.setblocking(False)
        lengths = set()
        with contextlib.suppress(BlockingIOError):
            while packet := capture.recv(64):
                if packet[9] == socket.IPPROTO_TCP and packet[12:16] == socket.inet_aton(CLIENT_ADDRESS):
                    lengths.add(struct.unpack("!H", packet[2:4])[0])
        return lengths


def start_stall(cluster, packet_length):
    """Drop all packets of each connection to a router from its first packet of packet_length bytes on."""
    selector = f"ip saddr {CLIENT_ADDRESS} tcp dport {ROUTER_PORT}"
    for router in cluster.routers:
        run_shell("nft -f -", router.prefix, "table ip stall {\nset ports { type inet_service; flags dynamic; }\nchain input {\n"
                  f"type filter hook input priority 0;\n{selector} ip length {packet_length} add @ports {{ tcp sport }}\n"
                  f"{selector} tcp sport @ports drop\n}}\n}}\n")


def is_stalled(cluster):
    return any("elements" in run_shell("nft list set ip stall ports", router.prefix) for router in cluster.routers)


def check_promise(is_control):
    with Cluster(3, 3, 0) as cluster:
        def list_titles():
            return require_success(cluster.run_command("list"))["titles"]

        def wait_for_retransmission():
            wait_until(lambda: not list_titles(), 35, 1)

        def count_replicas():
            return sum(len(tab.list_pack_names()) for tab in cluster.tabs)

        other_title = require_success(cluster.run_command("upload", "--raw", cluster.create_file(b"calibration")))["title_id"]
        query_lengths = list_packet_lengths(cluster, "screeners", other_title)
        # The request that deletes is a few bytes longer than a query that names only the title.
        lengths = {length for length in list_packet_lengths(cluster, "delete", other_title, "--force") - query_lengths
                   if any(0 < length - other <= 12 for other in query_lengths) and length > 200}
        require(len(lengths) == 1, f"expected one length of a deletion's packet, got {lengths}")

        path = cluster.create_file(os.urandom(3_000_000))
        title = require_success(cluster.run_command("upload", "--raw", path))["title_id"]
        start_stall(cluster, lengths.pop())
        process = cluster.start_command("delete", title, "--force")
        require(wait_until(lambda: is_stalled(cluster), 5), "no packet had the length of a deletion's")
        # This replaces the rules of start_stall.
        cluster.cut_links("outage", cluster.routers, [CLIENT_ADDRESS])
        deletion = cluster.finish_command(process)
        time.sleep(max(0, deletion["start"] + OUTAGE_S - time.time()))
        cluster.restore_links("outage")
        require(not deletion["ok"] and list_titles(), f"expected `delete` to fail without an effect, got {deletion}")
        if is_control:
            wait_for_retransmission()
        link = require_success(cluster.run_command("upload", "--raw", path))["link"]
        require(cluster.read_link(link)["digest"] == hash_file(path), "the link of the second upload does not work at first")
        saved_count = count_replicas()
        if not is_control:
            wait_for_retransmission()
        wait_until(lambda: not count_replicas(), 10)
        reply = cluster.read_link(link, timeout_s=30)
        return reply["digest"] == hash_file(path), (
            f"`delete` failed with {deletion['error']!r}, and `upload` then saved the title; its link now gives "
            f"{reply.get('error', 'the file')!r}, and the tabs have {count_replicas()} of {saved_count} replicas")


run_script(check_promise)
