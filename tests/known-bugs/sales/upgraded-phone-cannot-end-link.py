#!/usr/bin/env python3
"""RC1, docs/viewer.md: another address ends the earlier links, also if a second device has given both addresses.

With 0.4.0, a phone opens the laptop's private link, and gives a mistyped address. After the upgrade, the phone corrects it.
--control: the upgrade precedes all of it. BLINDCAST_PREVIOUS_DIR is a built checkout of 0.4.0.
--corrected-before: one browser mistypes and corrects the address with 0.4.0, and gives the correct one again after the upgrade.
"""
from sales_support import *

ADDRESS, MISTYPED_ADDRESS = "ana.silva@example.org", "ana.silvo@example.org"
IS_CORRECTED_BEFORE = "--corrected-before" in sys.argv


def check_promise(cluster):
    mail, titles = MailServer(18025), [cluster.upload_film() for _ in range(2)]
    for title in titles:
        cluster.run_command("publish", title, "--offer", "film=4")
    if IS_CONTROL:
        upgrade_release(cluster)
    laptop = Viewer(cluster)
    laptop.buy_offer(f"{titles[0]}:film")
    phone = laptop if IS_CORRECTED_BEFORE else open_code(cluster, laptop.send("GET", "/api/recovery")[1]["code"])
    set_address(phone, MISTYPED_ADDRESS)
    require(wait_until(lambda: mail.mails, 20), "no receipt within 20 s")
    time.sleep(1)
    if IS_CORRECTED_BEFORE:
        set_address(phone, ADDRESS)
    if not IS_CONTROL:
        upgrade_release(cluster)
    set_address(phone, ADDRESS)
    phone.buy_offer(f"{titles[1]}:film")
    require(wait_until(lambda: list_codes(mail, ADDRESS), 20), "no receipt at the corrected address within 20 s")
    stranger = open_code(cluster, list_codes(mail, MISTYPED_ADDRESS)[0])
    is_playing = cluster.find_seek_error(stranger.get_access(titles[1])["link"]) is None
    return not is_playing, f"the mistyped address's link gets {stranger.recovery_status}, and plays the later rental: {is_playing}"


use_previous_release()
run_test(check_promise, options=MAIL_OPTIONS)
