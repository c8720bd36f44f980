#!/usr/bin/env python3
"""BK7: all of the storefront's downtime is repaid in time.

A restored copy runs read-only beside the storefront, as in a rehearsal. The storefront's machine dies, and 30 s later the
operator points the public URL to the copy. A rental had about 20 s left when the machine died.
--control: the copy starts only when the URL is changed.
"""

from public_proxy import *


def check_promise(cluster):
    proxy, title = start_public_proxy(cluster), cluster.upload_film(chapter_s=1)
    cluster.run_command("publish", title, "--offer", "film=4", "--rental-period", "28s")
    viewer = Viewer(cluster, PUBLIC_PORT)
    viewer.buy_offer(f"{title}:film")
    expiry_s = viewer.get_access(title)["expires_at"]
    time.sleep(4)
    backup = cluster.create_backup()
    if not IS_CONTROL:
        start_copy(cluster, backup)
        require(wait_until(lambda: is_read_only(PORT + 1), 10), "the copy is not read-only")
    time.sleep(2)
    cluster.instances[0].kill()
    lost_s = expiry_s - time.time()
    require(10 < lost_s < 28, f"the rental has {lost_s:.0f} s left")
    time.sleep(30)
    if IS_CONTROL:
        start_copy(cluster, backup)
    proxy.upstream_port = PORT + 1
    require(wait_until(lambda: send_request("GET", "/healthz", port=PUBLIC_PORT)[0] == 200, 15), "the copy did not take over")
    link = wait_until(lambda: viewer.get_access(title)["link"], 15, 1)
    return bool(link), f"the rental lost its last {lost_s:.0f} s in the downtime; its viewer now gets a link: {bool(link)}"


run_test(check_promise)
