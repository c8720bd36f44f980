#!/usr/bin/env python3
"""RC1, docs/viewer.md: after another address, the earlier links stop working, and the new one gets the running rentals.

The viewer rents on a laptop, opens the receipt on a phone, and rents a second film there. The viewer gives another address on the
laptop, opens the new receipt on the phone, and rents a third film on the laptop. The former mailbox then opens its links.
--control: the second film is rented on the laptop.
"""
from sales_support import *

OLD_ADDRESS, NEW_ADDRESS = "ana@work.example.org", "ana@home.example.org"


def check_promise(cluster):
    mail, titles, laptop = MailServer(18025), [cluster.upload_film() for _ in range(3)], Viewer(cluster)
    for title in titles:
        cluster.run_command("publish", title, "--offer", "film=4")
    set_address(laptop, OLD_ADDRESS)
    laptop.buy_offer(f"{titles[0]}:film")
    require(wait_until(lambda: mail.mails, 20), "no receipt within 20 s")
    phone = open_code(cluster, list_codes(mail, OLD_ADDRESS)[0])
    (laptop if IS_CONTROL else phone).buy_offer(f"{titles[1]}:film")
    require(wait_until(lambda: len(mail.mails) == 2, 20), "no second receipt within 20 s")
    time.sleep(1)
    set_address(laptop, NEW_ADDRESS)
    require(wait_until(lambda: list_codes(mail, NEW_ADDRESS), 20), "no receipt at the new address within 20 s")
    code, laptop_count = list_codes(mail, NEW_ADDRESS)[0], len(list_titles(laptop))
    require(phone.send("POST", "/api/recovery", {"code": code})[0] == 200, "the new link does not open on the phone")
    laptop.buy_offer(f"{titles[2]}:film")
    strangers = [open_code(cluster, code) for code in list_codes(mail, OLD_ADDRESS)]
    counts = [sum(cluster.find_seek_error(each.get_access(title)["link"]) is None for title in titles) for each in strangers]
    return not any(counts), (f"the former address's links get {[each.recovery_status for each in strangers]}, and play {counts} of 3 "
                             f"films; after the change the laptop had {laptop_count} of 2 rentals")


run_test(check_promise, options=MAIL_OPTIONS)
