// Conversion of values to display text.

import { getLanguage, translate } from "./translate";

const BYTE_UNITS = ["B", "kB", "MB", "GB", "TB", "PB"] as const;

/** Formats `value` with `digitCount` digits after the page's decimal separator. */
export function formatNumber(value: number, digitCount: number): string {
  const digits = { minimumFractionDigits: digitCount, maximumFractionDigits: digitCount };
  return value.toLocaleString(getLanguage(), { ...digits, useGrouping: false });
}

/** Formats `byteCount` in decimal units, such as "1.5 GB". */
export function formatBytes(byteCount: number): string {
  const exponent = Math.floor(Math.log10(Math.max(byteCount, 1)) / 3);
  const unitIndex = Math.min(exponent, BYTE_UNITS.length - 1);
  const value = byteCount / 1000 ** unitIndex;
  return `${formatNumber(value, unitIndex > 0 && value < 100 ? 1 : 0)} ${BYTE_UNITS[unitIndex] ?? ""}`;
}

/** Formats `seconds` as "m:ss", or as "h:mm:ss" from one hour. */
export function formatTime(seconds: number): string {
  const total = Math.floor(seconds);
  const hours = Math.floor(total / 3600);
  const minutes = Math.floor(total / 60) % 60;
  const pad = (value: number) => String(value).padStart(2, "0");
  return `${hours > 0 ? `${hours}:${pad(minutes)}` : minutes}:${pad(total % 60)}`;
}

/** Returns the message of a caught value, translated if it is a known one. */
export function formatError(error: unknown): string {
  return translate(error instanceof Error ? error.message : String(error));
}
