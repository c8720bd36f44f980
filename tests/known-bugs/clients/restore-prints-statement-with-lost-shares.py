#!/usr/bin/env python3
"""SF31, CO4, BK7: after a restore, an ended month's statement has the right shares, or is refused.

After the backup, the owner gives a co-producer 50%, and a viewer pays 10.00. The month ends. The storefront is
restored while the routers are down, and the operator prints the statement. Then the routers return.
--control: the routers run during the restore.
"""

from month_harness import *

END_S = get_next_month_start_s()


def check_promise(cluster):
    month, (_, key), title = format_month(END_S - 1), add_member(cluster, "partner"), cluster.upload_film(chapter_s=1)
    cluster.run_command("publish", title, "--offer", "film=10")
    backup = cluster.create_backup()
    cluster.run_command("co-producer", "add", title, key, "--share", "50")
    time.sleep(2)
    Viewer(cluster).buy_offer(f"{title}:film")
    require(time.time() < END_S, "the month ended before the payment")
    sleep_until(END_S + 2)
    require(wait_for_net(cluster, month, key) == 5, "the statement before the restore is wrong")
    if not IS_CONTROL:
        cluster.signal_nodes("routers", signal.SIGKILL)
    cluster.restore_backup(backup)
    first = wait_for_net(cluster, month, key, 20)
    if not IS_CONTROL:
        restart_nodes(cluster, cluster.nodes["routers"])
    wait_until(lambda: wait_for_net(cluster, month, key) == 5, 40, 1)
    last = wait_for_net(cluster, month, key)
    return first in (None, 5) and last == 5, (
        f"the co-producer's net of {month} was 5.0 before the restore, {first} after it, and {last} later")


run_before_month_end(check_promise, 25)
