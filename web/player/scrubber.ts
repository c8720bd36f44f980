// The chapter bar. A transparent range input on top of it takes pointer and keyboard input.

import type { TitleView } from "../generated/viewer";
import { createElement, getElement, setText } from "../shared/dom";
import { formatTime } from "../shared/format";
import { translateChapterTitle } from "../shared/labels";
import { translate } from "../shared/translate";
import { findChapter } from "./playback";

/** The pointer must rest this long before it causes traffic. */
const DWELL_MS = 40;

/** A touch that moves less than this is a tap. */
const TAP_TOLERANCE_PX = 8;

export interface ScrubberListener {
  handleSeek(timeS: number): void;
  /** Called for each position of the pointer, and without one when it has left. */
  handlePreview(timeS?: number): void;
  /** Called when the pointer rests. */
  handleDwell(timeS: number): void;
  isPlaying(): boolean;
  resumePlayback(): void;
}

/** A mouse seeks where it is pressed, and every drag where it ends. Thumbnails show the rest. */
interface Drag {
  /** `press` lasts until the first input. A touch is a `tap` until its direction is known. */
  kind: "press" | "mouse" | "tap" | "touch" | "swipe";
  x: number;
  y: number;
  wasPlaying: boolean;
  /** The latest position, unless it has been sought already. */
  targetS?: number;
}

export class Scrubber {
  readonly #scrubber = getElement("scrubber", HTMLElement);
  readonly #input = getElement("position", HTMLInputElement);
  readonly #bar = getElement("chapter-bar", HTMLElement);
  readonly #listener: ScrubberListener;
  #title?: TitleView;
  #dwellTimer?: number;
  #drag?: Drag;

  constructor(listener: ScrubberListener) {
    const input = this.#input;
    this.#listener = listener;
    input.onpointerdown = ({ pointerType, button, clientX: x, clientY: y }) => {
      clearTimeout(this.#dwellTimer);
      const kind = pointerType === "touch" ? "tap" : "press";
      this.#setDrag(button === 0 ? { kind, x, y, wasPlaying: listener.isPlaying() } : undefined);
    };
    input.oninput = () => this.#handleInput(input.valueAsNumber);
    input.onpointerup = input.onpointercancel = ({ pointerType }) => {
      if (pointerType !== "touch") {
        this.#endDrag();
      }
    };
    // Touch events continue while the page scrolls, whereas pointer events end.
    input.addEventListener("touchstart", (event) => this.#followTouch(event), { passive: true });
    input.addEventListener("touchmove", (event) => this.#followTouch(event), { passive: true });
    input.addEventListener("touchend", () => this.#endDrag());
    input.addEventListener("touchcancel", () => this.#setDrag(undefined));
    input.onpointermove = ({ pointerType, clientX }) => {
      if (pointerType !== "touch") {
        this.#showPreview(this.#findTime(clientX));
      }
    };
    input.onpointerleave = ({ pointerType }) => pointerType !== "touch" && this.#hidePreview();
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
    if (this.#drag === undefined || this.#drag.kind === "swipe") {
      this.#input.valueAsNumber = timeS;
    }
    const shownS = this.#input.valueAsNumber;
    this.#input.ariaValueText = this.#describeTime(this.#title, shownS);
    this.#title.chapters.forEach(({ start_s: startS, end_s: endS }, index) => {
      const section = this.#bar.children[index] as HTMLElement;
      section.style.setProperty("--played", `${((shownS - startS) / (endS - startS)) * 100}%`);
    });
  }

  #findTime(clientX: number): number {
    const { left, width } = this.#input.getBoundingClientRect();
    return Math.min(Math.max((clientX - left) / width, 0), 1) * Number(this.#input.max);
  }

  #setDrag(drag: Drag | undefined): void {
    if (this.#drag?.kind === "touch") {
      this.#hidePreview();
    }
    this.#drag = drag;
    this.#scrubber.classList.toggle("dragging", drag !== undefined);
  }

  #handleInput(timeS: number): void {
    if (this.#drag === undefined) {
      this.#listener.handleSeek(timeS);
    } else if (this.#drag.kind === "press") {
      this.#drag.kind = "mouse";
      this.#listener.handleSeek(timeS);
    } else if (this.#drag.kind === "mouse") {
      this.#drag.targetS = timeS;
      this.render(timeS);
    }
  }

  /** Safari moves a range input only by its thumb, so a touch does not use the input's value. */
  #followTouch({ targetTouches: [point] }: TouchEvent): void {
    const drag = this.#drag;
    if (drag === undefined || point === undefined) {
      return;
    }
    const distanceX = Math.abs(point.clientX - drag.x);
    const distanceY = Math.abs(point.clientY - drag.y);
    if (drag.kind === "tap" && Math.max(distanceX, distanceY) >= TAP_TOLERANCE_PX) {
      drag.kind = distanceX > distanceY ? "touch" : "swipe";
    }
    drag.targetS = drag.kind === "swipe" ? undefined : this.#findTime(point.clientX);
    if (drag.kind === "touch" && drag.targetS !== undefined) {
      this.render((this.#input.valueAsNumber = drag.targetS));
      this.#showPreview(drag.targetS);
    }
  }

  #endDrag(): void {
    const { targetS, wasPlaying = false } = this.#drag ?? {};
    this.#setDrag(undefined);
    if (targetS === undefined) {
      return;
    }
    this.#listener.handleSeek(targetS);
    // Reaching the end during the drag has ended playback.
    if (wasPlaying && !this.#listener.isPlaying() && targetS < Number(this.#input.max)) {
      this.#listener.resumePlayback();
    }
  }

  #describeTime(title: TitleView, timeS: number): string {
    const chapter = title.chapters[findChapter(title, timeS)];
    const label = `${formatTime(timeS)} · ${translateChapterTitle(chapter?.title ?? "")}`;
    return chapter?.is_unlocked ? label : translate("{label} (locked)", { label });
  }

  #showPreview(timeS: number): void {
    if (this.#title === undefined) {
      return;
    }
    setText("tooltip", this.#describeTime(this.#title, timeS));
    this.#scrubber.style.setProperty("--position", `${(100 * timeS) / this.#title.duration_s}%`);
    this.#scrubber.classList.add("previewing");
    this.#listener.handlePreview(timeS);
    clearTimeout(this.#dwellTimer);
    this.#dwellTimer = setTimeout(() => this.#listener.handleDwell(timeS), DWELL_MS);
  }

  #hidePreview(): void {
    clearTimeout(this.#dwellTimer);
    this.#scrubber.classList.remove("previewing");
    this.#listener.handlePreview();
  }
}
