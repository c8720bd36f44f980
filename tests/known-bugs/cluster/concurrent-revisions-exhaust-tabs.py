#!/usr/bin/env python3
"""LM11: of concurrent uploads that exceed the headroom together, only the later one is refused, and at once.

Beside two archives, the tabs have space for three replicas of one film, but not of two. Later uploads have evicted most replicas of two
films. Their owners each save a revision with one changed byte at the same time. With --control, one after the other.
"""
import os
import sys

sys.dont_write_bytecode = True
from network_cluster import MIB, Cluster, map_concurrently, require_success, run_script

FILM_LENGTH = 30 * MIB


def check_promise(is_control):
    with Cluster(1, 6, 2, tab_quota_mib=24) as cluster:
        def upload_file(device, length):
            path = cluster.create_file(os.urandom(length))
            return device, path, require_success(cluster.run_command("upload", "--raw", path, device=device))["title_id"]

        def save_revision(film):
            device, path, title_id = film
            with open(path, "r+b") as file:
                byte = file.read(1)[0]
                file.seek(0)
                file.write(bytes([byte ^ 1]))
            reply = cluster.run_command("upload", "--raw", path, "--revision-of", title_id, device=device, timeout_s=330)
            print(f"after {reply['end'] - reply['start']:.0f} s:", reply.get("error", "Saved"), flush=True)
            return reply

        def print_statistics():
            statistics = cluster.list_router_statuses()[0]["statistics"]
            print({key: statistics["capacity"][key] for key in ("headroom_bytes", "free_bytes")},
                  statistics["health"]["pack_counts_by_replica_count"], "from archives:", statistics["repair"]["archive_sent_bytes"], flush=True)

        films = [upload_file(cluster.create_owner(name), FILM_LENGTH) for name in ("first", "second")]
        upload_file(cluster.device, FILM_LENGTH)
        print_statistics()
        replies = map_concurrently(save_revision, films, 1 if is_control else 2)
        print_statistics()
        saved_count = sum(reply["ok"] for reply in replies)
        return saved_count > 0, f"{saved_count} of 2 revisions were saved"


run_script(check_promise)
