#!/usr/bin/env python3
"""P4: a seek takes at most 2 s while its sole holder can reach a router.

A film's sole holder has --relay-only, a round trip of RTT_MS and a downlink of DOWNLINK_KBIT_S, and copies another title. Its gateway and
its standby stop together (SIGSTOP) beside a healthy third router, TRIAL_COUNT times. Seeks start 0, 0.3 and 0.7 s later.
--control: the holder has nothing to copy.
"""
import contextlib
import os
import queue
import re
import signal
import socket
import sys
import threading
import time

sys.dont_write_bytecode = True
from network_cluster import MIB, Cluster, generate_film, map_concurrently, require, require_success, run_script, run_shell, wait_until

RTT_MS, TRIAL_COUNT = int(os.environ.get("RTT_MS", 80)), 4
DOWNLINK_KBIT_S = int(os.environ.get("DOWNLINK_KBIT_S", 1000))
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
    with Cluster(3, 3, router_options="[limits]\nscene_cache_mib = 1") as cluster:
        require_success(cluster.run_command("upload", "--raw", cluster.create_file(os.urandom(24 * MIB))))
        for tab in cluster.tabs:
            tab.kill_process(signal.SIGTERM)
        source, holder, path = cluster.tabs[0], cluster.add_tab("--relay-only"), cluster.create_path(".mp4")
        cluster.add_tab()
        cluster.add_tab()
        generate_film(path, 40, "2M")
        require(wait_until(cluster.is_settled, 60), "the film's holders did not register within 60 s")
        film = require_success(cluster.run_command("upload", "--no-renditions", path))
        for tab in reversed(cluster.tabs):
            tab.kill_process(signal.SIGTERM)
        device = f"veth{cluster.nodes.index(holder) + 1}"
        add_delay(device)
        run_shell(f"tc qdisc add dev {device} root tbf rate {DOWNLINK_KBIT_S}kbit burst 8kb latency 100ms")
        holder.start_process()
        if not is_control:
            # The source's quota leaves no space for the film.
            quota_mib = sum(pack.stat().st_size for pack in source.directory.glob("*.pack")) // MIB + 1
            source.arguments[source.arguments.index("--quota-mib") + 1] = quota_mib
            source.start_process()

        def measure_seek(item):
            delay_s, index = item
            time.sleep(delay_s)
            return round(cluster.read_link(film["link"], 2 * index + 1, timeout_s=30).get("latency_ms", 30_000))

        latencies_ms = []
        for trial in range(TRIAL_COUNT):
            require(wait_until(cluster.is_settled, 60), "the cluster did not settle within 60 s")
            time.sleep(7)
            addresses = re.findall(r"(\S+):7000", run_shell("ss -tn state established", holder.prefix))
            routers = [router for router in cluster.routers if router.address in addresses][:2]
            for router in routers:
                router.send_signal(signal.SIGSTOP)
            latencies_ms.append(map_concurrently(measure_seek, zip([0, 0.3, 0.7], range(3 * trial, 3 * trial + 3))))
            for router in routers:
                router.send_signal(signal.SIGCONT)
        return max(map(max, latencies_ms)) <= 2000, f"latencies in ms: {latencies_ms}"


run_script(check_promise)
