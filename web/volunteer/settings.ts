// The volunteer's consent and limits, which survive a reload and are shared by a profile's tabs.
// Pages read local storage, and a durable copy corrects it after a crash of the browser.

import type { TabLimits } from "../generated/tab";
import { readDurableItem, removeDurableItem, writeDurableItem } from "../shared/durable-storage";
import { hasStoreDirectory } from "./directory";

const STORAGE_KEY = "blindcast.volunteer.v1";

export interface Limits {
  diskGb: number;
  /** An absent limit is no limit. */
  uploadMbitS?: number;
  downloadMbitS?: number;
  dailyGb?: number;
}

export interface Settings extends Limits {
  mode: "off" | "running" | "paused";
  /** Orders the two copies. Releases before 0.3.0 wrote none. */
  savedAtMs?: number;
}

const DEFAULT_SETTINGS: Settings = { mode: "off", diskGb: 5 };

function isSettings(value: unknown): value is Settings {
  const { mode, diskGb, uploadMbitS, downloadMbitS, dailyGb, savedAtMs } = (value ?? {}) as Record<
    string,
    unknown
  >;
  return (
    (mode === "running" || mode === "paused") &&
    typeof diskGb === "number" &&
    [uploadMbitS, downloadMbitS, dailyGb, savedAtMs].every(
      (each) => typeof (each ?? 0) === "number",
    )
  );
}

/** A damaged value counts as absent, so that `recoverSettings` replaces it. Throws without storage. */
export function loadSettings(): Settings {
  const text = localStorage.getItem(STORAGE_KEY);
  try {
    const value: unknown = JSON.parse(text ?? "null");
    return isSettings(value) ? value : DEFAULT_SETTINGS;
  } catch {
    return DEFAULT_SETTINGS;
  }
}

/** Stores nothing without consent. */
export async function saveSettings(changes: Partial<Settings>): Promise<void> {
  await navigator.locks.request(STORAGE_KEY, async () => {
    const previous = loadSettings();
    const savedAtMs = Math.max(Date.now(), (previous.savedAtMs ?? 0) + 1);
    const settings = { ...previous, ...changes, savedAtMs };
    if (settings.mode !== "off") {
      // At the browser's quota only local storage accepts a write, and a pause must still work.
      await writeDurableItem(STORAGE_KEY, settings).catch(() => undefined);
      localStorage.setItem(STORAGE_KEY, JSON.stringify(settings));
    }
  });
}

export async function eraseSettings(): Promise<void> {
  await navigator.locks.request(STORAGE_KEY, async () => {
    await removeDurableItem(STORAGE_KEY);
    localStorage.removeItem(STORAGE_KEY);
  });
}

/** Repeats the change that local storage lost in a crash, if any. */
export async function recoverSettings(): Promise<void> {
  await navigator.locks.request(STORAGE_KEY, async () => {
    const durable = (await readDurableItem(STORAGE_KEY)) as Settings | undefined;
    if (durable === undefined && !(await hasStoreDirectory())) {
      localStorage.removeItem(STORAGE_KEY);
    } else if ((durable?.savedAtMs ?? 0) > (loadSettings().savedAtMs ?? 0)) {
      localStorage.setItem(STORAGE_KEY, JSON.stringify(durable));
    }
  });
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
