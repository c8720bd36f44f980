// The buttons over the picture, and their keyboard shortcuts.

import { getElement } from "../shared/dom";
import { readItem, writeItem } from "../shared/storage";
import { focusPlayer } from "./focus";
import { attachGestures } from "./gestures";
import { attachFullscreen, attachPictureInPicture } from "./presentation";
import { attachSettings, stepPlaybackRate } from "./settings";

/** Seconds by key. */
const SEEK_STEPS: Partial<Record<string, number>> = { ArrowLeft: -5, ArrowRight: 5, j: -30, l: 30 };

const VOLUME_KEY = "blindcast.player.volume.v1";

export interface ControlListener {
  handleTogglePlay: () => void;
  handleSeekBy: (offsetS: number) => void;
}

export function attachControls(video: HTMLVideoElement, listener: ControlListener): void {
  const toggleMute = () => (video.muted = !video.muted);
  const toggleFullscreen = attachFullscreen(video);
  getElement("mute", HTMLButtonElement).onclick = toggleMute;
  getElement("play", HTMLButtonElement).onclick = ({ detail }) => {
    if (detail !== 2) {
      listener.handleTogglePlay();
    }
  };
  attachVolume(video);
  attachSettings(video);
  attachGestures(video, { ...listener, handleToggleFullscreen: toggleFullscreen });
  attachShortcuts(listener, {
    k: listener.handleTogglePlay,
    " ": listener.handleTogglePlay,
    m: toggleMute,
    f: toggleFullscreen,
    i: attachPictureInPicture(video),
    "<": () => stepPlaybackRate(-1),
    ">": () => stepPlaybackRate(1),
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
    if (
      run !== undefined &&
      !hasModifier &&
      !event.defaultPrevented &&
      target.closest(selector) === null
    ) {
      event.preventDefault();
      if (isPointerFocus) {
        focusPlayer();
      }
      run();
    }
  });
}
