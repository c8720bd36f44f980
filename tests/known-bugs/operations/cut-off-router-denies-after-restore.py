#!/usr/bin/env python3
"""P2, AC12, BK5: a router of the former cluster must not decide what the restored cluster delivers.

After the backup, a title is taken down and the takedown is lifted. Router 2 is cut off from the other routers and the operator, but
not from the tabs. Routers 0 and 1 are lost, and are restored from the backup. With --control, router 2 is stopped instead.
"""
import os
import shutil
import time

from network_cluster import Cluster, require, require_success, run_script, wait_until


def check_promise(is_control):
    with Cluster(tab_count=6) as cluster:
        title = require_success(cluster.run_command("upload", "--raw", cluster.create_file(os.urandom(500_000))))
        backup_path, former, restored = cluster.directory / "catalog.backup", cluster.routers[2], cluster.routers[:2]
        require_success(cluster.run_command("catalog", "backup", "--output", backup_path))
        require_success(cluster.run_command("catalog", "takedown", title["title_id"]))
        require_success(cluster.run_command("catalog", "takedown", title["title_id"], "--lift"))
        cluster.cut_links("partition", [former], [*restored, "10.77.0.1"])
        for router in cluster.routers if is_control else restored:
            router.kill_process()
            shutil.rmtree(router.directory)
        require_success(cluster.run_command("catalog", "restore", backup_path, "--backup-only",
                                            "--config-file", restored[0].config_path))
        for router in restored:
            router.start_process()
        require(wait_until(lambda: all(router.get_readiness()[0] == 200 for router in restored), 60), "the restore did not end")
        time.sleep(30)
        former.kill_process()
        require_success(cluster.run_command("catalog", "takedown", title["title_id"], "--lift"))
        time.sleep(10)
        replies = [cluster.read_link(title["link"], options=["--router", router.url], timeout_s=30) for router in restored]
        return all(reply["ok"] for reply in replies), "; ".join(
            f"{router.name}: {reply.get('error', 'the title downloads')}" for router, reply in zip(restored, replies))


run_script(check_promise)
