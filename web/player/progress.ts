// Where the viewer stopped in each film, and with which tracks.

import type { TitleView } from "../generated/viewer";
import { PROGRESS_KEY_PREFIX, type SavedPosition } from "../shared/progress";
import type { Position } from "../shared/rentals";
import { readItem, writeItem } from "../shared/storage";
import { findChapter } from "./playback";

/** A position this close to the start or the end is not resumed. */
const MARGIN_S = 5;

export interface TrackNames {
  /** Empty for the adaptive quality. Releases before 0.4.0 omit it. */
  video?: string;
  audio: string;
  subtitle: string;
}

export type Progress = TrackNames & SavedPosition;

/** What this page saved last. Saving it again would overwrite the progress of another tab. */
let savedText = "";

/** A recut has another duration, so it starts from its beginning. */
function getStorageKey(title: TitleView): string {
  return `${PROGRESS_KEY_PREFIX}${title.duration_s}.${title.id}`;
}

export function loadProgress(title: TitleView): Progress | null {
  // Releases before 0.3.0 identified a film by its name.
  const previousKey = `blindcast.player.progress.v1.${title.duration_s}.${title.name}`;
  return (readItem(getStorageKey(title)) ?? readItem(previousKey)) as Progress | null;
}

export function saveProgress(title: TitleView, tracks: TrackNames, timeS: number): void {
  // With whole seconds, most calls have an unchanged value, which costs no write.
  const chapterStartS = title.chapters[findChapter(title, timeS)]?.start_s ?? 0;
  const progress = { ...tracks, positionS: Math.max(Math.floor(timeS), chapterStartS) };
  if (JSON.stringify(progress) !== savedText) {
    savedText = JSON.stringify(progress);
    writeItem(getStorageKey(title), { ...progress, savedAt: Date.now() / 1000 });
  }
}

/** Returns the later of this browser's position and the storefront's, if it is in an unlocked part. */
export function findResumeTime(title: TitleView, stored?: Position | null): number | undefined {
  const local = loadProgress(title);
  const isStoredLater =
    stored?.duration_s === Math.round(title.duration_s) && stored.saved_at > (local?.savedAt ?? 0);
  const timeS = isStoredLater ? stored.position_s : (local?.positionS ?? 0);
  const isUnlocked = title.chapters.some(
    (chapter) => chapter.is_unlocked && chapter.start_s <= timeS && timeS < chapter.end_s,
  );
  return isUnlocked && timeS >= MARGIN_S && timeS < title.duration_s - MARGIN_S ? timeS : undefined;
}
