#!/usr/bin/env python3
"""A paid rental that ends while its title is taken down gets all of its lost time, and no refund.

The storefront has 30 titles, and checks one a second. Each has a paid rental of 20 s, and is taken
down in that rental's first seconds. Nobody opens a title's page until the rentals have ended.
--control: each title's page is opened while its rental runs.
"""

from concurrent.futures import ThreadPoolExecutor

from harness import *

TITLE_COUNT = 30


def check_promise(cluster):
    films = [cluster.create_film(("red",), chapter_s=2) for _ in range(TITLE_COUNT)]
    with ThreadPoolExecutor(4) as executor:
        titles = list(executor.map(lambda film: cluster.upload_film(film=film), films))
    require(len(set(titles)) == TITLE_COUNT, "the films are not distinct")
    for title in titles:
        cluster.run_command("publish", title, "--offer", "film=3.50", "--rental-period", "20s")
    viewers, lost_durations_s = {title: Viewer() for title in titles}, {}
    for title, viewer in viewers.items():
        viewer.buy_offer(title, "film")
        expiry_s = viewer.get_access(title)["expires_at"]
        cluster.run_command("catalog", "takedown", title)
        lost_durations_s[title] = int(expiry_s - time.time())
    require(min(lost_durations_s.values()) > 15, "a takedown was too slow")
    if IS_CONTROL:
        time.sleep(6)
        for title in titles:
            send_request("GET", f"/api/titles/{title}")
    time.sleep(21)
    for title in titles:
        require(wait_until(lambda: send_request("GET", f"/api/titles/{title}")[0] == 410, 10), "a title is not hidden")
    for title in titles:
        cluster.run_command("catalog", "takedown", title, "--lift")
    short_count = refund_count = 0
    for title, viewer in viewers.items():
        require(wait_until(lambda: send_request("GET", f"/api/titles/{title}")[0] == 200, 10), "a title stays hidden")
        start_s, access = time.time(), viewer.get_access(title)
        short_count += not access["link"] or access["expires_at"] < start_s + lost_durations_s[title]
        refund_count += bool(cluster.run_command("rentals", title)["due_refunds"])
    return short_count == refund_count == 0, (
        f"of {TITLE_COUNT} rentals that lost over 15 of their 20 s, {short_count} lack some of that time, and {refund_count} are due a refund")


run_test(check_promise)
