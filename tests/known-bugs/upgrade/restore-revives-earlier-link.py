#!/usr/bin/env python3
"""CHANGELOG.md: "the end of a receipt's link" survives a restore.

0.4.0 mails a receipt to a mistyped address. After the upgrade and a backup, the viewer corrects the address and rents a second film.
The backup is then restored. --control: the new release mails the first receipt. BLINDCAST_PREVIOUS_DIR is a built checkout of 0.4.0.
"""
from sales_support import *

ADDRESS, MISTYPED_ADDRESS = "ana.silva@example.org", "ana.silvo@example.org"


def check_promise(cluster):
    mail, titles, viewer = MailServer(18025), [cluster.upload_film(chapter_s=1) for _ in range(2)], Viewer(cluster)
    for title in titles:
        cluster.run_command("publish", title, "--offer", "film=4")
    set_address(viewer, MISTYPED_ADDRESS)
    viewer.buy_offer(f"{titles[0]}:film")
    require(wait_until(lambda: mail.mails, 20), "no receipt within 20 s")
    time.sleep(1)
    if not IS_CONTROL:
        upgrade_release(cluster)
    require(wait_until(lambda: viewer.get_access(titles[0])["link"], 30), "no link before the backup")
    backup = cluster.create_backup()
    set_address(viewer, ADDRESS)
    require(wait_until(lambda: list_codes(mail, ADDRESS), 20), "no receipt at the corrected address within 20 s")
    [code] = list_codes(mail, MISTYPED_ADDRESS)
    require(open_code(cluster, code).recovery_status == 400, "the correction has not ended the link")
    viewer.buy_offer(f"{titles[1]}:film")
    require(wait_until(lambda: len(mail.mails) == 3, 20), "no third receipt within 20 s")
    time.sleep(4)
    cluster.restore_backup(backup)
    require(wait_until(lambda: len(list_titles(viewer)) == 2, 30), "the rental did not return within 30 s")
    time.sleep(8)
    stranger, mail_count = open_code(cluster, code), len(list_codes(mail, MISTYPED_ADDRESS)) - 1
    has_link = bool(stranger.get_access(titles[1])["link"])
    return not has_link and mail_count == 0, (
        f"the mistyped address's link gets {stranger.recovery_status}, and plays the later rental: {has_link}; "
        f"that address got {mail_count} receipts after the restore")


if not IS_CONTROL:
    use_previous_release()
run_test(check_promise, options=MAIL_OPTIONS)
