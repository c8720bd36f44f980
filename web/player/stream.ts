// One Media Source, which plays a run of consecutive unlocked chapters in film time.
//
// The viewer's worker decides what to read. This side appends what it posts, and reports the
// playhead. A browser presents the last frames of its buffer only after the end of the stream, so
// a stream ends where the unlocked chapters end.

import { type Remote, transfer } from "comlink";

import type { ErrorView, Playhead, StreamMessage, TrackView, Viewer } from "../generated/viewer";
import { formatError } from "../shared/format";
import { translate } from "../shared/translate";
import { listUnsuitableTracks } from "./renditions";
import { checkMediaSupport, HAS_FRAME_CALLBACKS, IS_MOBILE, isDecodable } from "./support";
import { publishMeasure } from "./timing";
import { TrackBuffer } from "./track-buffer";

/** Seconds kept behind the playhead. They are trimmed whenever they have doubled. */
const BACK_BUFFER_DURATION_S = 30;

const PLAYHEAD_INTERVAL_MS = 200;

/** Seconds before the end of the film at which the latest possible seek lands. */
export const END_MARGIN_S = 0.05;

/** True in Chromium, unless its decoder has been seen to present a rewritten keyframe. */
let rewritesPreroll = "userAgentData" in navigator && HAS_FRAME_CALLBACKS;

/** Track indices. Without `video`, the rendition adapts to the downlink. */
export interface TrackSelection {
  video?: number;
  audio?: number;
}

export interface StreamOptions {
  video: HTMLVideoElement;
  viewer: Remote<Viewer>;
  allTracks: TrackView[];
  /** A range of chapter indices, and the film times at which it starts and ends. */
  chapters: { start: number; end: number };
  firstS: number;
  endS: number;
  startS: number;
  tracks: TrackSelection;
  getState: () => Playhead["state"];
  /** Called once for each kind of error that a load gets. */
  handleLoadError: (error: Error) => void;
  /** Called when the video element or its Media Source has failed, which only a new stream repairs. */
  handleMediaError: () => void;
}

function createError({ name, message }: ErrorView): Error {
  return Object.assign(new Error(message), { name });
}

