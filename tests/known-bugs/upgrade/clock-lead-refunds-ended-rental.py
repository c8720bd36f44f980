#!/usr/bin/env python3
"""A deletion refunds only the rentals that were running.

The storefront's clock steps 2 min ahead. A rental of 6 s is bought and plays to its end. The title is deleted 12 s later, and the clock is corrected.
--takedown: the title is only taken down in that time, and deleted after the correction.
--control: the clock stays correct.
"""
from money_harness import *


def check_promise(cluster):
    stripe, title = cluster.stripe, cluster.upload_film(chapter_s=1)
    offset_path = cluster.directory / "clock-offset"

    def set_clock_offset(offset_s):
        offset_path.with_suffix(".new").write_text(f"{offset_s:+d}\n")
        offset_path.with_suffix(".new").rename(offset_path)

    set_clock_offset(0)
    environment = {"LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))), "NO_FAKE_STAT": "1",
                   "FAKETIME_DONT_FAKE_MONOTONIC": "1", "FAKETIME_FORCE_MONOTONIC_FIX": "0",
                   "FAKETIME_TIMESTAMP_FILE": str(offset_path), "FAKETIME_NO_CACHE": "1"}
    cluster.stop_storefront()
    cluster.start_instance(0, environment=environment)
    cluster.run_command("publish", title, "--offer", "film=4", "--rental-period", "6s")
    time.sleep(3)
    set_clock_offset(0 if IS_CONTROL else 120)
    time.sleep(3)
    viewer = Viewer(cluster)
    session = viewer.buy_offer(f"{title}:film")
    link = viewer.get_access(title)["link"]
    require(link, "the rental has no link")
    print("seek error:", cluster.find_seek_error(link))
    require(wait_until(lambda: not viewer.get_rentals(title)["entitlements"], 20), "the rental did not expire")
    time.sleep(12)
    is_takedown = "--takedown" in sys.argv
    cluster.run_command("catalog", "takedown" if is_takedown else "delete", title)
    time.sleep(8)
    refunded_before = stripe.sum_refunds(session)
    set_clock_offset(0)
    if is_takedown:
        time.sleep(5)
        cluster.run_command("catalog", "delete", title)
    refunded = wait_until(lambda: stripe.sum_refunds(session), 15) or 0
    return refunded == 0, f"a rental that had ended is refunded {refunded} of 400 cents ({refunded_before} before the clock's correction)"


run_test(check_promise)
