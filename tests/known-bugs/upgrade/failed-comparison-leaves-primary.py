#!/usr/bin/env python3
"""A copy never displaces a storefront that is running, and a confirmed purchase stays.

A standby is promoted by mistake, while the primary keeps serving. A viewer pays. For 13 s the primary then refuses new connections,
because other clients have reached `max_connections`. The instance's open connections still work.
--lock: instead, a maintenance transaction locks the table `leases` for 13 s, as `VACUUM FULL` does.
--control: the primary has no fault.
"""
from failover_support import *


def check_promise(cluster, title, primary, standby):
    standby.promote_standby()
    time.sleep(12)
    viewer = buy_film(cluster, title)
    command = [POSTGRES_DIRECTORY / "psql", f"postgres://blindcast@127.0.0.1:{primary.port}/postgres", "-AtXc"]
    statements = ["BEGIN; LOCK leases; SELECT pg_sleep(13); COMMIT"] if "--lock" in sys.argv else ["SELECT pg_sleep(13)"] * 100
    clients = [subprocess.Popen([*command, sql], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
               for sql in statements if not IS_CONTROL]
    for client in clients:
        client.wait()
    time.sleep(12)
    has_link = bool(wait_until(lambda: viewer.get_access(title)["link"], 5))
    backup_count = count_backup_rentals(cluster.create_backup())
    return has_link and backup_count == 1, (
        f"the buyer gets a link: {has_link}; the backup has {backup_count} of 1 rentals; /healthz: {get_health()}")


run_with_servers(check_promise, has_stripe=False)
