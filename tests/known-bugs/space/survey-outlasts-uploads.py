"""AR12, UP1: packs in a cold storage class do not stop uploads, also in a bucket with 500 packs and an ordinary latency.

The bucket answers each GET of a pack after 100 ms. All packs of one title become cold (403 InvalidObjectState), the archive is
restarted, and a small file is uploaded. --control deletes the objects instead.
"""
import signal
import time

from loopback_bucket import add_bucket_archive, create_error
from network_cluster import Cluster, require_success, run_script
from replica_support import get_statistics, log_message, upload_random_file, wait_for_nodes, wait_for_repair

LATENCY_S = 0.1


def check_promise(is_control):
    with Cluster(router_count=1, tab_count=3, tab_quota_mib=1024) as cluster:
        # A low median quota yields short packs, so that a small catalog has many.
        for _ in range(4):
            cluster.add_tab(quota_mib=2)
        bucket, archive = add_bucket_archive(cluster)
        wait_for_nodes(cluster)
        wait_for_repair(cluster)
        require_success(upload_random_file(cluster, 520))
        cold_keys = {key for key in bucket.backend.objects if key.endswith(".pack")}
        pack_count = len(cold_keys)
        log_message(f"{pack_count=}")
        archive.kill_process(signal.SIGTERM)
        if is_control:
            while cold_keys:
                del bucket.backend.objects[cold_keys.pop()]

        def answer_request(request):
            if request.method == "PUT":
                cold_keys.discard(request.key)
            if request.method == "GET" and request.key.endswith(".pack"):
                time.sleep(LATENCY_S)
                return create_error(403, "InvalidObjectState") if request.key in cold_keys else None

        bucket.hook = answer_request
        archive.start_process()
        time.sleep(10)
        reply = upload_random_file(cluster, 1)
        tabs = get_statistics(cluster)["tabs"]
        return reply["ok"], (f"the upload ended after {reply['end'] - reply['start']:.0f} s with {reply.get('error', 'success')!r}; "
                             f"{len(cold_keys)} of {pack_count} packs are still cold, archive_count={tabs['archive_count']}, "
                             f"probation_count={tabs['probation_count']}")


run_script(check_promise)
