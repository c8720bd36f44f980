// The video tracks that the adaptive quality leaves out on this screen. A viewer can still choose them.

import type { TrackView } from "../generated/viewer";

/** Pixels on the shorter side of the largest H.264 rendition, which suits every screen. */
const HD_SIDE = 1080;

/** Returns the indices of some of `playable`, but never of all its video tracks. */
export function listUnsuitableTracks(playable: TrackView[]): number[] {
  const pictures = playable.flatMap(({ index, picture }) =>
    picture ? [{ index, ...picture }] : [],
  );
  type Picture = (typeof pictures)[number];
  const getSide = ({ width, height }: { width: number; height: number }) => Math.min(width, height);
  const hasHdrScreen = matchMedia("(dynamic-range: high), (video-dynamic-range: high)").matches;
  // A screen with a few more rows than 1080, as most phones have, shows no more detail of 2160p.
  const hasUhdScreen = getSide(screen) * devicePixelRatio >= (4 / 3) * HD_SIDE;
  const isExcessive = (picture: Picture) =>
    picture.is_hdr ? !hasHdrScreen : getSide(picture) > HD_SIDE && !hasUhdScreen;
  const hdr = pictures.find((picture) => picture.is_hdr && hasHdrScreen);
  // It would otherwise outrank an HDR track of the same size and a more efficient codec.
  const isInferior = ({ is_hdr: isHdr, peak_bit_s: bitS }: Picture) =>
    hdr !== undefined && !isHdr && bitS >= hdr.peak_bit_s;
  const hasSubstitute = (picture: Picture) =>
    pictures.some((other) => !isExcessive(other) && (picture.is_hdr || getSide(other) >= 720));
  return pictures
    .filter((picture) => isInferior(picture) || (isExcessive(picture) && hasSubstitute(picture)))
    .map(({ index }) => index);
}
