// The browser features that the player requires, and those that it uses only where they exist.

import type { TrackView } from "../generated/viewer";
import { translate } from "../shared/translate";

/** The iPhone has only the managed variant. */
const { MediaSource: PlainSource, ManagedMediaSource: ManagedSource } = globalThis as Partial<
  Record<"MediaSource" | "ManagedMediaSource", typeof MediaSource>
>;

export const HAS_FRAME_CALLBACKS = "requestVideoFrameCallback" in HTMLVideoElement.prototype;

/** Phones and tablets, whose networks have gaps. */
export const IS_MOBILE = matchMedia("(pointer: coarse)").matches;

/** Without WebRTC, routers relay every read. */
export const HAS_WEBRTC = typeof RTCPeerConnection === "function";

/** Returns the Media Source class, or throws if this browser has none. */
export function checkMediaSupport(): typeof MediaSource {
  const Source = PlainSource ?? ManagedSource;
  if (Source === undefined) {
    throw new Error(
      translate("This browser has no Media Source Extensions, which the player needs."),
    );
  }
  return Source;
}

/** Returns false for a video or audio track whose codec this browser does not support. */
export function isDecodable({ mime_type: mimeType }: TrackView): boolean {
  return !mimeType || checkMediaSupport().isTypeSupported(mimeType);
}
