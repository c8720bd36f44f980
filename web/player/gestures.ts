// Clicks and taps on the picture, and when the controls over it are visible.

import { getElement } from "../shared/dom";

/** Time without input after which the controls of a playing film fade. */
const IDLE_TIMEOUT_MS = 3000;

/** The longest interval between the taps of a double tap. */
const DOUBLE_TAP_MS = 300;

/** For this long after a skip, each single tap skips again. */
const SKIP_SERIES_MS = 700;

const SKIP_STEP_S = 10;

export interface GestureListener {
  handleTogglePlay: () => void;
  handleToggleFullscreen: () => void;
  handleSeekBy: (offsetS: number) => void;
}

const player = getElement("player", HTMLElement);
const skipIndicator = getElement("skip", HTMLElement);

let idleTimer: number | undefined;

/** The style sheet keeps an idle player's controls visible while they are needed. */
function setIdle(isIdle: boolean): void {
  clearTimeout(idleTimer);
  player.classList.toggle("idle", isIdle);
  if (!isIdle) {
    idleTimer = setTimeout(setIdle, IDLE_TIMEOUT_MS, true);
  }
}

export function areControlsVisible(): boolean {
  return getComputedStyle(player).getPropertyValue("--controls-opacity") !== "0";
}

export function attachGestures(video: HTMLVideoElement, listener: GestureListener): void {
  const handleTap = createTapHandler(listener);
  let isTouch = false;
  let wasMenuOpen = false;
  let firstClickTarget: EventTarget | null = null;
  const handlePointer = ({ pointerType, target }: PointerEvent) => {
    isTouch = pointerType !== "mouse";
    player.classList.toggle("touch", isTouch);
    if (!isTouch || target !== video) {
      setIdle(false);
    }
  };
  player.onpointermove = handlePointer;
  player.onpointerdown = (event) => {
    wasMenuOpen = !getElement("settings", HTMLElement).hidden;
    handlePointer(event);
  };
  player.onpointerleave = ({ pointerType }) => pointerType === "mouse" && setIdle(true);
  document.addEventListener("keydown", () => setIdle(false));
  video.addEventListener("play", () => setIdle(false));
  player.addEventListener("click", (event) => {
    firstClickTarget = event.detail > 1 ? firstClickTarget : event.target;
    // The second half of a double click on an overlay's button reaches the picture below it.
    if (event.target !== video || firstClickTarget !== video || wasMenuOpen) {
      return;
    }
    if (isTouch) {
      handleTap(event.offsetX / video.clientWidth);
      return;
    }
    listener.handleTogglePlay();
    if (event.detail === 2) {
      listener.handleToggleFullscreen();
    }
  });
}

/** A tap toggles the controls, and a double tap on an outer third of the picture skips. */
function createTapHandler(listener: GestureListener): (ratio: number) => void {
  let series: { direction: number; offsetS: number; timer: number } | undefined;
  const endSeries = () => {
    if (series?.offsetS === 0) {
      setIdle(areControlsVisible());
    }
    series = undefined;
    skipIndicator.hidden = true;
  };
  return (ratio) => {
    const direction = ratio < 1 / 3 ? -1 : ratio > 2 / 3 ? 1 : 0;
    clearTimeout(series?.timer);
    if (direction === 0 || series?.direction !== direction) {
      // Controls that appeared at once could take the second tap.
      const delayMs = direction === 0 ? 0 : DOUBLE_TAP_MS;
      series = { direction, offsetS: 0, timer: setTimeout(endSeries, delayMs) };
      return;
    }
    series.offsetS += SKIP_STEP_S;
    series.timer = setTimeout(endSeries, SKIP_SERIES_MS);
    skipIndicator.textContent = `${direction < 0 ? "−" : "+"}${series.offsetS} s`;
    skipIndicator.classList.toggle("backward", direction < 0);
    skipIndicator.hidden = false;
    listener.handleSeekBy(direction * SKIP_STEP_S);
  };
}
