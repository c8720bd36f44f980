#!/usr/bin/env python3
"""A copy never displaces a storefront that is running, and a confirmed purchase stays.

A standby is promoted by mistake, while the primary keeps serving. A viewer pays. For 8 s the primary is at `max_connections`, while 16 viewers
list their rentals, so that the instance opens another connection. Its open connections still work.
--restart: instead, the primary restarts. --control: the primary has no fault.
"""
from concurrent.futures import ThreadPoolExecutor

from failover_support import *


def check_promise(cluster, title, primary, standby):
    standby.promote_standby()
    time.sleep(3)
    viewer, clients = buy_film(cluster, title), []
    command = [POSTGRES_DIRECTORY / "psql", f"postgres://blindcast@127.0.0.1:{primary.port}/postgres", "-AtXc", "SELECT pg_sleep(8)"]
    if "--restart" in sys.argv:
        primary.kill_server()
        time.sleep(2)
        restart_server(primary)
    elif not IS_CONTROL:
        clients = [subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) for _ in range(100)]
    time.sleep(3)
    with ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda _: viewer.get_rentals(title), range(200)))
    for client in clients:
        client.wait()
    time.sleep(8)
    has_link = bool(wait_until(lambda: viewer.get_access(title)["link"], 5))
    backup_count = count_backup_rentals(cluster.create_backup())
    return has_link and backup_count == 1, (
        f"the buyer gets a link: {has_link}; the backup has {backup_count} of 1 rentals; /healthz: {get_health()}")


run_with_servers(check_promise, has_stripe=False)
