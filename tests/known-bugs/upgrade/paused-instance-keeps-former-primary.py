#!/usr/bin/env python3
"""docs/operator/storefront-instances.md: an instance stays with its host until that fails, "and never returns to a former primary".

Two instances use hosts A and B. The second instance is paused. A dies, B is promoted, and the first instance sells there. A boots, and the
second instance resumes. It reaches both hosts, and all of its connections to A have failed.
--public: the paused instance is the one that answers at the public URL. --control: A stays down.
"""
from failover_support import *


def check_promise(cluster, title, first, second):
    cluster.instances.append(None)
    cluster.start_instance(1)
    time.sleep(3)
    index = 0 if "--public" in sys.argv else 1
    paused_port, other_port = PORT + index, PORT + 1 - index
    cluster.instances[index].send_signal(signal.SIGSTOP)
    first.kill_server()
    second.promote_standby()
    require(wait_until(lambda: Viewer(cluster, other_port).start_checkout(f"{title}:film")[0] == 303, 40, 1), "no failover")
    viewer = Viewer(cluster, other_port)
    viewer.buy_offer(f"{title}:film")
    require(viewer.get_access(title)["link"], "the buyer got no link")
    if not IS_CONTROL:
        restart_server(first)
    cluster.instances[index].send_signal(signal.SIGCONT)
    time.sleep(25)
    viewer.port = paused_port
    has_link = bool(viewer.get_access(title)["link"])
    backup_count = count_backup_rentals(cluster.create_backup())
    health = [send_request("GET", "/healthz", port=port)[:2] for port in (paused_port, other_port)]
    return has_link and backup_count == 1, (
        f"the buyer gets a link at the resumed instance: {has_link}; the backup has {backup_count} of 1 rentals; "
        f"/healthz of the resumed and the other instance: {health}")


run_with_servers(check_promise, has_stripe=False)
