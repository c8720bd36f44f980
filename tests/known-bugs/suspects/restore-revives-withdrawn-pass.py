#!/usr/bin/env python3
"""PA2, BK7: a pass sells only while every owner agrees.

The owner withdraws a pass after the backup. The operator restores that backup.
A viewer then tries to buy the pass.
--control: the withdrawal precedes the backup.
"""

from money_harness import *


def check_promise(cluster):
    titles = [cluster.upload_film(chapter_s=1) for _ in range(2)]
    for title in titles:
        cluster.run_command("publish", title, "--offer", "film=10", "--collections", "Season")
    pass_id = cluster.propose_pass(titles[0], "Season", "1", time.time() - 60, time.time() + 30 * 86400)
    backup = None if IS_CONTROL else cluster.create_backup()
    cluster.run_command("pass", "withdraw", titles[0], pass_id)
    status = Viewer(cluster).start_checkout(f"pass:{pass_id}")[0]
    require(status >= 400, f"the checkout of the withdrawn pass returned {status} before the restore")
    cluster.restore_backup(backup or cluster.create_backup())
    time.sleep(12)

    viewer = Viewer(cluster)
    status, session = viewer.start_checkout(f"pass:{pass_id}")
    if status != 303:
        return True, f"the checkout of the withdrawn pass returned {status}"
    cluster.stripe.pay_session(session)
    play_count = sum(cluster.find_seek_error(viewer.get_access(title)["link"]) is None for title in titles)
    deletion = cluster.try_command("delete", titles[0]).get("error", "succeeded")
    return False, (f"the withdrawn pass was sold for {session['amount_total']} cents, and {play_count} films of 10 EUR play; "
                   f"delete: {deletion[:120]}")


run_test(check_promise)
