#!/usr/bin/env python3
"""An `upload` that changes nothing must not make another device's `upload --revision-of` fail.

One device repeats the `upload` of a saved file, as a repair job does, while another uploads a larger revision of that title.
With --control, the first device repeats the upload of another title.
"""
import shutil
import threading
import time

from recovery_harness import IS_CONTROL, log_step, run_scenario

REVISION_LENGTH = 120_000_000


def run_test(cluster):
    title, other_title = cluster.upload_file(), cluster.upload_file()
    path, stop_event, replies = cluster.create_file(REVISION_LENGTH), threading.Event(), []

    def repeat_upload():
        environment = {"BLINDCAST_CONFIG": str(shutil.copy(cluster.client_path, cluster.directory / "second-device.toml"))}
        while not stop_event.is_set():
            source = (other_title if IS_CONTROL else title)["path"]
            replies.append(cluster.run("upload", source, "--raw", environment=environment))

    thread = threading.Thread(target=repeat_upload)
    thread.start()
    start_time = time.time()
    reply = cluster.run("upload", path, "--raw", "--revision-of", title["title_id"], timeout_s=150)
    duration_s = time.time() - start_time
    stop_event.set()
    thread.join()
    log_step(f"{sum(reply['ok'] for reply in replies)} of {len(replies)} repeated uploads succeeded")
    return reply["ok"], f"after {duration_s:.1f} s, the revision's upload gives {reply.get('error', 'Saved')!r}"


run_scenario(run_test, router_count=1, tab_count=3, archive_count=0)
