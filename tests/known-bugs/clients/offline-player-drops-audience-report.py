#!/usr/bin/env python3
"""AU2-1: `audience` counts a screener's plays and completions within minutes.

A co-producer's screener plays in Chromium. The viewer pauses while the network is down for 25 s, and then watches to the end.
--control: the network stays up.
"""

from browser import get_time, launch_browser, start_watching
from month_harness import *


def check_promise(cluster):
    (partner, key), title = add_member(cluster, "partner"), cluster.upload_film(chapter_s=6)
    cluster.run_command("publish", title, "--offer", "film=10")
    cluster.run_command("co-producer", "add", title, key, "--share", "50")
    url = cluster.run_command(*partner, "co-producer", "grant", title, "--label", "Festival")["url"]
    with launch_browser() as browser:
        page = browser.new_page()
        require(start_watching(page, url), "the screener does not play")
        page.context.set_offline(not IS_CONTROL)
        page.keyboard.press("k")
        page.wait_for_timeout(25_000)
        page.context.set_offline(False)
        require(get_time(page) < 12, "the player did not pause")
        page.keyboard.press("k")
        require(wait_until(lambda: get_time(page) > 17, 40), "the film did not play to its end")
        page.wait_for_timeout(28_000)
    audiences = cluster.run_command("audience", title)["audiences"]
    counts = [(each["play_count"], each["completion_count"], sum(each["part_counts"])) for each in audiences]
    return counts == [(1, 1, 20)], f"one whole viewing has the plays, completions and twentieths {counts}"


run_test(check_promise)
