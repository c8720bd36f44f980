// The settings menu and its playback speed. `menus.ts` fills its rows of tracks.

import { getElement } from "../shared/dom";
import { getLanguage } from "../shared/translate";

const PLAYBACK_RATES = [0.5, 0.75, 1, 1.25, 1.5, 1.75, 2];

const button = getElement("settings-button", HTMLButtonElement);
const panel = getElement("settings", HTMLElement);
const speedMenu = getElement("speed", HTMLSelectElement);

function setOpen(isOpen: boolean): void {
  panel.hidden = !isOpen;
  button.ariaExpanded = String(isOpen);
}

export function attachSettings(video: HTMLVideoElement): void {
  button.onclick = () => setOpen(Boolean(panel.hidden));
  for (const type of ["pointerdown", "focusin"]) {
    document.addEventListener(type, ({ target }) => {
      if (![panel, button].some((element) => element.contains(target as Node))) {
        setOpen(false);
      }
    });
  }
  document.addEventListener("keydown", ({ key }) => {
    if (key === "Escape" && !panel.hidden) {
      setOpen(false);
      button.focus();
    }
  });
  speedMenu.append(
    ...PLAYBACK_RATES.map(
      (rate) =>
        new Option(`${rate.toLocaleString(getLanguage())}×`, String(rate), rate === 1, rate === 1),
    ),
  );
  // A new stream resets the rate to the default one.
  speedMenu.onchange = () => {
    video.defaultPlaybackRate = video.playbackRate = Number(speedMenu.value);
  };
}

export function stepPlaybackRate(step: number): void {
  const index = speedMenu.selectedIndex + step;
  if (index in PLAYBACK_RATES) {
    speedMenu.selectedIndex = index;
    speedMenu.dispatchEvent(new Event("change"));
  }
}
