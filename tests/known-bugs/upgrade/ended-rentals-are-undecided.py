#!/usr/bin/env python3
"""A payment is undecided only if "no record tells whether a rental had ended before" its title's deletion.

A rental plays to its end, and a backup follows. Another viewer's rental runs when the title is deleted, and the backup is restored.
--control: there is no restore.
"""
from money_harness import *


def check_promise(cluster):
    stripe, title = cluster.stripe, cluster.upload_film(chapter_s=1)
    cluster.run_command("publish", title, "--offer", "film=4", "--rental-period", "6s")
    viewer = Viewer(cluster)
    ended = viewer.buy_offer(f"{title}:film")
    require(viewer.get_access(title)["link"], "the first rental has no link")
    require(wait_until(lambda: not viewer.get_rentals(title)["entitlements"], 20), "the first rental did not expire")
    time.sleep(12)
    cluster.run_command("publish", title, "--offer", "film=5", "--rental-period", "1h")
    running = Viewer(cluster).buy_offer(f"{title}:film")
    time.sleep(3)
    backup = cluster.create_backup("later.backup")
    cluster.stop_storefront(signal.SIGKILL)
    cluster.run_command("catalog", "delete", title)
    if not IS_CONTROL:
        cluster.replace_database(backup)
    cluster.start_storefront()
    wait_until(lambda: stripe.sum_refunds(running), 30)
    undecided = cluster.get_statement().get("undecided_payments")
    refunds = stripe.sum_refunds(ended), stripe.sum_refunds(running)
    return not undecided and refunds == (0, 500), f"refunds of the ended and the running rental: {refunds}; undecided: {undecided}"


run_test(check_promise)
