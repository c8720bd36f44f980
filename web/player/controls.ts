// Play, volume and full-screen controls, and their keyboard shortcuts.

import { getElement } from "../shared/dom";

/** Seconds by key. */
const SEEK_STEPS: Partial<Record<string, number>> = { ArrowLeft: -5, ArrowRight: 5, j: -30, l: 30 };

export interface ControlListener {
  handleTogglePlay: () => void;
  handleSeekBy: (offsetS: number) => void;
}

export function attachControls(video: HTMLVideoElement, listener: ControlListener): void {
  const player = getElement("player", HTMLElement);
  const muteButton = getElement("mute", HTMLButtonElement);
  const volumeInput = getElement("volume", HTMLInputElement);
  const fullscreenButton = getElement("fullscreen", HTMLButtonElement);
  const toggleMute = () => (video.muted = !video.muted);
  const toggleFullscreen = () =>
    void (document.fullscreenElement ? document.exitFullscreen() : player.requestFullscreen());

  video.onclick = getElement("play", HTMLButtonElement).onclick = listener.handleTogglePlay;
  muteButton.onclick = toggleMute;
  volumeInput.oninput = () => (video.volume = volumeInput.valueAsNumber);
  video.onvolumechange = () => (muteButton.ariaPressed = String(video.muted));
  fullscreenButton.onclick = toggleFullscreen;
  fullscreenButton.hidden = !document.fullscreenEnabled;

  const shortcuts: Partial<Record<string, () => unknown>> = {
    k: listener.handleTogglePlay,
    " ": listener.handleTogglePlay,
    m: toggleMute,
    f: toggleFullscreen,
  };
  document.addEventListener("keydown", (event) => {
    const { target } = event;
    const key = event.key.length === 1 ? event.key.toLowerCase() : event.key;
    // These elements use the key themselves.
    const selector = `dialog, select, input:not(#position)${key === " " ? ", button" : ""}`;
    const hasModifier = event.ctrlKey || event.altKey || event.metaKey;
    if (hasModifier || (target instanceof Element && target.closest(selector) !== null)) {
      return;
    }
    const stepS = SEEK_STEPS[key];
    const run = stepS === undefined ? shortcuts[key] : () => listener.handleSeekBy(stepS);
    if (run !== undefined) {
      event.preventDefault();
      run();
    }
  });
}
