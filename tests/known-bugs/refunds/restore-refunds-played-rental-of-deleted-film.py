#!/usr/bin/env python3
"""BK7: a restore refunds nothing by itself.

After the backup, a viewer pays and plays the rental until it expires. The owner then deletes the film, which needs no
--force and refunds nothing. The backup is restored, beside its heartbeat files.
--waiting: the backup follows the payment, and is restored on a new machine.
--control: the backup follows the first link.
"""

from money_harness import *

IS_WAITING = "--waiting" in sys.argv


def check_promise(cluster):
    stripe, title, viewer = cluster.stripe, cluster.upload_film(chapter_s=1), Viewer(cluster)
    cluster.run_command("publish", title, "--offer", "film=4", "--rental-period", "8s")
    backup = None if IS_CONTROL or IS_WAITING else cluster.create_backup()
    session = viewer.buy_offer(f"{title}:film")
    if IS_WAITING and not IS_CONTROL:
        backup = cluster.create_backup()
    require(cluster.find_seek_error(viewer.get_access(title)["link"]) is None, "the rental did not play")
    backup = backup or cluster.create_backup()
    require(wait_until(lambda: not viewer.get_rentals(title)["entitlements"], 30), "the rental did not expire")
    time.sleep(4)
    cluster.run_command("delete", title)
    time.sleep(12)
    require(not stripe.refunds, "the deletion refunded the ended rental")
    cluster.restore_backup(backup, keeps_heartbeats=not IS_WAITING)
    wait_until(lambda: stripe.refunds, 25)
    return not stripe.refunds, f"{stripe.sum_refunds(session)} of 400 cents are refunded for a rental that played to its end"


run_test(check_promise)
