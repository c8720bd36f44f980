#!/usr/bin/env python3
"""Simulates rows of the table in journal/replica-value.md, and prints one line for each. Run it from the project's root.

A row is a population and its variants, joined by hyphens, then a colon and its seeds: fans-archives-demand:1,2,3.
A further colon precedes the number of threads. Rows start in their order, and existing reports are reused.
"""
import argparse
import concurrent.futures
import json
import os
import subprocess
from pathlib import Path

POPULATIONS = {
    "fans": ("returning-fans", []),
    "night": ("returning-fans-night", []),
    "strangers": ("returning-fans", ["duration_s=3600", "loads.0.duration_s=3600", "tabs.return_ratio=0",
                                     'tabs.lifetime={distribution="exponential",mean_s=300}']),
    "burst": ("churn-burst", []),
}
VARIANTS = {
    "archives": ["storage.archive_mbit_s=100", "storage.archive_count=2"],
    "demand": ['storage.replication="demand"'],
    "full": ['storage.replication="full"'],
    "switch": ["storage.relies_on_returns=true"],
    "large": ["tabs.count=600", "catalog.title_count=240", "loads.0.viewer_count=2400", "loads.0.seeks_per_s=1.6",
              "routers.uplink_mbit_s=320", "duration_s=7200", "loads.0.duration_s=7200"],
}


def simulate_row(row: str, seed: str, thread_count: str, arguments: argparse.Namespace) -> str:
    population, *variants = row.split("-")
    scenario, settings = POPULATIONS[population]
    settings = settings + [setting for variant in variants for setting in VARIANTS[variant]]
    if {"large", "archives"} <= set(variants):
        settings.append("storage.archive_mbit_s=400")
    path = arguments.output_directory / f"{row}.{seed}.json"
    if not path.exists():
        subprocess.run([arguments.program, "sim", f"scenarios/{scenario}.toml", "--large-units", "--seed", seed, "--threads", thread_count,
                        "--report", path, *(f"--set={setting}" for setting in settings)], stdout=subprocess.DEVNULL, check=True)
    report = json.loads(path.read_text())
    seek, durability, archive = report["seek"], report["durability"], report["archive"]
    duration_s = report["sim"]["timeline"][-1]["time_s"] - 60
    return (f"{row} {seed}: {report['tab']['late_upload_gb_per_hour']:.2f} GB/h, p99 {seek['p99_ms'] or float('inf'):.0f} ms, "
            f"late {seek['over_2s_count']}, unreachable {seek['unreachable_count']}, outages {durability['last_replica_loss_count']}, "
            f"lost {durability['lost_chunk_count'] / durability['saved_chunk_count']:.2%}, "
            f"archives {archive['viewer_bytes_ratio']:.3f} {archive['sent_bytes'] * 8e-6 / duration_s:.1f} Mbit/s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("rows", nargs="+", help=f"populations: {', '.join(POPULATIONS)}; variants: {', '.join(VARIANTS)}")
    parser.add_argument("--program", default="target/release/blindcast")
    parser.add_argument("--output-directory", type=Path, default=Path("target/repair-reports"))
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    fields = [f"{row}:1".split(":")[:3] for row in arguments.rows]
    with concurrent.futures.ThreadPoolExecutor(arguments.jobs) as executor:
        futures = [executor.submit(simulate_row, row, seed, thread_count, arguments)
                   for row, seeds, thread_count in fields for seed in seeds.split(",")]
        for future in concurrent.futures.as_completed(futures):
            print(future.result(), flush=True)


if __name__ == "__main__":
    main()
