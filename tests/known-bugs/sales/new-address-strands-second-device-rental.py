#!/usr/bin/env python3
"""RC1, docs/viewer.md: after a change of address, some mailed link still opens each running paid rental.

The viewer rents on a laptop, opens the receipt on a phone, rents a second film there, and gives another address on the laptop.
--control: the second film is rented on the laptop.
"""
from sales_support import *

OLD_ADDRESS, NEW_ADDRESS = "ana@work.example.org", "ana@home.example.org"


def check_promise(cluster):
    mail, titles, laptop = MailServer(18025), [cluster.upload_film() for _ in range(2)], Viewer(cluster)
    for title in titles:
        cluster.run_command("publish", title, "--offer", "film=4")
    set_address(laptop, OLD_ADDRESS)
    laptop.buy_offer(f"{titles[0]}:film")
    require(wait_until(lambda: mail.mails, 20), "no receipt within 20 s")
    phone = open_code(cluster, list_codes(mail, OLD_ADDRESS)[0])
    (laptop if IS_CONTROL else phone).buy_offer(f"{titles[1]}:film")
    require(wait_until(lambda: len(mail.mails) == 2, 20), "no second receipt within 20 s")
    require(len(list_titles(laptop)) == 2, "the laptop lacks a rental before the change")
    set_address(laptop, NEW_ADDRESS)
    time.sleep(12)
    codes = list_codes(mail, OLD_ADDRESS) + list_codes(mail, NEW_ADDRESS)
    browsers = [open_code(cluster, code) for code in codes]
    opening_count = sum(titles[1] in list_titles(browser) for browser in browsers)
    return opening_count > 0, (
        f"{opening_count} of {len(codes)} mailed links open the second rental (statuses {[b.recovery_status for b in browsers]}); "
        f"the laptop has it: {titles[1] in list_titles(laptop)}; the phone has it: {titles[1] in list_titles(phone)}")


run_test(check_promise, options=MAIL_OPTIONS)
