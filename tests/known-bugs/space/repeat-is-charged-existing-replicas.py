"""UP5, LM11: repeating the upload of a saved film succeeds if its missing replicas fit on the tabs.

Two large and five small tabs hold two films beside two archives. Two small tabs close, and the first upload is repeated. The remaining tabs have
space for three replicas of that film. With --control, no tab closes.
"""
import os
import signal
import time

from network_cluster import MIB, Cluster, require_success, run_script
from replica_support import count_replicas, get_statistics, get_title_status, upload_random_file, wait_for_nodes, wait_for_repair


def check_promise(is_control):
    with Cluster(1, 5, 2, tab_quota_mib=16) as cluster:
        for _ in range(2):
            cluster.add_tab(quota_mib=100)
        wait_for_nodes(cluster)
        wait_for_repair(cluster)
        path = cluster.create_file(os.urandom(28 * MIB))
        title = require_success(cluster.run_command("upload", "--raw", path))
        require_success(upload_random_file(cluster, 28))
        for tab in cluster.tabs[:0 if is_control else 2]:
            tab.kill_process(signal.SIGTERM)
        time.sleep(10)
        summary = (f"the title is {get_title_status(cluster, title)['state']} with replicas {count_replicas(cluster, title)}, "
                   f"capacity {get_statistics(cluster)['capacity']}")
        reply = cluster.run_command("upload", "--raw", path, timeout_s=100)
        return reply["ok"], (f"{summary}; the repeated upload gave {reply.get('error', 'success')!r} after "
                             f"{reply['end'] - reply['start']:.0f} s, with replicas {count_replicas(cluster, title)}")


run_script(check_promise)
