#!/usr/bin/env python3
"""SF10, Decision 7: a rental is extended by the time for which no holder of its title was online.

A film of 10 s is only in the archive. Two of three routers fail, and the film stays available for LEADERLESS_DURATION_S. The archive
node then fails for 40 s, and all return. With --control, the archive node fails with the routers.
"""
import signal
import time

from rental_harness import Rental
from upgrade_harness import IS_CONTROL, Cluster, require_condition, run_test

LEADERLESS_DURATION_S = 150
OUTAGE_DURATION_S = 40


def check_promise(directory):
    cluster = Cluster(directory, router_count=3)
    archive = cluster.add_archive()
    cluster.wait_for_archives(1)
    cluster.add_storefront()
    title_id = cluster.require_command("upload", cluster.create_film(10), "--no-renditions")["title_id"]
    cluster.require_command("publish", title_id, "--offer", "film=3.50", "--rental-period", "1h")
    rental = Rental(cluster, title_id)
    for tab in cluster.tabs:
        tab.stop_process(signal.SIGTERM)
    time.sleep(5)
    for router in cluster.routers[1:]:
        router.stop_process()
    time.sleep(0 if IS_CONTROL else LEADERLESS_DURATION_S)
    archive.stop_process()
    start_s = time.time()
    while time.time() - start_s < OUTAGE_DURATION_S:
        for time_s in (0, 7):
            require_condition(not rental.run_seek(time_s)["ok"], f"a seek to {time_s} s succeeded during the outage")
    for node in [archive, *cluster.routers[1:]]:
        node.start_process()
    time.sleep(20)
    require_condition(rental.run_seek(7)["ok"], "the film does not play after the outage")
    extension_s, refunds = rental.get_compensation()
    return extension_s >= OUTAGE_DURATION_S - 15, (
        f"no seek succeeded for {OUTAGE_DURATION_S} s; extension_s={extension_s}, due_refunds={refunds}")


run_test(check_promise)
