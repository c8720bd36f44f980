"""LM11, DU4, DU18: an upload within the headroom is saved, although a restarted tab has spare replicas of the archived packs.

Two archives back a title that fills the small tabs. A large tab closes, repair replaces its replicas, and it opens again.
--control starts the large tab with an empty store, so that it has no spare replica.
"""
import shutil
import signal
import time

from network_cluster import MIB, Cluster, require, require_success, run_script, wait_until
from replica_support import (PIN_TIMEOUT_S, PROOF_DELAY_S, count_replicas, get_statistics, list_pack_ids, log_message,
                             measure_stored_mib, upload_random_file, upload_until_stall, wait_for_nodes, wait_for_repair)

UPLOAD_MIB = 20


def check_promise(is_control):
    with Cluster(router_count=1, tab_count=2, tab_quota_mib=48, archive_count=2) as cluster:
        small_tabs, large_tab = list(cluster.tabs), cluster.add_tab(quota_mib=512)
        wait_for_nodes(cluster)
        wait_for_repair(cluster)
        title = require_success(upload_random_file(cluster, 38))
        require(wait_until(lambda: get_statistics(cluster)["tabs"]["unarchived_pack_count"] == 0, 60), "the archives are incomplete")
        time.sleep(max(PIN_TIMEOUT_S, PROOF_DELAY_S))
        large_tab.kill_process(signal.SIGTERM)
        require(wait_until(lambda: list(count_replicas(cluster, title)) == [2], 60), "the small tabs lack packs after 60 s")
        if is_control:
            shutil.rmtree(large_tab.directory)
        large_tab.start_process()
        wait_for_nodes(cluster)
        time.sleep(5)
        require(is_control or list_pack_ids(large_tab) >= list_pack_ids(small_tabs[0]), "the large tab lacks spare replicas")
        require(all(48 - measure_stored_mib(tab) < UPLOAD_MIB / 2 for tab in small_tabs), "the upload needs no eviction")
        headroom_mib = get_statistics(cluster)["capacity"]["headroom_bytes"] / MIB
        log_message(f"headroom_mib={headroom_mib:.0f}")
        reply = upload_until_stall(cluster, UPLOAD_MIB)
        return reply["ok"], (f"with a headroom of {headroom_mib:.0f} MiB, an upload of {UPLOAD_MIB} MiB gives "
                             f"{reply.get('error', 'saved')}")


run_script(check_promise)
