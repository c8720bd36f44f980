#!/usr/bin/env python3
"""The manual: "A database remembers its URL, so a copy with another one or none is read-only too."

The operator upgrades, and rehearses the restore of the upgrade's backup with the rehearsal's own address as its public URL.
--before-upgrade: the storefront still runs 0.4.0. --control: the backup follows the upgrade. BLINDCAST_0_4_0_DIR is a built checkout of 0.4.0.
"""
from upgrade_support import *


def check_promise(cluster):
    add_storefront(cluster)
    title = publish_film(cluster, "--offer", "film=4")
    backup = back_up_storefront(cluster, binary=BINARY)
    if "--before-upgrade" not in sys.argv:
        upgrade_storefront(cluster)
        upgrade_nodes(cluster)
    time.sleep(5)
    if IS_CONTROL:
        backup = back_up_storefront(cluster, binary=BINARY)
    directory, port = cluster.directory / "rehearsal", PORT + 1
    directory.mkdir()
    shutil.copy(backup, directory / "storefront.sqlite")
    options = [f"--public-url=http://127.0.0.1:{port}" if each.startswith("--public-url") else each for each in STRIPE_OPTIONS]
    copy = Node(cluster, "rehearsal", directory, ["storefront", "--data-dir", directory, "--listen", f"127.0.0.1:{port}",
                                                  "--web-dir", "web/dist/storefront", *options])
    cluster.other_nodes.append(copy)
    copy.binary = BINARY
    copy.start()
    time.sleep(10)
    health, status = send_request("GET", "/healthz", port=port)[:2], Viewer(cluster, port).start_checkout(f"{title}:film")[0]
    return status == 503, f"the rehearsal's /healthz: {health}; its checkout: {status}"


run_scenario(check_promise, router_count=1, archive_count=0, binary=PREVIOUS_BINARY)
