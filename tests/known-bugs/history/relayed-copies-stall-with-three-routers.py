#!/usr/bin/env python3
"""P7 and DU4: a slow relay-only tab finishes copies of last replicas, also in a cluster of three routers.

Three tabs hold a title of 6 MiB. The only empty tab has --relay-only and a downlink of 700 kbit/s, which carries two packs in 75 s.
Two holders close, and the third closes CLOSURE_DELAY_S later. The title must remain readable.
--control: the cluster has one router.
"""
import os
import signal
import sys
import time

sys.dont_write_bytecode = True
from network_cluster import MIB, Cluster, hash_file, require, require_success, run_script, run_shell, wait_until

CLOSURE_DELAY_S = int(os.environ.get("CLOSURE_DELAY_S", 130))
RELAY_KBIT_S = int(os.environ.get("RELAY_KBIT_S", 700))


def check_promise(is_control):
    with Cluster(1 if is_control else 3, 3) as cluster:
        path = cluster.create_file(os.urandom(int(os.environ.get("TITLE_MIB", 6)) * MIB))
        title = require_success(cluster.run_command("upload", "--raw", path))
        pack_names = set(cluster.tabs[0].list_pack_names())
        downlinks_kbit_s = {cluster.add_tab("--relay-only"): RELAY_KBIT_S}
        require(wait_until(cluster.is_settled, 60), "the empty tabs did not register within 60 s")
        devices = [f"veth{cluster.nodes.index(tab) + 1}" for tab in downlinks_kbit_s]
        for device, kbit_s in zip(devices, downlinks_kbit_s.values()):
            run_shell(f"tc qdisc add dev {device} root tbf rate {kbit_s}kbit burst 8kb latency 100ms")
        time.sleep(8)
        for tab in cluster.tabs[:2]:
            tab.send_signal(signal.SIGTERM)
        start, copy_times_s = time.time(), {}
        while time.time() - start < CLOSURE_DELAY_S:
            for name in pack_names & {name for tab in cluster.tabs[3:] for name in tab.list_pack_names()}:
                copy_times_s.setdefault(name, round(time.time() - start))
            time.sleep(0.25)
        cluster.tabs[2].kill_process(signal.SIGTERM)
        # Slow links must not delay the reconstruction or the final read.
        for device in devices:
            run_shell(f"tc qdisc del dev {device} root")
        is_readable = cluster.read_link(title["link"], timeout_s=20)["digest"] == hash_file(path)
        state = cluster.run_command("status", title["title_id"]).get("state")
        return is_readable, (f"{len(copy_times_s)} of {len(pack_names)} packs had a second replica, after "
                             f"{sorted(copy_times_s.values())} s; is_readable={is_readable}; state={state}")


run_script(check_promise)
