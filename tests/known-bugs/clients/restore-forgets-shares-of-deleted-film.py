#!/usr/bin/env python3
"""BK7, CO4, SF31: a restore regains the changes of co-producers, also of a film that has since been deleted.

After the backup, the owner gives a co-producer 50%, and a viewer pays 10.00. The month ends, and its statement is
printed. The owner deletes the film, and the storefront is restored while all routers run.
--control: the film is not deleted.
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
        cluster.run_command("delete", title, "--force")
    cluster.restore_backup(backup)
    wait_until(lambda: wait_for_net(cluster, month, key) == 5, 30, 1)
    total, part = wait_for_net(cluster, month), wait_for_net(cluster, month, key)
    return (total, part) == (10, 5), f"of the {total} of {month}, the co-producer had 5.0 before the restore, and has {part}"


run_before_month_end(check_promise, 25)
