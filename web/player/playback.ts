// Plays a title whose chapters may be locked, and says why the picture is not moving.

import type { Remote } from "comlink";

import type { TitleView, Viewer } from "../generated/viewer";
import { Stream, type TrackSelection } from "./stream";
import { FirstFrameTimer } from "./timing";

/** Longer than the reader's own retries, which end with a specific error. */
const STALL_TIMEOUT_MS = 10_000;

/** Seconds before the end of the film at which the latest possible seek lands. */
const END_MARGIN_S = 0.05;

export type PlaybackStatus =
  | { kind: "idle" | "loading" | "ready" }
  | { kind: "locked"; chapterIndex: number }
  | { kind: "failed"; message: string; isRetrying: boolean };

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
  #title: TitleView;
  #viewer?: Remote<Viewer>;
  #stream?: Stream;
  #tracks: TrackSelection = {};
  /** The position while the video element has none. */
  #targetS: number;
  #isPlayRequested = false;
  #stallStartMs?: number;

  constructor(video: HTMLVideoElement, title: TitleView, handleLoadError: (error: Error) => void) {
    this.#video = video;
    this.#title = title;
    this.#handleLoadError = handleLoadError;
    this.#firstFrameTimer = new FirstFrameTimer(video);
    this.#targetS = title.chapters.find((chapter) => chapter.is_unlocked)?.start_s ?? 0;
    video.onended = () => this.#continueAfterStream();
    // Media keys and picture-in-picture control the element directly.
    video.onplay = () => (this.#isPlayRequested = true);
    video.onpause = () => (this.#isPlayRequested &&= video.ended || !this.#hasPosition());
  }

  /** Continues at the same position with `viewer`, or stops loading without one. */
  setViewer(viewer: Remote<Viewer> | undefined): void {
    this.#closeStream();
    this.#viewer = viewer;
    this.seek(this.#targetS);
  }

  /** Applies new locks. A stream is not interrupted unless one of its chapters is now locked. */
  setTitle(title: TitleView): void {
    this.#title = title;
    const { start = 0, end = 0 } = this.#stream?.chapters ?? {};
    if (title.chapters.slice(start, end).some((chapter) => !chapter.is_unlocked)) {
      this.#closeStream();
    }
    if (this.#stream === undefined) {
      this.seek(this.#targetS);
    }
  }

  selectTracks(tracks: TrackSelection): void {
    this.#tracks = tracks;
    this.#stream?.selectTracks(tracks);
  }

  getTime(): number {
    return this.#hasPosition() ? this.#video.currentTime : this.#targetS;
  }

  isPlayRequested(): boolean {
    return this.#isPlayRequested;
  }

  setPlaying(isPlaying: boolean): void {
    this.#isPlayRequested = isPlaying;
    if (isPlaying && this.#video.ended) {
      this.seek(this.#title.chapters[this.#stream?.chapters.start ?? 0]?.start_s ?? 0);
    } else {
      this.#applyPlayRequest();
    }
  }

  seek(requestedS: number): void {
    const timeS = Math.max(Math.min(requestedS, this.#title.duration_s - END_MARGIN_S), 0);
    const chapterIndex = findChapter(this.#title, timeS);
    const stream = this.#getStreamOfChapter(chapterIndex);
    const isBuffered = stream !== undefined && this.#isBuffered(timeS);
    if (stream !== undefined && this.#hasPosition()) {
      if (isBuffered) {
        stream.cancelSeek();
      } else {
        stream.fetchSeekTarget(timeS);
      }
      this.#video.currentTime = timeS;
    } else {
      this.#closeStream();
      this.#openStream(chapterIndex, timeS);
    }
    this.#targetS = timeS;
    this.#stallStartMs = undefined;
    this.#firstFrameTimer.start(timeS, isBuffered);
    this.#applyPlayRequest();
  }

  /** Connects to the holders of `timeS`, which the viewer is about to seek to. */
  prepareSeek(timeS: number): void {
    const chapter = this.#title.chapters[findChapter(this.#title, timeS)];
    if (chapter?.is_unlocked && timeS < chapter.end_s && !this.#isBuffered(timeS)) {
      this.#stream?.prepareSeek(timeS);
    }
  }

  getStatus(): PlaybackStatus {
    const video = this.#video;
    if (this.#stream === undefined) {
      const chapterIndex = findChapter(this.#title, this.#targetS);
      if (!this.#title.chapters[chapterIndex]?.is_unlocked) {
        return { kind: "locked", chapterIndex };
      }
      return { kind: this.#isPlayRequested ? "loading" : "idle" };
    }
    const fatalError = video.error ?? this.#stream.getFatalError();
    if (fatalError !== undefined) {
      return { kind: "failed", message: fatalError.message, isRetrying: false };
    }
    const requiredState = video.paused ? video.HAVE_CURRENT_DATA : video.HAVE_FUTURE_DATA;
    if (video.ended || (!video.seeking && video.readyState >= requiredState)) {
      this.#stallStartMs = undefined;
      return { kind: "ready" };
    }
    this.#stallStartMs ??= performance.now();
    const loadError = this.#stream.getLoadError();
    if (loadError !== undefined) {
      return { kind: "failed", message: loadError.message, isRetrying: true };
    }
    if (performance.now() - this.#stallStartMs > STALL_TIMEOUT_MS) {
      const message = `nothing playable has arrived for ${STALL_TIMEOUT_MS / 1000} seconds`;
      return { kind: "failed", message, isRetrying: false };
    }
    return { kind: "loading" };
  }

  #hasPosition(): boolean {
    return this.#stream?.hasPosition() ?? false;
  }

  #isBuffered(timeS: number): boolean {
    const { buffered } = this.#video;
    return Array.from({ length: buffered.length }).some(
      (_, index) => buffered.start(index) <= timeS && timeS < buffered.end(index),
    );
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
      offsetS: chapters[start]?.start_s ?? 0,
      startS,
      tracks: this.#tracks,
      handleLoadError: this.#handleLoadError,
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
      this.seek(nextChapter.start_s);
    }
  }
}
