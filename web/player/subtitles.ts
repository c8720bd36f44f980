// Loads a subtitle track chapter by chapter. The browser's WebVTT parser runs no markup.

import type { Remote } from "comlink";

import type { TrackView, Viewer } from "../generated/viewer";
import { createElement, getElement } from "../shared/dom";
import { areControlsVisible } from "./gestures";
import { describeSubtitleError } from "./messages";

const RETRY_DELAY_MS = 2000;

/** With this selector, the style sheet moves all cues above the controls. Firefox lacks it. */
const HAS_CUE_CONTAINER = CSS.supports("selector(::-webkit-media-text-track-container)");

export class Subtitles {
  readonly #video: HTMLVideoElement;
  /** By track and chapter. An element has no `src` until its segment has loaded. */
  readonly #elements = new Map<string, HTMLTrackElement>();
  /** The cues without a position of their own that have been given one. */
  readonly #movedCues = new WeakSet<VTTCue>();
  #error?: string;

  constructor(video: HTMLVideoElement) {
    this.#video = video;
  }

  getError(): string | undefined {
    return this.#error;
  }

  /** Keeps the cues of the current and the next chapter of `track` loaded, and no others. */
  update(viewer: Remote<Viewer> | undefined, track: TrackView | undefined, chapterIndex: number) {
    const chapterIndices = [chapterIndex, chapterIndex + 1].filter(
      (index) => track?.is_unlocked_by_chapter[index],
    );
    const chaptersByKey = new Map(
      chapterIndices.map((index) => [`${track?.index ?? 0}-${index}`, index]),
    );
    for (const [key, element] of this.#elements) {
      if (viewer === undefined || !chaptersByKey.has(key)) {
        this.#remove(key, element);
      } else if (element.isConnected && this.#video.readyState >= this.#video.HAVE_METADATA) {
        // The end of a stream disables every track.
        element.track.mode = "showing";
      }
    }
    if (viewer === undefined || track === undefined) {
      this.#error = undefined;
      return;
    }
    if (!HAS_CUE_CONTAINER) {
      this.#moveCuesAboveControls();
    }
    for (const [key, index] of chaptersByKey) {
      if (!this.#elements.has(key)) {
        void this.#load(viewer, track, index, key);
      }
    }
  }

  #moveCuesAboveControls(): void {
    const picture = this.#video.getBoundingClientRect();
    const controlsTop = getElement("chapter-bar", HTMLElement).getBoundingClientRect().top;
    const percent = Math.floor((100 * (controlsTop - picture.top)) / picture.height);
    const line = areControlsVisible() ? Math.max(percent, 0) : "auto";
    for (const { track } of this.#elements.values()) {
      for (const cue of (track.activeCues ?? []) as Iterable<VTTCue>) {
        if (cue.line !== line && (cue.line === "auto" || this.#movedCues.has(cue))) {
          this.#movedCues.add(cue);
          const isMoved = line !== "auto";
          // Firefox exchanges the meanings of "center" and "end", so this puts the cue above `line`.
          const lineAlign = isMoved ? "center" : "start";
          Object.assign(cue, { snapToLines: !isMoved, line, lineAlign });
        }
      }
    }
  }

  #remove(key: string, element: HTMLTrackElement): void {
    if (this.#elements.get(key) === element) {
      this.#elements.delete(key);
      element.track.mode = "disabled";
      element.remove();
      URL.revokeObjectURL(element.src);
    }
  }

  async #load(
    viewer: Remote<Viewer>,
    track: TrackView,
    chapterIndex: number,
    key: string,
  ): Promise<void> {
    const element = createElement("track", { label: track.label, srclang: track.language ?? "" });
    this.#elements.set(key, element);
    try {
      const bytes = await viewer.readChunk(track.index, chapterIndex, true);
      if (this.#elements.get(key) === element) {
        const blob = new Blob([bytes], { type: "text/vtt" });
        element.src = URL.createObjectURL(blob);
        this.#video.append(element);
        element.track.mode = "showing";
        this.#error = undefined;
      }
    } catch (error) {
      this.#error = describeSubtitleError(error);
      setTimeout(() => this.#remove(key, element), RETRY_DELAY_MS);
    }
  }
}
