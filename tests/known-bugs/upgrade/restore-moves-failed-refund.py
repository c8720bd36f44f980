#!/usr/bin/env python3
"""SF31: a restore moves no amount of Stripe between months unless its event is over 30 days old.

A payment of 10.00 gets a refund of 2.00, which succeeds at once. The storefront is backed up, the month ends, and the refund
fails. The backup is then restored.
--control: the storefront is restarted instead of restored.
"""
from month_harness import *

END_S = get_next_month_start_s()


def check_promise(cluster):
    stripe, title = cluster.stripe, cluster.upload_film(chapter_s=1)
    cluster.run_command("publish", title, "--offer", "film=10")
    refund = stripe.refund_in_dashboard(Viewer(cluster).buy_offer(f"{title}:film"), 200)
    backup = cluster.create_backup()
    require(time.time() < END_S, "the month ended before the backup")
    sleep_until(END_S + 2)
    refund["status"] = "failed"
    update = stripe.create_event("refund.updated", refund)
    update["data"]["previous_attributes"] = {"status": "succeeded"}
    require(stripe.deliver_event(update) == 204, "refund.updated was refused")
    stripe.send_event("refund.failed", refund)
    read_nets = lambda: [wait_for_net(cluster, format_month(time_s)) for time_s in (END_S - 1, END_S)]
    before = read_nets()
    require(before == [8, 2], f"the months have {before} before the restore")
    if IS_CONTROL:
        cluster.stop_storefront(signal.SIGKILL)
        cluster.start_storefront()
    else:
        cluster.restore_backup(backup)
    time.sleep(15)
    after = read_nets()
    return after == before, f"the ended and the current month went from {before} to {after}"


run_before_month_end(check_promise, 25)
