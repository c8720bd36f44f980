#!/usr/bin/env python3
"""A member without titles or running uploads uses no quota.

The connection that carries an upload's first reservation stalls, so the upload continues on another router and succeeds. The
owner deletes the title, and the stall ends. With --control the stall ends before the deletion.
"""
import contextlib
import os
import socket
import struct
import sys

sys.dont_write_bytecode = True
from network_cluster import CLIENT_ADDRESS, ROUTER_PORT, Cluster, require, require_success, run_script, run_shell, wait_until

ETH_P_ALL = 3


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


def run_on_routers(cluster, command, input_text=None):
    return "".join(run_shell(command, router.prefix, input_text) for router in cluster.routers)


def check_promise(is_control):
    with Cluster(3, 3, 0) as cluster:
        def get_used_bytes():
            return require_success(cluster.run_command("member", "list"))["members"][0]["used_bytes"]

        def end_stall():
            run_on_routers(cluster, "nft delete table ip stall")
            used_bytes = get_used_bytes()
            wait_until(lambda: get_used_bytes() != used_bytes, 30, 1)

        other_title = require_success(cluster.run_command("upload", "--raw", cluster.create_file(b"calibration")))["title_id"]
        query_lengths = list_packet_lengths(cluster, "screeners", other_title)
        require_success(cluster.run_command("delete", other_title, "--force"))
        # The first reservation is an upload's first packet that is longer than any of a query.
        selector = f"ip saddr {CLIENT_ADDRESS} tcp dport {ROUTER_PORT}"
        hook = "type filter hook input priority 0;"
        run_on_routers(cluster, "nft -f -", f"""table ip stall {{
            set ports {{ type inet_service; flags dynamic; }}
            chain detect {{ {hook}\n{selector} ip length > {max(query_lengths) + 20} add @ports {{ tcp sport }} drop\n}}
            chain block {{ {hook}\n{selector} tcp sport @ports drop\n}}\n}}\n""")
        process = cluster.start_command("upload", "--raw", cluster.create_file(os.urandom(1_000_000)))
        require(wait_until(lambda: "elements" in run_on_routers(cluster, "nft list set ip stall ports"), 10, 0.05), "no connection stalled")
        run_on_routers(cluster, "nft flush chain ip stall detect")
        title = require_success(cluster.finish_command(process))["title_id"]
        if is_control:
            end_stall()
        require_success(cluster.run_command("delete", title, "--force"))
        require(get_used_bytes() == 0, "the member uses quota right after `delete`")
        if not is_control:
            end_stall()
        used_bytes = get_used_bytes()
        return used_bytes == 0, f"`upload` and `delete` succeeded, no title is left, and used_bytes={used_bytes}"


run_script(check_promise)
