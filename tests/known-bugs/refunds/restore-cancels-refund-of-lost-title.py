#!/usr/bin/env python3
"""A rental that ran when its title became unavailable is repaid, in money if the title never returns.

A paid rental plays. All tabs then stop, the leader confirms the loss, and the rental ends during it. A backup of 4 s ago is
restored beside its heartbeat files, which loses nothing. The owner then deletes the film.
--control: there is no restore.
"""

from money_harness import *


def check_promise(cluster):
    stripe, title, viewer = cluster.stripe, cluster.upload_film(chapter_s=1), Viewer(cluster)
    cluster.run_command("publish", title, "--offer", "film=4", "--rental-period", "45s")
    session = viewer.buy_offer(f"{title}:film")
    access = viewer.get_access(title)
    require(cluster.find_seek_error(access["link"]) is None, "the rental did not play")
    cluster.signal_nodes("tabs", signal.SIGKILL)
    require(wait_until(lambda: send_request("GET", f"/api/titles/{title}")[0] == 410, 35), "the loss was not confirmed")
    lost_s = access["expires_at"] - time.time()
    sleep_until(access["expires_at"] + 5)
    if not IS_CONTROL:
        backup = cluster.create_backup()
        time.sleep(4)
        cluster.restore_backup(backup)
    time.sleep(5)
    cluster.run_command("delete", title, "--force")
    wait_until(lambda: stripe.refunds, 25)
    return stripe.sum_refunds(session) == 400, (
        f"the title was unavailable for the rental's last {min(45, lost_s):.0f} s and is deleted; {stripe.sum_refunds(session)} of 400 cents are refunded")


run_test(check_promise)
