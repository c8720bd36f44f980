// The volunteer's consent and limits, which survive a reload and are shared by a profile's tabs.

import type { TabLimits } from "../generated/tab";

const STORAGE_KEY = "blindcast.volunteer.v1";

export interface Settings {
  mode: "off" | "running" | "paused";
  diskGb: number;
  /** An absent limit is no limit. */
  uploadMbitS?: number;
  downloadMbitS?: number;
  dailyGb?: number;
}

const DEFAULT_SETTINGS: Settings = { mode: "off", diskGb: 5 };

export function loadSettings(): Settings {
  const text = localStorage.getItem(STORAGE_KEY);
  return text === null ? DEFAULT_SETTINGS : (JSON.parse(text) as Settings);
}

export function saveSettings(changes: Partial<Settings>): void {
  localStorage.setItem(STORAGE_KEY, JSON.stringify({ ...loadSettings(), ...changes }));
}

export function eraseSettings(): void {
  localStorage.removeItem(STORAGE_KEY);
}

export function convertToLimits(settings: Settings): TabLimits {
  const scale = (value: number | undefined, factor: number) =>
    value === undefined ? undefined : Math.round(value * factor);
  return {
    quota_bytes: Math.round(settings.diskGb * 1e9),
    upload_bytes_per_s: scale(settings.uploadMbitS, 1e6 / 8),
    download_bytes_per_s: scale(settings.downloadMbitS, 1e6 / 8),
    daily_volume_bytes: scale(settings.dailyGb, 1e9),
  };
}
