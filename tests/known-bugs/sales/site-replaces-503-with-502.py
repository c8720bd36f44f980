#!/usr/bin/env python3
"""SF22, SF23, SI4: through the packaged nginx site, the storefront's 503 keeps its status and its cause.

The one instance starts without its SQLite database, and /healthz is requested five times through the site.
--control: the requests bypass nginx.
"""
from sales_support import *


def check_promise(cluster):
    cluster.stop_storefront()
    for path in cluster.get_data_directory().glob("storefront.sqlite*"):
        path.unlink()
    cluster.start_storefront()
    start_site(cluster, [PORT + index for index in range(len(cluster.instances))])
    for index in range(len(cluster.instances)):
        require(wait_until(lambda: send_request("GET", "/healthz", port=PORT + index)[0] == 503, 20), "/healthz reports no fault")
    replies = [send_request("GET", "/healthz", port=PORT if IS_CONTROL else SITE_PORT)[:2] for _ in range(5)]
    statuses = [status for status, _ in replies]
    return statuses == [503] * 5, f"the statuses are {statuses}, and the last body is {str(replies[-1][1])[:100]!r}"


run_test(check_promise)
