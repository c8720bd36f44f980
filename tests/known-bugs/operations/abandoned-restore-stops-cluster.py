#!/usr/bin/env python3
"""BK5, BK4: a router that returns with its old data directory must exit, and leave the restored cluster running.

All routers are lost. The operator runs `catalog restore` on router 0, whose machine fails before that restore ends, and then
restores on router 1. That cluster saves a title and revokes a link. Then router 0 boots with its directory, and the archive
node restarts. With --control, router 0's machine fails before `catalog restore`, so it boots with the former cluster's directory.
With --shared-machine, the archive node is on router 0's machine, as in the packaged layout, so the second restore gives it up.
"""
import signal
import sys
import time

from recovery_harness import IS_CONTROL, log_step, run_scenario, start_nodes, stop_nodes, wait_until

HAS_SHARED_MACHINE = "--shared-machine" in sys.argv


def run_test(cluster):
    first_title, backup_path = cluster.upload_file(), cluster.directory / "catalog.backup"
    cluster.check("catalog", "backup", "--output", backup_path)
    returning, others, archive = cluster.routers[0], cluster.routers[1:], cluster.archives[0]
    cluster.check("member", "add", cluster.owner_key, "--name", "renamed after the backup")
    stop_nodes(cluster.routers + [archive] * HAS_SHARED_MACHINE)
    for router in others if IS_CONTROL else cluster.routers:
        router.move_directory_away()
    if not IS_CONTROL:
        cluster.restore_catalog(backup_path, router=returning)

    options = ["--backup-only", "--without-archive", archive.key] if HAS_SHARED_MACHINE else []
    cluster.restore_catalog(backup_path, *options, router=others[0])
    start_nodes(others)
    cluster.wait_for_routers(count=2)
    second_title = cluster.upload_file()
    cluster.check("revoke", first_title["title_id"], "--link", first_title["link"])
    log_step("the cluster that router 1 restored has saved a title and revoked a link")

    archive.stop(signal.SIGTERM)
    returning.start()
    wait_until(lambda: returning.get_readiness()[0] or not returning.is_running(), 10)
    archive.start()
    wait_until(lambda: not any(router.is_running() for router in others), 25)
    time.sleep(8)
    for router in cluster.routers:
        log_step(router.name, "runs:", router.is_running(), router.get_readiness())
    exited_names = [router.name for router in others if not router.is_running()]
    has_title = cluster.download_title(second_title)["ok"]
    is_revoked_link_served = cluster.download_title(first_title)["ok"]
    return not exited_names and has_title and not is_revoked_link_served, (
        f"routers of the restored cluster that exited: {exited_names}; the saved title downloads: {has_title}; "
        f"the revoked link downloads: {is_revoked_link_served}")


run_scenario(run_test)
