// Reads a source's colors, including the code points of ITU-T H.273 that WebCodecs cannot name.

import type { InputVideoTrack } from "mediabunny";

// The demuxer reports a code point that these tables lack as undeclared, and has no public way to
// read it.
import {
  COLOR_PRIMARIES_MAP,
  COLOR_PRIMARIES_MAP_INVERSE,
  MATRIX_COEFFICIENTS_MAP,
  MATRIX_COEFFICIENTS_MAP_INVERSE,
  TRANSFER_CHARACTERISTICS_MAP,
  TRANSFER_CHARACTERISTICS_MAP_INVERSE,
} from "../../node_modules/mediabunny/dist/modules/src/misc.js";

/** By ffmpeg's names. The other transfer functions resemble a display's gamma. */
const UNSUPPORTED_CODES: Record<"matrix" | "primaries" | "transfer", Record<string, number>> = {
  matrix: {
    fcc: 4,
    smpte240m: 7,
    ycgco: 8,
    bt2020c: 10,
    smpte2085: 11,
    "chroma-derived-nc": 12,
    "chroma-derived-c": 13,
    ictcp: 14,
  },
  primaries: { bt470m: 4, smpte240m: 7, film: 8, smpte428: 10, smpte431: 11, ebu3213: 22 },
  transfer: { log100: 9, log316: 10 },
};

for (const [addedCodes, codes, names] of [
  [UNSUPPORTED_CODES.matrix, MATRIX_COEFFICIENTS_MAP, MATRIX_COEFFICIENTS_MAP_INVERSE],
  [UNSUPPORTED_CODES.primaries, COLOR_PRIMARIES_MAP, COLOR_PRIMARIES_MAP_INVERSE],
  [UNSUPPORTED_CODES.transfer, TRANSFER_CHARACTERISTICS_MAP, TRANSFER_CHARACTERISTICS_MAP_INVERSE],
] as const) {
  Object.assign(codes, addedCodes);
  Object.entries(addedCodes).forEach(([name, code]) => Object.assign(names, { [code]: name }));
}

/**
 * Throws for colors that a decoder cannot be configured with. Before packaging version 3 they count
 * as undeclared, so that a repair yields the saved chunks.
 */
export async function readColorSpace(
  track: InputVideoTrack,
  packagingVersion: number,
): Promise<VideoColorSpaceInit> {
  const colorSpace = { ...(await track.getColorSpace()) };
  // ITU-T H.273 gives these two code points the same primaries.
  if (packagingVersion >= 3 && String(colorSpace.primaries) === "smpte240m") {
    colorSpace.primaries = "smpte170m";
  }
  for (const property of ["matrix", "primaries", "transfer"] as const) {
    const name = String(colorSpace[property]);
    if (name in UNSUPPORTED_CODES[property]) {
      if (packagingVersion >= 3) {
        throw new Error(`a browser cannot convert its colors (${property} ${name})`);
      }
      colorSpace[property] = null;
    }
  }
  return colorSpace;
}
