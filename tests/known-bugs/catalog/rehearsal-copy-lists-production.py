#!/usr/bin/env python3
"""BK8: no command of a rehearsal reaches the running cluster.

The rehearsal follows the manual: its router has the production router.toml with another address, directory and
cluster_secret, and every command gets a copy of operator.toml as --operator-file. By default, the cluster has gained a
router since its bootstrap, which router.toml lists and operator.toml does not. With --second-rehearsal, no router was
added, and the copy has served an earlier rehearsal on another port. With --control, neither applies.
"""
import json
import secrets
import shutil
import sys
import time
import tomllib

from recovery_harness import IS_CONTROL, Router, log_step, require, run_scenario, wait_until

IS_SECOND_REHEARSAL = "--second-rehearsal" in sys.argv


def restore_rehearsal(cluster, index, backup_path, options):
    router = Router(cluster, index)
    cluster.other_nodes.append(router)
    router.config_path.write_text(
        f'id = 0\ndata_directory = "{router.directory}"\nlisten_address = "127.0.0.1:{router.port}"\n'
        f'cluster_secret = "{secrets.token_hex(32)}"\nrouter_urls = {json.dumps(cluster.router_urls)}\n')
    cluster.restore_catalog(backup_path, *options, router=router)
    return router


def run_test(cluster):
    title = cluster.upload_file()
    if not IS_CONTROL and not IS_SECOND_REHEARSAL:
        added = Router(cluster, len(cluster.routers))
        cluster.routers.append(added)
        cluster.router_urls.append(added.url)
        for router in cluster.routers:
            router.write_config()
        added.start()
        cluster.wait_for_routers()
    backup_path, copy_path = cluster.directory / "catalog.backup", cluster.directory / "rehearsal" / "operator.toml"
    cluster.check("catalog", "backup", "--output", backup_path)
    copy_path.parent.mkdir()
    shutil.copy(cluster.operator_path, copy_path)
    options = ("--operator-file", copy_path)
    if IS_SECOND_REHEARSAL and not IS_CONTROL:
        restore_rehearsal(cluster, 8, backup_path, options)
    router = restore_rehearsal(cluster, 9, backup_path, options)
    log_step("the copy lists", tomllib.loads(copy_path.read_text())["router_urls"])
    router.start()
    require(wait_until(lambda: "archive node" in router.get_readiness()[1], 20), "the rehearsal does not await the archive")

    failures = []
    if cluster.run("routers", "wait", "--count", 1, "--timeout", "5s", *options)["ok"]:
        failures.append("`routers wait` succeeds although the rehearsal's router is not ready")
    log_step(cluster.run("archives", "retire", cluster.archives[0].key, *options))
    log_step(cluster.run("catalog", "takedown", title["title_id"], *options))
    time.sleep(1)
    if cluster.get_archive_status(cluster.archives[0])["is_retired"]:
        failures.append("the running cluster's archive is retired")
    if not (reply := cluster.download_title(title))["ok"]:
        failures.append(f"the running cluster's link fails with {reply['error']!r}")
    return not failures, "; ".join(failures) or "no command of the rehearsal reached the running cluster"


run_scenario(run_test)
