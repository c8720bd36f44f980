#!/usr/bin/env python3
"""UP17 and UP16: `delete` succeeds without a fault, or fails with the true cause.

The owner's other device grants links to a title, one after another, while `delete` runs. Nothing is uploaded.
With --control that device runs `status` instead.
"""
import threading
import time

from recovery_harness import IS_CONTROL, run_scenario


def run_test(cluster):
    errors = []
    for command in (["delete", "--yes"], ["catalog", "delete"]) * 6:
        title_id, stop_event = cluster.upload_file(1000)["title_id"], threading.Event()

        def send_requests():
            while not stop_event.is_set():
                cluster.run("status" if IS_CONTROL else "grant", title_id)

        threads = [threading.Thread(target=send_requests) for _ in range(2)]
        for thread in threads:
            thread.start()
        time.sleep(0.4)
        reply = cluster.run(*command, title_id)
        stop_event.set()
        for thread in threads:
            thread.join()
        if "gained a revision" in reply.get("error", ""):
            errors.append(f"{' '.join(command)}: {reply['error']}")
    return not errors, f"{len(errors)} of 12 deletions failed with a false cause: {errors[:2]}"


run_scenario(run_test, tab_count=3, archive_count=0)
