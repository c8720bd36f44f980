#!/usr/bin/env python3
"""CO4, SF31: a change of shares affects no earlier payment, and no statement of a month that has ended.

A viewer pays 10.00, the month ends, and its statement is printed. The storefront's clock then steps back by 2 minutes,
and the owner gives a co-producer 50%. The clock is corrected.
--control: the clock stays correct.
"""

from month_harness import *

END_S = get_next_month_start_s()


def check_promise(cluster):
    month, (_, key), title = format_month(END_S - 1), add_member(cluster, "partner"), cluster.upload_film(chapter_s=1)
    cluster.run_command("publish", title, "--offer", "film=10")
    Viewer(cluster).buy_offer(f"{title}:film")
    require(time.time() < END_S, "the month ended before the payment")
    sleep_until(END_S + 2)
    require((wait_for_net(cluster, month), wait_for_net(cluster, month, key)) == (10, 0), "the first statement is wrong")
    cluster.stop_storefront()
    cluster.start_instance(0, environment=create_clock_environment(get_clock_offset_s() - (0 if IS_CONTROL else 120)))
    reply = cluster.try_command("co-producer", "add", title, key, "--share", "50")
    require("error" not in reply or not IS_CONTROL, f"co-producer add failed: {reply}")
    cluster.stop_storefront()
    cluster.start_storefront()
    part = wait_for_net(cluster, month, key)
    return part == 0, f"a co-producer who was added after {month} had ended has {part} of its 10.00"


run_before_month_end(check_promise, 20)
