#!/usr/bin/env python3
"""P4 at the load per router of population-internet.toml: no seek over 2 s, and at most 1% of playback stalled.

That scenario has 15,000 premiere viewers on 11 surviving routers of 100 Mbit/s, and the busiest router has about 1.25
times the mean. This run has one router, with that router's viewers per Mbit/s of uplink, and the same links and bitrates.
`--control` gives it ten times the uplink, which leaves the CPU load unchanged. The run needs about 3 free cores.
"""
import json
import subprocess

from storage_harness import BINARY, IS_CONTROL, log_message, require_condition, run_test

MAX_SCHEDULE_LAG_MS = 150
MAX_STALL_RATIO = 0.01


def check_premiere(directory):
    uplink_mbit_s = 10
    viewer_count = int(1.25 * 15_000 * uplink_mbit_s / (11 * 100))
    premiere = ('kind = "premiere", start_s = 10, window_s = 10, play_s = 15, buffer_s = 30, title_index = 5, '
                "position_ratio = 0.4")
    settings = {
        "duration_s": 30, "routers.count": 1, "routers.uplink_mbit_s": uplink_mbit_s * (10 if IS_CONTROL else 1),
        "tabs.count": 18 * uplink_mbit_s, "tabs.quota_mib": 8,
        "catalog.owner_count": 2, "catalog.title_count": 6, "catalog.title_duration_s": 160,
        "loads": f'[{{ kind = "seek", duration_s = 30, viewer_count = {viewer_count // 5}, '
                 f"seeks_per_s = {viewer_count / 300}, zipf_exponent = 1.0, play_s = 10 }}, "
                 f"{{ {premiere}, viewer_count = {viewer_count * 2 // 3} }}, "
                 f"{{ {premiere}, viewer_count = {viewer_count // 3}, cold_start = true }}]",
    }
    report_path = directory / "report.json"
    result = subprocess.run(
        [BINARY, "bench", "scenarios/population-internet.toml", "--seed", "7",
         "--report", report_path, "--data-dir", directory / "run", "--verify-timeout-s", "1",
         *[part for key, value in settings.items() for part in ("--set", f"{key}={value}")]],
        capture_output=True, text=True, timeout=400)
    require_condition(report_path.exists(), f"bench wrote no report: {result.stderr[-600:]}")
    report = json.loads(report_path.read_text())
    for name, load in zip(["cold", "connected", "new"], report["loads"]):
        log_message(name, {key: load["seek"][key] for key in ("count", "over_2s_count", "p50_ms", "max_ms")})
    for seek in report["seek"]["slowest"][:report["seek"]["over_2s_count"]]:
        log_message(f"load={seek['load']} link={seek['link']}", seek["error"] or seek["report"])
    lag_ms = report["harness"]["schedule_lag_p99_ms"]
    require_condition(lag_ms <= MAX_SCHEDULE_LAG_MS, f"schedule_lag_p99_ms={lag_ms}: the machine is short of CPU time")
    return (report["seek"]["over_2s_count"] == 0 and report["playback"]["stall_ratio"] <= MAX_STALL_RATIO,
            f"{report['seek']['over_2s_count']} of {report['seek']['count']} seeks took over 2 s; "
            f"stall_ratio={report['playback']['stall_ratio']:.3f}, schedule_lag_p99_ms={lag_ms}")


run_test(check_premiere)
