#!/usr/bin/env python3
"""BK5: a router that returns with an unfinished restore must exit, and leave the restored cluster running.

All routers are lost. The operator runs `catalog restore` on router 0, whose machine fails before that restore ends, and then
restores on two replacement machines, whose router_urls list themselves and router 0. Router 0 later boots with its directory
and its former router.toml, and the archive node restarts. With --outage there are no new addresses: the second restore is on
routers 1 and 2, which are down for the first 15 s after router 0 boots. With --control, router 0 fails before `catalog restore`.
"""
import signal
import sys
import time

from recovery_harness import IS_CONTROL, Router, log_step, require, run_scenario, start_nodes, stop_nodes, wait_until

HAS_OUTAGE = "--outage" in sys.argv


def run_test(cluster):
    first_title, backup_path = cluster.upload_file(), cluster.directory / "catalog.backup"
    cluster.check("catalog", "backup", "--output", backup_path)
    returning, others, archive = cluster.routers[0], cluster.routers[1:], cluster.archives[0]
    stop_nodes(cluster.routers)
    for router in others if IS_CONTROL else cluster.routers:
        router.move_directory_away()
    if not IS_CONTROL:
        cluster.restore_catalog(backup_path, router=returning)

    if not HAS_OUTAGE:
        replacements = [Router(cluster, 3), Router(cluster, 4)]
        cluster.routers[1:] = replacements
        cluster.router_urls[1:] = [router.url for router in replacements]
        stop_nodes(cluster.tabs + [archive], signal.SIGTERM)
        for former, router in zip(others, replacements):
            router.write_config()
            for path in (cluster.operator_path, cluster.client_path):
                path.write_text(path.read_text().replace(former.url, router.url))
            for node in cluster.tabs + [archive]:
                node.arguments = [str(argument).replace(former.url, router.url) for argument in node.arguments]
        others = replacements
        start_nodes(cluster.tabs + [archive])
    cluster.restore_catalog(backup_path, router=others[0])
    start_nodes(others)
    cluster.wait_for_routers(count=2)
    second_title = cluster.upload_file()

    archive.stop(signal.SIGTERM)
    log_step(cluster.check("revoke", first_title["title_id"], "--link", first_title["link"]))
    if HAS_OUTAGE:
        stop_nodes(others, signal.SIGTERM)
    returning.start()
    wait_until(lambda: returning.get_readiness()[0] or not returning.is_running(), 10)
    archive.start()
    if HAS_OUTAGE:
        time.sleep(15)
        start_nodes(others)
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
