"""DU1, DU7: an archive whose samples keep failing backs nothing, so a `safe` title survives the closure of two tabs.

The bucket archive is declared redundant. A random
quarter of each pack object is overwritten with zeros. After the archive's survey one of four tabs leaves, and two further
tabs then close at once. --control overwrites whole objects, which the survey handles.
"""
import random
import signal
import time

from loopback_bucket import add_bucket_archive
from network_cluster import Cluster, require, require_success, run_script, wait_until
from replica_support import count_replicas, get_statistics, get_title_status, log_message, upload_random_file, wait_for_repair


def check_promise(is_control):
    with Cluster(router_count=1, tab_count=4, tab_quota_mib=256) as cluster:
        bucket, _ = add_bucket_archive(cluster)
        wait_for_repair(cluster)
        title = require_success(upload_random_file(cluster, 100))
        require(wait_until(lambda: get_statistics(cluster)["tabs"]["unarchived_pack_count"] == 0, 60), "the bucket is incomplete")
        archive_key = require_success(cluster.run_command("archives", "list"))["archives"][0]["key"]
        require_success(cluster.run_command("archives", "declare-redundant", archive_key))
        objects = bucket.backend.objects
        originals = {key: value for key, value in objects.items() if key.endswith(".pack")}
        for key, value in originals.items():
            length = len(value) if is_control else len(value) // 4
            start = 0 if is_control else random.randrange(len(value) // 50, len(value) - length)
            objects[key] = value[:start] + bytes(length) + value[start + length:]

        def count_damaged_objects():
            return sum(objects.get(key) != value for key, value in originals.items())

        require(wait_until(lambda: count_damaged_objects() < len(originals), 200), "the archive's samples found no damage")
        time.sleep(15)
        log_message(f"the survey has ended; {count_damaged_objects()} of {len(originals)} objects are damaged")
        cluster.tabs[0].kill_process(signal.SIGTERM)
        time.sleep(20)
        summary = (f"with {count_damaged_objects()} of {len(originals)} objects still damaged, the title was "
                   f"{get_title_status(cluster, title)['state']} with replicas {count_replicas(cluster, title)} and "
                   f"unarchived_pack_count={get_statistics(cluster)['tabs']['unarchived_pack_count']}")
        log_message(summary)
        for tab in cluster.tabs[1:3]:
            tab.kill_process(signal.SIGTERM)
        is_readable = cluster.read_link(title["link"], timeout_s=45)["digest"] == title["digest"]
        return is_readable, (f"{summary}; after two tabs closed it is {get_title_status(cluster, title)['state']}, and it "
                             f"downloads within 45 s: {is_readable}")


run_script(check_promise)
