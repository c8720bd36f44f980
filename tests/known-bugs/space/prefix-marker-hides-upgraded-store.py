"""An upgrade keeps an archive's store: a bucket archive that 0.4.0 created under `s3://films/cinéma` opens with its packs.

The bucket has the empty object `cinéma/`, which an S3 console writes for "Create folder". --control leaves that object out.
Requires `--previous-binary PATH`, the `blindcast` program of 0.4.0.
"""
import signal
import sys
import time

import network_cluster
from loopback_bucket import Bucket, add_bucket_archive
from network_cluster import Cluster, require, require_success, run_script, wait_until
from replica_support import get_statistics, get_title_status, log_message, upload_random_file, wait_for_nodes

PREFIX = "cinéma"


def list_identity_keys(bucket):
    return sorted(key for key in bucket.backend.objects if key.endswith("/identity"))


def check_promise(is_control):
    require("--previous-binary" in sys.argv, "--previous-binary PATH is required")
    current_binary = network_cluster.BINARY
    network_cluster.BINARY = sys.argv[sys.argv.index("--previous-binary") + 1]
    with Cluster(router_count=1, tab_count=3, tab_quota_mib=64) as cluster:
        bucket = Bucket(cluster.directory)
        if not is_control:
            bucket.backend.objects[f"{PREFIX}/"] = b""
        _, archive = add_bucket_archive(cluster, bucket=bucket, store=f"s3://films/{PREFIX}")
        wait_for_nodes(cluster)
        title = require_success(upload_random_file(cluster, 8))
        require(wait_until(lambda: get_statistics(cluster)["tabs"]["unarchived_pack_count"] == 0, 60), "the bucket is incomplete")
        for tab in cluster.tabs:
            tab.kill_process(signal.SIGTERM)
        require(cluster.read_link(title["link"], timeout_s=30)["digest"] == title["digest"], "0.4.0 does not serve the title")
        log_message("before the upgrade:", list_identity_keys(bucket))
        for node in [archive, *cluster.routers]:
            node.kill_process(signal.SIGTERM)
        network_cluster.BINARY = current_binary
        for node in [*cluster.routers, archive]:
            node.start_process()
        require_success(cluster.run_command("routers", "wait", "--count", 1, "--timeout", "45s"))
        time.sleep(8)
        download = cluster.read_link(title["link"], timeout_s=25)
        is_readable = download["digest"] == title["digest"]
        return is_readable, (f"after the upgrade the bucket has the identities {list_identity_keys(bucket)}, the title is "
                             f"{get_title_status(cluster, title)['state']}, and it downloads: {is_readable}")


run_script(check_promise)
