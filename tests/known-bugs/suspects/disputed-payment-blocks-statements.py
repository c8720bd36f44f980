#!/usr/bin/env python3
"""SF17, SF30, SF31: a payment that Stripe will never refund does not keep the reconciliation from ending.

After the backup, a film is published and paid for, and the payment is disputed. The backup is restored, and the owner does not
publish the film again. An ended month's statement needs a reconciliation that has ended since.
--control: there is no dispute.
"""

import contextlib
import sqlite3

from dispute_mock import *


def check_promise(cluster):
    stripe, titles = cluster.stripe, [cluster.upload_film(chapter_s=1) for _ in range(2)]
    enable_disputes(stripe)
    cluster.run_command("publish", titles[0], "--offer", "film=4")
    backup = cluster.create_backup()
    cluster.run_command("publish", titles[1], "--offer", "film=4")
    session = Viewer(cluster).buy_offer(f"{titles[1]}:film")
    if not IS_CONTROL:
        lose_dispute(stripe, session)
    time.sleep(2)
    start_s = int(time.time())
    cluster.restore_backup(backup)

    def is_reconciled():
        with contextlib.closing(sqlite3.connect(cluster.create_backup("state.backup"))) as database:
            return (database.execute("SELECT reconciled_at FROM clock").fetchone()[0] or 0) >= start_s

    has_ended = bool(wait_until(is_reconciled, 40, 2))
    return has_ended, f"the reconciliation has ended: {has_ended}; Stripe has refused {stripe.refused_count} refunds"


run_test(check_promise)
