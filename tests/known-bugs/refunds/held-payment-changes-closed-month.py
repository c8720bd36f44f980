#!/usr/bin/env python3
"""SF31, SF17: an ended month's statement does not change, so every kept payment is paid out.

A film is published after the backup, and a viewer pays 10.00. The backup is restored, so the payment is held. The month
ends and its statement is printed. The owner then publishes the film again.
--control: the owner does so before the month ends.
"""

from month_harness import *

END_S = get_next_month_start_s()


def check_promise(cluster):
    ended_month, current_month = format_month(END_S - 1), format_month(END_S)
    other, title, viewer = cluster.upload_film(chapter_s=1), cluster.upload_film(chapter_s=1), Viewer(cluster)
    cluster.run_command("publish", other, "--offer", "film=10")
    backup = cluster.create_backup()
    cluster.run_command("publish", title, "--offer", "film=10")
    viewer.buy_offer(f"{title}:film")
    cluster.restore_backup(backup)
    require(wait_until(lambda: try_statement(cluster, ended_month).get("held_payments"), 15), "the payment is not held")

    def publish_again():
        cluster.run_command("publish", title, "--offer", "film=10")
        require(wait_until(lambda: viewer.get_rentals(title)["entitlements"], 30), "the held payment got no rental")

    if IS_CONTROL:
        publish_again()
    require(time.time() < END_S, "the month ended too early")
    sleep_until(END_S + 2)
    before = wait_for_net(cluster, ended_month)
    if not IS_CONTROL:
        publish_again()
    after, current = wait_for_net(cluster, ended_month), wait_for_net(cluster, current_month)
    return before in (None, after) and after + current == 10, (
        f"the statement of {ended_month} went from {before} to {after}, and that of {current_month} has {current}")


run_before_month_end(check_promise, 45)
