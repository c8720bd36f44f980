#!/usr/bin/env python3
"""RC1, docs/viewer.md: each payment gets a receipt, and "you lose nothing that was bought since it opened the link".

A phone opens a receipt and pays for a second film by bank debit. The laptop gives another address, and the debit then succeeds.
--control: the debit succeeds first.
"""
from sales_support import *

ADDRESS, NEW_ADDRESS = "ana@work.example.org", "ana@home.example.org"


def check_promise(cluster):
    mail, titles, laptop = MailServer(18025), [cluster.upload_film() for _ in range(2)], Viewer(cluster)
    for title in titles:
        cluster.run_command("publish", title, "--offer", "film=4")
    set_address(laptop, ADDRESS)
    laptop.buy_offer(f"{titles[0]}:film")
    phone = open_code(cluster, wait_until(lambda: list_codes(mail, ADDRESS), 20)[0])
    session = cluster.stripe.pay_session(phone.open_payment_page(f"{titles[1]}:film"), is_paid=False)
    if IS_CONTROL:
        cluster.stripe.complete_debit(session)
    set_address(laptop, NEW_ADDRESS)
    if not IS_CONTROL:
        cluster.stripe.complete_debit(session)
    time.sleep(12)
    counts = [len(list_titles(each)) for each in (laptop, open_code(cluster, list_codes(mail, NEW_ADDRESS)[-1]), phone)]
    return counts == [2, 2, 1], f"of 2 rentals, the laptop, the new address's last link and the phone have {counts}"


run_test(check_promise, options=MAIL_OPTIONS)
