#!/usr/bin/env python3
"""CHANGELOG: "An operator's command that arrives late no longer undoes a later one", and a command takes effect once.

The archive node is slow, so a router answers `catalog takedown --lift` some seconds after its commit. That router is paused meanwhile.
The operator sees that the title plays, and takes it down again in another terminal, which succeeds.
--member: the commands are `member add` and `member remove`. --control: no router is paused.
"""
import signal
import sys

from recovery_harness import IS_CONTROL, log_step, require, run_scenario, wait_until

USES_MEMBER = "--member" in sys.argv


def run_test(cluster):
    title = cluster.upload_file()
    if USES_MEMBER:
        grant, withdrawal = ("member", "add", cluster.owner_key), ("member", "remove", cluster.owner_key)
        is_granted = lambda: cluster.check("member", "list")["members"][0]["is_enrolled"]
    else:
        withdrawal = ("catalog", "takedown", title["title_id"])
        grant, is_granted = (*withdrawal, "--lift"), lambda: cluster.download_title(title, timeout_s=10)["ok"]
    cluster.check(*withdrawal)
    require(not is_granted(), "the first withdrawal had no effect")
    count_commands = lambda router: router.read_log().count("executed an operator command")
    counts = {router: count_commands(router) for router in cluster.routers}
    cluster.archives[0].send_signal(signal.SIGSTOP)
    first = cluster.spawn(*grant)
    chosen = require(wait_until(lambda: next((router for router in counts if count_commands(router) > counts[router]), None), 20, 0.01),
                     "no router executed the command")
    if not IS_CONTROL:
        chosen.send_signal(signal.SIGSTOP)
    cluster.archives[0].send_signal(signal.SIGCONT)
    require(wait_until(lambda: any(router.is_ready() for router in counts if router is not chosen), 10), "no router is ready")
    require(wait_until(is_granted, 15), "the first command had no effect")
    log_step(f"{chosen.name} has executed {grant[:2]}, and its effect is visible")
    require(wait_until(lambda: cluster.run(*withdrawal)["ok"], 15), "the second withdrawal failed")
    require(not is_granted(), "the second withdrawal had no effect")
    log_step(f"the later withdrawal is confirmed and visible; the first command still runs: {first.poll() is None}")
    reply = cluster.collect_reply(first, 70)
    is_undone = is_granted()
    return not is_undone, f"the first command ends with {reply.get('error', 'success')!r}; the confirmed withdrawal is undone: {is_undone}"


run_scenario(run_test)
