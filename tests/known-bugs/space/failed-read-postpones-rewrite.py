"""AR2: a pack that stays unreadable is written again after 2 minutes, and then counts as archived.

One object is corrupt. The bucket refuses FAILED_WRITE_COUNT writes of its key, accepts the next, and then refuses reads of the key
for 2 s. Afterwards it has no fault. With --control, those reads succeed.
"""
import os
import signal
import time

from loopback_bucket import add_bucket_archive, create_error
from network_cluster import Cluster, require, require_success, run_script, wait_until
from replica_support import get_statistics, get_title_status, log_message, wait_for_repair

FAILED_WRITE_COUNT = int(os.environ.get("FAILED_WRITE_COUNT", 3))


def check_promise(is_control):
    with Cluster(router_count=1, tab_count=3, tab_quota_mib=256) as cluster:
        bucket, archive = add_bucket_archive(cluster)
        wait_for_repair(cluster)
        path = cluster.create_file(os.urandom(3_000_000))
        title = require_success(cluster.run_command("upload", "--raw", path))
        objects, write_times = bucket.backend.objects, []
        key = max((key for key in objects if key.endswith(".pack")), key=lambda key: len(objects[key]))
        original = objects[key]

        def answer_request(request):
            if request.key != key:
                return None
            if request.method == "PUT":
                write_times.append(time.time())
                log_message("PUT", len(write_times))
                return create_error(403, "AccessDenied") if len(write_times) <= FAILED_WRITE_COUNT else None
            is_recent = len(write_times) > FAILED_WRITE_COUNT and time.time() < write_times[FAILED_WRITE_COUNT] + 2
            return create_error(403, "AccessDenied") if is_recent and not is_control else None

        bucket.hook = answer_request
        objects[key] = original[:4096] + bytes(len(original) - 4096)
        archive.kill_process(signal.SIGTERM)
        archive.start_process()
        require(wait_until(lambda: objects[key] == original, 90), "the archive did not rewrite the object within 90 s")
        start = time.time()
        time.sleep(5)
        is_archived = wait_until(lambda: get_statistics(cluster)["tabs"]["unarchived_pack_count"] == 0, 150, 1)
        return is_archived, (f"{time.time() - start:.0f} s after the object was intact again, is_archived={is_archived}, the title is "
                             f"{get_title_status(cluster, title)['state']}, and write_count={len(write_times)}")


run_script(check_promise)
