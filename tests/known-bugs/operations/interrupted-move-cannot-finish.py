#!/usr/bin/env python3
"""SI7: `storefront-move` is atomic, so after an interruption either its repetition or the storefront must work.

The command gets SIGINT at its first fsync, which follows PostgreSQL's commit. The operator repeats it, and starts the storefront
with the URL. With --control, the command is not interrupted.
"""
import signal
import subprocess

from money_harness import Viewer
from postgres_server import PostgresServer
from recovery_harness import BINARY, IS_CONTROL, log_step, run_scenario, wait_until
from storefront_support import add_storefront, create_film, is_storefront_listening

DATABASE_URL = "postgres://blindcast@127.0.0.1:15431/postgres"


def check_move(cluster):
    storefront = add_storefront(cluster)
    title = cluster.check("upload", create_film(cluster))["title_id"]
    cluster.check("publish", title, "--offer", "film=3.50")
    viewer = Viewer(cluster)
    viewer.buy_offer(f"{title}:film")
    storefront.stop(signal.SIGTERM)
    arguments = ["storefront-move", "--data-dir", str(storefront.directory), "--database-url", DATABASE_URL]
    injection = [] if IS_CONTROL else ["strace", "-f", "-o", "/dev/null", "-e", "inject=fsync:signal=SIGINT:when=1"]
    if subprocess.run([*injection, BINARY, *arguments], env=cluster.environment, capture_output=True, timeout=60).returncode:
        log_step("the repetition:", cluster.run(*arguments))
    storefront.arguments += ["--database-url", DATABASE_URL]
    storefront.start()
    wait_until(lambda: is_storefront_listening() or not storefront.is_running(), 30)
    if not storefront.is_running():
        return False, f"the storefront exits: {storefront.read_log().splitlines()[-1]}"
    has_link = bool(viewer.get_access(title)["link"])
    return has_link, f"the storefront runs on PostgreSQL, and the viewer has a link: {has_link}"


def run_test(cluster):
    postgres = PostgresServer(cluster.directory, 15431)
    try:
        postgres.start_primary()
        return check_move(cluster)
    finally:
        postgres.kill_server()


run_scenario(run_test, router_count=1)
