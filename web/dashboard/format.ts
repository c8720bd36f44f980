// Units that only the dashboard shows.

import { formatBytes } from "../shared/format";

const DURATION_UNITS = [
  ["days", 86_400],
  ["h", 3600],
  ["min", 60],
] as const;

export function formatCount(count: number): string {
  return count.toLocaleString("en");
}

export function formatSignedBytes(byteCount: number): string {
  return `${byteCount < 0 ? "−" : ""}${formatBytes(Math.abs(byteCount))}`;
}

/** Formats `seconds` in the largest unit of which it has at least two. */
export function formatDuration(seconds: number): string {
  const [name, length] = DURATION_UNITS.find(([, length]) => seconds >= 2 * length) ?? ["s", 1];
  return `${Math.round(seconds / length)} ${name}`;
}
