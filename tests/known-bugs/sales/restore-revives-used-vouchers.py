#!/usr/bin/env python3
"""SF5: a voucher works once, also after a restore.

A viewer redeems a voucher after the backup, and the storefront is restored at once. Another viewer tries the code, and then the first.
--control: the backup follows the redemption.
"""
from sales_support import *


def check_promise(cluster):
    title, viewer = cluster.upload_film(chapter_s=1), Viewer(cluster)
    cluster.run_command("publish", title, "--offer", "film=4")
    [code] = cluster.run_command("voucher", title, "--count", 1)["codes"]
    backup = None if IS_CONTROL else cluster.create_backup()
    require(viewer.claim_offer(f"{title}:film", code) == 200, "the voucher was refused")
    cluster.restore_backup(backup or cluster.create_backup())
    statuses = [each.claim_offer(f"{title}:film", code) for each in (Viewer(cluster), viewer)]
    has_link = bool(viewer.get_access(title)["link"])
    return statuses == [403, 200] and has_link, f"another viewer and the first get {statuses}; the first has a link: {has_link}"


run_test(check_promise)
