#!/usr/bin/env python3
"""A returning machine is harmless, and a restore refunds nothing by itself.

A viewer pays and starts the rental. The machine dies, and a restored copy takes over. The machine returns read-only. The rental
plays to its end, and the owner deletes the film, which refunds nothing. The public URL then leads to the former machine again.
--waiting: the rental starts only on the copy, and the machine returns after the deletion.
--control: the film is not deleted.
"""
from public_proxy import *

IS_WAITING = "--waiting" in sys.argv


def check_promise(cluster):
    stripe, title = cluster.stripe, cluster.upload_film(chapter_s=1)
    cluster.run_command("publish", title, "--offer", "film=4", "--rental-period", "8s" if IS_WAITING else "45s")
    proxy = start_public_proxy(cluster)
    viewer = Viewer(cluster, PUBLIC_PORT)
    session = viewer.buy_offer(f"{title}:film")
    play_film = lambda: require(cluster.find_seek_error(viewer.get_access(title)["link"]) is None, "the rental did not play")

    def start_former_machine():
        cluster.start_instance(0)
        require(wait_until(lambda: is_read_only(PORT), 15), "the returned machine is not read-only")

    if not IS_WAITING:
        play_film()
    time.sleep(4)
    backup = cluster.create_backup()
    cluster.stop_storefront(signal.SIGKILL)
    proxy.upstream_port = PORT + 1
    start_copy(cluster, backup)
    time.sleep(3)
    play_film()
    if not IS_WAITING:
        time.sleep(30)
        start_former_machine()
    require(wait_until(lambda: not viewer.get_rentals(title)["entitlements"], 60), "the rental did not expire")
    time.sleep(4)
    if not IS_CONTROL:
        cluster.run_command("delete", title)
    time.sleep(12)
    if IS_WAITING:
        start_former_machine()
        time.sleep(8)
    require(not stripe.refunds, "the deletion refunded the ended rental")
    proxy.upstream_port = PORT
    require(wait_until(lambda: not is_read_only(PORT), 15), "the returned machine stays read-only")
    wait_until(lambda: stripe.refunds, 35)
    statement = cluster.get_statement()
    return not stripe.refunds and not statement["due_refunds"], (
        f"{stripe.sum_refunds(session)} of 400 cents are refunded for a rental that played to its end; "
        f"due: {statement['due_refunds']}; undecided: {statement['undecided_payments']}")


run_test(check_promise)
