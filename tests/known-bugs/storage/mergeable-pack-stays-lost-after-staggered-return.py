#!/usr/bin/env python3
"""MO4: a title whose damaged replicas together are whole, and which downloads, is not `lost`.

Each of three tabs gets a flipped bit in another block of every pack, and their disks are full. The tabs return 12 s apart.
With --control they return together.
"""
from damage_support import *


def test_mergeable_title(directory):
    cluster = Cluster(directory, router_count=3, tab_count=3)
    title = cluster.upload_file(12 * MIB)
    time.sleep(PIN_TIMEOUT_S)
    for tab in cluster.tabs:
        tab.kill_process()
    for index, tab in enumerate(cluster.tabs):
        for path in tab.list_records():
            damage_record(path, 1000 + index * 200_000)
        fill_disk(tab)
    for tab in cluster.tabs:
        tab.start_process()
        time.sleep(0 if IS_CONTROL else 12)
    cluster.wait_for_tabs()
    time.sleep(90)
    require_condition(cluster.download_link(title["link"])["digest"] == title["digest"], "the title does not download")
    state = require_condition(cluster.get_title_state(title), "`status` gives no state")
    return state != "lost", f"the title downloads intact, and 90 s after the last tab's return its state is {state}"


run_test(test_mergeable_title)
