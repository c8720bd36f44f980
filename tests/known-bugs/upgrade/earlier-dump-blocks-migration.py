#!/usr/bin/env python3
"""BK7, UG1: the storefront takes a restore by PostgreSQL's own tools for a restore, also of a dump from before the upgrade.

The operator dumps the database of 0.4.0, upgrades, and then restores that dump with `pg_restore --clean --if-exists`. If the
storefront does not serve, the operator tries `storefront-restore` with a backup.
--control: the dump is from after the upgrade. BLINDCAST_0_4_0_DIR is a built checkout of 0.4.0.
"""
from upgrade_support import *


def check_promise(cluster):
    add_storefront(cluster, uses_postgres=True)
    title, viewer = publish_film(cluster, "--offer", "film=4"), Viewer(cluster)
    viewer.buy_offer(f"{title}:film")
    url, dump = cluster.environment["BLINDCAST_DATABASE_URL"], cluster.directory / "storefront.dump"
    dump_database = lambda: cluster.postgres.run_program("pg_dump", "--format=custom", "--file", dump, url)
    dump_database()
    upgrade_storefront(cluster)
    upgrade_nodes(cluster)
    if IS_CONTROL:
        dump_database()
    backup = back_up_storefront(cluster)
    cluster.storefront.stop(signal.SIGTERM)
    cluster.postgres.run_program("pg_restore", "--clean", "--if-exists", "--single-transaction", "--dbname", url, dump)
    start_storefront(cluster.storefront)
    if wait_until(lambda: viewer.get_access(title)["link"], 20):
        return bool(get_statement(cluster)["lost_intervals"]), f"the rental plays; {get_statement(cluster)['lost_intervals']}"
    health = send_request("GET", "/healthz")[:2]
    cluster.storefront.stop(signal.SIGTERM)
    reply = cluster.run("storefront-restore", backup, "--data-dir", cluster.storefront.directory)
    return False, f"/healthz: {health}; storefront-restore: {reply}"


run_scenario(check_promise, router_count=1, archive_count=0, binary=PREVIOUS_BINARY)
