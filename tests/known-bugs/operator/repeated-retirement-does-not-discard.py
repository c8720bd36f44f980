"""Promise (AR9, AR10, recovery.md): `archives retire KEY` gives up an archive's commands, so it cannot stop delivery afterwards.

Trigger: the routers are rolled back to a time at which the archive was retired; it had been readmitted since. While it is stopped, the
operator gives it up with `archives retire`. It starts later. The control runs `archives retire` after it has connected.
"""
import os
import shutil
import time
from pathlib import Path

from upgrade_harness import IS_CONTROL, MIB, Cluster, run_test


def copy_volume(source, destination):
    """A volume snapshot keeps inodes, so marker files are hard links."""
    shutil.rmtree(destination, ignore_errors=True)
    destination.mkdir()
    for path in source.iterdir():
        (os.link if path.name.startswith("marker-") else shutil.copyfile)(path, destination / path.name)


def check_promise(directory):
    cluster = Cluster(directory)
    archive, router = cluster.add_archive(), cluster.routers[0]
    cluster.wait_for_archives(1)
    key = cluster.require_command("archives", "list")["archives"][0]["key"]
    archive.stop_process()
    cluster.require_command("archives", "retire", key)
    router.stop_process()
    copy_volume(router.directory, directory / "snapshot")
    cluster.start_routers()
    cluster.require_command("archives", "add", key)
    archive.start_process()
    cluster.wait_for_archives(1)
    cluster.wait_for_tabs()
    cluster.upload_file(MIB)
    archive.stop_process()
    router.stop_process()
    copy_volume(directory / "snapshot", router.directory)
    # /dev/shm is a tmpfs of this script's mount namespace.
    for path in Path("/dev/shm").glob("blindcast-*"):
        path.unlink()
    cluster.start_routers()
    if IS_CONTROL:
        archive.start_process()
        time.sleep(8)
    cluster.require_command("archives", "retire", "--force", key)
    archive.start_process()
    time.sleep(10)
    status, reason = cluster.fetch_router_path("/ready")
    is_retired = cluster.require_command("archives", "list")["archives"][0]["is_retired"]
    return status == 200 and is_retired, f"is_retired={is_retired}, /ready={status} {reason}"


run_test(check_promise)
