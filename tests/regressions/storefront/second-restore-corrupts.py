#!/usr/bin/env python3
"""The documented storefront restore returns the backup's keys, rentals and orders.

The commands are read from docs/operator/storefront-recovery.md, and run as if pasted into a shell. They run twice on one machine, each
time after a crash of the storefront, with purchases and a new backup in between. --control deletes what the first restore has replaced.
"""

import re
import shutil
import sqlite3

from harness import *


def check_promise(cluster):
    title, directory = cluster.upload_film(), cluster.data_directory
    cluster.run_command("publish", title, "--offer", "film=3.50")
    steps = re.search(r"```sh\n(.*?)```", Path("docs/operator/storefront-recovery.md").read_text(), re.S)[1]
    steps = steps.replace("/var/lib/blindcast-storefront", str(directory)).replace("systemctl ", "true ")
    steps = steps.replace("-o blindcast-storefront -g blindcast-storefront", f"-o {os.getuid()} -g {os.getgid()}")

    def buy_rentals(count):
        viewers = [Viewer() for _ in range(count)]
        for viewer in viewers:
            viewer.buy_offer(title, "film")
        return viewers

    def count_links(viewers):
        return sum(bool(viewer.get_access(title)["link"]) for viewer in viewers)

    saved_viewers = []
    for _ in range(2):
        saved_viewers += buy_rentals(150)
        backup = cluster.create_backup()
        later_viewers = buy_rentals(3)
        cluster.stop_storefront(signal.SIGKILL)
        require((directory / "storefront.sqlite-wal").exists(), "the crash has left no write-ahead log")
        for path in directory.glob("replaced*") if IS_CONTROL else []:
            shutil.rmtree(path)
        result = subprocess.run(["sh", "-c", steps.replace("BACKUP", str(backup))], capture_output=True, text=True)
        if result.returncode != 0:
            return False, f"the documented commands fail: {result.stderr.strip()}"
        try:
            cluster.start_storefront()
        except HarnessError as error:
            return False, f"after the restore, {error}"
    counts = count_links(saved_viewers), count_links(later_viewers)
    try:
        integrity = sqlite3.connect(directory / "storefront.sqlite").execute("PRAGMA integrity_check").fetchone()[0]
    except sqlite3.DatabaseError as error:
        integrity = str(error)
    return counts == (len(saved_viewers), 0) and integrity == "ok", (
        f"{counts[0]} of the backup's {len(saved_viewers)} rentals and {counts[1]} later ones play; integrity_check: {integrity[:120]!r}"
    )


run_test(check_promise)
