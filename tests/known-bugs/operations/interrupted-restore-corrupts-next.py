#!/usr/bin/env python3
"""SI8: `storefront-restore` must restore exactly the backup that it names, also after an interrupted restore of another one.

The operator starts to restore an older backup by mistake, and interrupts it (SIGINT at one fsync, in turn at each). The next
command restores the latest backup, which has one further purchase. With --control, the first command is not interrupted.
"""
import itertools
import shutil
import signal
import subprocess
import time

from money_harness import Viewer
from postgres_server import PostgresServer
from recovery_harness import BINARY, IS_CONTROL, log_step, run_scenario
from storefront_support import add_storefront, create_film

DATABASE_URL = "postgres://blindcast@127.0.0.1:15431/postgres"
COUNT_SQL = "SELECT (SELECT count(*) FROM rentals), (SELECT count(*) FROM orders WHERE paid_at IS NOT NULL)"
PURCHASE_COUNT = 3


def check_restores(cluster, postgres):
    storefront = add_storefront(cluster)
    title = cluster.check("upload", create_film(cluster))["title_id"]
    cluster.check("publish", title, "--offer", "film=3.50")
    backup_paths = []
    for index in range(PURCHASE_COUNT):
        viewer = Viewer(cluster)
        viewer.buy_offer(f"{title}:film")
        viewer.get_access(title)
        time.sleep(2)
        backup_paths.append(cluster.directory / f"storefront-{index}.sqlite")
        cluster.check("storefront-backup", "--data-dir", storefront.directory, "--output", backup_paths[-1])
    storefront.stop(signal.SIGTERM)
    options = ["--data-dir", str(storefront.directory), "--database-url", DATABASE_URL]
    cluster.check("storefront-move", *options)
    saved_directory = shutil.copytree(storefront.directory, cluster.directory / "saved")
    failures = set()
    for fsync_number in itertools.count(1):
        shutil.rmtree(storefront.directory)
        shutil.copytree(saved_directory, storefront.directory)
        injection = [] if IS_CONTROL else ["strace", "-f", "-o", "/dev/null", "-e", f"inject=fsync:signal=SIGINT:when={fsync_number}"]
        first = subprocess.run([*injection, BINARY, "storefront-restore", backup_paths[-2], *options],
                               env=cluster.environment, capture_output=True, timeout=60)
        reply, counts = cluster.run("storefront-restore", backup_paths[-1], *options), postgres.query_value(COUNT_SQL)
        log_step(f"fsync {fsync_number}: {reply}; rentals|paid orders: {counts}")
        if not reply["ok"]:
            failures.add(f"an intact backup is refused ({reply['error']})")
        elif counts != f"{PURCHASE_COUNT}|{PURCHASE_COUNT}":
            failures.add(f"the restore succeeds with rentals|paid orders = {counts} instead of {PURCHASE_COUNT} each")
        if first.returncode == 0 or fsync_number == 40:
            return not failures, "; ".join(sorted(failures)) or "each restore has all purchases"


def run_test(cluster):
    postgres = PostgresServer(cluster.directory, 15431)
    try:
        postgres.start_primary()
        return check_restores(cluster, postgres)
    finally:
        postgres.kill_server()


run_scenario(run_test, router_count=1)
