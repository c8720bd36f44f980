#!/usr/bin/env python3
"""docs/viewer.md: a link opens its viewer's rentals, and a separated browser "keeps only what was paid for in it".

The storefront has once been restored. A friend's browser opens a receipt and buys a film. The viewer gives another address, which separates
it, and then the first address again. The friend buys a third film. The viewer opens the second film's receipt. --control: no restore precedes this.
"""
from sales_support import *

ADDRESS = "ana@work.example.org"


def check_promise(cluster):
    mail, titles, laptop = MailServer(18025), [cluster.upload_film() for _ in range(3)], Viewer(cluster)
    for title in titles:
        cluster.run_command("publish", title, "--offer", "film=4")
    if not IS_CONTROL:
        backup = cluster.create_backup()
        time.sleep(4)
        cluster.restore_backup(backup)
        require(wait_until(lambda: Viewer(cluster).start_checkout(f"{titles[0]}:film")[0] == 303, 60, 1), "no sale within 60 s")
    set_address(laptop, ADDRESS)
    laptop.buy_offer(f"{titles[0]}:film")
    friend = open_code(cluster, wait_until(lambda: list_codes(mail, ADDRESS), 20)[0])
    friend.buy_offer(f"{titles[1]}:film")
    code = require(wait_until(lambda: len(mail.mails) == 2, 20), "no second receipt within 20 s") or list_codes(mail, ADDRESS)[1]
    for address in ("ana@home.example.org", ADDRESS):
        set_address(laptop, address)
    friend.buy_offer(f"{titles[2]}:film")
    count_rentals = lambda: [len(list_titles(each)) for each in (laptop, friend)]
    require(count_rentals() == [2, 2], "the friend was not separated")
    open_code(cluster, code)
    return count_rentals() == [2, 2], f"the laptop and the friend had [2, 2] rentals, and have {count_rentals()} after a third browser has opened the link"


run_test(check_promise, options=MAIL_OPTIONS)
