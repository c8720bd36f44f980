#!/usr/bin/env python3
"""Promise (SF10, SF12, recovery.md): a revocation ends one rental, and "players then fetch new links for the rentals that the database has".

Trigger: one viewer rents a film before a backup and another after it. The backup is restored, and the first rental is revoked.
The storefront then starts on the replaced data directory again. The control omits the revocation.
--remedy restores a backup of the replaced directory instead, as recovery.md advises.
--clock-behind does so too, with a clock that is inside the lost interval during that start only. It needs libfaketime.
"""
import shutil
import signal
import sys
import time
from pathlib import Path

from upgrade_harness import IS_CONTROL, Cluster, Viewer, log_message, require_condition, run_test

IS_CLOCK_BEHIND = "--clock-behind" in sys.argv


def check_promise(directory):
    cluster = Cluster(directory)
    cluster.add_storefront()
    storefront = cluster.storefront
    title_id = cluster.require_command("upload", cluster.create_film(10, size="160x90"))["title_id"]
    cluster.require_command("publish", title_id, "--offer", "film=3.50", "--rental-period", "48h")

    def rent_film():
        viewer = Viewer(cluster)
        viewer.buy_offer(f"{title_id}:film")
        return viewer

    def run_seek(viewer):
        link = viewer.call_api(f"/api/titles/{title_id}/access")["link"]
        return cluster.run_command("seek", link, "--time", 1, "-o", directory / "clip.mp4", timeout_s=15).get("error", "ok")

    def restore_backup(path):
        storefront.directory.mkdir(mode=0o700)
        shutil.copy(path, storefront.directory / "storefront.sqlite")

    rent_film()
    cluster.require_command("storefront-backup", "--data-dir", storefront.directory, "--output", directory / "first.backup")
    time.sleep(2)
    viewer, rental_s = rent_film(), time.time()
    time.sleep(15 if IS_CLOCK_BEHIND else 0)
    require_condition(run_seek(viewer) == "ok", "the rental does not play before the restore")
    storefront.stop_process(signal.SIGTERM)
    replaced_directory = storefront.directory.rename(directory / "replaced")
    restore_backup(directory / "first.backup")
    cluster.start_storefront()
    if not IS_CONTROL:
        cluster.require_command("rentals", title_id, "--revoke", 1)
    storefront.stop_process(signal.SIGTERM)
    shutil.rmtree(storefront.directory)
    if IS_CLOCK_BEHIND or "--remedy" in sys.argv:
        cluster.require_command("storefront-backup", "--data-dir", replaced_directory, "--output", directory / "second.backup")
        restore_backup(directory / "second.backup")
    else:
        replaced_directory.rename(storefront.directory)
    if IS_CLOCK_BEHIND:
        library = require_condition(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None), "libfaketime is not installed")
        storefront.environment = {"LD_PRELOAD": str(library), "FAKETIME": f"-{int(time.time() - rental_s)}", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
        cluster.start_storefront()
        storefront.stop_process(signal.SIGTERM)
        storefront.environment = {}
    cluster.start_storefront()
    time.sleep(15)
    result = run_seek(viewer)
    reply = cluster.require_command("rentals", title_id)
    log_message("rental:", reply["rentals"][0], "due_refunds:", reply["due_refunds"])
    log_message("status of a second purchase:", viewer.call_api(f"/api/offers/{title_id}:film/checkout")["status"])
    new_result = run_seek(rent_film())
    return result == new_result == "ok", f"seek with a fresh link of the paid rental: {result}; of a new rental: {new_result}"


run_test(check_promise)