export class Stream {
  readonly chapters: StreamOptions["chapters"];
  readonly #options: StreamOptions;
  readonly #source = new (checkMediaSupport())();
  readonly #buffers = new Map<TrackView["kind"], TrackBuffer>();
  readonly #timer = setInterval(() => {
    this.#finishStalledEnd();
    this.reportPlayhead();
  }, PLAYHEAD_INTERVAL_MS);
  readonly #undecodable: number[];
  #tracks: TrackSelection;
  /** Each restart has a new port, so that no stale message arrives. */
  #port?: MessagePort;
  /** The position that the video element gets once its buffers exist and have no stale media. */
  #pendingTimeS?: number;
  #hasHadPosition = false;
  /** The target of this stream's own seek of the element, while it lasts. */
  #seekTargetS?: number;
  /** The media before this time is removed or is preroll. Infinite for a preview. */
  #validFromS = 0;
  #restartMs = 0;
  /** The element's time at the timer's previous run. */
  #previousTimeS?: number;
  #isComplete = false;
  /** Whether a managed source has asked for no further media. */
  #isSuspended = false;
  #loadError?: Error;
  #fatalError?: Error;

  constructor(options: StreamOptions) {
    const { video } = options;
    this.chapters = options.chapters;
    this.#options = options;
    this.#tracks = options.tracks;
    this.#undecodable = options.allTracks
      .filter((track) => !isDecodable(track))
      .map(({ index }) => index);
    this.#restart(options.startS);
    const url = URL.createObjectURL(this.#source);
    const handleOpen = () => {
      URL.revokeObjectURL(url);
      this.#catchMediaError(() => this.#createBuffers());
    };
    this.#source.addEventListener("sourceopen", handleOpen, { once: true });
    for (const type of ["startstreaming", "endstreaming"]) {
      this.#source.addEventListener(type, () => {
        this.#isSuspended = type === "endstreaming";
        // A destroyed stream must not move the playhead of its successor.
        if (this.#port !== undefined) {
          this.reportPlayhead();
        }
      });
    }
    video.onloadedmetadata = () => this.#runOperations();
    video.onseeking = () => this.#followExternalSeek();
    // A hidden page's timers may run only once a minute, but media events are not throttled.
    video.ontimeupdate = () => this.reportPlayhead();
    video.onerror = () => this.#reportMediaError(video.error?.message ?? "");
    video.addEventListener("seeked", this.#handleSeeked);
    video.src = url;
  }

  /** Returns whether the `currentTime` of the video element belongs to this stream. */
  hasPosition(): boolean {
    return this.#pendingTimeS === undefined;
  }

  /** Returns the error that ended the stream. */
  getFatalError(): Error | undefined {
    return this.#fatalError;
  }

  /** Returns the error of a load that is being repeated. */
  getLoadError(): Error | undefined {
    return this.#loadError;
  }

  isBuffered(timeS: number): boolean {
    const { buffered } = this.#options.video;
    const hasTime = (_: unknown, index: number) =>
      buffered.start(index) <= timeS && timeS < buffered.end(index);
    return (
      this.hasPosition() &&
      timeS >= this.#validFromS &&
      Array.from({ length: buffered.length }, hasTime).includes(true)
    );
  }

  /** With `previewS`, a target that is not buffered is replaced by the keyframe at that time. */
  seek(timeS: number, previewS?: number): void {
    if (this.isBuffered(timeS)) {
      this.#options.video.currentTime = this.#seekTargetS = timeS;
      this.reportPlayhead();
    } else {
      this.#restart(previewS ?? timeS, previewS !== undefined);
    }
  }

  selectTracks(tracks: TrackSelection): void {
    const isChanged = tracks.video !== this.#tracks.video || tracks.audio !== this.#tracks.audio;
    this.#tracks = tracks;
    if (isChanged) {
      this.#restart(this.getTime());
    }
  }

  reportPlayhead(): void {
    const timeS = this.getTime();
    void this.#options.viewer.updatePlayhead({
      time_s: timeS,
      state: this.#options.getState(),
      playback_rate: this.#options.video.playbackRate,
      buffering: this.#isSuspended ? "suspended" : IS_MOBILE ? "extended" : "normal",
    });
    if (timeS - this.#validFromS > 2 * BACK_BUFFER_DURATION_S) {
      this.#validFromS = timeS - BACK_BUFFER_DURATION_S;
      this.#buffers.forEach((buffer) => buffer.queueRemoval(0, this.#validFromS));
    }
    this.#runOperations();
  }

  destroy(): void {
    const { video, viewer } = this.#options;
    clearInterval(this.#timer);
    this.#port?.close();
    this.#port = undefined;
    this.#buffers.clear();
    void viewer.stopStream();
    video.onseeking = video.ontimeupdate = video.onerror = null;
    video.removeEventListener("seeked", this.#handleSeeked);
    // Chromium never removes a cue that is displayed when the element is emptied.
    for (const track of video.textTracks) {
      track.mode = "disabled";
    }
    video.removeAttribute("src");
    video.load();
  }

  getTime(): number {
    // Browsers truncate the time that they were given, which may be the start of the first chapter.
    return this.#pendingTimeS ?? Math.max(this.#options.video.currentTime, this.#options.firstS);
  }

  readonly #handleSeeked = () => {
    if (!this.#options.video.seeking) {
      this.#seekTargetS = undefined;
    }
  };

  /** WebKitGTK can stop where the audio or the video ends, without pausing or firing `ended`. */
  #finishStalledEnd(): void {
    const { video, endS } = this.#options;
    const isPlaying = !video.paused && !video.seeking;
    const isStalled = isPlaying && video.currentTime === this.#previousTimeS;
    this.#previousTimeS = video.currentTime;
    const isAtEnd = this.#source.readyState === "ended" && video.currentTime >= endS - END_MARGIN_S;
    if (isStalled && isAtEnd && this.hasPosition()) {
      video.currentTime = this.#seekTargetS = video.duration;
    }
  }

  /** Media keys, picture-in-picture and a `play` after the end seek the element directly. */
  #followExternalSeek(): void {
    const timeS = this.#options.video.currentTime;
    const isOwnSeek = Math.abs(timeS - (this.#seekTargetS ?? Infinity)) < 0.001;
    if (this.hasPosition() && !isOwnSeek && !this.isBuffered(timeS)) {
      this.#restart(Math.min(this.getTime(), this.#options.endS - END_MARGIN_S));
    }
  }

  #listGrantedTracks(): TrackView[] {
    return this.#options.allTracks.filter(
      (track) => track.mime_type && track.is_unlocked_by_chapter[this.chapters.start],
    );
  }

  #listPlayableTracks(): TrackView[] {
    return this.#listGrantedTracks().filter(({ index }) => !this.#undecodable.includes(index));
  }

  #createBuffers(): void {
    this.#source.duration = this.#options.endS;
    const [granted, decodable] = [this.#listGrantedTracks(), this.#listPlayableTracks()];
    const missing = granted.find(({ kind }) => !decodable.some((track) => track.kind === kind));
    if (missing !== undefined) {
      const message = translate(
        "This browser has no decoder for this film's {kind, select, video {video} other {audio}} ({type}).",
        { kind: missing.kind, type: missing.mime_type ?? "" },
      );
      this.#fatalError = new Error(message);
      return;
    }
    for (const { kind, mime_type: mimeType } of decodable) {
      if (mimeType && !this.#buffers.has(kind)) {
        this.#buffers.set(
          kind,
          new TrackBuffer(this.#source, mimeType, () => this.#runOperations()),
        );
      }
    }
    for (const buffer of this.#source.sourceBuffers) {
      buffer.addEventListener("bufferedchange", (event) => this.#handleEviction(event));
    }
    this.#port?.start();
  }

  /** A managed source may evict media ahead of the playhead, which must then be read again. */
  #handleEviction(event: Event): void {
    const { removedRanges: ranges } = event as Event & { removedRanges: TimeRanges };
    const isAhead = ranges.length > 0 && ranges.end(ranges.length - 1) > this.getTime();
    const isRequested = [...this.#buffers.values()].some((buffer) => buffer.isRemoving());
    if (isAhead && !isRequested && !this.#options.video.seeking) {
      this.#restart(this.getTime());
    }
  }

  /** Empties the buffers and fills them from `timeS`. */
  #restart(timeS: number, isPreview = false): void {
    const { viewer, endS } = this.#options;
    const { port1: port, port2: workerPort } = new MessageChannel();
    const unsuitable =
      this.#tracks.video === undefined ? listUnsuitableTracks(this.#listPlayableTracks()) : [];
    const options = {
      ...this.#tracks,
      undecodable: [...this.#undecodable, ...unsuitable],
      start_s: timeS,
      end_s: endS,
      is_preview: isPreview,
      rewrites_preroll: rewritesPreroll,
    };
    void viewer.startStream(options, transfer(workerPort, [workerPort]));
    this.#port?.close();
    this.#port = port;
    port.addEventListener("message", ({ data }: MessageEvent<StreamMessage>) => {
      if (port === this.#port) {
        this.#handleMessage(data);
        this.#runOperations();
      }
    });
    if (this.#buffers.size > 0) {
      port.start();
    }
    this.#restartMs = performance.now();
    this.#pendingTimeS = timeS;
    this.#validFromS = isPreview ? Infinity : timeS;
    this.#isComplete = false;
    this.#loadError = this.#fatalError = undefined;
    this.#buffers.forEach((buffer) => buffer.queueReset());
    this.reportPlayhead();
  }

  #handleMessage(message: StreamMessage): void {
    switch (message.kind) {
      case "append": {
        const track = this.#options.allTracks[message.track];
        if (track?.mime_type) {
          this.#buffers.get(track.kind)?.queueAppend(track.mime_type, message.bytes);
        }
        break;
      }
      case "preroll_rewritten":
        this.#checkFirstFrame(message.keyframe_s);
        break;
      case "remove":
        this.#isComplete = false;
        this.#buffers.forEach((buffer) => buffer.queueRemoval(message.start_s, Infinity));
        // A seek may have crossed this message.
        if (message.start_s <= this.getTime()) {
          this.#restart(this.getTime());
        }
        break;
      case "restart_required":
        this.#restart(this.getTime());
        break;
      case "seek_completed":
        publishMeasure("seek-to-verified-segment", this.#restartMs, message.report);
        break;
      case "ended":
        this.#isComplete = true;
        break;
      case "error_changed": {
        const previous = this.#loadError;
        this.#loadError = message.error && createError(message.error);
        if (this.#loadError !== undefined && this.#loadError.name !== previous?.name) {
          this.#options.handleLoadError(this.#loadError);
        }
        break;
      }
      case "failed":
        this.#fatalError = createError(message.error);
    }
  }

  /** The rewrite depends on how Chromium drives its decoder, which no specification fixes. */
  #checkFirstFrame(keyframeS: number): void {
    const [port, targetS] = [this.#port, this.getTime()];
    this.#options.video.requestVideoFrameCallback((_, { mediaTime }) => {
      if (port === this.#port && Math.abs(mediaTime - keyframeS) < 0.001) {
        rewritesPreroll = false;
        this.#restart(targetS);
      }
    });
  }

  #runOperations(): void {
    const { video } = this.#options;
    const buffers = [...this.#buffers.values()];
    if (buffers.length === 0 || this.#fatalError !== undefined) {
      return;
    }
    this.#catchMediaError(() => {
      buffers.forEach((buffer) => buffer.runNextOperation());
      const canSeek =
        video.readyState >= video.HAVE_METADATA && !buffers.some((buffer) => buffer.isRemoving());
      // A first seek in an empty source can deadlock WebKitGTK. Rewritten preroll must follow its seek.
      const isSourceReady = this.#hasHadPosition || rewritesPreroll || video.buffered.length > 0;
      if (this.#pendingTimeS !== undefined && canSeek && isSourceReady) {
        if (this.#hasHadPosition || this.#pendingTimeS > 0) {
          video.currentTime = this.#seekTargetS = this.#pendingTimeS;
        }
        this.#hasHadPosition = true;
        this.#pendingTimeS = undefined;
      }
      const isDrained = this.#isComplete && buffers.every((buffer) => buffer.isIdle());
      if (isDrained && this.#source.readyState === "open") {
        this.#source.endOfStream();
      }
    });
  }

  #catchMediaError(run: () => void): void {
    try {
      run();
    } catch (error) {
      this.#reportMediaError(formatError(error));
    }
  }

  #reportMediaError(message: string): void {
    if (this.#fatalError === undefined) {
      this.#fatalError = createError({ name: "MediaError", message });
      // The listener destroys this stream, which must not happen inside one of its methods.
      queueMicrotask(this.#options.handleMediaError);
    }
  }
}
