#!/usr/bin/env python3
"""SF31: an ended month's statement does not change.

Under 0.4.0, a dispute is lost shortly before the month's end, and that month's statement is printed. The upgrade follows within
the next month's first hour. --control: there is no dispute. BLINDCAST_PREVIOUS_DIR is a built checkout of 0.4.0.
"""
from dispute_mock import enable_disputes, lose_dispute
from month_harness import *
from sales_support import upgrade_release, use_previous_release

END_S = get_next_month_start_s()


def check_promise(cluster):
    enable_disputes(cluster.stripe)
    title, month = cluster.upload_film(chapter_s=1), format_month(END_S - 1)
    cluster.run_command("publish", title, "--offer", "film=10")
    session = Viewer(cluster).buy_offer(f"{title}:film")
    if not IS_CONTROL:
        lose_dispute(cluster.stripe, session)
    require(time.time() < END_S, "the month ended before the dispute")
    sleep_until(END_S + 2)
    cluster.stop_storefront()
    cluster.start_storefront()
    before = wait_for_net(cluster, month)
    upgrade_release(cluster)
    time.sleep(12)
    after = wait_for_net(cluster, month)
    return before == after, f"the statement of {month} went from {before} to {after}"


use_previous_release()
run_before_month_end(check_promise, 30)
