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

/** Where they differ from those of WebCodecs. */
export const FFMPEG_COLOR_NAMES: Record<string, string> = {
  "bt2020-ncl": "bt2020nc",
  pq: "smpte2084",
  hlg: "arib-std-b67",
};

export function isHdr(colorSpace?: VideoColorSpaceInit): boolean {
  return ["pq", "hlg"].includes(String(colorSpace?.transfer));
}

/** The 10-bit PQ luma of 203 and of about 460 nits: the reference white (ITU-R BT.2408) and a highlight. */
const PROBE_LUMAS = [573, 650];

/** In 8-bit sRGB. A browser that ignores the transfer function draws the reference white as 148. */
const MIN_REFERENCE_WHITE = 170;

/**
 * No standard says how a canvas draws HDR. Returns whether this browser keeps the reference white
 * bright, and a highlight brighter without clipping it.
 */
export function canToneMap(): boolean {
  const context = new OffscreenCanvas(2, 2).getContext("2d", { alpha: false });
  const drawGray = (luma: number) => {
    const frame = new VideoFrame(new Uint16Array([luma, luma, luma, luma, 512, 512]), {
      format: "I420P10",
      codedWidth: 2,
      codedHeight: 2,
      timestamp: 0,
      colorSpace: { matrix: "bt2020-ncl", primaries: "bt2020", transfer: "pq", fullRange: false },
    } as unknown as VideoFrameBufferInit);
    context?.drawImage(frame, 0, 0);
    frame.close();
    return context?.getImageData(0, 0, 1, 1).data[0] ?? 0;
  };
  try {
    const [white = 0, highlight = 0] = PROBE_LUMAS.map(drawGray);
    return white >= MIN_REFERENCE_WHITE && white < highlight && highlight < 255;
  } catch {
    // Firefox has no frames of 10 bits.
    return false;
  }
}
