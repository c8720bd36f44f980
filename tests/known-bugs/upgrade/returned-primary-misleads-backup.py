#!/usr/bin/env python3
"""BK2, SF17: a backup and a statement have the payments that the running storefront has confirmed.

The URL names a primary with the recommended `synchronous_standby_names`, and its standby. The primary's machine dies, the
standby is promoted, and five viewers pay. The machine then boots, which starts its PostgreSQL. No instance is restarted.
--control: the machine stays down.
"""
import sqlite3

from sales_support import *

PRIMARY_PORT, STANDBY_PORT = 15432, 15433


def check_promise(cluster):
    primary, standby = (PostgresServer(cluster.directory, port) for port in (PRIMARY_PORT, STANDBY_PORT))
    try:
        return run_failover(cluster, primary, standby)
    finally:
        primary.kill_server()
        standby.kill_server()


def run_failover(cluster, primary, standby):
    cluster.stop_storefront()
    shutil.rmtree(cluster.get_data_directory())
    primary.start_primary()
    standby.start_standby(PRIMARY_PORT)
    primary.query_value("ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (*)'")
    primary.query_value("SELECT pg_reload_conf()")
    cluster.database_options = ["--database-url", f"postgres://blindcast@127.0.0.1:{PRIMARY_PORT},127.0.0.1:{STANDBY_PORT}/postgres"]
    cluster.start_storefront()
    title = cluster.upload_film(chapter_s=1)
    cluster.run_command("publish", title, "--offer", "film=4")
    Viewer(cluster).buy_offer(f"{title}:film")
    primary.kill_server()
    standby.promote_standby()
    require(wait_until(lambda: send_request("GET", "/healthz")[0] == 200, 30), "the instance did not fail over")
    time.sleep(3)
    for _ in range(5):
        Viewer(cluster).buy_offer(f"{title}:film")
    if not IS_CONTROL:
        (primary.directory / "postmaster.pid").unlink()
        primary.start_server()
    time.sleep(5)
    options, backup = ["--data-dir", cluster.get_data_directory(), *cluster.database_options], cluster.directory / "backup"
    statement = cluster.try_command("statement", time.strftime("%Y-%m", time.gmtime()), *options)
    net = statement.get("error") or statement["rows"][-1]["net"]
    error = cluster.try_command("storefront-backup", *options, "--output", backup).get("error")
    rental_count = error or sqlite3.connect(backup).execute("SELECT count(*) FROM rentals").fetchone()[0]
    return ("error" in statement or net == "24.00") and bool(error or rental_count == 6), (
        f"of 6 payments and 24.00, the statement has {net} and the backup's rentals are {rental_count}; "
        f"/healthz: {send_request('GET', '/healthz')[1].strip()}")


run_test(check_promise, has_stripe=False)
