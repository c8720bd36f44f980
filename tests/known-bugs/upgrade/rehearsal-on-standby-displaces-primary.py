#!/usr/bin/env python3
"""A copy never displaces a storefront that is running, so a rehearsal is harmless.

The operator promotes a standby for a rehearsal, while the primary keeps serving. A viewer pays at the real storefront. The operator starts
a rehearsal's storefront for 3 s, with its own directory and port, and a database URL that names only the promoted server.
--control: no rehearsal's storefront starts.
"""
from failover_support import *


def check_promise(cluster, title, primary, standby):
    standby.promote_standby()
    time.sleep(3)
    viewer, options = buy_film(cluster, title), cluster.database_options
    if not IS_CONTROL:
        cluster.database_options = ["--database-url", f"postgres://blindcast@127.0.0.1:{standby.port}/postgres"]
        cluster.instances.append(None)
        cluster.start_instance(1)
        time.sleep(3)
        print("the rehearsal's /healthz:", send_request("GET", "/healthz", port=PORT + 1)[:2])
        cluster.instances[1].terminate()
        cluster.instances.pop().wait()
        cluster.database_options = options
    time.sleep(25)
    has_link = bool(wait_until(lambda: viewer.get_access(title)["link"], 5))
    backup_count = count_backup_rentals(cluster.create_backup())
    return has_link and backup_count == 1, (
        f"the buyer gets a link: {has_link}; the backup has {backup_count} of 1 rentals; /healthz: {get_health()}")


run_with_servers(check_promise, has_stripe=False, options=[f"--public-url={URL}"])
