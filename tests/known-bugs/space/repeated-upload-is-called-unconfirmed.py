"""AR11: without its required archive, `upload` of a saved film still checks and repairs it, and does not call it unconfirmed.

A film is saved and confirmed. The routers then require an archive, as an upgraded cluster with TLS does, and the same
upload is repeated. --control does not require an archive.
"""
import os
import signal

from network_cluster import Cluster, require_success, run_script
from replica_support import get_title_status, wait_for_nodes, wait_for_repair


def check_promise(is_control):
    with Cluster(router_count=1, tab_count=3, tab_quota_mib=256) as cluster:
        path = cluster.create_file(os.urandom(3_000_000))
        title = require_success(cluster.run_command("upload", "--raw", path))
        router = cluster.routers[0]
        router.kill_process(signal.SIGTERM)
        router.config_path.write_text(router.config_path.read_text() + f"\nrequires_archive = {str(not is_control).lower()}\n")
        router.start_process()
        wait_for_nodes(cluster)
        wait_for_repair(cluster)
        reply = cluster.run_command("upload", "--raw", path)
        state = get_title_status(cluster, title)["state"]
        return reply["ok"], f"the title is {state}, and the repeated upload gives {reply.get('error', 'success')!r}"


run_script(check_promise)
