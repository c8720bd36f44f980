#!/usr/bin/env python3
"""RC1, docs/viewer.md: another address ends the earlier links, also one that 0.4.0 has mailed.

--control: the upgrade precedes the first purchase. BLINDCAST_PREVIOUS_DIR is a built checkout of 0.4.0.
"""
from sales_support import *

ADDRESS, MISTYPED_ADDRESS = "ana.silva@example.org", "ana.silvo@example.org"


def check_promise(cluster):
    mail, titles = MailServer(18025), [cluster.upload_film() for _ in range(2)]
    for title in titles:
        cluster.run_command("publish", title, "--offer", "film=4")
    if IS_CONTROL:
        upgrade_release(cluster)
    viewer = Viewer(cluster)
    set_address(viewer, MISTYPED_ADDRESS)
    viewer.buy_offer(f"{titles[0]}:film")
    require(wait_until(lambda: mail.mails, 20), "no receipt within 20 s")
    time.sleep(1)
    if not IS_CONTROL:
        upgrade_release(cluster)
    set_address(viewer, ADDRESS)
    has_receipt = bool(wait_until(lambda: list_codes(mail, ADDRESS), 12))
    viewer.buy_offer(f"{titles[1]}:film")
    require(wait_until(lambda: len(list_codes(mail, ADDRESS)) > has_receipt, 20), "no second receipt within 20 s")
    code = list_codes(mail, ADDRESS)[-1]
    phone = open_code(cluster, code)
    require(len(list_titles(phone)) == 2, "the corrected address's link does not open both rentals")
    stranger = open_code(cluster, list_codes(mail, MISTYPED_ADDRESS)[0])
    has_link = bool(stranger.get_access(titles[1])["link"])
    set_address(stranger, MISTYPED_ADDRESS)
    phone_count, status = len(list_titles(phone)), open_code(cluster, code).recovery_status
    return has_receipt and not has_link and phone_count == 2 and status == 200, (
        f"the corrected address got the first receipt: {has_receipt}; the other mailbox plays the later rental: {has_link}; "
        f"after it gave its address, the buyer's phone has {phone_count} of 2 rentals, and the buyer's link gets {status}")


use_previous_release()
run_test(check_promise, options=MAIL_OPTIONS)
