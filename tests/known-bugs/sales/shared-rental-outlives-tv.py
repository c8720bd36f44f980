#!/usr/bin/env python3
"""EM4, docs/viewer.md: the links of a disconnected TV to paid rentals end. RC1: a new address gets a receipt for the running rentals.

A phone opens a receipt and buys a film. The laptop gives another address, which leaves the phone that film. The phone connects a TV, which gets
a link, and disconnects it. --receipt: the phone gives an address instead. --control: the phone has never opened the receipt.
"""
from sales_support import *

ADDRESS = "ana@work.example.org"


def check_promise(cluster):
    mail, titles, laptop = MailServer(18025), [cluster.upload_film() for _ in range(2)], Viewer(cluster)
    for title in titles:
        cluster.run_command("publish", title, "--offer", "film=4")
    set_address(laptop, ADDRESS)
    laptop.buy_offer(f"{titles[0]}:film")
    code = wait_until(lambda: list_codes(mail, ADDRESS), 20)[0]
    phone = Viewer(cluster) if IS_CONTROL else open_code(cluster, code)
    phone.buy_offer(f"{titles[1]}:film")
    time.sleep(4)
    set_address(laptop, "ana@home.example.org")
    require(list_titles(phone) == [titles[1]], "the phone lacks its rental")
    if "--receipt" in sys.argv:
        set_address(phone, "bruno@example.org")
        codes = wait_until(lambda: list_codes(mail, "bruno@example.org"), 20)
        return bool(codes), f"the phone's address has got a receipt within 20 s: {bool(codes)}"
    television = Viewer(cluster)
    state = television.send("POST", "/api/tv", {})[1]
    television.cookie = f"{television.cookie.partition('=')[0]}={state['token']}"
    require(phone.send("POST", "/api/tvs", {"code": state["code"]})[0] == 200, "the TV did not connect")
    link = television.get_access(titles[1])["link"]
    require(cluster.find_seek_error(link) is None, "the TV's link does not play")
    require(phone.send("DELETE", f"/api/tvs/{state['code']}")[0] == 200, "the TV did not disconnect")
    error = wait_until(lambda: cluster.find_seek_error(link), 40, 2)
    return bool(error), f"the disconnected TV's link gets {error or 'its segment after 40 s'}"


run_test(check_promise, options=MAIL_OPTIONS)
