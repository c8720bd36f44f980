// Draws QR codes.

import { encode } from "uqr";

import { getElement } from "../shared/dom";

/** Modules of the quiet zone that ISO/IEC 18004 requires. */
const BORDER_WIDTH = 4;

export function drawQrCode(canvasId: string, url: URL): void {
  const { data: rows, size } = encode(url.href, { border: BORDER_WIDTH, ecc: "M" });
  const pixels = rows.flat().flatMap((isDark) => (isDark ? [0, 0, 0, 255] : [255, 255, 255, 255]));
  const canvas = Object.assign(getElement(canvasId, HTMLCanvasElement), {
    width: size,
    height: size,
  });
  canvas.getContext("2d")?.putImageData(new ImageData(Uint8ClampedArray.from(pixels), size), 0, 0);
}
