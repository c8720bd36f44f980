#!/usr/bin/env python3
"""A repair never changes the latest revision, and neither does its repeat on the same device.

A superseded revision has lost its packs. Its repair is interrupted with SIGINT once that revision is readable again, and is
then repeated. To find that instant, the script runs the command in short steps. With --control, the first run completes.
"""
import signal
import time

from recovery_harness import IS_CONTROL, log_step, require, run_scenario, start_nodes, stop_nodes, wait_until

STEP_S = 0.0003


def run_test(cluster):
    def list_packs():
        return {name for tab in cluster.tabs for name in tab.list_packs()}

    title_id, earlier_packs, path = cluster.upload_file()["title_id"], list_packs(), cluster.create_file()
    repair = ("upload", path, "--raw", "--revision-of", title_id)
    superseded = {**cluster.check(*repair), "path": path}
    lost_packs, latest_path = list_packs() - earlier_packs, cluster.create_file()
    cluster.check("upload", latest_path, "--raw", "--revision-of", title_id)
    stop_nodes(cluster.tabs, signal.SIGTERM)
    for tab in cluster.tabs:
        for name in lost_packs:
            (tab.directory / name).unlink(missing_ok=True)
    start_nodes(cluster.tabs)
    time.sleep(8)
    require(not cluster.download_title(superseded, timeout_s=2)["ok"], "the revision is not lost")

    kept_packs, process = list_packs(), cluster.spawn(*repair)
    if not IS_CONTROL:
        require(wait_until(lambda: list_packs() != kept_packs, 60, 0.001), "the repair sent no pack")
        while process.poll() is None:
            process.send_signal(signal.SIGSTOP)
            if cluster.download_title(superseded, timeout_s=0.5)["ok"]:
                process.send_signal(signal.SIGINT)
                process.send_signal(signal.SIGCONT)
                break
            process.send_signal(signal.SIGCONT)
            time.sleep(STEP_S)
    reply = cluster.collect_reply(process, 60)
    log_step("first run:", process.returncode, reply)
    require(IS_CONTROL == ("lost packs were restored" in reply.get("error", "")), "the first run ended at an unexpected step")
    reply = cluster.run(*repair)
    log_step("repeat:", reply.get("error", "Saved"))
    link = cluster.check("grant", title_id)["link"]
    is_latest_kept = cluster.download_title({"link": link, "path": latest_path})["ok"]
    is_rolled_back = cluster.download_title({"link": link, "path": path})["ok"]
    require(is_latest_kept or is_rolled_back, "a new link gives neither file")
    return is_latest_kept, f"after the repeat, a new link gives the {'latest' if is_latest_kept else 'superseded'} file"


run_scenario(run_test, router_count=1, tab_count=3, archive_count=0)
