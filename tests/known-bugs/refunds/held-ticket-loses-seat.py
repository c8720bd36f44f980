#!/usr/bin/env python3
"""SF32: seats survive a restore, and a held payment gets its rental when the owner publishes again.

After the backup, the owner schedules a premiere with one seat, and a viewer buys it. The backup is restored. The owner
repeats the command, and a second viewer starts a checkout at once.
--control: the second viewer comes 12 s later.
"""

from money_harness import *


def check_promise(cluster):
    stripe, title, start_s = cluster.stripe, cluster.upload_film(chapter_s=1), time.time() + 86_400
    holder, buyer, offer = Viewer(cluster), Viewer(cluster), f"{title}:film"
    cluster.run_command("publish", title, "--offer", "film=8")
    backup = cluster.create_backup()
    cluster.schedule_showing(title, start_s, "--seats", 1)
    session = holder.buy_offer(offer)
    require(holder.get_rentals(title)["entitlements"], "the payment gave no ticket")
    cluster.restore_backup(backup)
    require(wait_until(lambda: cluster.get_statement()["held_payments"], 15), "the payment is not held")
    time.sleep(2)
    cluster.schedule_showing(title, start_s, "--seats", 1)
    time.sleep(12 if IS_CONTROL else 0)
    status = buyer.start_checkout(offer)[0]
    wait_until(lambda: stripe.refunds, 25)
    has_ticket = bool(holder.get_rentals(title)["entitlements"])
    return has_ticket and not stripe.refunds, (
        f"the second viewer's checkout gives {status}; the first has its ticket: {has_ticket}, "
        f"and {stripe.sum_refunds(session)} of its 800 cents are refunded")


run_test(check_promise)
