// Full screen and picture-in-picture, by whichever API the browser has.

import { getElement } from "../shared/dom";

/** The iPhone shows only a video element in full screen, with the system's own controls. */
type WebKitVideo = HTMLVideoElement & {
  webkitEnterFullscreen?: () => void;
  webkitExitFullscreen?: () => void;
  webkitDisplayingFullscreen?: boolean;
};

/** Desktop browsers lack `lock` or refuse it. */
type Orientation = Partial<{ lock: (orientation: string) => Promise<void> }>;

const player = getElement("player", HTMLElement);

/** A browser refuses these requests by its own policy, and the page then stays as it is. */
function ignoreRefusal(request: Promise<unknown>): void {
  request.catch(() => undefined);
}

async function enterFullscreen(video: HTMLVideoElement): Promise<void> {
  await player.requestFullscreen({ navigationUI: "hide" });
  const orientation = video.videoWidth < video.videoHeight ? "portrait" : "landscape";
  await (screen.orientation as Orientation | undefined)?.lock?.(orientation);
}

export function requestPlayerFullscreen(video: HTMLVideoElement): void {
  ignoreRefusal(enterFullscreen(video));
}

/** Returns the function that toggles full screen. */
export function attachFullscreen(video: WebKitVideo): () => void {
  const button = getElement("fullscreen", HTMLButtonElement);
  const toggleFullscreen = () => {
    if (document.fullscreenEnabled) {
      ignoreRefusal(
        document.fullscreenElement ? document.exitFullscreen() : enterFullscreen(video),
      );
    } else if (video.readyState >= video.HAVE_METADATA) {
      video.webkitEnterFullscreen?.();
    }
  };
  button.hidden = !document.fullscreenEnabled && video.webkitEnterFullscreen === undefined;
  button.onclick = toggleFullscreen;
  player.onfullscreenchange = () => {
    button.ariaPressed = String(document.fullscreenElement !== null);
  };
  return toggleFullscreen;
}

/** Returns the function that toggles picture-in-picture. Firefox has its own button instead. */
export function attachPictureInPicture(video: HTMLVideoElement): () => void {
  const button = getElement("picture-in-picture", HTMLButtonElement);
  const togglePictureInPicture = () => {
    if (document.pictureInPictureEnabled) {
      ignoreRefusal(
        document.pictureInPictureElement
          ? document.exitPictureInPicture()
          : video.requestPictureInPicture(),
      );
    }
  };
  button.hidden = !document.pictureInPictureEnabled;
  button.onclick = togglePictureInPicture;
  video.onenterpictureinpicture = () => (button.ariaPressed = "true");
  video.onleavepictureinpicture = () => (button.ariaPressed = "false");
  return togglePictureInPicture;
}

/** Ends the modes that show only the video element, and so would hide the page's messages. */
export function returnToPage(video: WebKitVideo): void {
  if (video.webkitDisplayingFullscreen) {
    video.webkitExitFullscreen?.();
  }
  if (document.pictureInPictureElement) {
    ignoreRefusal(document.exitPictureInPicture());
  }
}

/** Hides the rest of the page. Relay-only mode can then be chosen in the settings, before any film is open. */
export function showOnlyPlayer(layout: "embedded" | "television"): void {
  document.body.classList.add(layout);
  getElement("settings", HTMLElement).append(getElement("connection", HTMLElement));
  getElement("controls", HTMLFieldSetElement).disabled = false;
}
