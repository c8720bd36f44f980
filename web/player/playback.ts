// Plays a title whose chapters may be locked, and says why the picture is not moving.

import type { Remote } from "comlink";

import type { TitleView, Viewer } from "../generated/viewer";
import { translate } from "../shared/translate";
import { SeekPacer } from "./scrubbing";
import { END_MARGIN_S, Stream, type TrackSelection } from "./stream";
import { FirstFrameTimer } from "./timing";

/** Longer than the reader's own retries, which end with a specific error. */
const STALL_TIMEOUT_MS = 10_000;

/** The delays before a stream is replaced after consecutive media errors. A further error is shown. */
const RECOVERY_DELAYS_MS = [0, 1000, 3000];

/** Media errors are consecutive while the position is this close to that of the first. */
const RECOVERY_RANGE_S = 5;

export type PlaybackStatus =
  | { kind: "idle" | "loading" | "ready" }
  | { kind: "locked"; chapterIndex: number }
  | { kind: "failed"; error: Error; isRetrying: boolean };

export function findChapter(title: TitleView, timeS: number): number {
  return Math.max(
    title.chapters.findLastIndex(({ start_s: startS }) => startS <= timeS),
    0,
  );
}

export class Playback {
  readonly #video: HTMLVideoElement;
  readonly #handleLoadError: (error: Error) => void;
  readonly #firstFrameTimer: FirstFrameTimer;
  readonly #seekPacer: SeekPacer;
  #title: TitleView;
  #viewer?: Remote<Viewer>;
  #stream?: Stream;
  #tracks: TrackSelection = {};
  /** The position while the video element has none. */
  #targetS: number;
  /** Until the first play or seek, only the scene at the position is prepared. */
  #isActivated = false;
  #isPlayRequested = false;
  #stallStartMs?: number;
  #mediaErrors?: { firstS: number; count: number };

