#!/usr/bin/env python3
"""BK7: a restore refunds no confirmed ticket; one for a showing that the backup lacks is held.

The backup has a premiere. The owner then cancels it and schedules another, for which three viewers buy tickets.
The backup is restored, and the owner schedules the second premiere again.
--routers-paused: the routers answer only 12 s after the restore.
--control: the backup precedes the first premiere.
"""

from money_harness import *


def check_promise(cluster):
    stripe, title, start_s = cluster.stripe, cluster.upload_film(chapter_s=1), time.time() + 86_400
    cluster.run_command("publish", title, "--offer", "film=8")
    backup = cluster.create_backup() if IS_CONTROL else None
    cluster.schedule_showing(title, start_s, "--offer", "film=8")
    backup = backup or cluster.create_backup()
    cluster.run_command("publish", title, "--cancel-showing")
    cluster.schedule_showing(title, start_s + 86_400, "--offer", "film=8")
    viewers = [Viewer(cluster) for _ in range(3)]
    for viewer in viewers:
        viewer.buy_offer(f"{title}:film")
        require(viewer.get_rentals(title)["entitlements"], "a payment gave no ticket")
    time.sleep(4)
    is_paused = "--routers-paused" in sys.argv
    if is_paused:
        cluster.signal_nodes("routers", signal.SIGSTOP)
    cluster.restore_backup(backup)
    if is_paused:
        time.sleep(12)
        cluster.signal_nodes("routers", signal.SIGCONT)
    time.sleep(5)
    cluster.schedule_showing(title, start_s + 86_400, "--offer", "film=8")
    time.sleep(20)
    ticket_count = sum(bool(viewer.get_rentals(title)["entitlements"]) for viewer in viewers)
    return ticket_count == 3 and not stripe.refunds, (
        f"{ticket_count} of 3 confirmed tickets remain, and Stripe has made {len(stripe.refunds)} refunds")


run_test(check_promise)
