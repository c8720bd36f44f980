#!/usr/bin/env python3
"""BK7: a restore refunds nothing by itself, and a gap in the records is no evidence.

A viewer pays for a pass of two films, and the backup follows. The pass plays to its end. An owner then deletes one film, which
needs no --force and refunds nothing. The backup is restored on a new machine.
--control: it is restored beside its heartbeat files.
"""
from money_harness import *


def check_promise(cluster):
    stripe, titles, viewer = cluster.stripe, [cluster.upload_film(chapter_s=1) for _ in range(2)], Viewer(cluster)
    for title in titles:
        cluster.run_command("publish", title, "--offer", "film=4", "--collections", "Festival")
    end_s = int(time.time()) + 22
    pass_id = cluster.propose_pass(titles[0], "Festival", 10, time.time() - 60, end_s)
    session = viewer.buy_offer(f"pass:{pass_id}")
    for title in titles:
        require(cluster.find_seek_error(viewer.get_access(title)["link"]) is None, "the pass did not play")
    time.sleep(4)
    backup = cluster.create_backup()
    require(time.time() < end_s - 5, "the backup was late")
    sleep_until(end_s + 8)
    cluster.run_command("delete", titles[1])
    time.sleep(12)
    require(not stripe.refunds, "the deletion refunded the ended pass")
    cluster.restore_backup(backup, keeps_heartbeats=IS_CONTROL)
    wait_until(lambda: stripe.refunds, 40)
    statement = cluster.get_statement()
    return not stripe.refunds and not statement["due_refunds"], (
        f"{stripe.sum_refunds(session)} of 1000 cents are refunded for a pass that played to its end; "
        f"due: {statement['due_refunds']}; undecided: {statement['undecided_payments']}")


run_test(check_promise)
