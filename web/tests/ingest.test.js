// Unusual sources, uploaded with default settings and played in Chromium.

import assert from "node:assert/strict";
import { appendFile, readFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { launchProfile } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { runProgram } from "./support/fixture.js";
import { seekTo, startWatching } from "./support/player.js";
import { TIMEOUT_MS } from "./support/wait.js";

const EXPECTED_RGB = [40, 180, 60];
const RGB_TOLERANCE = 5;

const PICTURE = "-f lavfi -i color=0x28B43C:s=96x72:r=25";
const TONE = "-f lavfi -i sine=r=48000";
const FILM = `${PICTURE} ${TONE} -t 8`;
const HALF = `${PICTURE} ${TONE} -t 4`;
const H264 = "-c:v libx264 -g 50";
const OPEN_GOP = "-x264-params open-gop=1:b-adapt=0 -forced-idr 1";
const TO_BT2020 =
  "-vf format=gbrp,zscale=pin=709:tin=709:p=2020:t=709:m=2020_ncl:r=tv,format=yuv420p10";
const toMatrix = (name) => `-vf format=rgb24,scale=out_color_matrix=${name},format=yuv420p`;

/** File name, then the ffmpeg options of each part. The parts' bytes are concatenated. */
const SOURCES = [
  ["open GOP.mp4", `${FILM} ${H264} -g 13 ${OPEN_GOP} -force_key_frames 0,2,4,6`],
  ["default GOP.mp4", FILM],
  ["Opus at 16 kHz.mkv", `${FILM} ${H264} -ar 16000 -c:a libopus`],
  ["one frame.mp4", `${PICTURE}:d=0.04 ${TONE} -t 8`],
  ["one frame per second.mp4", `${FILM} -r 1 -g 2`],
  ["longer audio.mp4", `${PICTURE}:d=6.9 ${TONE} -t 8 ${H264}`],
  ["untagged VP9.webm", `${FILM} -g 50 -deadline realtime`],
  ["untagged AV1.mkv", `${FILM} -g 50 -c:v libaom-av1 -usage realtime -cpu-used 8`],
  ["RGB.mov", `${PICTURE},format=rgb24 ${TONE} -t 8 -c:v png`],
  ["MJPEG.avi", `${FILM} -c:v mjpeg`],
  ["full range.mp4", `${FILM} ${H264} -pix_fmt yuvj420p`],
  ["BT.709 at SD size.mp4", `${FILM} ${H264} ${toMatrix("bt709")} -colorspace bt709`],
  ["BT.601 matrix only.mp4", `${FILM} ${H264} -colorspace bt470bg`],
  ["wide gamut.mp4", `${FILM} ${H264} ${TO_BT2020} -colorspace bt2020nc`],
  ["variable rate.mkv", `${FILM} -vf select='lt(t,4)+not(mod(n,4))' -fps_mode vfr -c:v ffv1`],
  ["stereo then 5.1.ts", `${HALF} ${H264} -c:a aac -ac 2`, `${HALF} ${H264} -c:a aac -ac 6`],
  ["4:3 then 16:9.ts", `${HALF} -aspect 4:3`, `${HALF} -aspect 16:9`],
  ["two matrices.ts", `${HALF} ${H264}`, `${HALF} ${H264} ${toMatrix("bt709")} -colorspace bt709`],
];

let cluster, context;

function readCenterPixel() {
  const canvas = new OffscreenCanvas(9, 9).getContext("2d");
  canvas.drawImage(document.querySelector("video"), 0, 0, 9, 9);
  return [...canvas.getImageData(4, 4, 1, 1).data].slice(0, 3);
}

before(async () => {
  cluster = await Cluster.start({ routerCount: 1, tabCount: 3 });
  context = await launchProfile(cluster, "viewer");
});

after(() => cluster?.stop());

for (const [name, ...parts] of SOURCES) {
  test(
    `${name} plays, seeks and ends, in its own color`,
    { timeout: TIMEOUT_MS },
    async (testContext) => {
      const [path, partPath] = [name, `part of ${name}`].map((name) =>
        join(cluster.directory, name),
      );
      for (const options of parts) {
        await runProgram("ffmpeg", ["-v", "error", ...options.split(" "), "-y", partPath]);
        await appendFile(path, await readFile(partPath));
      }
      const { link } = await cluster.runCommand("upload", path);
      const page = await startWatching(context, cluster.getPlayerUrl(link));
      testContext.after(() => page.close());
      for (const timeS of [5.3, 1.7]) {
        await seekTo(page, timeS);
        const rgb = await page.evaluate(readCenterPixel);
        const isNear = (value, index) => Math.abs(value - EXPECTED_RGB[index]) <= RGB_TOLERANCE;
        assert.ok(rgb.every(isNear), `RGB ${rgb} at ${timeS} s`);
      }
      await page.evaluate(() => (document.querySelector("video").currentTime = 7.7));
      await page.waitForFunction(() => document.querySelector("video").ended);
      assert.deepEqual(context.pageErrors, []);
    },
  );
}
