#!/usr/bin/env python3
"""CO4, and storefront-recovery.md's "No router answers: owners can change nothing".

A `co-producer add` that the storefront has "refused" must not divide later payments, unless its error says that it is
in effect. It is run twice: while the routers die during its wait for a paused archive, and for a deleted film.
--control: the routers die before the first command, and the second film is taken down instead of deleted.
"""

from month_harness import *


def check_promise(cluster):
    results = []
    for case in ("router outage", "deleted film"):
        (_, key), title = add_member(cluster, case.split()[0]), cluster.upload_film(chapter_s=1)
        cluster.run_command("publish", title, "--offer", "film=10")
        archive_pid = cluster.nodes["archive"]["pid"]
        if case == "router outage":
            os.kill(archive_pid, signal.SIGSTOP)
            timer = threading.Timer(0 if IS_CONTROL else 2, cluster.signal_nodes, ("routers", signal.SIGKILL))
            timer.start()
            if IS_CONTROL:
                timer.join()
        else:
            cluster.run_command(*(["catalog", "takedown", title] if IS_CONTROL else ["delete", title, "--yes"]))
        error = cluster.try_command("co-producer", "add", title, key, "--share", "40").get("error")
        if case == "router outage":
            os.kill(archive_pid, signal.SIGCONT)
            require(error, "co-producer add succeeded before the routers were killed")
            restart_nodes(cluster, cluster.nodes["routers"])
        else:
            cluster.run_command(*(["catalog", "takedown", title, "--lift"] if IS_CONTROL else ["undelete", title]))
        require(wait_until(lambda: "error" not in cluster.try_command("publish", title, "--latest"), 90, 1),
                "the film cannot be published again")
        time.sleep(2)
        Viewer(cluster).buy_offer(f"{title}:film")
        part = wait_for_net(cluster, format_month(time.time()), key)
        is_kept = part == 0 if error and "in effect" not in error else part == 4
        results.append((is_kept, f"{case}: {(error or 'success')[:90]!r}, and the member has {part} of 10.00"))
    return all(is_kept for is_kept, _ in results), "; ".join(text for _, text in results)


run_test(check_promise, has_archive=True)
