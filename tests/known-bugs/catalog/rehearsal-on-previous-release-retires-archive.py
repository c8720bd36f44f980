#!/usr/bin/env python3
"""recovery.md: "While `operator.toml` leads to a running cluster with another secret and other routers, the restore is a rehearsal".

Before the upgrade from 0.2.0 (BLINDCAST_PREVIOUS_DIR), the new program rehearses a restore with --without-archive.
After the upgrade the routers are lost and restored. --control rehearses after the upgrade.
"""
import os
import secrets
import signal

import harness
from harness import IS_CONTROL, Router, run_scenario, start_nodes, stop_nodes, wait_until

CURRENT_BINARY = harness.BINARY
harness.BINARY = os.path.join(os.environ["BLINDCAST_PREVIOUS_DIR"], "target/release/blindcast")


def run_test(cluster):
    title, backup_path = cluster.upload_file(), cluster.directory / "catalog.backup"
    cluster.check("catalog", "backup", "--output", backup_path)
    harness.BINARY = CURRENT_BINARY

    def rehearse_restore():
        config_path = cluster.directory / "rehearsal.toml"
        config_path.write_text('id = 0\ndata_directory = "rehearsal"\nlisten_address = "127.0.0.1:7500"\n'
                               f'cluster_secret = "{secrets.token_hex(32)}"\n')
        cluster.check("catalog", "restore", backup_path, "--config-file", config_path, "--backup-only",
                      "--without-archive", cluster.archives[0].key)

    if not IS_CONTROL:
        rehearse_restore()
    nodes = cluster.routers + cluster.tabs + cluster.archives
    stop_nodes(nodes, signal.SIGTERM)
    start_nodes(nodes)
    cluster.wait_for_routers()
    if IS_CONTROL:
        rehearse_restore()
    cluster.upload_file()
    cluster.remove_routers_data()
    cluster.restore_catalog(backup_path)
    start_nodes(cluster.routers)
    if not wait_until(lambda: all(map(Router.is_ready, cluster.routers)), 30):
        return False, cluster.routers[0].get_readiness()[1]
    return cluster.download_title(title, timeout_s=40)["ok"], "the restore ended"


run_scenario(run_test)
