#!/usr/bin/env python3
"""BK7: the lost interval includes every payment that the database lacks, because the operator repeats only its events.

With another provider, the storefront's machine dies, and a restored copy takes over and sells a rental. The machine returns
and is read-only. The operator then points the public URL to it again, which the manual counts as a restore.
--control: the copy sells the rental only after the machine has returned.
"""
from public_proxy import *


def check_promise(cluster):
    title = cluster.upload_film(chapter_s=1)
    cluster.run_command("publish", title, "--offer", "film=4")
    cluster.options.append(f"--public-url={URL}")
    proxy, backup = start_public_proxy(cluster), cluster.create_backup()
    cluster.stop_storefront(signal.SIGKILL)
    proxy.upstream_port = PORT + 1
    start_copy(cluster, backup)

    def buy_film():
        time.sleep(5)
        viewer = Viewer(cluster, PUBLIC_PORT)
        viewer.buy_offer(f"{title}:film")
        paid_s = time.time()
        time.sleep(10)
        return viewer, paid_s

    purchase = None if IS_CONTROL else buy_film()
    cluster.start_instance(0)
    require(wait_until(lambda: is_read_only(PORT), 15), "the returned machine is not read-only")
    viewer, paid_s = purchase or buy_film()
    proxy.upstream_port = PORT
    require(wait_until(lambda: not is_read_only(PORT), 15), "the returned machine stays read-only")
    require(not viewer.get_access(title)["link"], "the returned machine has the rental")
    offsets_s = [(round(each["start_at"] - paid_s), round(each["end_at"] - paid_s))
                 for each in cluster.get_statement()["lost_intervals"]]
    return any(start_s <= 0 <= end_s for start_s, end_s in offsets_s), (
        f"the rental is lost, and the lost intervals are {offsets_s} in seconds after its payment")


run_test(check_promise, has_stripe=False)
