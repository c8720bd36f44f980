#!/usr/bin/env python3
"""SF10, SF16, BK6: a title that a catalog's backup lacks was not deleted, so its rentals must wait for the repeated upload.

A film is uploaded after the catalog's backup, and rented through Stripe. The routers are lost, and are restored with
`--backup-only`. As the manual says, the owner repeats the upload, 30 s later. With --control, the backup follows the upload.
With --bootstrap, it does too, but the routers first run for 30 s as a new cluster, which the operator has bootstrapped by mistake.
"""
import sys

from money_harness import Viewer
from recovery_harness import IS_CONTROL, log_step, require, run_scenario, start_nodes, wait_until
from storefront_support import add_storefront, create_film, find_seek_error

HAS_BOOTSTRAP = "--bootstrap" in sys.argv


def run_test(cluster):
    add_storefront(cluster)
    backup_path, film_path = cluster.directory / "catalog.backup", create_film(cluster)
    cluster.check("catalog", "backup", "--output", backup_path)
    upload = cluster.check("upload", film_path)
    title = upload["title_id"]
    if IS_CONTROL or HAS_BOOTSTRAP:
        cluster.check("catalog", "backup", "--output", backup_path)
    cluster.check("publish", title, "--offer", "film=3.50")
    viewer = Viewer(cluster)
    viewer.buy_offer(f"{title}:film")
    require(find_seek_error(cluster, viewer.get_access(title)["link"]) is None, "the rental does not play")

    cluster.remove_routers_data()
    if HAS_BOOTSTRAP and not IS_CONTROL:
        cluster.check("catalog", "bootstrap", "--config-file", cluster.routers[0].config_path,
                      "--operator-file", cluster.directory / "other-operator.toml")
        start_nodes(cluster.routers)
        wait_until(lambda: cluster.stripe.refunds, 30)
        cluster.remove_routers_data()
    cluster.restore_catalog(backup_path, "--backup-only")
    start_nodes(cluster.routers)
    cluster.wait_for_routers()
    log_step("restored")
    if wait_until(lambda: cluster.stripe.refunds, 30):
        log_step("Stripe has refunded the payment")
    cluster.check("upload", film_path)
    log_step("the upload is repeated; its first link gives:", find_seek_error(cluster, upload["link"]) or "the film")
    is_playing = wait_until(lambda: find_seek_error(cluster, viewer.get_access(title)["link"]) is None, 20, 1)
    refund_count = len(cluster.stripe.refunds)
    return is_playing and refund_count == 0, f"Stripe's refunds: {refund_count}; the rental plays after the repeated upload: {bool(is_playing)}"


run_scenario(run_test, archive_count=0)
