#!/usr/bin/env python3
"""AC11: `member remove --revoke-since PERIOD` revokes only the links that were logged in that period.

The only router's clock is 2 days ahead for one command, and is then corrected. Afterwards an owner uploads a film. Four days
later (all clocks advance together), the operator removes the owner with `--revoke-since 3d`. The four-day-old link must still
play. With --control, the router's clock is never wrong.
"""
import signal

from recovery_harness import IS_CONTROL, create_faketime_environment, log_step, require, run_scenario, start_nodes, stop_nodes, wait_until

DAY_S = 86_400


def restart_router(cluster, offset_s):
    router = cluster.routers[0]
    router.stop(signal.SIGTERM)
    router.set_clock_offset(offset_s)
    router.start()
    require(wait_until(router.is_ready, 30), f"the router is not ready: {router.get_readiness()}")


def run_test(cluster):
    offset_s = 0 if IS_CONTROL else 2 * DAY_S
    restart_router(cluster, offset_s)
    cluster.check("member", "add", cluster.owner_key, "--name", "renamed",
                  environment={**create_faketime_environment(), "FAKETIME": f"{offset_s:+d}"})
    restart_router(cluster, 0)
    title = cluster.upload_file()
    require(cluster.download_title(title)["ok"], "the link does not play at first")

    stop_nodes(cluster.tabs, signal.SIGTERM)
    cluster.environment.update(create_faketime_environment(), FAKETIME=f"+{4 * DAY_S}")
    restart_router(cluster, 4 * DAY_S)
    start_nodes(cluster.tabs)
    require(wait_until(lambda: cluster.download_title(title)["ok"], 30), "the link does not play before the removal")
    log_step(cluster.check("member", "remove", cluster.owner_key, "--revoke-since", "3d"))
    reply = cluster.download_title(title)
    return reply["ok"], f"after `--revoke-since 3d`, the four-day-old link gives {reply.get('error', 'the file')!r}"


run_scenario(run_test, router_count=1, archive_count=0)
