#!/usr/bin/env python3
"""RC1, docs/viewer.md: a link that another address has ended stays ended, and later receipts go to the corrected address.

The backup lies between a mistyped address and its correction. After the restore, the viewer opens the corrected address's link.
--unopened: nobody opens that link.
--control: the backup follows the correction.
"""
from sales_support import *

ADDRESS, MISTYPED_ADDRESS = "ana.silva@example.org", "ana.silvo@example.org"


def check_promise(cluster):
    mail, titles, viewer = MailServer(18025), [cluster.upload_film() for _ in range(2)], Viewer(cluster)
    for title in titles:
        cluster.run_command("publish", title, "--offer", "film=4")
    set_address(viewer, MISTYPED_ADDRESS)
    viewer.buy_offer(f"{titles[0]}:film")
    require(wait_until(lambda: mail.mails, 20), "no receipt within 20 s")
    time.sleep(1)
    backup = None if IS_CONTROL else cluster.create_backup()
    set_address(viewer, ADDRESS)
    require(wait_until(lambda: list_codes(mail, ADDRESS), 20), "no receipt at the corrected address within 20 s")
    viewer.buy_offer(f"{titles[1]}:film")
    require(wait_until(lambda: len(mail.mails) == 3, 20), "no third receipt within 20 s")
    time.sleep(4)
    cluster.restore_backup(backup or cluster.create_backup())
    require(wait_until(lambda: len(list_titles(viewer)) == 2, 30), "the rental did not return within 30 s")
    require("--unopened" in sys.argv or open_code(cluster, list_codes(mail, ADDRESS)[-1]).recovery_status == 200,
            "the corrected address's link does not open")
    time.sleep(8)
    codes = list_codes(mail, MISTYPED_ADDRESS)
    stranger = open_code(cluster, codes[0])
    has_link = bool(stranger.get_access(titles[1])["link"])
    return not has_link and len(codes) == 1, (
        f"the mistyped address's link gets {stranger.recovery_status}, and plays the later rental: {has_link}; "
        f"that address got {len(codes) - 1} receipts after the restore")


run_test(check_promise, options=MAIL_OPTIONS)
