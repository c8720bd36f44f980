"""LM11: concurrent revisions of evicted films must not all fail.

Beside one archive, six tabs have space for three replicas of one film and one replica of two others. Revisions of the three films, each with one
changed byte, start together. --control starts each after the previous one has ended.
"""
import collections
import time

from harness import IS_CONTROL, log_step, run_scenario

REVISION_COUNT = 3


def count_packs_by_replica_count(cluster):
    replica_counts = collections.Counter(name for tab in cluster.tabs for name in tab.list_packs())
    return dict(collections.Counter(replica_counts.values()))


def run_test(cluster):
    for _ in range(6):
        cluster.add_tab("--quota-mib", "24")
    time.sleep(6)
    titles = [cluster.upload_file(21 << 20) for _ in range(3)]
    log_step("uploaded", count_packs_by_replica_count(cluster))
    processes = []
    for title in titles[:REVISION_COUNT]:
        content = bytearray(title["path"].read_bytes())
        content[0] ^= 1
        title["path"].write_bytes(content)
        processes.append(cluster.spawn("upload", title["path"], "--raw", "--revision-of", title["title_id"]))
        deadline = time.time() + 90
        while IS_CONTROL and processes[-1].poll() is None and time.time() < deadline:
            time.sleep(0.5)
    deadline = time.time() + 230
    while time.time() < deadline and any(process.poll() is None for process in processes):
        time.sleep(10)
        log_step([process.poll() for process in processes], count_packs_by_replica_count(cluster))
    replies = [cluster.collect_reply(process, 1) for process in processes]
    for reply in replies:
        log_step(reply.get("error", "saved"))
    saved_count = sum(reply["ok"] for reply in replies)
    return saved_count > 0, f"{saved_count} of {len(replies)} revisions were saved"


run_scenario(run_test, router_count=1, tab_count=0, archive_count=1)
