// The volunteer's consent and limits, which survive a reload and are shared by a profile's tabs.
// Local storage notifies the other tabs of a change, and a durable copy survives a browser's crash.

import type { TabLimits } from "../generated/tab";
import { readDurableItem, removeDurableItem, writeDurableItem } from "../shared/durable-storage";
import { hasStoreDirectory, openStoreDirectory } from "./directory";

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
  /** Whether a monthly choice leaves the disk limit unchanged. */
  isDiskLimitTyped?: boolean;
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

let currentSettings = DEFAULT_SETTINGS;

/** Returns what this page has last loaded or saved. */
export function getSettings(): Settings {
  return currentSettings;
}

/** Throws without storage. */
function readLocalCopy(): Settings | undefined {
  const text = localStorage.getItem(STORAGE_KEY);
  try {
    const value: unknown = JSON.parse(text ?? "null");
    return isSettings(value) ? value : undefined;
  } catch {
    return undefined;
  }
}

async function readDurableCopy(): Promise<Settings | undefined> {
  const value = await readDurableItem(STORAGE_KEY).catch(() => undefined);
  return isSettings(value) ? value : undefined;
}

/**
 * Returns the later of the intact copies. One copy without the other and without a store is left
 * over from an erasure, and is no consent. Requires the lock.
 */
async function reconcileCopies(): Promise<Settings> {
  const [durable, hasStore] = await Promise.all([readDurableCopy(), hasStoreDirectory()]);
  const local = readLocalCopy();
  if (!hasStore && (local === undefined || durable === undefined)) {
    localStorage.removeItem(STORAGE_KEY);
    return DEFAULT_SETTINGS;
  }
  if (durable !== undefined && (durable.savedAtMs ?? 0) > (local?.savedAtMs ?? 0)) {
    localStorage.setItem(STORAGE_KEY, JSON.stringify(durable));
    return durable;
  }
  return local ?? DEFAULT_SETTINGS;
}

/** Updates the result of `getSettings`. Throws without storage. */
export function loadSettings(): Promise<Settings> {
  return navigator.locks.request(
    STORAGE_KEY,
    async () => (currentSettings = await reconcileCopies()),
  );
}

/** Stores nothing without consent. */
export async function saveSettings(changes: Partial<Settings>): Promise<void> {
  await navigator.locks.request(STORAGE_KEY, async () => {
    const previous = await reconcileCopies();
    const savedAtMs = Math.max(Date.now(), (previous.savedAtMs ?? 0) + 1);
    const settings = { ...previous, ...changes, savedAtMs };
    if (settings.mode !== "off") {
      // With IndexedDB damaged or at its quota, local storage and the store record the consent.
      await writeDurableItem(STORAGE_KEY, settings).catch(openStoreDirectory);
      localStorage.setItem(STORAGE_KEY, JSON.stringify(settings));
    }
    currentSettings = settings.mode === "off" ? previous : settings;
  });
}

export async function eraseSettings(): Promise<void> {
  await navigator.locks.request(STORAGE_KEY, async () => {
    // A copy that a damaged IndexedDB keeps is void once the store is erased.
    await removeDurableItem(STORAGE_KEY).catch(() => undefined);
    localStorage.removeItem(STORAGE_KEY);
    currentSettings = DEFAULT_SETTINGS;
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
