// One hls.js instance, which plays a run of consecutive unlocked chapters.
//
// A browser presents the last frames of its buffer only after the end of the stream, so a playlist
// ends where the unlocked chapters end. `timelineOffset` keeps `currentTime` equal to film time.

import type { Remote } from "comlink";
import Hls, { Events } from "hls.js";

import type { LoadRequest, Viewer } from "../generated/viewer";
import { BASE_URL, createLoaderClass } from "./loader";
import { publishMeasure } from "./timing";

/** Seconds loaded ahead of the playhead and kept behind it. Every buffered byte costs a volunteer's uplink. */
const BUFFER_DURATION_S = 30;

/** Selects the first rendition before any segment has been timed. */
const INITIAL_BANDWIDTH_BIT_S = 10e6;

/** Track indices. Without `video`, the rendition adapts to the bandwidth. */
export interface TrackSelection {
  video?: number;
  audio?: number;
}

export interface StreamOptions {
  video: HTMLVideoElement;
  viewer: Remote<Viewer>;
  chapters: LoadRequest["chapters"];
  /** Film time at which the first of `chapters` starts. */
  offsetS: number;
  startS: number;
  tracks: TrackSelection;
  /** Called once for each kind of error that a load gets. */
  handleLoadError: (error: Error) => void;
}

/** Throws if this browser cannot play a `Stream`. */
export function checkMediaSupport(): void {
  if (!Hls.isSupported()) {
    throw new Error("This browser has no Media Source Extensions, which the player needs.");
  }
}

/** Returns the track index in the URL of a media playlist. */
function parseTrackIndex(url: string): number {
  return parseInt(url.slice(BASE_URL.length));
}

export class Stream {
  readonly chapters: LoadRequest["chapters"];
  readonly #options: StreamOptions;
  readonly #hls: Hls;
  readonly #loadErrors = new Map<object, Error>();
  #fatalError?: Error;
  #hasPosition = false;
  #tracks: TrackSelection;

  constructor(options: StreamOptions) {
    const { video, viewer, chapters, offsetS, startS } = options;
    this.chapters = chapters;
    this.#options = options;
    this.#tracks = options.tracks;
    this.#hls = new Hls({
      loader: createLoaderClass({
        viewer,
        chapters,
        isUrgent: () => video.seeking || video.readyState < video.HAVE_FUTURE_DATA,
        setError: (loader, error) => this.#setLoadError(loader, error),
      }),
      timelineOffset: offsetS,
      autoStartLoad: false,
      // CMAF segments pass through unchanged, so a transmuxing worker would only add copies.
      enableWorker: false,
      testBandwidth: false,
      abrEwmaDefaultEstimate: INITIAL_BANDWIDTH_BIT_S,
      maxMaxBufferLength: BUFFER_DURATION_S,
      backBufferLength: BUFFER_DURATION_S,
      // A seek must load the segment that contains its target, which `Viewer.seek` has requested.
      maxFragLookUpTolerance: 0,
      // These controllers would reset the text tracks of subtitles.ts.
      timelineController: undefined,
      subtitleStreamController: undefined,
      subtitleTrackController: undefined,
      // The playlists have no interstitials, and this controller would reset the start position.
      interstitialsController: undefined,
    });
    this.#hls.on(Events.MANIFEST_PARSED, () => {
      this.#hls.loadLevel = this.#findSelectedLevel();
      this.#hls.startLevel = this.#hls.manualLevel;
      this.#hls.startLoad(startS - offsetS);
      this.fetchSeekTarget(startS);
    });
    this.#hls.on(Events.AUDIO_TRACKS_UPDATED, () => this.#applyAudioTrack());
    this.#hls.on(Events.ERROR, (_, { fatal, error }) => {
      this.#fatalError ??= fatal ? error : undefined;
    });
    // hls.js does not seek to a start position that equals the offset.
    video.onloadedmetadata = () => {
      video.currentTime = startS;
      this.#hasPosition = true;
    };
    this.#hls.attachMedia(video);
    this.#hls.loadSource(`${BASE_URL}master.m3u8`);
  }

  /** Returns whether the `currentTime` of the video element belongs to this stream. */
  hasPosition(): boolean {
    return this.#hasPosition;
  }

  /** Returns the error that ended the stream. */
  getFatalError(): Error | undefined {
    return this.#fatalError;
  }

  /** Returns the error of a load that is being repeated. */
  getLoadError(): Error | undefined {
    return this.#loadErrors.values().next().value;
  }

  /** Reads video and audio at `timeS` together, before hls.js asks for one and then the other. */
  fetchSeekTarget(timeS: number): void {
    const start = performance.now();
    if (this.#hls.autoLevelEnabled) {
      // Pins the next segment to the rendition that is read here.
      this.#hls.nextAutoLevel = this.#hls.nextLoadLevel;
    }
    void this.#options.viewer.seek(timeS, this.#listNextTracks()).then((report) => {
      if (report !== undefined) {
        publishMeasure("seek-to-verified-segment", start, report);
      }
    });
  }

  cancelSeek(): void {
    void this.#options.viewer.cancelSeek();
  }

  prepareSeek(timeS: number): void {
    void this.#options.viewer.prepare(timeS, this.#listNextTracks());
  }

  selectTracks(tracks: TrackSelection): void {
    const previousLevel = this.#findSelectedLevel();
    this.#tracks = tracks;
    if (this.#findSelectedLevel() !== previousLevel) {
      this.#hls.nextLevel = this.#findSelectedLevel();
    }
    this.#applyAudioTrack();
  }

  destroy(): void {
    this.#hls.destroy();
    this.cancelSeek();
  }

  #setLoadError(loader: object, error: Error | undefined): void {
    if (error === undefined) {
      this.#loadErrors.delete(loader);
      return;
    }
    const isNew = error.name !== this.#loadErrors.get(loader)?.name;
    this.#loadErrors.set(loader, error);
    if (isNew) {
      this.#options.handleLoadError(error);
    }
  }

  /** Returns -1, the value for adaptive selection, if no rendition is selected. */
  #findSelectedLevel(): number {
    // Without video, the levels are the audio tracks.
    const selected = [this.#tracks.video, this.#tracks.audio];
    return this.#hls.levels.findIndex(({ uri }) => selected.includes(parseTrackIndex(uri)));
  }

  #applyAudioTrack(): void {
    const { audioTracks } = this.#hls;
    const index = audioTracks.findIndex(({ url }) => parseTrackIndex(url) === this.#tracks.audio);
    if (index >= 0 && index !== this.#hls.audioTrack) {
      this.#hls.audioTrack = index;
    }
  }

  #listNextTracks(): Uint16Array {
    const level = this.#hls.levels[this.#hls.nextLoadLevel];
    if (level === undefined) {
      return new Uint16Array();
    }
    const audio = level.audioGroups === undefined ? undefined : this.#tracks.audio;
    return Uint16Array.of(parseTrackIndex(level.uri), ...(audio === undefined ? [] : [audio]));
  }
}
