#!/usr/bin/env python3
"""AC3, AC5, BK5: a link that the restored cluster has revoked stays refused, and its saved titles stay readable.

The site of routers 1 and 2 loses its network, so the operator cannot stop them, and restores on router 0. A link is revoked, and
no router is named as skipped. The site then returns for everybody but router 0. With --control it returns
for router 0 too.
"""
import os
import shutil
import sys
import time

sys.dont_write_bytecode = True
from network_cluster import CLIENT_ADDRESS, Cluster, require, require_success, run_script, wait_until

OBSERVATION_S = 45


def check_promise(is_control):
    with Cluster(3, 6, 1) as cluster:
        def upload_file():
            return require_success(cluster.run_command("upload", "--raw", cluster.create_file(os.urandom(300_000))))

        def count_tabs():
            return {status["id"]: status["statistics"]["tabs"]["local_count"]
                    for status in cluster.list_router_statuses() if status and status["statistics"]}

        first_title, (restored, *former) = upload_file(), cluster.routers
        cluster.cut_links("routers", former, [restored])
        cluster.cut_links("others", former, cluster.tabs + cluster.archives + [CLIENT_ADDRESS])
        restored.kill_process()
        shutil.rmtree(restored.directory)
        require_success(cluster.run_command("catalog", "restore", "--config-file", restored.config_path))
        restored.start_process()
        require(wait_until(lambda: restored.get_readiness()[0] == 200, 60), "the restore did not end")
        second_title = upload_file()
        revocation = require_success(cluster.run_command("revoke", first_title["title_id"], "--link", first_title["link"]))
        require(not revocation["skipped_routers"] and not revocation["is_archive_pending"], f"the revocation has gaps: {revocation}")
        time.sleep(31)
        cluster.restore_links("others")
        if is_control:
            cluster.restore_links("routers")
        start = time.time()
        while time.time() < start + OBSERVATION_S:
            revoked = cluster.read_link(first_title["link"], options=["--router", former[0].url], timeout_s=5)
            saved = cluster.read_link(second_title["link"], timeout_s=5)
            print(f"[{time.time() - start:.0f}] revoked link plays: {revoked['ok']}; saved title: {saved.get('error', 'plays')[:70]}; "
                  f"/ready: {[router.get_readiness()[0] for router in cluster.routers]}; tabs: {count_tabs()}", flush=True)
            time.sleep(5)
        return not revoked["ok"] and saved["ok"], f"after {OBSERVATION_S} s the revoked link plays: {revoked['ok']}; the saved title plays: {saved['ok']}"


run_script(check_promise)
