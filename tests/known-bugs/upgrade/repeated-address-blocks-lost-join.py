#!/usr/bin/env python3
"""docs/viewer.md: each payment gets a receipt, whose link opens your rentals, also after a restore.

After the last backup, a phone opens a receipt and buys a second film. The backup is restored. The laptop saves the same address again,
and opens the second film's receipt. --control: it does not save the address again.
"""
from sales_support import *

ADDRESS = "ana@work.example.org"


def check_promise(cluster):
    mail, titles, laptop = MailServer(18025), [cluster.upload_film(chapter_s=1) for _ in range(2)], Viewer(cluster)
    for title in titles:
        cluster.run_command("publish", title, "--offer", "film=4")
    set_address(laptop, ADDRESS)
    laptop.buy_offer(f"{titles[0]}:film")
    require(wait_until(lambda: mail.mails, 20), "no receipt within 20 s")
    time.sleep(1)
    backup = cluster.create_backup()
    phone = open_code(cluster, list_codes(mail, ADDRESS)[0])
    phone.buy_offer(f"{titles[1]}:film")
    require(wait_until(lambda: len(mail.mails) == 2, 20), "no second receipt within 20 s")
    time.sleep(4)
    cluster.restore_backup(backup)
    require(wait_until(lambda: cluster.try_command("rentals", titles[1]).get("rentals"), 60, 1), "the rental did not return within 60 s")
    time.sleep(2)
    if not IS_CONTROL:
        set_address(laptop, ADDRESS)
    status = laptop.send("POST", "/api/recovery", {"code": list_codes(mail, ADDRESS)[1]})[0]
    counts = [len(list_titles(each)) for each in (laptop, phone)]
    return counts == [2, 2], f"the second film's receipt gets {status}; of 2 rentals, the laptop and the phone have {counts}"


run_test(check_promise, options=MAIL_OPTIONS)
