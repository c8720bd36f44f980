#!/usr/bin/env python3
"""Promise (recovery.md, "One disk is replaced, restored or rolled back"): one rolled-back disk of three loses no confirmed command.

Trigger: router 2 stops soon after it has joined, and misses an upload and a revocation. All machines reboot, and router 0's volume is
rolled back to a snapshot from when it was the only voter. Routers 0, 2 and 1 start in that order, 5 s apart.
The operator then replaces router 0's disk. --archive enrolls an archive. In the control, router 2 runs until the reboot.
"""
import os
import shutil
import sys
import time
from pathlib import Path

from upgrade_harness import IS_CONTROL, MIB, Cluster, log_message, require_condition, run_test


class GrowingCluster(Cluster):
    def start_routers(self):
        self.routers[0].start_process()
        self.require_command("routers", "wait", "--count", 1)


def copy_volume(source, destination):
    """A volume snapshot keeps inodes, so marker files are hard links."""
    shutil.rmtree(destination, ignore_errors=True)
    destination.mkdir()
    for path in source.iterdir():
        (os.link if path.name.startswith("marker-") else shutil.copyfile)(path, destination / path.name)


def check_promise(directory):
    cluster = GrowingCluster(directory, router_count=3)
    first, current, lagging = cluster.routers
    if "--archive" in sys.argv:
        cluster.add_archive()
        cluster.wait_for_archives(1)
    revoked = cluster.upload_file(MIB)
    first.stop_process()
    copy_volume(first.directory, directory / "snapshot")
    Cluster.start_routers(cluster)
    cluster.wait_for_tabs()
    statuses = [router["status"] for router in cluster.require_command("routers", "list")["routers"]]
    require_condition(all(len(status["voters"]) == 3 for status in statuses), "some routers are not voters")
    if not IS_CONTROL:
        lagging.stop_process()
    saved = cluster.upload_file(MIB)
    cluster.require_command("revoke", revoked["title_id"], "--link", revoked["link"])
    for _ in range(100):
        cluster.require_command("member", "add", cluster.owner_key)

    for router in cluster.routers:
        router.stop_process()
    copy_volume(directory / "snapshot", first.directory)
    # /dev/shm is a tmpfs of this script's mount namespace.
    for path in Path("/dev/shm").glob("blindcast-*"):
        path.unlink()
    for router in (first, lagging, current):
        router.start_process()
        time.sleep(5)
    time.sleep(15)
    is_moved = any(current.directory.glob("damaged-*"))
    for index, router in enumerate(cluster.routers):
        log_message(router.name, cluster.fetch_router_path("/ready", index))
    # The manual's remedy for one bad disk.
    first.stop_process()
    shutil.rmtree(first.directory)
    first.start_process()
    log_message("all routers are ready:", cluster.run_command("routers", "wait", "--count", 3, "--timeout", "20s")["ok"])
    download = cluster.download_link(saved["link"], "output.bin", 15)
    is_saved = download["digest"] == saved["digest"]
    is_served = cluster.download_link(revoked["link"], "output.bin", 15)["ok"]
    summary = f"router 1 moved its catalog aside={is_moved}; saved title readable={is_saved} ({download.get('error')}); revoked link served={is_served}"
    return is_saved and not is_served and not is_moved, summary


run_test(check_promise)
