#!/usr/bin/env python3
"""RC1, docs/viewer.md: another address ends the earlier links, also if a restore lies between the mail and the correction.

--control: the backup follows the first receipt.
"""
from sales_support import *

ADDRESS, MISTYPED_ADDRESS = "ana.silva@example.org", "ana.silvo@example.org"


def check_promise(cluster):
    mail, titles, viewer = MailServer(18025), [cluster.upload_film() for _ in range(2)], Viewer(cluster)
    for title in titles:
        cluster.run_command("publish", title, "--offer", "film=4")
    backup = None if IS_CONTROL else cluster.create_backup()
    set_address(viewer, MISTYPED_ADDRESS)
    viewer.buy_offer(f"{titles[0]}:film")
    require(wait_until(lambda: mail.mails, 20), "no receipt within 20 s")
    cluster.restore_backup(backup or cluster.create_backup())
    require(wait_until(lambda: list_titles(viewer), 30), "the rental did not return within 30 s")
    set_address(viewer, ADDRESS)
    viewer.buy_offer(f"{titles[1]}:film")
    require(wait_until(lambda: list_codes(mail, ADDRESS), 20), "no receipt at the corrected address within 20 s")
    stranger = open_code(cluster, list_codes(mail, MISTYPED_ADDRESS)[0])
    has_link = bool(stranger.get_access(titles[1])["link"])
    return not has_link, f"the mistyped address's link gets {stranger.recovery_status}, and plays the later rental: {has_link}"


run_test(check_promise, options=MAIL_OPTIONS)
