#!/usr/bin/env python3
"""docs/viewer.md: a browser keeps what was paid for in it when the viewer gives another address.

With 0.4.0, a phone opens the laptop's private link and pays by bank debit, which succeeds after the upgrade. The laptop then gives another address.
--control: the debit succeeds before the upgrade. BLINDCAST_PREVIOUS_DIR is a built checkout of 0.4.0.
"""
from sales_support import *


def check_promise(cluster):
    mail, titles, laptop = MailServer(18025), [cluster.upload_film() for _ in range(2)], Viewer(cluster)
    for title in titles:
        cluster.run_command("publish", title, "--offer", "film=4")
    set_address(laptop, "ana@work.example.org")
    laptop.buy_offer(f"{titles[0]}:film")
    phone = open_code(cluster, laptop.send("GET", "/api/recovery")[1]["code"])
    session = cluster.stripe.pay_session(phone.open_payment_page(f"{titles[1]}:film"), is_paid=False)
    require(wait_until(lambda: mail.mails, 20), "no receipt within 20 s")
    if IS_CONTROL:
        cluster.stripe.complete_debit(session)
    time.sleep(2)
    upgrade_release(cluster)
    if not IS_CONTROL:
        cluster.stripe.complete_debit(session)
    require(wait_until(lambda: len(list_titles(phone)) == 2, 20), "the phone lacks a rental before the change")
    set_address(laptop, "ana@home.example.org")
    has_link = bool(phone.get_access(titles[1])["link"])
    return has_link, (f"the phone has {len(list_titles(phone))} of 2 rentals, and a link for the film that it paid for: {has_link}; "
                      f"its checkout of that film gets {phone.start_checkout(f'{titles[1]}:film')[0]}")


use_previous_release()
run_test(check_promise, options=MAIL_OPTIONS)
