#!/usr/bin/env python3
"""UP1, UP7, UP8 and AR1: an upload is saved while its archive is online and its bucket works.

The bucket receives the whole body of one PUT of a pack and never answers it. It answers every other request at once, also a
repetition of that PUT. The upload of 20 MB must be saved.
--second-archive: a healthy archive in a directory is enrolled too.
--control: the bucket closes the connection of that PUT instead.
"""
import os
import sys
import time

sys.dont_write_bytecode = True
from bucket_proxy import add_bucket_archive
from network_cluster import Cluster, require, run_script


def check_promise(is_control):
    with Cluster(1, 3, int("--second-archive" in sys.argv)) as cluster:
        bucket, _ = add_bucket_archive(cluster)
        lost_requests = []

        def ignore_one_put(request):
            if request.method == "PUT" and request.key.endswith(".pack") and len(request.body) > 3_000_000 and not lost_requests:
                lost_requests.append(request)
                time.sleep(0 if is_control else 3600)
                return False

        bucket.hook = ignore_one_put
        reply = cluster.run_command("upload", "--raw", cluster.create_file(os.urandom(20_000_000)), timeout_s=600)
        require(lost_requests, "the archive sent no PUT of over 3 MB")
        put_count = sum((request.method, request.key) == ("PUT", lost_requests[0].key) for request in bucket.requests)
        return reply["ok"], (f"the upload ended after {reply['end'] - reply['start']:.0f} s with error={reply.get('error')!r}; "
                             f"the bucket got {put_count} PUT of {lost_requests[0].headers['content-length']} bytes for that pack")


run_script(check_promise)
