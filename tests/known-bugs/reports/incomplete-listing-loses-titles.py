#!/usr/bin/env python3
"""AR1, AR3, MO4, MO6: a title that only an archive has plays after one incomplete listing at that archive's start.

All tabs have closed. At a restart of the archive, the bucket answers the first listing of the packs with status 200 and an error
document. With --truncated it has `IsTruncated` without a continuation token instead. --control: that response has status 500.
"""
import signal
import sys

sys.dont_write_bytecode = True
from loopback_bucket import add_bucket_archive, create_error, get_archive_health, list_title_states, upload_file
from network_cluster import Cluster, require, run_script, wait_until

TRUNCATED_LISTING = 200, {}, b"<ListBucketResult><IsTruncated>true</IsTruncated></ListBucketResult>"


def check_promise(is_control):
    with Cluster(1, 3) as cluster:
        bucket, archive = add_bucket_archive(cluster)
        title = upload_file(cluster, 5_000_000)
        for node in [*cluster.tabs, archive]:
            node.kill_process(signal.SIGTERM)
        failed_requests = []

        def fail_one_listing(request):
            is_pack_listing = "list-type" in request.query and b".pack<" in bucket.backend.execute_request(request)[2]
            if is_pack_listing and not failed_requests:
                failed_requests.append(request)
                if "--truncated" in sys.argv and not is_control:
                    return TRUNCATED_LISTING
                return create_error(500 if is_control else 200, "InternalError")

        bucket.hook = fail_one_listing
        # An archive may exit after the faulty response, and systemd would restart it.
        require(wait_until(lambda: archive.start_process() or (failed_requests and get_archive_health()[0] == 200), 60),
                "the archive did not list its packs and become healthy")
        is_readable = cluster.read_link(title["link"], timeout_s=60)["ok"]
        states = list_title_states(cluster)
        return is_readable and "lost" not in states, f"the title is {states}, and downloads within 60 s: {is_readable}"


run_script(check_promise)
