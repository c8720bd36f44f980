// The positions that the player has saved in this browser, which a receipt takes to other devices.

import { fetchJson, postJson } from "./http";
import type { Access, Position } from "./rentals";
import { listKeys, readItem } from "./storage";

/** The film's duration in seconds, a dot and the title's ID follow it. */
export const PROGRESS_KEY_PREFIX = "blindcast.player.progress.v2.";

export interface SavedPosition {
  positionS: number;
  /** Unix seconds. Releases before 0.4.0 omit it. */
  savedAt?: number;
}

export function createPosition(durationS: number, timeS: number, savedAt: number): Position {
  const [position, duration] = [Math.floor(timeS), Math.round(durationS)];
  return { position_s: position, duration_s: duration, saved_at: Math.floor(savedAt) };
}

/** Returns the position in the cut that was watched last. */
function findLocalPosition(titleId: string): Position | undefined {
  const positions = listKeys()
    .filter((key) => key.startsWith(PROGRESS_KEY_PREFIX) && key.endsWith(`.${titleId}`))
    .flatMap((key) => {
      const saved = readItem(key) as SavedPosition | null;
      const durationS = Number(key.slice(PROGRESS_KEY_PREFIX.length, key.lastIndexOf(".")));
      return saved ? [createPosition(durationS, saved.positionS, saved.savedAt ?? 0)] : [];
    });
  return positions.sort((first, second) => second.saved_at - first.saved_at)[0];
}

async function uploadPosition(titleId: string): Promise<void> {
  const [url, local] = [`/api/titles/${titleId}`, findLocalPosition(titleId)];
  if (local !== undefined) {
    const access = await fetchJson<Access>(`${url}/rentals`);
    if (access.keeps_position && local.saved_at > (access.position?.saved_at ?? -1)) {
      await postJson(`${url}/position`, local);
    }
  }
}

/** Gives the storefront the position in each rented film, unless it has a later one. */
export async function uploadPositions(): Promise<void> {
  const { rentals } = await fetchJson<{ rentals: { title: { id: string } }[] }>("/api/rentals");
  await Promise.all(rentals.map(({ title }) => uploadPosition(title.id)));
}
