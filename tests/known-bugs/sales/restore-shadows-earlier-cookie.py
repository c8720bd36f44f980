#!/usr/bin/env python3
"""BK7, UG1: a viewer from 0.4.0 regains a paid rental after a restore, whenever the viewer opens the storefront.

The viewer pays in 0.4.0 after the last backup. After the upgrade that backup is restored, and the viewer loads a page before
the reconciliation with Stripe has ended.
--control: the viewer first returns after the reconciliation. BLINDCAST_PREVIOUS_DIR is a built checkout of 0.4.0.
"""
from sales_support import *


class Browser(Viewer):
    """Keeps each cookie that it gets."""

    def __init__(self, cluster):
        self.cluster, self.port, self.cookies = cluster, PORT, {}
        self.send("GET", "/api/rentals")

    def send(self, method, path, body=None):
        headers = {"User-Agent": "Mozilla/5.0", "Content-Type": "application/json",
                   "Cookie": "; ".join(f"{name}={value}" for name, value in self.cookies.items())}
        reply = send_request(method, path, None if body is None else json.dumps(body), headers)
        self.cookies.update(line.split(";")[0].split("=") for line in reply[2].get_all("set-cookie") or [])
        return reply


def check_promise(cluster):
    cluster.options[cluster.options.index(f"--public-url={URL}")] = "--public-url=https://films.example.org"
    cluster.stop_storefront()
    cluster.start_storefront()
    title = cluster.upload_film()
    cluster.run_command("publish", title, "--offer", "film=4")
    backup, viewer = cluster.create_backup(), Browser(cluster)
    session = viewer.buy_offer(f"{title}:film")
    time.sleep(4)
    upgrade_release(cluster)
    cluster.stripe.latency_s = 0.5
    cluster.restore_backup(backup)
    require(IS_CONTROL or not list_titles(viewer), "the reconciliation has already ended")
    require(wait_until(lambda: cluster.try_command("rentals", title).get("rentals"), 60, 1), "the rental did not return within 60 s")
    has_link = bool(viewer.get_access(title)["link"])
    return has_link, f"the rental is recovered, and {cluster.stripe.sum_refunds(session)} refunded; its buyer gets a link: {has_link}"


use_previous_release()
run_test(check_promise)
