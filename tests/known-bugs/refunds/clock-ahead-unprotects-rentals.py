#!/usr/bin/env python3
"""UP13: `delete` needs --force while a paid rental runs, and then refunds it.

A rental of 48 hours has just started. The storefront restarts with its clock three days ahead, and 6 s later with the
correct clock. The owner then deletes the film.
--control: the clock is correct at both starts.
"""

from month_harness import *


def check_promise(cluster):
    stripe, title, viewer = cluster.stripe, cluster.upload_film(chapter_s=1), Viewer(cluster)
    cluster.run_command("publish", title, "--offer", "film=4")
    session = viewer.buy_offer(f"{title}:film")
    require(viewer.get_access(title)["link"], "the rental has no link")
    time.sleep(4)
    cluster.stop_storefront()
    cluster.start_instance(0, environment=create_clock_environment(0 if IS_CONTROL else 3 * 86_400))
    time.sleep(6)
    cluster.stop_storefront()
    cluster.start_storefront()
    time.sleep(3)
    needs_force = "error" in cluster.try_command("delete", title)
    if needs_force:
        cluster.run_command("delete", title, "--force")
    refunded = wait_until(lambda: stripe.sum_refunds(session), 25) or 0
    return needs_force and refunded == 400, f"delete needs --force: {needs_force}; {refunded} of 400 cents are refunded"


run_test(check_promise)
