#!/usr/bin/env python3
"""recovery.md: "A confirmation ... give[s] up all that tabs have seen before", and a rolling restart costs no outage.

All routers lose power. The operator restores a backup on router 2, which the tabs join. Routers 0 and 1 then turn out to be
intact, so the operator stops router 2, moves its directory away, boots them, and confirms both as /ready says. They serve.
Later they restart one at a time. With --control the tabs are stopped while the restored router runs.
"""
import signal
import time

from recovery_harness import IS_CONTROL, log_step, require, run_scenario, simulate_reboot, start_nodes, stop_nodes, wait_until


def run_test(cluster):
    title, backup_path = cluster.upload_file(), cluster.directory / "catalog.backup"
    cluster.check("catalog", "backup", "--output", backup_path)
    originals, restored = cluster.routers[:2], cluster.routers[2]
    stop_nodes(cluster.routers + (cluster.tabs if IS_CONTROL else []))
    simulate_reboot()
    restored.move_directory_away()
    cluster.restore_catalog(backup_path, "--backup-only", router=restored)
    restored.start()
    require(wait_until(restored.is_ready, 30), f"/ready: {restored.get_readiness()}")
    require(IS_CONTROL or cluster.download_title(title)["ok"], "the restored router did not serve")
    restored.stop()
    restored.move_directory_away()

    start_nodes(originals + cluster.tabs)
    time.sleep(12)
    for router in originals:
        log_step(router.name, router.get_readiness()[1][:250])
    for router in originals:
        cluster.check("routers", "confirm", router.index)
    require(wait_until(lambda: all(router.is_ready() for router in originals), 30), "the confirmations did not end the wait")
    cluster.check("routers", "remove", restored.index)
    require(cluster.download_title(title)["ok"], "the confirmed routers did not serve")
    log_step("the confirmed routers serve")

    for router in originals:
        router.stop(signal.SIGTERM)
        router.start()
        wait_until(router.is_ready, 10)
        time.sleep(3)
    time.sleep(15)
    reply, states = cluster.download_title(title), [router.get_readiness() for router in originals]
    return reply["ok"] and all(status == 200 for status, _ in states), f"/ready: {states}; download: {reply.get('error', 'ok')}"


run_scenario(run_test, archive_count=0)
