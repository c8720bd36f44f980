// The chapter bar. A transparent range input on top of it takes pointer and keyboard input.

import type { TitleView } from "../generated/viewer";
import { createElement, getElement } from "../shared/dom";
import { formatTime } from "../shared/format";
import { findChapter } from "./playback";

/** The pointer must rest this long before it causes traffic. */
const DWELL_MS = 80;

export interface ScrubberListener {
  handleSeek(timeS: number): void;
  handleHover(timeS: number): void;
}

export class Scrubber {
  readonly #input = getElement("position", HTMLInputElement);
  readonly #bar = getElement("chapter-bar", HTMLElement);
  readonly #tooltip = getElement("tooltip", HTMLElement);
  #title?: TitleView;
  #dwellTimer?: number;
  #isDragging = false;
  #lastSeekS?: number;

  constructor(listener: ScrubberListener) {
    const input = this.#input;
    const seek = () => {
      clearTimeout(this.#dwellTimer);
      if (!this.#isDragging || input.valueAsNumber !== this.#lastSeekS) {
        this.#lastSeekS = input.valueAsNumber;
        listener.handleSeek(input.valueAsNumber);
      }
    };
    input.onpointerdown = () => {
      this.#isDragging = true;
      this.#lastSeekS = undefined;
    };
    input.oninput = () => {
      // The press seeks at once. A drag seeks again whenever it rests, and when it ends.
      if (this.#isDragging && this.#lastSeekS !== undefined) {
        this.#startDwell(seek);
      } else {
        seek();
      }
    };
    input.onpointerup = input.onpointercancel = () => {
      if (this.#isDragging && this.#lastSeekS !== undefined) {
        seek();
      }
      this.#isDragging = false;
    };
    input.onpointermove = ({ offsetX }) => {
      const ratio = Math.min(Math.max(offsetX / input.clientWidth, 0), 1);
      const timeS = ratio * Number(input.max);
      this.#renderTooltip(ratio, timeS);
      if (!this.#isDragging) {
        this.#startDwell(() => listener.handleHover(timeS));
      }
    };
    input.onpointerleave = () => {
      if (!this.#isDragging) {
        clearTimeout(this.#dwellTimer);
      }
    };
  }

  setTitle(title: TitleView): void {
    this.#title = title;
    this.#input.max = String(title.duration_s);
    const createSection = (chapter: TitleView["chapters"][number]) => {
      const section = createElement("span", { className: chapter.is_unlocked ? "" : "locked" });
      section.style.width = `${((chapter.end_s - chapter.start_s) / title.duration_s) * 100}%`;
      return section;
    };
    this.#bar.replaceChildren(...title.chapters.map(createSection));
  }

  render(timeS: number): void {
    if (this.#title === undefined) {
      return;
    }
    if (!this.#isDragging) {
      this.#input.valueAsNumber = timeS;
    }
    const shownS = this.#input.valueAsNumber;
    this.#input.ariaValueText = this.#describeTime(this.#title, shownS);
    this.#title.chapters.forEach(({ start_s: startS, end_s: endS }, index) => {
      const section = this.#bar.children[index] as HTMLElement;
      section.style.setProperty("--played", `${((shownS - startS) / (endS - startS)) * 100}%`);
    });
  }

  #startDwell(handleDwell: () => void): void {
    clearTimeout(this.#dwellTimer);
    this.#dwellTimer = setTimeout(handleDwell, DWELL_MS);
  }

  #describeTime(title: TitleView, timeS: number): string {
    const chapter = title.chapters[findChapter(title, timeS)];
    return `${formatTime(timeS)} · ${chapter?.title ?? ""}${chapter?.is_unlocked ? "" : " (locked)"}`;
  }

  #renderTooltip(ratio: number, timeS: number): void {
    if (this.#title !== undefined) {
      this.#tooltip.textContent = this.#describeTime(this.#title, timeS);
      this.#tooltip.style.setProperty("--position", `${ratio * 100}%`);
    }
  }
}
