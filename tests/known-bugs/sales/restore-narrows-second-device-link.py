#!/usr/bin/env python3
"""RC1, CHANGELOG: a receipt's link opens the viewer's rentals after a restore.

After the last backup, the viewer opens a receipt on a phone and buys a second film there, which gets a receipt. The backup is restored.
--control: the second film is bought on the laptop. --voucher: it is a voucher, which the restore loses. The link must then open the first film.
"""
from sales_support import *

ADDRESS, USES_VOUCHER = "ana@example.org", "--voucher" in sys.argv


def check_promise(cluster):
    mail, titles, laptop = MailServer(18025), [cluster.upload_film() for _ in range(2)], Viewer(cluster)
    for title in titles:
        cluster.run_command("publish", title, "--offer", "film=4")
    set_address(laptop, ADDRESS)
    laptop.buy_offer(f"{titles[0]}:film")
    require(wait_until(lambda: mail.mails, 20), "no receipt within 20 s")
    time.sleep(1)
    backup = cluster.create_backup()
    phone = open_code(cluster, list_codes(mail, ADDRESS)[0])
    buyer, offer = laptop if IS_CONTROL else phone, f"{titles[1]}:film"
    if USES_VOUCHER:
        buyer.claim_offer(offer, cluster.run_command("voucher", titles[1])["codes"][0])
    else:
        buyer.buy_offer(offer)
    require(wait_until(lambda: len(mail.mails) == 2, 20), "no second receipt within 20 s")
    code = list_codes(mail, ADDRESS)[1]
    require(len(list_titles(open_code(cluster, code))) == 2, "the second link lacks a rental before the restore")
    time.sleep(4)
    cluster.restore_backup(backup)
    require(USES_VOUCHER or wait_until(lambda: cluster.try_command("rentals", titles[1]).get("rentals"), 60, 1),
            "the rental did not return within 60 s")
    browser = open_code(cluster, code)
    count, expected_count = len(list_titles(browser)), 1 if USES_VOUCHER else 2
    return count == expected_count, (f"the latest receipt's link gets {browser.recovery_status}, and opens {count} of {expected_count} rentals; "
                        f"the laptop has {len(list_titles(laptop))}, and the phone {len(list_titles(phone))}")


run_test(check_promise, options=MAIL_OPTIONS)
