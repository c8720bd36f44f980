#!/usr/bin/env python3
"""BK7: a restore refunds nothing by itself, and a pass's other films continue when one share is refunded.

One of a pass's two films is deleted, and its share of 5.00 is refunded. After the last backup that refund fails, and the
storefront repeats it successfully. The backup is then restored.
--control: the storefront is restarted instead of restored.
"""
from money_harness import *


def check_promise(cluster):
    stripe, (kept, deleted) = cluster.stripe, [cluster.upload_film(chapter_s=1) for _ in range(2)]
    for title in (kept, deleted):
        cluster.run_command("publish", title, "--offer", "film=10", "--collections", "Winter")
    viewer = Viewer(cluster)
    session = viewer.buy_offer("pass:" + cluster.propose_pass(kept, "Winter", "10", time.time() - 60, time.time() + 90_000))
    cluster.run_command("delete", deleted, "--force")
    require(wait_until(lambda: stripe.sum_refunds(session) == 500, 40), "the share was not refunded")
    time.sleep(2)
    backup, refund = cluster.create_backup(), stripe.refunds[0]
    refund["status"] = "failed"
    update = stripe.create_event("refund.updated", refund)
    update["data"]["previous_attributes"] = {"status": "succeeded"}
    require(stripe.deliver_event(update) == 204, "refund.updated was refused")
    stripe.send_event("refund.failed", refund)
    require(wait_until(lambda: stripe.sum_refunds(session) == 500, 40), "the refund was not repeated")
    time.sleep(2)
    require(viewer.get_access(kept)["link"], "the other film has no link before the restore")
    if IS_CONTROL:
        cluster.stop_storefront(signal.SIGKILL)
        cluster.start_storefront()
    else:
        cluster.restore_backup(backup)
    time.sleep(35)
    refunded, error = stripe.sum_refunds(session), cluster.find_seek_error(viewer.get_access(kept)["link"])
    net = next(row["net"] for row in cluster.get_statement()["rows"] if row["title_id"] == kept)
    return refunded == 500 and not error and net == "5.00", (
        f"{refunded} of 1000 are refunded, expected 500; the other film: {error or 'plays'}; its net is {net}, expected 5.00")


run_test(check_promise)
