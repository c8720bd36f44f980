#!/usr/bin/env python3
"""A viewer who had no link before the rental expired must not get the film afterwards.

After the expiry, the viewer claims the free first chapter and presents the ticket of that link.
The rental starts with its purchase, because it would otherwise wait 30 days for a first link.
--control: the viewer presents no ticket.
"""

from harness import *


def check_promise(cluster):
    title = cluster.upload_film()
    cluster.run_command("publish", title, "--offer", "film=3.50", "--offer", "chapter:1=free", "--rental-period", "3s",
                        "--start-within", "0s")
    viewer = Viewer()
    viewer.buy_offer(title, "film")
    sleep_until(cluster.run_command("rentals", title)["rentals"][0]["expires_at"] + 1)
    require(viewer.get_access(title)["link"] is None, "the expired rental still has a link")

    cluster.run_command("publish", title, "--rental-period", "48h")
    require(viewer.claim_offer(title, "chapter:1") == 200, "the free chapter was refused")
    access = viewer.get_access(title)
    require(cluster.find_seek_error(access["link"], 1) is None, "the free chapter does not play")
    require(cluster.find_seek_error(access["link"], 9), "the free chapter's link opens chapter 3")
    link = viewer.get_access(title, **({} if IS_CONTROL else {"ticket": access["ticket"]}))["link"]
    if cluster.find_seek_error(link, 9) is None:
        return False, "a ticket that was issued after the expiry, for a free chapter, opens the whole film"
    return True, "chapter 3 stays locked"


run_test(check_promise, options=["--grace", "2h"])
