#!/usr/bin/env python3
"""AR2: the online archives are complete, deleted titles included, when `unarchived_pack_count` is 0.

The operator replaces an archive that has the only copy of a deleted title. It is down while its successor fills. Once the count
is 0, the operator retires it, and the owner runs `undelete`. With --control, it runs until the count is 0.
"""
import signal

from recovery_harness import IS_CONTROL, log_step, require, run_scenario, wait_until


def get_tab_counts(cluster):
    return cluster.get_router_status()["statistics"]["tabs"]


def run_test(cluster):
    cluster.upload_file()
    deleted, former = cluster.upload_file(), cluster.archives[0]
    pack_count = len(former.list_packs())
    cluster.check("delete", deleted["title_id"], "--yes")
    require(wait_until(lambda: len({name for tab in cluster.tabs for name in tab.list_packs()}) <= pack_count // 2, 90),
            "the tabs kept the deleted title")
    if not IS_CONTROL:
        former.stop(signal.SIGTERM)
    successor = cluster.add_archive()
    require(wait_until(lambda: get_tab_counts(cluster)["archive_count"] == 1 + IS_CONTROL, 30), "the successor is not online")
    if not wait_until(lambda: successor.list_packs() and get_tab_counts(cluster)["unarchived_pack_count"] == 0, 45):
        return not IS_CONTROL, f"unarchived_pack_count stays at {get_tab_counts(cluster)['unarchived_pack_count']}"
    successor_pack_count = len(successor.list_packs())
    log_step(f"unarchived_pack_count is 0, and the successor has {successor_pack_count} of {pack_count} packs")
    cluster.check("archives", "retire", former.key)
    former.stop(signal.SIGTERM)
    reply = cluster.run("undelete", deleted["title_id"])
    return successor_pack_count == pack_count and reply["ok"], (
        f"at a count of 0 the successor has {successor_pack_count} of {pack_count} packs; undelete: {reply.get('error', 'succeeds')}")


run_scenario(run_test)
