#!/usr/bin/env python3
"""One machine's clock is no evidence. "Restarts, restores and wrong clocks refund nothing."

A rental plays to its end. The owner then deletes the film, which refunds nothing. The storefront restarts with its clock behind,
at a time within that rental.
--restore: it starts on a backup from during the rental, beside its heartbeat files.
--control: the clock is right.
"""
from month_harness import *


def check_promise(cluster):
    stripe, title, viewer = cluster.stripe, cluster.upload_film(chapter_s=1), Viewer(cluster)
    cluster.run_command("publish", title, "--offer", "film=4", "--rental-period", "20s")
    session = viewer.buy_offer(f"{title}:film")
    start_s = time.time()
    require(cluster.find_seek_error(viewer.get_access(title)["link"]) is None, "the rental did not play")
    backup = cluster.create_backup()
    require(wait_until(lambda: not viewer.get_rentals(title)["entitlements"], 40), "the rental did not expire")
    time.sleep(8)
    cluster.run_command("delete", title)
    time.sleep(12)
    require(not stripe.refunds, "the deletion refunded the ended rental")
    cluster.stop_storefront()
    if "--restore" in sys.argv:
        cluster.replace_database(backup)
    offset_s = 0 if IS_CONTROL else int(start_s + 2 - time.time())
    cluster.start_instance(0, environment=create_clock_environment(offset_s))
    wait_until(lambda: stripe.refunds, 40)
    return not stripe.refunds, (
        f"with a clock offset of {offset_s} s, {stripe.sum_refunds(session)} of 400 cents are refunded for a rental that played to its end")


run_test(check_promise)
