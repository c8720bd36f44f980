#!/usr/bin/env python3
"""recovery.md: a restore beside a running cluster with another secret and other routers is a rehearsal.

Before the upgrade from 0.2.0 (BLINDCAST_PREVIOUS_DIR), this release rehearses a restore with --without-archive.
After the upgrade the routers are lost and restored. --control rehearses after the upgrade.
"""
import os
import shutil
import signal
import sys
from pathlib import Path

sys.dont_write_bytecode = True
import network_cluster
from network_cluster import Cluster, hash_file, require, require_success, run_script, wait_until


def list_archives(cluster):
    return require_success(cluster.run_command("archives", "list"))["archives"]


def rehearse_restore(cluster, backup_path, archive_key):
    config_path = cluster.directory / "rehearsal.toml"
    config_path.write_text('id = 0\ndata_directory = "rehearsal"\nlisten_address = "127.0.0.1:7500"\n'
                           f'cluster_secret = "{os.urandom(32).hex()}"\n')
    require_success(cluster.run_command("catalog", "restore", backup_path, "--config-file", config_path, "--backup-only",
                                        "--without-archive", archive_key))


def check_promise(is_control):
    require("BLINDCAST_PREVIOUS_DIR" in os.environ, "BLINDCAST_PREVIOUS_DIR must name a built checkout of 0.2.0")
    current_binary = network_cluster.BINARY
    network_cluster.BINARY = str(Path(os.environ["BLINDCAST_PREVIOUS_DIR"], "target/release/blindcast").resolve())
    with Cluster(3, 3, archive_count=1) as cluster:
        require(wait_until(lambda: list_archives(cluster), 60), "the archive was not enrolled within 60 s")
        archive_key = list_archives(cluster)[0]["key"]
        source_path, backup_path = cluster.create_file(os.urandom(100_000)), cluster.create_path()
        link = require_success(cluster.run_command("upload", "--raw", source_path))["link"]
        require_success(cluster.run_command("catalog", "backup", "--output", backup_path))
        network_cluster.BINARY = current_binary
        if not is_control:
            rehearse_restore(cluster, backup_path, archive_key)
        for node in cluster.nodes:
            node.kill_process(signal.SIGTERM)
        for node in cluster.nodes:
            node.start_process()
        require(wait_until(cluster.is_settled, 60), "the upgraded nodes did not register within 60 s")
        if is_control:
            rehearse_restore(cluster, backup_path, archive_key)
        require_success(cluster.run_command("upload", "--raw", cluster.create_file(os.urandom(100_000))))
        for router in cluster.routers:
            router.kill_process()
            shutil.rmtree(router.directory)
        require_success(cluster.run_command("catalog", "restore", backup_path, "--config-file", cluster.routers[0].config_path))
        for router in cluster.routers:
            router.start_process()
        if not wait_until(lambda: all(router.get_readiness()[0] == 200 for router in cluster.routers), 30):
            return False, cluster.routers[0].get_readiness()[1]
        reply = cluster.read_link(link, timeout_s=40)
        return reply["digest"] == hash_file(source_path), f"the download ended with: {reply.get('error', 'success')}"


run_script(check_promise)
