#!/usr/bin/env python3
"""A confirmed `catalog takedown --lift` is not undone by a `catalog delete` that had failed before it.

A title is taken down. The operator's `catalog delete` fails, because a proxy closes its connection and delays its request.
The title is still listed, so the operator lifts the takedown, and the link plays. Then the request arrives.
With --control, the request is a repeated `catalog takedown`, which the catalog rejects as superseded.
"""
import json
import re
import socket
import threading
import time

from recovery_harness import IS_CONTROL, log_step, require, run_scenario

PROXY_PORT = 7500


def start_proxy(router_port, release_event, delayed_requests):
    """Forwards everything, but a request to /api/v1/commands loses its client, and waits for release_event."""
    listener = socket.create_server(("127.0.0.1", PROXY_PORT))

    def forward_bytes(source, target):
        try:
            while data := source.recv(1 << 16):
                if data.startswith(b"POST /api/v1/commands"):
                    delayed_requests.append(data)
                    source.shutdown(socket.SHUT_RDWR)
                    release_event.wait()
                target.sendall(data)
        except OSError:
            pass
        time.sleep(5)
        target.close()

    def accept_connections():
        while True:
            client = listener.accept()[0]
            server = socket.create_connection(("127.0.0.1", router_port))
            for pair in ((client, server), (server, client)):
                threading.Thread(target=forward_bytes, args=pair, daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()


def run_test(cluster):
    title, release_event, delayed_requests = cluster.upload_file(), threading.Event(), []
    title_id, path = title["title_id"], cluster.directory / "delayed-operator.toml"
    start_proxy(cluster.routers[0].port, release_event, delayed_requests)
    urls = json.dumps([f"ws://127.0.0.1:{PROXY_PORT}"])
    path.write_text(re.sub(r"router_urls = \[.*?\]", f"router_urls = {urls}", cluster.operator_path.read_text(), flags=re.S))
    path.chmod(0o600)
    cluster.check("catalog", "takedown", title_id)
    reply = cluster.run("catalog", "takedown" if IS_CONTROL else "delete", title_id, "--operator-file", path, timeout_s=120)
    log_step(reply)
    require(delayed_requests and not reply["ok"], "the command was not delayed")
    cluster.check("catalog", "takedown", title_id, "--lift")
    require(cluster.download_title(title)["ok"], "the link does not play after the lift")
    release_event.set()
    time.sleep(4)
    reply = cluster.download_title(title)
    if not reply["ok"]:
        log_step("undelete:", cluster.run("undelete", title_id))
    return reply["ok"], f"after the late request, the link gives {reply.get('error', 'the file')!r}"


run_scenario(run_test)
