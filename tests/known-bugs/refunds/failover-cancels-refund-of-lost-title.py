#!/usr/bin/env python3
"""Like restore-cancels-refund-of-lost-title, but PostgreSQL fails over to a standby that has every commit.

--control: there is no failover.
"""

from services import *


def check_promise(cluster):
    stripe, title, viewer = cluster.stripe, cluster.upload_film(), Viewer()
    cluster.run_command("publish", title, "--offer", "film=4", "--rental-period", "30s")
    session = stripe.buy_offer(viewer, title, "film")
    expiry_s = viewer.get_access(title)["expires_at"]
    cluster.run_command("catalog", "takedown", title)
    require(wait_until(lambda: send_request("GET", f"/api/titles/{title}")[0] == 410, 15), "the takedown was not confirmed")
    time.sleep(expiry_s + 5 - time.time())
    if not IS_CONTROL:
        cluster.wait_for_replication()
        cluster.primary.kill_server()
        cluster.standby.promote_standby()
        require(wait_until(lambda: send_request("GET", "/healthz")[0] == 200, 30), "the storefront does not use the standby")
    time.sleep(5)
    cluster.run_command("catalog", "delete", title)
    refunded = wait_until(lambda: stripe.sum_refunds(session), 25) or 0
    return refunded == 400, f"the rental ended during a takedown, and its title is deleted; {refunded} of 400 cents are refunded"


run_test(check_promise, PostgresCluster, has_stripe=True)
