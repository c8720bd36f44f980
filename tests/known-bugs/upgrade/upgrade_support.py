"""A cluster and a storefront of 0.4.0, and the steps of CHANGELOG.md that upgrade them.

BLINDCAST_0_4_0_DIR is a built checkout of 0.4.0. With `--postgres`, the storefront uses PostgreSQL.
"""

import base64
import os
import shutil
import signal
import sys
import time
from pathlib import Path

import money_harness
from money_harness import PORT, URL, WEBHOOK_KEY, StripeMock, Viewer, format_time, send_payment_event, send_request
from postgres_server import PostgresServer
from recovery_harness import *
from storefront_support import STRIPE_OPTIONS, create_film, find_seek_error, start_storefront

PREVIOUS_BINARY = str(Path(os.environ["BLINDCAST_0_4_0_DIR"]).resolve() / "target/release/blindcast")
POSTGRES_PORT = 15432
PROVIDER_OPTIONS = ["--checkout-url", "http://127.0.0.1:9/pay", f"--public-url={URL}",
                    "--webhook-secret", "whsec_" + base64.b64encode(WEBHOOK_KEY).decode()]


class PostgresNode(PostgresServer):
    """Lets `Cluster.close` stop the server."""

    def stop(self, number):
        self.kill_server()


def add_storefront(cluster, has_stripe=True, uses_postgres="--postgres" in sys.argv, options=()):
    cluster.stripe, cluster.film_count = StripeMock() if has_stripe else None, 0
    cluster.environment.update(BLINDCAST_STOREFRONT=URL, TZ="UTC")
    if uses_postgres:
        cluster.postgres = PostgresNode(cluster.directory, POSTGRES_PORT)
        cluster.other_nodes.append(cluster.postgres)
        cluster.postgres.start_primary()
        cluster.environment["BLINDCAST_DATABASE_URL"] = f"postgres://blindcast@127.0.0.1:{POSTGRES_PORT}/postgres"
    directory = cluster.directory / "storefront"
    cluster.storefront = Node(cluster, "storefront", directory, [
        "storefront", "--data-dir", directory, "--listen", f"127.0.0.1:{PORT}", "--web-dir", "web/dist/storefront",
        *(STRIPE_OPTIONS if has_stripe else PROVIDER_OPTIONS), *options])
    cluster.other_nodes.append(cluster.storefront)
    start_storefront(cluster.storefront)


def publish_film(cluster, *options):
    title = cluster.check("upload", create_film(cluster))["title_id"]
    cluster.check("publish", title, *options)
    return title


def back_up_storefront(cluster, name="storefront.backup", binary=None):
    path = cluster.directory / name
    cluster.check("storefront-backup", "--data-dir", cluster.storefront.directory, "--output", path, binary=binary)
    return path


def restore_storefront(cluster, backup, keeps_heartbeats=True):
    """Follows storefront-recovery.md or storefront-instances.md."""
    storefront = cluster.storefront
    storefront.stop()
    if not keeps_heartbeats:
        storefront.move_directory_away()
        storefront.directory.mkdir()
    if "BLINDCAST_DATABASE_URL" in cluster.environment:
        cluster.check("storefront-restore", backup, "--data-dir", storefront.directory, binary=storefront.binary)
    else:
        for path in storefront.directory.glob("storefront.sqlite*"):
            path.unlink()
        shutil.copy(backup, storefront.directory / "storefront.sqlite")
    start_storefront(storefront)


def upgrade_storefront(cluster):
    cluster.storefront.stop(signal.SIGTERM)
    cluster.storefront.binary = BINARY
    start_storefront(cluster.storefront)


def upgrade_nodes(cluster):
    nodes = cluster.routers + cluster.archives + cluster.tabs
    stop_nodes(nodes, signal.SIGTERM)
    cluster.binary = BINARY
    start_nodes(nodes)
    cluster.wait_for_routers()
    cluster.check("archives", "list")


def get_statement(cluster, month=None):
    return cluster.run("statement", month or time.strftime("%Y-%m", time.gmtime()),
                       "--data-dir", cluster.storefront.directory, binary=cluster.storefront.binary)
