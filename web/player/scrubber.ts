// The chapter bar. A transparent range input on top of it takes pointer and keyboard input.

import type { TitleView } from "../generated/viewer";
import { createElement, getElement } from "../shared/dom";
import { formatTime } from "../shared/format";
import { findChapter } from "./playback";

/** The pointer must rest this long before it causes traffic. */
const DWELL_MS = 40;

/** A touch that moves less than this is a tap. */
const TAP_TOLERANCE_PX = 8;

export interface ScrubberListener {
  handleSeek(timeS: number): void;
  handleHover(timeS: number): void;
  isPlaying(): boolean;
  resumePlayback(): void;
}

export class Scrubber {
  readonly #input = getElement("position", HTMLInputElement);
  readonly #bar = getElement("chapter-bar", HTMLElement);
  readonly #tooltip = getElement("tooltip", HTMLElement);
  #title?: TitleView;
  #dwellTimer?: number;
  #isDragging = false;
  /** A touch seeks only once it is known not to be a vertical swipe. */
  #touch?: { x: number; y: number; kind: "tap" | "drag" | "swipe" };

  constructor(listener: ScrubberListener) {
    const input = this.#input;
    let wasPlaying = false;
    const endDrag = () => {
      // Reaching the end during the drag has ended playback.
      if (
        this.#isDragging &&
        wasPlaying &&
        !listener.isPlaying() &&
        input.valueAsNumber < Number(input.max)
      ) {
        listener.resumePlayback();
      }
      this.#setDragging(false);
      this.#touch = undefined;
    };
    input.onpointerdown = ({ pointerType, clientX: x, clientY: y }) => {
      clearTimeout(this.#dwellTimer);
      this.#setDragging(true);
      this.#touch = pointerType === "touch" ? { x, y, kind: "tap" } : undefined;
      wasPlaying = listener.isPlaying();
    };
    input.oninput = () => {
      if ((this.#touch?.kind ?? "drag") === "drag") {
        listener.handleSeek(input.valueAsNumber);
      }
    };
    input.onpointerup = input.onpointercancel = () => {
      if (this.#touch === undefined) {
        endDrag();
      }
    };
    // Touch events continue while the page scrolls, whereas pointer events end.
    const classifyTouch = ({ touches: [point] }: TouchEvent) => {
      if (this.#touch?.kind === "tap" && point !== undefined) {
        const distanceX = Math.abs(point.clientX - this.#touch.x);
        const distanceY = Math.abs(point.clientY - this.#touch.y);
        if (Math.max(distanceX, distanceY) >= TAP_TOLERANCE_PX) {
          this.#touch.kind = distanceX > distanceY ? "drag" : "swipe";
        }
      }
    };
    input.addEventListener("touchmove", classifyTouch, { passive: true });
    input.addEventListener("touchcancel", endDrag);
    input.addEventListener("touchend", () => {
      if (this.#touch?.kind === "tap") {
        listener.handleSeek(input.valueAsNumber);
      }
      endDrag();
    });
    input.onpointermove = ({ offsetX }) => {
      const ratio = Math.min(Math.max(offsetX / input.clientWidth, 0), 1);
      const timeS = ratio * Number(input.max);
      this.#renderTooltip(ratio, timeS);
      if (!this.#isDragging) {
        this.#startDwell(() => listener.handleHover(timeS));
      }
    };
    input.onpointerleave = () => clearTimeout(this.#dwellTimer);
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

  #setDragging(isDragging: boolean): void {
    this.#isDragging = isDragging;
    getElement("scrubber", HTMLElement).classList.toggle("dragging", isDragging);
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
