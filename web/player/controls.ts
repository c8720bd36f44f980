// Play, volume and full-screen controls, and their keyboard shortcuts.

import { getElement } from "../shared/dom";
import { readItem, writeItem } from "../shared/storage";
import { focusPlayer } from "./focus";

/** Seconds by key. */
const SEEK_STEPS: Partial<Record<string, number>> = { ArrowLeft: -5, ArrowRight: 5, j: -30, l: 30 };

/** Time without input after which full screen hides the controls. */
const IDLE_TIMEOUT_MS = 3000;

const VOLUME_KEY = "blindcast.player.volume.v1";

export interface ControlListener {
  handleTogglePlay: () => void;
  handleSeekBy: (offsetS: number) => void;
}

const player = getElement("player", HTMLElement);
const controls = getElement("controls", HTMLElement);

export function attachControls(video: HTMLVideoElement, listener: ControlListener): void {
  const fullscreenButton = getElement("fullscreen", HTMLButtonElement);
  const toggleMute = () => (video.muted = !video.muted);
  const toggleFullscreen = () => {
    if (document.fullscreenEnabled) {
      void (document.fullscreenElement ? document.exitFullscreen() : player.requestFullscreen());
    }
  };
  getElement("mute", HTMLButtonElement).onclick = toggleMute;
  fullscreenButton.onclick = toggleFullscreen;
  fullscreenButton.hidden = !document.fullscreenEnabled;
  attachVolume(video);
  attachPlayClicks(video, listener.handleTogglePlay);
  attachIdleTimer();
  attachShortcuts(listener, {
    k: listener.handleTogglePlay,
    " ": listener.handleTogglePlay,
    m: toggleMute,
    f: toggleFullscreen,
  });
}

function attachVolume(video: HTMLVideoElement): void {
  const input = getElement("volume", HTMLInputElement);
  input.oninput = () => {
    video.volume = input.valueAsNumber;
    video.muted = false;
  };
  video.onvolumechange = () => {
    input.valueAsNumber = video.volume;
    getElement("mute", HTMLButtonElement).ariaPressed = String(video.muted);
    writeItem(VOLUME_KEY, { volume: video.volume, muted: video.muted });
  };
  const saved = readItem(VOLUME_KEY) as { volume: number; muted: boolean } | null;
  video.volume = saved?.volume ?? 1;
  video.muted = saved?.muted ?? false;
}

function attachPlayClicks(video: HTMLVideoElement, togglePlay: () => void): void {
  let wereControlsHidden = false;
  let firstClickTarget: EventTarget | null = null;
  player.onpointerdown = () => {
    wereControlsHidden = getComputedStyle(controls).pointerEvents === "none";
  };
  // The tap that reveals the controls must not also click the one that appears under it.
  player.addEventListener("touchend", (event) => wereControlsHidden && event.preventDefault());
  player.addEventListener("click", ({ target, detail }) => {
    firstClickTarget = detail > 1 ? firstClickTarget : target;
    // The second half of a double click on an overlay's button reaches the picture below it.
    if (target === video && firstClickTarget === video && !wereControlsHidden) {
      togglePlay();
    }
  });
  getElement("play", HTMLButtonElement).onclick = ({ detail }) => {
    if (detail !== 2) {
      togglePlay();
    }
  };
}

function attachIdleTimer(): void {
  let timer: number | undefined;
  const restartTimer = () => {
    player.classList.remove("idle");
    clearTimeout(timer);
    timer = setTimeout(() => player.classList.add("idle"), IDLE_TIMEOUT_MS);
  };
  for (const type of ["pointermove", "pointerdown", "keydown", "fullscreenchange"]) {
    document.addEventListener(type, restartTimer);
  }
  new ResizeObserver(() =>
    player.style.setProperty("--controls-height", `${controls.offsetHeight}px`),
  ).observe(controls);
}

function attachShortcuts(
  listener: ControlListener,
  shortcuts: Partial<Record<string, () => unknown>>,
): void {
  let isPointerFocus = false;
  document.addEventListener("pointerdown", () => (isPointerFocus = true));
  document.addEventListener("keydown", (event) => {
    const target = event.target instanceof HTMLElement ? event.target : document.body;
    const key = event.key.length === 1 ? event.key.toLowerCase() : event.key;
    isPointerFocus &&= key !== "Tab";
    // A control uses a key itself only if the viewer has reached it with the keyboard.
    const controlSelector = `select, input:not(#position)${key === " " ? ", button" : ""}`;
    const selector = isPointerFocus ? "dialog" : `dialog, ${controlSelector}`;
    const stepS = SEEK_STEPS[key];
    const run = stepS === undefined ? shortcuts[key] : () => listener.handleSeekBy(stepS);
    const hasModifier = event.ctrlKey || event.altKey || event.metaKey;
    if (run !== undefined && !hasModifier && target.closest(selector) === null) {
      event.preventDefault();
      if (isPointerFocus) {
        focusPlayer();
      }
      run();
    }
  });
}
