#!/usr/bin/env python3
"""UP5: repeating the command that saved a revision revives its links, and never changes the latest revision.

A title has three revisions. The second shares a pack with the first, and the three tabs that hold that pack go offline, so the
second revision's link fails. The owner repeats the second revision's command, which waits for that pack, and the tabs return
during that wait. With --control the owner interrupts the waiting command, and repeats it after the tabs have returned.
"""
import os
import signal
import time

from recovery_harness import IS_CONTROL, log_step, require, run_scenario, start_nodes, stop_nodes

CHUNK_LENGTH = 1 << 20


def run_test(cluster):
    first = cluster.upload_file(CHUNK_LENGTH + 1000)
    title_id, first_tabs, path = first["title_id"], list(cluster.tabs), cluster.create_file()
    for _ in range(9):
        cluster.add_tab()
    time.sleep(3)
    path.write_bytes(first["path"].read_bytes()[:-8] + os.urandom(8))
    repair = ("upload", path, "--raw", "--revision-of", title_id)
    superseded, latest_path = {**cluster.check(*repair), "path": path}, cluster.create_file()
    log_step("second revision:", {key: superseded[key] for key in ("chunk_count", "new_chunk_count", "pack_count")})
    cluster.check("upload", latest_path, "--raw", "--revision-of", title_id)
    stop_nodes(first_tabs, signal.SIGTERM)
    time.sleep(5)
    require(not cluster.download_title(superseded, timeout_s=5)["ok"], "the second revision's link does not fail")

    process = cluster.spawn(*repair)
    time.sleep(10)
    require(process.poll() is None, "the repair does not wait for the shared pack")
    if IS_CONTROL:
        process.send_signal(signal.SIGINT)
        cluster.collect_reply(process, 30)
    start_nodes(first_tabs)
    if IS_CONTROL:
        time.sleep(8)
        process = cluster.spawn(*repair)
    log_step("repair:", cluster.collect_reply(process, 90).get("error", "Saved"))
    link = cluster.check("grant", title_id)["link"]
    is_latest_kept = cluster.download_title({"link": link, "path": latest_path})["ok"]
    require(is_latest_kept or cluster.download_title({"link": link, "path": path})["ok"], "a new link gives neither file")
    return is_latest_kept, f"after the repair, a new link gives the {'latest' if is_latest_kept else 'superseded'} file"


run_scenario(run_test, router_count=1, tab_count=3, archive_count=0)
