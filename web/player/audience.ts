// Reports which twentieths of the film this browser has played, each only once.

import type { TitleView } from "../generated/viewer";
import { HttpError, postJson } from "../shared/http";
import { readItem, writeItem } from "../shared/storage";

const PART_COUNT = 20;

/** Viewers leave during the credits. */
const COMPLETION_RATIO = 0.9;

/** A shorter overlap of a chapter with a part is a rounding error. */
const MIN_INCLUDED_S = 0.001;

/** A longer step of the playhead is a seek. */
const MAX_STEP_S = 3;

/** The jitter of each spreads the reports of a premiere, whose players all start and end at once. */
const REPORT_INTERVAL_MS = 240_000;
const MAX_PAUSE_DELAY_MS = 20_000;

interface Progress {
  hasStarted: boolean;
  /** Has the bit `1 << N` for the part with index N. */
  parts: number;
}

function countParts(parts: number): number {
  return parts.toString(2).replaceAll("0", "").length;
}

/** Adds the time from `startS` to `endS` to the seconds of the parts that it overlaps. */
function addInterval(partsS: number[], partS: number, startS: number, endS: number): void {
  partsS.forEach((seconds, index) => {
    const overlapS = Math.min(endS, (index + 1) * partS) - Math.max(startS, index * partS);
    partsS[index] = seconds + Math.max(overlapS, 0);
  });
}

/** Returns the bits of the parts for which `partsS` has at least half of `includedS`. */
function selectParts(partsS: number[], includedS: number[]): number {
  return partsS.reduce((bits, seconds, index) => {
    const totalS = includedS[index] ?? 0;
    const isSelected = totalS > MIN_INCLUDED_S && seconds >= totalS / 2;
    return bits | (Number(isSelected) << index);
  }, 0);
}

/** `ticket` is that of a screener, or undefined for a rental. */
export function reportProgress(video: HTMLVideoElement, title: TitleView, ticket?: string): void {
  // A ticket's text ends with its signature.
  const storageKey = `blindcast.player.reported.v1.${title.id}.${ticket?.slice(-24) ?? ""}`;
  const [partS, playedS] = [title.duration_s / PART_COUNT, Array<number>(PART_COUNT).fill(0)];
  // A screener can have only some chapters. The totals of rentals are those of the whole film.
  const includedS = Array<number>(PART_COUNT).fill(0);
  title.chapters
    .filter((chapter) => ticket === undefined || chapter.is_unlocked)
    .forEach((chapter) => addInterval(includedS, partS, chapter.start_s, chapter.end_s));
  const includedCount = includedS.filter((seconds) => seconds > MIN_INCLUDED_S).length;
  const isComplete = (parts: number) => countParts(parts) >= COMPLETION_RATIO * includedCount;
  let [previousS, reported] = [video.currentTime, { hasStarted: false, parts: 0 }];
  const recordStep = () => {
    const timeS = video.currentTime;
    if (!video.seeking && timeS > previousS && timeS - previousS < MAX_STEP_S) {
      addInterval(playedS, partS, previousS, timeS);
    }
    previousS = timeS;
  };
  const saveReported = (progress: Progress) => writeItem(storageKey, (reported = progress));
  const sendReport = () => {
    const previous = (readItem(storageKey) as Progress | null) ?? reported;
    const parts = previous.parts | selectParts(playedS, includedS);
    if (
      !navigator.onLine ||
      playedS.every((seconds) => seconds === 0) ||
      (previous.hasStarted && parts === previous.parts)
    ) {
      return;
    }
    // A page that is closing gets no response.
    saveReported({ hasStarted: true, parts });
    const report = {
      ticket,
      is_start: !previous.hasStarted,
      is_completion: isComplete(parts) && !isComplete(previous.parts),
      parts: parts & ~previous.parts,
    };
    postJson(`/api/titles/${title.id}/progress`, report, { keepalive: true }).catch(
      // Without a status, the storefront may have counted it.
      (error: unknown) => error instanceof HttpError && saveReported(previous),
    );
  };
  video.addEventListener("timeupdate", recordStep);
  video.addEventListener("seeking", recordStep);
  video.addEventListener("pause", () => setTimeout(sendReport, Math.random() * MAX_PAUSE_DELAY_MS));
  document.addEventListener("visibilitychange", sendReport);
  addEventListener("pagehide", sendReport);
  addEventListener("online", sendReport);
  setInterval(sendReport, REPORT_INTERVAL_MS * (0.5 + Math.random() / 2));
}
