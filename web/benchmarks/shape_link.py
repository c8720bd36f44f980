"""Joins two TUN devices by an emulated access link. Not every kernel has netem.

Usage: shape_link.py INNER_DEVICE OUTER_DEVICE LINK_CLASS_JSON

The model is that of `blindcast bench`: a drop-tail queue in each direction, and half of the RTT
on sent packets. Packets from routers, which add no delay of their own, wait the other half.
"""

import fcntl
import heapq
import itertools
import json
import os
import random
import select
import struct
import sys
import time

TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_PACKET_INFO = 0x1001
IP_PROTOCOL_TCP = 6
STUN_BINDING_SUCCESS = b"\x01\x01"
MAX_QUEUE_DELAY_S = 0.05


def open_device(name):
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    request = struct.pack("16sH22x", name.encode(), IFF_TUN_WITHOUT_PACKET_INFO)
    fcntl.ioctl(descriptor, TUNSETIFF, request)
    return descriptor


def is_from_router(packet):
    # Unlike a peer's ICE response, a STUN server's response is too short to be authenticated.
    is_stun_response = packet[28:30] == STUN_BINDING_SUCCESS and len(packet) < 28 + 56
    return packet[9] == IP_PROTOCOL_TCP or is_stun_response


def forward_packets(inner, outer, link):
    bytes_per_s = {inner: link["uplink_mbit_s"] * 125e3, outer: link["downlink_mbit_s"] * 125e3}
    idle_times = {inner: 0.0, outer: 0.0}
    pending = []
    sequence = itertools.count()
    while True:
        timeout_s = max(pending[0][0] - time.monotonic(), 0) if pending else None
        for source in select.select([inner, outer], [], [], timeout_s)[0]:
            packet, now = os.read(source, 65536), time.monotonic()
            if idle_times[source] - now > MAX_QUEUE_DELAY_S:
                continue
            idle_times[source] = max(idle_times[source], now) + len(packet) / bytes_per_s[source]
            is_delayed = source == inner or is_from_router(packet)
            release_time = idle_times[source] + is_delayed * link["rtt_ms"] / 2000
            if random.random() >= link["loss_ratio"]:
                target = outer if source == inner else inner
                heapq.heappush(pending, (release_time, next(sequence), target, packet))
        while pending and pending[0][0] <= time.monotonic():
            os.write(*heapq.heappop(pending)[2:])


if __name__ == "__main__":
    devices = [open_device(name) for name in sys.argv[1:3]]
    print("ready", flush=True)
    # The caller moves the inner device to its namespace and then writes a line.
    sys.stdin.readline()
    forward_packets(*devices, json.loads(sys.argv[3]))
