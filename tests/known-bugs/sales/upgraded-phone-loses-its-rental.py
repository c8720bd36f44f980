#!/usr/bin/env python3
"""UG1, docs/viewer.md: a browser that has joined through the private link keeps its rentals when the viewer gives another address.

With 0.4.0, a phone opens the laptop's private link and pays for a film. After the upgrade, the laptop gives another address.
--control: the upgrade precedes all of it. BLINDCAST_PREVIOUS_DIR is a built checkout of 0.4.0.
"""
from sales_support import *


def check_promise(cluster):
    mail, titles = MailServer(18025), [cluster.upload_film() for _ in range(2)]
    for title in titles:
        cluster.run_command("publish", title, "--offer", "film=4")
    if IS_CONTROL:
        upgrade_release(cluster)
    laptop = Viewer(cluster)
    set_address(laptop, "ana@work.example.org")
    laptop.buy_offer(f"{titles[0]}:film")
    phone = open_code(cluster, laptop.send("GET", "/api/recovery")[1]["code"])
    session = phone.buy_offer(f"{titles[1]}:film")
    private_code = phone.send("GET", "/api/recovery")[1]["code"]
    require(wait_until(lambda: mail.mails, 20), "no receipt within 20 s")
    time.sleep(4)
    if not IS_CONTROL:
        upgrade_release(cluster)
    require(len(list_titles(phone)) == 2, "the phone lacks a rental before the change")
    set_address(laptop, "ana@home.example.org")
    has_link, status = bool(phone.get_access(titles[1])["link"]), open_code(cluster, private_code).recovery_status
    return has_link, (f"the phone has {len(list_titles(phone))} of 2 rentals, and a link for the film that it paid for: {has_link}; its private "
                      f"link gets {status}; its checkout of that film gets {phone.start_checkout(f'{titles[1]}:film')[0]}; "
                      f"{cluster.stripe.sum_refunds(session)} are refunded")


use_previous_release()
run_test(check_promise, options=MAIL_OPTIONS)
