#!/usr/bin/env python3
"""Promise (SF10, storefront.md): only a rental whose title was unavailable is extended or refunded.

Trigger: a storefront has TITLE_COUNT titles, and two of three routers fail. A viewer rents a film and seeks in it until the rental ends.
Afterwards the tabs pause twice for PAUSE_DURATION_S, and every seek in the 10 s between the pauses succeeds. The control pauses them once.
"""
import signal
import time

from upgrade_harness import IS_CONTROL, Cluster, Viewer, run_test

TITLE_COUNT = 16
RENTAL_PERIOD_S = 20
PAUSE_DURATION_S = 5


def check_promise(directory):
    cluster = Cluster(directory, router_count=3)
    cluster.add_storefront()

    def publish_film(duration_s):
        title_id = cluster.require_command("upload", cluster.create_film(duration_s, size="160x90"))["title_id"]
        cluster.require_command("publish", title_id, "--offer", "film=3.50", "--rental-period", f"{RENTAL_PERIOD_S}s")
        return title_id

    def play_film(link, duration_s):
        start_s = time.time()
        while (elapsed_s := time.time() - start_s) < duration_s:
            cluster.require_command("seek", link, "--time", int(elapsed_s), "-o", directory / "clip.mp4", timeout_s=10)
            time.sleep(1)

    def pause_tabs():
        for number, delay_s in [(signal.SIGSTOP, PAUSE_DURATION_S), (signal.SIGCONT, 1)]:
            for tab in cluster.tabs:
                tab.process.send_signal(number)
            time.sleep(delay_s)

    for _ in range(TITLE_COUNT - 1):
        publish_film(4)
    title_id = publish_film(30)
    granted_link = cluster.require_command("grant", title_id)["link"]
    for router in cluster.routers[1:]:
        router.stop_process()
    # The failover can fail a read too, which counts until that title's next check. A check takes 3 s.
    time.sleep(3 * TITLE_COUNT)
    viewer = Viewer(cluster)
    viewer.buy_offer(f"{title_id}:film")
    play_film(viewer.call_api(f"/api/titles/{title_id}/access")["link"], RENTAL_PERIOD_S + 3)
    pause_tabs()
    play_film(granted_link, 10)
    if not IS_CONTROL:
        pause_tabs()
    play_film(granted_link, 5)
    for router in cluster.routers[1:]:
        router.start_process()
    time.sleep(25)
    refunds = cluster.require_command("rentals", title_id)["due_refunds"]
    return not refunds, f"every seek of the rental succeeded; due_refunds={refunds}"


run_test(check_promise)
