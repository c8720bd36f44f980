"""AR8, AR2: a bucket's faults cause bounded traffic, and unreadable packs do not count as archived.

The bucket accepts every PUT, but answers the GET of some keys with 403, also after a rewrite. The script counts the traffic
of a minute without viewers, long after one survey could have ended. With --control, a rewrite makes the key readable.
"""
import os
import signal
import time

from loopback_bucket import add_bucket_archive, create_error
from network_cluster import Cluster, require_success, run_script
from replica_support import get_statistics, upload_random_file, wait_for_repair
from shared_link_bucket import SharedLinkBucket

KEY_STEP = int(os.environ.get("KEY_STEP", 2))


def check_promise(is_control):
    with Cluster(router_count=1, tab_count=3, tab_quota_mib=256) as cluster:
        bucket, archive = add_bucket_archive(cluster, bucket=SharedLinkBucket(cluster.directory))
        wait_for_repair(cluster)
        require_success(upload_random_file(cluster, 60))
        objects = bucket.backend.objects
        keys = sorted(key for key in objects if key.endswith(".pack"))
        store_length, denied_keys = sum(len(objects[key]) for key in keys), set(keys[::KEY_STEP])

        def answer_request(request):
            if request.method == "PUT" and is_control:
                denied_keys.discard(request.key)
            return create_error(403, "AccessDenied") if request.method == "GET" and request.key in denied_keys else None

        archive.kill_process(signal.SIGTERM)
        bucket.hook = answer_request
        archive.start_process()
        time.sleep(40)
        request_count, byte_count, deadline = len(bucket.requests), bucket.sent_byte_count, time.time() + 60
        unarchived_counts = []
        while time.time() < deadline:
            unarchived_counts.append(get_statistics(cluster)["tabs"]["unarchived_pack_count"])
            time.sleep(1)
        requests, byte_count = bucket.requests[request_count:], bucket.sent_byte_count - byte_count
        write_count = sum(request.method == "PUT" for request in requests)
        return byte_count < store_length and write_count < len(keys), (
            f"with {len(denied_keys)} of {len(keys)} keys unreadable and a store of {store_length / 1e6:.0f} MB, an idle minute had "
            f"{len(requests)} requests, {write_count} PUTs and {byte_count / 1e6:.0f} MB of "
            f"egress; unarchived_pack_count was 0 in {unarchived_counts.count(0)} of {len(unarchived_counts)} samples")


run_script(check_promise)
