#!/usr/bin/env python3
"""BK3, BK5: a router with its old directory exits on meeting the restored cluster, and the restore completes.

The cluster's history stems from a restore on a machine whose clock was 2 hours ahead, and has since been corrected. Two of three
routers then lose their disks, and the operator restores from the archive. The third router starts with its old directory.
With --control, no clock is ever wrong.
"""
import signal
import time

from recovery_harness import IS_CONTROL, create_faketime_environment, log_step, require, run_scenario, start_nodes, stop_nodes, wait_until

OFFSET_S = 0 if IS_CONTROL else 7200


def run_test(cluster):
    title, (restored, second, former) = cluster.upload_file(), cluster.routers
    cluster.remove_routers_data()
    restored.set_clock_offset(OFFSET_S)
    cluster.check("catalog", "restore", "--config-file", restored.config_path,
                  environment={**create_faketime_environment(), "FAKETIME": f"{OFFSET_S:+d}"})
    start_nodes(cluster.routers)
    require(wait_until(lambda: second.is_ready() and former.is_ready(), 40), "the first restore did not end")
    restored.stop(signal.SIGTERM)
    restored.set_clock_offset(0)
    restored.start()
    cluster.wait_for_routers()

    stop_nodes(cluster.routers)
    for router in (restored, second):
        router.move_directory_away()
    cluster.restore_catalog()
    start_nodes(cluster.routers)
    wait_until(lambda: restored.is_ready() or not restored.is_running(), 30)
    time.sleep(3)
    for router in cluster.routers:
        log_step(router.name, router.get_readiness() if router.is_running() else router.read_log().splitlines()[-1])
    has_title = cluster.download_title(title)["ok"]
    return restored.is_running() and not former.is_running() and has_title, (
        f"the restored router runs: {restored.is_running()}; the former one runs: {former.is_running()}; "
        f"the title downloads: {has_title}")


run_scenario(run_test)
