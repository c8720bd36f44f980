// Loads a subtitle track chapter by chapter. The browser's WebVTT parser runs no markup.

import type { Remote } from "comlink";

import type { TrackView, Viewer } from "../generated/viewer";
import { createElement } from "../shared/dom";
import { formatError } from "../shared/format";
import { allocateRequestId, BASE_URL } from "./loader";

const RETRY_DELAY_MS = 2000;

export class Subtitles {
  readonly #video: HTMLVideoElement;
  /** By segment URL. An element has no `src` until its segment has loaded. */
  readonly #elements = new Map<string, HTMLTrackElement>();
  #error?: string;

  constructor(video: HTMLVideoElement) {
    this.#video = video;
  }

  getError(): string | undefined {
    return this.#error;
  }

  /** Keeps the cues of the current and the next chapter of `track` loaded, and no others. */
  update(viewer: Remote<Viewer> | undefined, track: TrackView | undefined, chapterIndex: number) {
    const urls = [chapterIndex, chapterIndex + 1]
      .filter((index) => track?.is_unlocked_by_chapter[index])
      .map((index) => `${BASE_URL}${track?.index ?? 0}-${index}.vtt`);
    for (const [url, element] of this.#elements) {
      if (viewer === undefined || !urls.includes(url)) {
        this.#remove(url, element);
      }
    }
    if (viewer === undefined || track === undefined) {
      this.#error = undefined;
      return;
    }
    for (const url of urls.filter((url) => !this.#elements.has(url))) {
      void this.#load(viewer, track, url);
    }
  }

  #remove(url: string, element: HTMLTrackElement): void {
    if (this.#elements.get(url) === element) {
      this.#elements.delete(url);
      element.track.mode = "disabled";
      element.remove();
      URL.revokeObjectURL(element.src);
    }
  }

  async #load(viewer: Remote<Viewer>, track: TrackView, url: string): Promise<void> {
    const element = createElement("track", { label: track.label, srclang: track.language ?? "" });
    this.#elements.set(url, element);
    try {
      const chapters = { start: 0, end: 0 };
      const { bytes } = await viewer.load({
        id: allocateRequestId(),
        url,
        chapters,
        is_urgent: true,
      });
      if (this.#elements.get(url) === element) {
        const blob = new Blob([bytes], { type: "text/vtt" });
        element.src = URL.createObjectURL(blob);
        this.#video.append(element);
        element.track.mode = "showing";
        this.#error = undefined;
      }
    } catch (error) {
      this.#error = formatError(error);
      setTimeout(() => this.#remove(url, element), RETRY_DELAY_MS);
    }
  }
}