  constructor(
    video: HTMLVideoElement,
    title: TitleView,
    handleLoadError: (error: Error) => void,
    startS?: number,
  ) {
    this.#video = video;
    this.#title = title;
    this.#handleLoadError = handleLoadError;
    this.#firstFrameTimer = new FirstFrameTimer(video);
    this.#seekPacer = new SeekPacer(video, (timeS, isPreview) => this.#runSeek(timeS, isPreview));
    this.#targetS = startS ?? title.chapters.find((chapter) => chapter.is_unlocked)?.start_s ?? 0;
    video.onended = () => this.#continueAfterStream();
    // Media keys and picture-in-picture control the element directly.
    video.onplay = () => (this.#isActivated = this.#isPlayRequested = true);
    // The element also pauses by itself, at its end and after an error.
    video.onpause = () =>
      (this.#isPlayRequested &&= video.ended || video.error !== null || !this.#hasPosition());
  }

  /** Continues at the same position with `viewer`, or stops loading without one. */
  setViewer(viewer: Remote<Viewer> | undefined): void {
    this.#closeStream();
    this.#viewer = viewer;
    this.#mediaErrors = undefined;
    this.#runSeek(this.#targetS);
  }

  /** Applies new locks. A stream is not interrupted unless one of its chapters is now locked. */
  setTitle(title: TitleView): void {
    this.#title = title;
    const { start = 0, end = 0 } = this.#stream?.chapters ?? {};
    if (title.chapters.slice(start, end).some((chapter) => !chapter.is_unlocked)) {
      this.#closeStream();
    }
    this.#ensureStream();
  }

  selectTracks(tracks: TrackSelection): void {
    this.#tracks = tracks;
    if (this.#hasFailed()) {
      this.#runSeek(this.getTime());
    } else {
      this.#stream?.selectTracks(tracks);
    }
  }

  getTime(): number {
    return this.#seekPacer.getTarget() ?? this.#stream?.getTime() ?? this.#targetS;
  }

  isPlayRequested(): boolean {
    return this.#isPlayRequested;
  }

  setPlaying(isPlaying: boolean): void {
    this.#isPlayRequested = isPlaying;
    this.#isActivated ||= isPlaying;
    const unlocked = this.#title.chapters.filter((chapter) => chapter.is_unlocked);
    const isPastEnd = this.#hasPosition()
      ? this.#video.ended
      : unlocked.every((chapter) => chapter.end_s <= this.#targetS);
    if (isPlaying && isPastEnd) {
      this.#runSeek(unlocked[0]?.start_s ?? 0);
    } else if (isPlaying && this.#hasFailed()) {
      this.#runSeek(this.getTime());
    } else {
      this.#applyPlayRequest();
      this.#stream?.reportPlayhead();
    }
  }

  /** A burst of calls, as from a held key, shows keyframes and ends at the last time. */
  seek(requestedS: number): void {
    this.#isActivated = true;
    this.#seekPacer.requestSeek(this.#clampTime(requestedS));
  }

  /** Reads the segment at `timeS`, which the viewer may be about to seek to. */
  prepareSeek(timeS: number): void {
    const chapter = this.#title.chapters[findChapter(this.#title, timeS)];
    if (chapter?.is_unlocked && timeS < chapter.end_s && !this.#stream?.isBuffered(timeS)) {
      void this.#viewer?.prefetchSegment(timeS);
    }
  }

  getStatus(): PlaybackStatus {
    const video = this.#video;
    if (this.#stream === undefined || !this.#isActivated) {
      const chapterIndex = findChapter(this.#title, this.#targetS);
      if (!this.#title.chapters[chapterIndex]?.is_unlocked) {
        return { kind: "locked", chapterIndex };
      }
      return { kind: this.#isPlayRequested ? "loading" : "idle" };
    }
    const fatalError = this.#stream.getFatalError();
    if (fatalError !== undefined) {
      return { kind: "failed", error: fatalError, isRetrying: false };
    }
    const requiredState = video.paused ? video.HAVE_CURRENT_DATA : video.HAVE_FUTURE_DATA;
    const isReady = video.ended || (!video.seeking && video.readyState >= requiredState);
    if ((isReady && this.#hasPosition()) || this.#seekPacer.getTarget() !== undefined) {
      this.#stallStartMs = undefined;
      return { kind: "ready" };
    }
    this.#stallStartMs ??= performance.now();
    const loadError = this.#stream.getLoadError();
    if (loadError !== undefined) {
      return { kind: "failed", error: loadError, isRetrying: true };
    }
    if (performance.now() - this.#stallStartMs > STALL_TIMEOUT_MS) {
      const message = translate("Nothing playable has arrived for {count} seconds.", {
        count: STALL_TIMEOUT_MS / 1000,
      });
      return { kind: "failed", error: new Error(message), isRetrying: false };
    }
    return { kind: "loading" };
  }

  #hasPosition(): boolean {
    return this.#stream?.hasPosition() ?? false;
  }

  #hasFailed(): boolean {
    return this.#stream?.getFatalError() !== undefined;
  }

  #recoverFromMediaError(): void {
    const timeS = this.getTime();
    if (!this.#mediaErrors || Math.abs(timeS - this.#mediaErrors.firstS) > RECOVERY_RANGE_S) {
      this.#mediaErrors = { firstS: timeS, count: 0 };
    }
    const delayMs = RECOVERY_DELAYS_MS[this.#mediaErrors.count++];
    if (delayMs !== undefined) {
      this.#closeStream();
      setTimeout(() => this.#ensureStream(), delayMs);
    }
  }

  #ensureStream(): void {
    if (this.#stream === undefined) {
      this.#runSeek(this.#targetS);
    }
  }

  #clampTime(timeS: number): number {
    return Math.max(Math.min(timeS, this.#title.duration_s - END_MARGIN_S), 0);
  }

  #runSeek(requestedS: number, isPreview = false): void {
    const timeS = this.#clampTime(requestedS);
    const chapterIndex = findChapter(this.#title, timeS);
    const stream = this.#hasFailed() ? undefined : this.#getStreamOfChapter(chapterIndex);
    this.#firstFrameTimer.start(timeS, stream?.isBuffered(timeS) ?? false);
    if (stream === undefined) {
      this.#closeStream();
      this.#openStream(chapterIndex, timeS);
    } else {
      const keyframeS = this.#title.keyframe_times_s.findLast((startS) => startS <= timeS);
      stream.seek(timeS, isPreview ? keyframeS : undefined);
    }
    this.#targetS = timeS;
    this.#stallStartMs = undefined;
    this.#applyPlayRequest();
  }

  #getStreamOfChapter(chapterIndex: number): Stream | undefined {
    const { start = 0, end = 0 } = this.#stream?.chapters ?? {};
    return start <= chapterIndex && chapterIndex < end ? this.#stream : undefined;
  }

  #openStream(chapterIndex: number, startS: number): void {
    const { chapters } = this.#title;
    if (this.#viewer === undefined || !chapters[chapterIndex]?.is_unlocked) {
      return;
    }
    const start =
      chapters.findLastIndex((other, index) => index < chapterIndex && !other.is_unlocked) + 1;
    const end = chapters.findIndex((other, index) => index > chapterIndex && !other.is_unlocked);
    this.#stream = new Stream({
      video: this.#video,
      viewer: this.#viewer,
      chapters: { start, end: end < 0 ? chapters.length : end },
      firstS: chapters[start]?.start_s ?? 0,
      endS: chapters[end]?.start_s ?? this.#title.duration_s,
      allTracks: this.#title.tracks,
      startS,
      tracks: this.#tracks,
      getState: () => (this.#isPlayRequested ? "playing" : this.#isActivated ? "paused" : "idle"),
      handleLoadError: this.#handleLoadError,
      handleMediaError: () => this.#recoverFromMediaError(),
    });
  }

  #closeStream(): void {
    this.#targetS = this.getTime();
    this.#stream?.destroy();
    this.#stream = undefined;
  }

  #applyPlayRequest(): void {
    if (!this.#isPlayRequested) {
      this.#video.pause();
    } else if (this.#stream !== undefined) {
      this.#video.play().catch((error: unknown) => {
        // Other rejections come from a later seek or pause, or are also in `video.error`.
        if (error instanceof DOMException && error.name === "NotAllowedError") {
          this.#isPlayRequested = false;
        }
      });
    }
  }

  #continueAfterStream(): void {
    const nextChapter = this.#title.chapters[this.#stream?.chapters.end ?? Infinity];
    if (nextChapter === undefined) {
      this.#isPlayRequested = false;
    } else {
      this.#runSeek(nextChapter.start_s);
    }
  }
}
