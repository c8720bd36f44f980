#!/usr/bin/env python3
"""A deletion that the leader has confirmed refunds a running rental, and one machine's clock is no evidence.

A rental of 1 h starts. The storefront's clock steps 2 h ahead for 20 s, in which the operator deletes the title. The clock is corrected.
--takedown: the title is only taken down in that time, and deleted after the correction.
--restart: the storefront starts with the wrong clock, is stopped, and starts with the correct one after the deletion.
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
    cluster.run_command("publish", title, "--offer", "film=4", "--rental-period", "1h")
    viewer = Viewer(cluster)
    session = viewer.buy_offer(f"{title}:film")
    require(viewer.get_access(title)["link"], "the rental has no link")
    time.sleep(8)
    is_restart, is_takedown = "--restart" in sys.argv, "--takedown" in sys.argv
    if is_restart:
        cluster.stop_storefront()
    set_clock_offset(0 if IS_CONTROL else 7200)
    if is_restart:
        cluster.start_instance(0, environment=environment)
    time.sleep(10)
    if is_restart:
        cluster.stop_storefront()
    cluster.run_command("catalog", "takedown" if is_takedown else "delete", title)
    time.sleep(10)
    set_clock_offset(0)
    if is_restart:
        cluster.start_instance(0)
    if is_takedown:
        time.sleep(8)
        cluster.run_command("catalog", "delete", title)
    refunded = wait_until(lambda: stripe.sum_refunds(session), 35) or 0
    statement = cluster.get_statement()
    return refunded == 400, (f"{refunded} of 400 cents are refunded for a rental that played for under a minute of its hour; "
                             f"due: {statement['due_refunds']}; undecided: {statement.get('undecided_payments')}")


run_test(check_promise)
