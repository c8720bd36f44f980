"""DU1, DU7: an archive that has found its store failing backs no damaged pack, also after a restart.

One block of each pack object is damaged. The archive finds that, reports that its store is failing, and is restarted before
its survey ends. One of four tabs leaves, and then two more close at once. --control does not restart the archive.
"""
import random
import signal
import time

from loopback_bucket import add_bucket_archive, get_archive_health
from network_cluster import Cluster, require, require_success, run_script, wait_until
from replica_support import count_replicas, get_statistics, get_title_status, log_message, upload_random_file, wait_for_repair
from shared_link_bucket import SharedLinkBucket

DAMAGE_OFFSET = 300_000


def check_promise(is_control):
    with Cluster(router_count=1, tab_count=4, tab_quota_mib=4096) as cluster:
        bucket, archive = add_bucket_archive(cluster, bucket=SharedLinkBucket(cluster.directory))
        wait_for_repair(cluster)
        title = require_success(upload_random_file(cluster, 160))
        archive_key = require_success(cluster.run_command("archives", "list"))["archives"][0]["key"]
        require_success(cluster.run_command("archives", "declare-redundant", archive_key))
        objects = bucket.backend.objects
        originals = {key: value for key, value in objects.items() if key.endswith(".pack") and len(value) > 2 * DAMAGE_OFFSET}
        for key, value in originals.items():
            objects[key] = value[:-DAMAGE_OFFSET] + bytes(100) + value[100 - DAMAGE_OFFSET:]

        def count_damaged_objects():
            return sum(objects.get(key) != value for key, value in originals.items())

        # A missing object is a first fault that the archive finds at its start.
        archive.kill_process(signal.SIGTERM)
        first_key = min(originals)
        objects[first_key] = objects[first_key][:1000]
        bucket.downlink.bytes_per_s = 12_500_000
        archive.start_process()
        require(wait_until(lambda: "fail" in get_archive_health()[1], 90, 0.05), f"the health is {get_archive_health()}")
        log_message(get_archive_health(), count_damaged_objects(), len(originals))
        if not is_control:
            archive.kill_process(signal.SIGTERM)
            archive.start_process()
        time.sleep(25)
        cluster.tabs[0].kill_process(signal.SIGTERM)
        time.sleep(20)
        summary = (f"with {count_damaged_objects()} of {len(originals)} objects still damaged, the archive's health was "
                   f"{get_archive_health()}, and the title was {get_title_status(cluster, title)['state']} with replicas "
                   f"{count_replicas(cluster, title)} and "
                   f"unarchived_pack_count={get_statistics(cluster)['tabs']['unarchived_pack_count']}")
        log_message(summary)
        for tab in cluster.tabs[1:3]:
            tab.kill_process(signal.SIGTERM)
        is_readable = cluster.read_link(title["link"], timeout_s=60)["digest"] == title["digest"]
        return is_readable, (f"{summary}; after two tabs closed it is {get_title_status(cluster, title)['state']}, and it "
                             f"downloads within 60 s: {is_readable}")


run_script(check_promise)
