#!/usr/bin/env python3
"""docs/viewer.md: after another address, "you lose nothing that was bought since it opened the link", and the new address gets a receipt.

After the last backup, a phone opens a receipt and buys a second film. The backup is restored, and the laptop opens the latest receipt, so it
has both films again. It then gives another address. --private: the phone opens the private link, and must keep both films too.
--control: the backup follows the join.
"""
from sales_support import *

ADDRESS, NEW_ADDRESS, USES_PRIVATE_LINK = "ana@work.example.org", "ana@home.example.org", "--private" in sys.argv


def check_promise(cluster):
    mail, titles, laptop = MailServer(18025), [cluster.upload_film() for _ in range(2)], Viewer(cluster)
    for title in titles:
        cluster.run_command("publish", title, "--offer", "film=4")
    set_address(laptop, ADDRESS)
    laptop.buy_offer(f"{titles[0]}:film")
    require(wait_until(lambda: mail.mails, 20), "no receipt within 20 s")
    time.sleep(1)
    backup = None if IS_CONTROL else cluster.create_backup()
    phone = open_code(cluster, laptop.send("GET", "/api/recovery")[1]["code"] if USES_PRIVATE_LINK else list_codes(mail, ADDRESS)[0])
    backup = backup or cluster.create_backup()
    phone.buy_offer(f"{titles[1]}:film")
    require(wait_until(lambda: len(mail.mails) == 2, 20), "no second receipt within 20 s")
    time.sleep(4)
    cluster.restore_backup(backup)
    require(wait_until(lambda: cluster.try_command("rentals", titles[1]).get("rentals"), 60, 1), "the rental did not return within 60 s")
    time.sleep(2)
    require(laptop.send("POST", "/api/recovery", {"code": list_codes(mail, ADDRESS)[1]})[0] == 200, "the second link does not open")
    require(len(list_titles(laptop)) == len(list_titles(phone)) == 2, "a device lacks a rental before the change")
    set_address(laptop, NEW_ADDRESS)
    code = wait_until(lambda: list_codes(mail, NEW_ADDRESS), 20)[-1]
    counts = [len(list_titles(each)) for each in (laptop, open_code(cluster, code), phone)]
    old_status = open_code(cluster, list_codes(mail, ADDRESS)[1]).recovery_status
    return counts == [2, 2, 2 if USES_PRIVATE_LINK else 1], (
        f"of 2 rentals, the laptop, the new receipt's link and the phone have {counts}; the second film's own receipt gets {old_status}")


run_test(check_promise, options=MAIL_OPTIONS)
