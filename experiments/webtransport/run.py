#!/usr/bin/env python3
"""Times transfers to Chromium behind emulated links (journal/webtransport.md).

    cc -O2 -o shape_link shape_link.c -lm
    cargo build --release -p server
    cargo build --release -p decoder --target wasm32-unknown-unknown
    unshare -rnpf --mount-proc --kill-child ./run.py 20:5:120:2/websocket/capped/180000

Each case is LINK/TRANSPORT/CONTROLLER/LENGTH[/RIVAL], and has its own link and browser. LINK is
DOWNLINK_MBIT_S:UPLINK_MBIT_S:RTT_MS:LOSS_PERCENT, and TRANSPORT is websocket, stream or datagrams. RIVAL is the
TCP algorithm of a bulk download that shares the link. Transfers then follow each other without a pause.
"""

import argparse
import json
import math
import os
import socket
import subprocess
import sys
import tempfile
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import urlencode

SCRIPT = Path(__file__).resolve()
DECODER = SCRIPT.with_name("target") / "wasm32-unknown-unknown/release/decoder.wasm"
QUEUE_MS = 50


class RecordHandler(BaseHTTPRequestHandler):
    """Serves the page and the decoder, and appends records to files in the working directory."""

    def do_GET(self) -> None:
        self.send_response(200)
        self.end_headers()
        path = DECODER if self.path.endswith(".wasm") else SCRIPT.with_name("page.html")
        self.wfile.write(path.read_bytes())

    def do_POST(self) -> None:
        with open(Path(self.path).name, "ab") as file:
            file.write(self.rfile.read(int(self.headers["Content-Length"])) + b"\n")
        self.send_response(204)
        self.end_headers()

    def log_message(self, *_: object) -> None:
        pass


def run_command(command: str) -> None:
    subprocess.run(command.split(), check=True)


def create_host(index: int, link: str, seed: int) -> list[str]:
    """Creates 10.`index`.0.2 behind `link`, and returns the command prefix that enters it."""
    device = f"link{index}"
    command = [SCRIPT.with_name("shape_link"), device, *link.split(":"), str(QUEUE_MS), str(256 * seed + index)]
    shaper = subprocess.Popen(command, stdout=subprocess.PIPE)
    shaper.stdout.readline()
    prefix = f"nsenter --net --target={shaper.pid}"
    for namespace, address in ("", f"10.{index}.0.1/32"), (prefix, f"10.{index}.0.2/24"):
        run_command(f"{namespace} ip address add {address} dev {device}")
        run_command(f"{namespace} ip link set {device} up txqueuelen 10000")
    run_command(f"ip route add 10.{index}.0.2 dev {device} congctl bbr")
    run_command(f"{prefix} ip link set lo up")
    return prefix.split()


def send_bulk(ip: str, algorithm: str, byte_counts: dict[str, int]) -> None:
    connection, _ = socket.create_server((ip, 9000)).accept()
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, algorithm.encode())
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, 16384)
    while True:
        byte_counts[ip] = byte_counts.get(ip, 0) + connection.send(bytes(16384))


def start_case(index: int, case: str, directory: Path, seed: int, rival_bytes: dict[str, int]) -> None:
    link, transport, controller, length, *rival = case.split("/")
    rate_mbit_s, _, rtt_ms, _ = link.split(":")
    prefix, ip = create_host(index, link, seed), f"10.{index}.0.1"
    command = [SCRIPT.with_name("target") / "release/server", ip, controller, rate_mbit_s, rtt_ms]
    server = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    query = {"server": ip, "hash": server.stdout.readline().strip(), "transport": transport}
    query |= {"length": length, "idle_ms": 0 if rival else 500, "rtt_ms": rtt_ms}
    subprocess.Popen([*prefix, sys.executable, SCRIPT, "--serve"], cwd=directory)
    if rival:
        threading.Thread(target=send_bulk, args=(ip, rival[0], rival_bytes), daemon=True).start()
    time.sleep(0.5)
    if rival:
        subprocess.Popen([*prefix, "bash", "-c", f"cat </dev/tcp/{ip}/9000 >/dev/null"])
    options = "--headless --no-sandbox --disable-gpu --disable-background-networking --no-proxy-server"
    command = [*prefix, "chromium", *options.split(), f"--user-data-dir={directory}/profile"]
    output = subprocess.DEVNULL
    subprocess.Popen([*command, f"http://127.0.0.1:8080/?{urlencode(query)}"], stdout=output, stderr=output)


def read_records(path: Path) -> list:
    return [json.loads(line) for line in path.read_text().splitlines()] if path.exists() else []


def list_quantiles(values: list[float]) -> list[int]:
    return [round(sorted(values)[math.ceil(ratio * len(values)) - 1]) for ratio in (0.5, 0.9, 1) if values]


def main() -> None:
    if sys.argv[1:] == ["--serve"]:
        return ThreadingHTTPServer(("127.0.0.1", 8080), RecordHandler).serve_forever()
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--duration-s", type=int, default=60)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("cases", nargs="+")
    options = parser.parse_args()
    if os.getpid() != 1:
        parser.error(f"expected PID 1 of new namespaces, actual PID {os.getpid()}")
    run_command("ip link set lo up")
    rival_bytes: dict[str, int] = {}
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as root:
        cases = [(index, case, Path(root, str(index))) for index, case in enumerate(options.cases, 1)]
        for index, case, directory in cases:
            directory.mkdir()
            start_case(index, case, directory, options.seed, rival_bytes)
        time.sleep(8)
        skipped_counts = {index: len(read_records(path / "samples")) for index, _, path in cases}
        skipped_bytes = dict(rival_bytes)
        time.sleep(options.duration_s)
        for index, case, directory in cases:
            samples, ip = read_records(directory / "samples")[skipped_counts[index] :], f"10.{index}.0.1"
            summary = {"count": len(samples), "errors": read_records(directory / "errors")}
            for name in "duration_ms", "decode_ms":
                summary[name] = list_quantiles([sample[name] for sample in samples if name in sample])
            summary["repeated_count"] = sum(sample.get("request_count", 1) > 1 for sample in samples)
            if ip in rival_bytes:
                byte_counts = len(samples) * int(case.split("/")[3]), rival_bytes[ip] - skipped_bytes[ip]
                summary["own_and_rival_mbit_s"] = [round(8e-6 * count / options.duration_s, 1) for count in byte_counts]
            print(f"{case:44}", {name: value for name, value in summary.items() if value})


if __name__ == "__main__":
    main()
