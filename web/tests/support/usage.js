// CPU time and memory of a browser's processes, from /proc.

import { readdirSync, readFileSync } from "node:fs";
import { join } from "node:path";

const CLOCK_TICKS_PER_S = 100;

export function readProcess(pid) {
  try {
    const read = (name) => readFileSync(`/proc/${pid}/${name}`, "utf8");
    const fields = read("stat").split(") ").at(-1).split(" ");
    return {
      commandLine: read("cmdline"),
      cpuS: (Number(fields[11]) + Number(fields[12])) / CLOCK_TICKS_PER_S,
      anonymousMib: Number(/RssAnon:\s*(\d+)/.exec(read("status"))?.[1] ?? 0) / 1024,
    };
  } catch {
    // The process has exited.
    return undefined;
  }
}

/** Returns CPU seconds and resident anonymous memory of all processes of the profile `name`. */
export function measureUsage(fixture, name) {
  const option = `--user-data-dir=${join(fixture.directory, `profile-${name}`)}`;
  const processes = readdirSync("/proc")
    .filter((entry) => /^\d+$/.test(entry))
    .map(readProcess)
    .filter((process) => process?.commandLine.split(/[\0 ]/).includes(option));
  const sum = (list, field) => list.reduce((total, process) => total + process[field], 0);
  const renderers = processes.filter(({ commandLine }) => commandLine.includes("--type=renderer"));
  return {
    cpuS: sum(processes, "cpuS"),
    browserMib: Math.round(sum(processes, "anonymousMib")),
    pageMib: Math.round(Math.max(...renderers.map((process) => process.anonymousMib))),
  };
}

export function getPercentile(values, ratio) {
  return values.toSorted((a, b) => a - b)[Math.max(Math.ceil(values.length * ratio) - 1, 0)];
}

export function summarizeLatencies(values) {
  const [p50, p99, max] = [0.5, 0.99, 1].map((ratio) => Math.round(getPercentile(values, ratio)));
  return { count: values.length, p50, p99, max };
}
