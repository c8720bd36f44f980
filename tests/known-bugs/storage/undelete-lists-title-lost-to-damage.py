#!/usr/bin/env python3
"""UP14, command-line.md: `undelete` lists the titles that can be restored, and restores a lost one only with --force.

Every copy of every pack gets the same flipped bit, `status` says `lost`, and the owner deletes the title. With --control nothing is damaged.
"""
from damage_support import *


def test_undeletion(directory):
    cluster = Cluster(directory, tab_count=3, has_archive=True)
    title = cluster.upload_file(6 * MIB)
    time.sleep(PIN_TIMEOUT_S)
    if not IS_CONTROL:
        nodes = cluster.tabs + cluster.archives
        for node in nodes:
            node.kill_process()
            for path in node.list_records():
                damage_record(path, 1000)
        for node in nodes:
            node.start_process()
        time.sleep(30)
        require_condition(wait_until(lambda: cluster.get_title_state(title) == "lost", 60), "the title did not become lost")
    cluster.require_command("delete", "--yes", "--force", title["title_id"])
    time.sleep(5)
    is_listed = bool(cluster.require_command("undelete")["titles"])
    reply = cluster.run_command("undelete", title["title_id"])
    return reply["ok"] or not is_listed, f"is_listed={is_listed}, undelete: {reply.get('error', 'ok')}"


run_test(test_undeletion)
