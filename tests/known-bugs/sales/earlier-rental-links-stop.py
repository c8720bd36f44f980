#!/usr/bin/env python3
"""SF12: a revocation stops all of that rental's links, and no other rental's.

Two viewers get links from 0.3.0. After the upgrade, the owner revokes the second viewer's rental.
--voucher: instead, a third viewer redeems a voucher. --control: neither happens. BLINDCAST_PREVIOUS_DIR is a built checkout of 0.3.0.
"""
from sales_support import *


def check_promise(cluster):
    title, viewers = cluster.upload_film(chapter_s=1), [Viewer(cluster), Viewer(cluster)]
    cluster.run_command("publish", title, "--offer", "film=4")
    for viewer in viewers:
        viewer.buy_offer(f"{title}:film")
    link = viewers[0].get_access(title)["link"]
    upgrade_release(cluster)
    require(wait_until(lambda: cluster.find_seek_error(link) is None, 30), "the link does not play after the upgrade")
    if "--voucher" in sys.argv:
        [code] = cluster.run_command("voucher", title, "--count", 1)["codes"]
        require(Viewer(cluster).claim_offer(f"{title}:film", code) == 200, "the voucher was refused")
    elif not IS_CONTROL:
        cluster.run_command("rentals", title, "--revoke", cluster.run_command("rentals", title)["rentals"][0]["id"])
    error = cluster.find_seek_error(link)
    return error is None, f"the first viewer's link: {error or 'plays'}"


use_previous_release()
run_test(check_promise)
