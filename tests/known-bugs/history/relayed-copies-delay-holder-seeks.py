#!/usr/bin/env python3
"""P4: a seek takes at most 2 s while its sole holder is reachable.

A film's sole holder has --relay-only, an unlimited uplink, a downlink of 1.5 Mbit/s and a round trip of RTT_MS, and copies another title.
Thirty viewers seek to different segments, one per second. No node fails. ROUTER_COUNT sets the number of routers.
--control: the holder has nothing to copy.
"""
import contextlib
import os
import queue
import signal
import socket
import sys
import threading
import time

sys.dont_write_bytecode = True
from network_cluster import MIB, Cluster, generate_film, map_concurrently, require, require_success, run_script, run_shell, wait_until

RTT_MS, ROUTER_COUNT = int(os.environ.get("RTT_MS", 40)), int(os.environ.get("ROUTER_COUNT", 3))
SOL_PACKET, PACKET_VNET_HDR, PACKET_IGNORE_OUTGOING, ETH_P_ALL = 263, 15, 23, 3


def add_delay(device):
    """Forward frames between device and the bridge after RTT_MS / 2, for kernels without netem."""
    run_shell(f"ip link set {device} nomaster && ip link add delay0 type veth peer name delay1 && "
              "ip link set delay0 up && ip link set delay1 master br0 up")
    sockets = []
    for name in (device, "delay0"):
        run_shell(f"echo 8 > /proc/sys/net/ipv4/conf/{name}/arp_ignore")
        sockets.append(socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETH_P_ALL)))
        for option in (PACKET_VNET_HDR, PACKET_IGNORE_OUTGOING):
            sockets[-1].setsockopt(SOL_PACKET, option, 1)
        sockets[-1].setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 * MIB)
        sockets[-1].bind((name, 0))

    def receive_frames(source, frames):
        while True:
            with contextlib.suppress(OSError):
                frames.put((source.recv(1 << 17), time.time() + RTT_MS / 2000))

    def send_frames(destination, frames):
        while True:
            frame, due_time = frames.get()
            time.sleep(max(0, due_time - time.time()))
            with contextlib.suppress(OSError):
                destination.send(frame)

    for source, destination in (sockets, sockets[::-1]):
        frames = queue.Queue()
        threading.Thread(target=receive_frames, args=(source, frames), daemon=True).start()
        threading.Thread(target=send_frames, args=(destination, frames), daemon=True).start()


def check_promise(is_control):
    with Cluster(ROUTER_COUNT, 3, router_options="[limits]\nscene_cache_mib = 1") as cluster:
        require_success(cluster.run_command("upload", "--raw", cluster.create_file(os.urandom(24 * MIB))))
        for tab in cluster.tabs:
            tab.kill_process(signal.SIGTERM)
        source, holder, path = cluster.tabs[0], cluster.add_tab("--relay-only"), cluster.create_path(".mp4")
        cluster.add_tab()
        cluster.add_tab()
        generate_film(path, 60, "2M")
        require(wait_until(cluster.is_settled, 60), "the film's holders did not register within 60 s")
        film = require_success(cluster.run_command("upload", "--no-renditions", path))
        for tab in reversed(cluster.tabs):
            tab.kill_process(signal.SIGTERM)
        add_delay(f"veth{cluster.nodes.index(holder) + 1}")
        run_shell(f"tc qdisc add dev veth{cluster.nodes.index(holder) + 1} root tbf rate 1500kbit burst 8kb latency 100ms")
        holder.start_process()
        if not is_control:
            # The source's quota leaves no space for the film.
            quota_mib = sum(pack.stat().st_size for pack in source.directory.glob("*.pack")) // MIB + 1
            source.arguments[source.arguments.index("--quota-mib") + 1] = quota_mib
            source.start_process()
        require(wait_until(cluster.is_settled, 60), "the cluster did not settle within 60 s")
        time.sleep(7)

        def measure_seek(index):
            time.sleep(index)
            return round(cluster.read_link(film["link"], 2 * index + 1, timeout_s=30).get("latency_ms", 30_000))

        latencies_ms = map_concurrently(measure_seek, range(30), 30)
        late_count = sum(latency_ms > 2000 for latency_ms in latencies_ms)
        return not late_count, f"{late_count} seeks were late; latencies in ms (30000 is a failure): {latencies_ms}"


run_script(check_promise)
