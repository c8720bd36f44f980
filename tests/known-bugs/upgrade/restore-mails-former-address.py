#!/usr/bin/env python3
"""CHANGELOG.md: "the end of a receipt's link" survives a restore. address_markers.rs: a restore "mails no former address".

The viewer gives a mistyped address, and the backup follows before the payment. The viewer pays and corrects the address. The backup is restored.
--control: the backup follows the first receipt.
"""
from sales_support import *

ADDRESS, MISTYPED_ADDRESS = "ana.silva@example.org", "ana.silvo@example.org"


def check_promise(cluster):
    mail, title, viewer = MailServer(18025), cluster.upload_film(chapter_s=1), Viewer(cluster)
    cluster.run_command("publish", title, "--offer", "film=4")
    set_address(viewer, MISTYPED_ADDRESS)
    backup = None if IS_CONTROL else cluster.create_backup()
    viewer.buy_offer(f"{title}:film")
    require(wait_until(lambda: mail.mails, 20), "no receipt within 20 s")
    time.sleep(1)
    backup = backup or cluster.create_backup()
    set_address(viewer, ADDRESS)
    require(wait_until(lambda: list_codes(mail, ADDRESS), 20), "no receipt at the corrected address within 20 s")
    time.sleep(4)
    cluster.restore_backup(backup)
    require(wait_until(lambda: list_titles(viewer), 30), "the rental did not return within 30 s")
    time.sleep(12)
    codes = list_codes(mail, MISTYPED_ADDRESS)
    statuses = [open_code(cluster, code).recovery_status for code in [*reversed(codes), list_codes(mail, ADDRESS)[0]]]
    return statuses == [400, 200], (f"the mistyped address got {len(codes) - 1} receipts after the restore; "
                                    f"its links, newest first, and the corrected address's get {statuses}")


run_test(check_promise, options=MAIL_OPTIONS)
