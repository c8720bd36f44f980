#!/usr/bin/env python3
"""SF16: a restore refunds nothing by itself, and a partial refund only lowers the earnings.

The operator refunds 6.00 of a payment of 10.00. After the last backup that refund fails, and the operator repeats it.
The backup is then restored.
--control: the storefront is restarted instead of restored.
"""
from money_harness import *


def check_promise(cluster):
    stripe, title, viewer = cluster.stripe, cluster.upload_film(chapter_s=1), Viewer(cluster)
    cluster.run_command("publish", title, "--offer", "film=10")
    session = viewer.buy_offer(f"{title}:film")
    refund = stripe.refund_in_dashboard(session, 600)
    backup = cluster.create_backup()
    time.sleep(2)
    refund["status"] = "failed"
    update = stripe.create_event("refund.updated", refund)
    update["data"]["previous_attributes"] = {"status": "succeeded"}
    require(stripe.deliver_event(update) == 204, "refund.updated was refused")
    stripe.send_event("refund.failed", refund)
    stripe.refund_in_dashboard(session, 600)
    require(viewer.get_access(title)["link"], "the rental has no link before the restore")
    if IS_CONTROL:
        cluster.stop_storefront(signal.SIGKILL)
        cluster.start_storefront()
    else:
        cluster.restore_backup(backup)
    time.sleep(25)
    refunded, error = stripe.sum_refunds(session), cluster.find_seek_error(viewer.get_access(title)["link"])
    return refunded == 600 and not error, f"{refunded} of 1000 are refunded, expected 600; the rental: {error or 'plays'}"


run_test(check_promise)
