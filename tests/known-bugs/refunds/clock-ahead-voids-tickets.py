#!/usr/bin/env python3
"""A paid ticket opens its premiere, whatever one machine's clock has said.

A viewer has a ticket for a premiere. The backup is restored on a new machine, whose clock is three days ahead at the first
start, and correct 6 s later.
--no-restore: the storefront only restarts with those clocks.
--control: the clock is correct at both starts.
"""

from month_harness import *


def check_promise(cluster):
    title, viewer = cluster.upload_film(chapter_s=10), Viewer(cluster)
    start_s = int(time.time()) + 40
    cluster.schedule_showing(title, start_s, "--offer", "film=8")
    viewer.buy_offer(f"{title}:film")
    require(viewer.get_access(title)["waiting_room"], "the ticket gives no waiting room")
    time.sleep(4)
    backup = cluster.create_backup()
    cluster.stop_storefront(signal.SIGKILL)
    if "--no-restore" not in sys.argv:
        cluster.replace_database(backup, keeps_heartbeats=False)
    cluster.start_instance(0, environment=create_clock_environment(0 if IS_CONTROL else 3 * 86_400))
    time.sleep(6)
    cluster.stop_storefront()
    cluster.start_storefront()
    time.sleep(3)
    require(time.time() < start_s, "the showing began too early")
    has_room = bool(viewer.get_access(title)["waiting_room"])
    sleep_until(start_s + 3)
    error = cluster.find_seek_error(viewer.get_access(title)["link"])
    status = viewer.start_checkout(f"{title}:film")[0]
    return has_room and not error, (f"the ticket gives a waiting room: {has_room}; during the showing: {error or 'it plays'}; "
                                    f"a second checkout gives {status}; {len(cluster.stripe.refunds)} refunds")


run_test(check_promise)
