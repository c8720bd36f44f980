"""LM11: an upload that fits the headroom is saved while no other upload runs.

An upload is killed, and saved by a second run. A revision with one changed byte is saved. A new film that fits the headroom follows.
With --control, the first run is not killed.
"""
import os
import time

from network_cluster import MIB, Cluster, require, require_success, run_script, wait_until
from replica_support import get_statistics, log_message, upload_random_file, wait_for_repair


def check_promise(is_control):
    with Cluster(1, 6, 2, tab_quota_mib=24) as cluster:
        wait_for_repair(cluster)
        path = cluster.create_file(os.urandom(30 * MIB))
        if not is_control:
            process = cluster.start_command("upload", "--raw", path)
            require(wait_until(lambda: any(tab.list_pack_names() for tab in cluster.tabs), 60, 0.02), "no tab stored a pack")
            process.kill()
            require(not cluster.finish_command(process)["ok"], "the upload ended before the signal")
        title = require_success(cluster.run_command("upload", "--raw", path))
        log_message("saved")
        # The killed run's booking lapses.
        time.sleep(60)
        content = path.read_bytes()
        path.write_bytes(bytes([content[0] ^ 1]) + content[1:])
        require_success(cluster.run_command("upload", "--raw", path, "--revision-of", title["title_id"]))
        headroom_bytes = get_statistics(cluster)["capacity"]["headroom_bytes"]
        reply = upload_random_file(cluster, 20)
        return reply["ok"], (f"with headroom for {headroom_bytes / 3 / MIB:.0f} MiB, 20 MiB gave {reply.get('error', 'success')!r} "
                             f"after {reply['end'] - reply['start']:.0f} s")


run_script(check_promise)
