// Unusual sources and interruptions, uploaded in Studio and played in Chromium.

import assert from "node:assert/strict";
import { readFile, stat, truncate, utimes, writeFile } from "node:fs/promises";
import { join, parse } from "node:path";
import { after, before, test } from "node:test";

import { openPage } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { runProgram } from "./support/fixture.js";
import { seekTo, startWatching } from "./support/player.js";
import {
  chooseFile,
  clickButton,
  fillFields,
  finishTransfer,
  getStudioUrl,
  openOwnerStudio,
  openTab,
  unlockStudio,
  uploadFilm,
} from "./support/studio.js";
import { TIMEOUT_MS, waitUntil } from "./support/wait.js";

const EXPECTED_RGB = [40, 180, 60];
const RGB_TOLERANCE = 6;

/** The audio is silent until this time. */
const TONE_START_S = 5;
const SYNC_TOLERANCE_S = 0.03;

const PICTURE = "-f lavfi -i color=0x28B43C:s=160x96:r=25";
const TONE = `-f lavfi -i aevalsrc=sin(3000*t)*gte(t\\,${TONE_START_S}):s=44100`;
const FILM = `${PICTURE} ${TONE} -t 8`;
const H264 = "-c:v libx264 -g 50";
const TO_BT709 = "-vf format=rgb24,scale=out_color_matrix=bt709,format=yuv420p -colorspace bt709";

/** File name, ffmpeg options, and what Studio must say about it. */
const SOURCES = [
  ["untagged.mp4", `${FILM} ${H264}`, /Video: copied.*Audio: copied/s],
  ["BT.709.mp4", `${FILM} ${H264} ${TO_BT709}`, /Video: copied/],
  ["VP9.webm", `${FILM} -g 50 -deadline realtime`, /Video: copied.*Audio: copied/s],
  ["long GOP.mp4", FILM, /keyframe interval/],
  ["long GOP in BT.709.mp4", `${FILM} ${TO_BT709}`, /keyframe interval/],
  ["open GOP.mp4", `${FILM} ${H264} -x264-params open-gop=1:b-adapt=0`, /Video: re-encoded/],
  ["full range.mp4", `${FILM} ${H264} -pix_fmt yuvj420p`, /its colors/],
  ["one frame.mp4", `${PICTURE}:d=0.04 ${TONE} -t 8`, /ends before the audio/],
  ["variable rate.mkv", `${FILM} -vf select='lt(t,4)+not(mod(n,4))' -fps_mode vfr`, /as Opus/],
  ["5.1 PCM.mov", `${FILM} ${H264} -ac 6 -c:a pcm_s24le`, /Opus in 5\.1/],
  [
    "audio gap.mkv",
    `${FILM} ${H264} -af aselect='not(between(t,2,2.15))' -c:a aac`,
    /gaps or overlaps/,
  ],
  ["program config.mp4", `${FILM} ${H264} -ac 2 -aac_pce 1`, /custom channel layout/],
  ["SMPTE 240M primaries.mp4", `${FILM} ${H264} -color_primaries smpte240m`, /Video: copied/],
];

const REFUSED_SOURCES = [
  ["ProRes.mov", `${FILM} -c:v prores`, /cannot decode its video \(prores\)/],
  ["AC-3.mp4", `${FILM} -c:a ac3`, /cannot decode its audio/],
  ["interlaced.mp4", `${FILM} -flags +ildct`, /interlaced/],
  [
    "SMPTE 240M.webm",
    `${FILM} -deadline realtime -colorspace smpte240m`,
    /cannot convert its colors \(matrix smpte240m\)/,
  ],
  ["YCgCo.mp4", `${FILM} -colorspace ycgco`, /cannot convert its colors \(matrix ycgco\)/],
  ["DCI-P3.mkv", `${FILM} -color_primaries smpte431`, /its colors \(primaries smpte431\)/],
  ["center channel.mp4", `${FILM} -ac 4 -channel_layout 4.0`, /its audio has 4 channels/],
  ["6.0 AAC.mp4", `${FILM} -af pan=6.0|BC=c0`, /6 channels in a layout other than 5\.1/],
  ["SEI.mp4", `${FILM} -bsf:v h264_metadata=display_orientation=insert:rotate=90`, /SEI message/],
  ["MJPEG.avi", `${FILM} -c:v mjpeg`, /not an MP4/],
  ["truncated.mp4", `-f lavfi -i testsrc2=d=8 -movflags faststart`, /incomplete/],
  ["truncated.mkv", `-f lavfi -i testsrc2=d=8 -g 25`, /incomplete/],
];

let cluster, page;

async function generateSource(name, options) {
  const path = join(cluster.directory, name);
  await runProgram("ffmpeg", ["-v", "error", ...options.split(" "), path], {
    cwd: cluster.directory,
  });
  return path;
}

async function findTitle(fileName) {
  const { titles } = await cluster.runCommand("list");
  const title = titles.find(({ name }) => name === parse(fileName).name);
  return title && { ...title, ...(await cluster.runCommand("grant", title.title_id)) };
}

function listRecordKeys(page) {
  return page.evaluate(async () => {
    const getResult = (request) =>
      new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));
    const database = await getResult(indexedDB.open("keyval-store"));
    return getResult(database.transaction("keyval").objectStore("keyval").getAllKeys());
  });
}

function readCenterPixel() {
  const canvas = new OffscreenCanvas(9, 9).getContext("2d");
  canvas.drawImage(document.querySelector("video"), 0, 0, 9, 9);
  return [...canvas.getImageData(4, 4, 1, 1).data].slice(0, 3);
}

/** Returns ffmpeg's report on the downloaded title. */
async function analyzeDownload({ link, title_id }, filter = "silencedetect") {
  const path = join(cluster.directory, `${title_id}.mp4`);
  await cluster.runCommand("download", link, "--output", path);
  return (
    await runProgram("ffmpeg", ["-xerror", "-i", path, ...`-af ${filter} -f null -`.split(" ")])
  ).stderr;
}

function assertToneStart(report, expectedS) {
  const actualS = Number(/silence_end: ([\d.]+)/.exec(report)[1]);
  assert.ok(Math.abs(actualS - expectedS) <= SYNC_TOLERANCE_S, `the tone starts at ${actualS} s`);
}

async function addGermanTrack(filmPath, kind, trackPath) {
  await page.getByRole("heading", { name: parse(filmPath).name, level: 3 }).click();
  await openTab(page, "Edit");
  await page.getByLabel("Kind").selectOption(kind);
  await fillFields(page, { Language: "de" });
  await page.getByLabel("File", { exact: true }).setInputFiles(trackPath);
  await clickButton(page, "Add track");
  await page.getByLabel(`Remove ${kind}: German`).waitFor();
  await page.getByRole("link", { name: "Films", exact: true }).click();
}

async function checkPlayback(title, expectedToneStartS) {
  const player = await startWatching(page.context(), title.link);
  await seekTo(player, Math.round(title.duration_s) - 1);
  const rgb = await player.evaluate(readCenterPixel);
  await player.waitForFunction(() => document.querySelector("video").ended);
  await player.close();
  assert.ok(
    rgb.every((value, index) => Math.abs(value - EXPECTED_RGB[index]) <= RGB_TOLERANCE),
    `RGB ${rgb}`,
  );
  const report = await analyzeDownload(title);
  assertToneStart(report, expectedToneStartS);
  assert.deepEqual(page.context().pageErrors, []);
  return report;
}

before(async () => {
  cluster = await Cluster.start({ routerCount: 1, tabCount: 3 });
  page = await openOwnerStudio(cluster, "owner");
});

after(() => cluster?.stop());

for (const [name, options, expected] of SOURCES) {
  test(
    `${name} plays in its own color, with its audio in sync`,
    { timeout: TIMEOUT_MS },
    async () => {
      assert.match(await uploadFilm(page, await generateSource(name, options)), expected);
      await checkPlayback(await findTitle(name), TONE_START_S);
    },
  );
}

test(
  "a rotated excerpt shows upright, and without what its edit list hides",
  { timeout: TIMEOUT_MS },
  async () => {
    await generateSource("whole.mp4", `${FILM} ${H264}`);
    const path = await generateSource("excerpt.mp4", "-ss 1 -i whole.mp4 -c copy");
    const bytes = await readFile(path);
    // Turns the display matrix by 90 degrees, and ends both edit lists after 5 s.
    [0, 1, 0, -1, 0].forEach((value, index) =>
      bytes.writeInt32BE(
        value << 16,
        bytes.lastIndexOf("tkhd", bytes.lastIndexOf("vmhd")) + 44 + 4 * index,
      ),
    );
    [bytes.indexOf("elst"), bytes.lastIndexOf("elst")].forEach((offset) =>
      bytes.writeUInt32BE(5000, offset + 12),
    );
    await writeFile(path, bytes);
    assert.match(await uploadFilm(page, path), /re-encoded at 96x160/);
    assert.match(await checkPlayback(await findTitle(path), TONE_START_S - 1), /frame= *125 /);
  },
);

/** Replaces the last track's edit list. An edit is a duration in ms, a media time and a rate. */
async function replaceLastEditList(path, edits) {
  const [bytes, body] = [await readFile(path), Buffer.alloc(8 + 12 * edits.length)];
  const entries = edits.flatMap(([durationMs, ticks, rate = 1]) => [durationMs, ticks, rate << 16]);
  [0, edits.length, ...entries].forEach((value, index) => body.writeInt32BE(value, 4 * index));
  const start = bytes.lastIndexOf("elst") + 4;
  const end = start + bytes.readUInt32BE(start - 8) - 8;
  for (const name of ["moov", "trak", "edts", "elst"]) {
    const offset = bytes.lastIndexOf(name, start - 4) - 4;
    bytes.writeUInt32BE(bytes.readUInt32BE(offset) + body.length - (end - start), offset);
  }
  await writeFile(path, Buffer.concat([bytes.subarray(0, start), body, bytes.subarray(end)]));
}

test("an MP4 track that is trimmed and delayed lacks its trimmed start", async () => {
  const sound = `-f lavfi -i aevalsrc=sin(3000*t)*not(between(t\\,1.9\\,${TONE_START_S})):s=48000`;
  const options = `${PICTURE} ${sound} -t 8 ${H264}`;
  const [audioPath, dubPath, videoPath, filmPath] = await Promise.all([
    generateSource("delayed audio.mov", options),
    generateSource("delayed dub.mov", `${sound} -t 8`),
    generateSource(
      "delayed video.mov",
      `${FILM} ${H264} -bf 0 -map 1 -map 0 -vf drawbox=c=black:t=fill:enable='lt(t,2)'`,
    ),
    generateSource("delayed dub film.mov", `${PICTURE} -t 8 ${H264}`),
  ]);
  for (const [path, ticks] of [
    [audioPath, 1024 + 2 * 48_000],
    [dubPath, 1024 + 2 * 48_000],
    [videoPath, 2 * 12_800],
  ]) {
    await replaceLastEditList(path, [
      [2000, -1],
      [6000, ticks],
    ]);
  }
  for (const path of [audioPath, videoPath, filmPath]) {
    assert.match(await uploadFilm(page, path), /Saved/);
    if (path === filmPath) {
      await addGermanTrack(path, "Audio", dubPath);
    }
    const title = await findTitle(path);
    const report = await analyzeDownload(title, "silencedetect -vf blackdetect=d=0.01");
    assertToneStart(report, TONE_START_S);
    assert.ok(Number(/silence_start: (\S+)/.exec(report)[1]) <= SYNC_TOLERANCE_S, report);
    assert.doesNotMatch(report, /black_start/);
  }
});

test("an MP4 track that is only delayed keeps its first frame and its timing", async () => {
  // A delay of 0.101 s is 1,292.8 ticks, and one of 0.104 s is 1,331.2.
  await generateSource("undelayed.mp4", `${FILM} ${H264}`);
  for (const [videoDelayS, audioDelayS] of [
    [0.101, 0],
    [0.104, 0],
    [0, 1],
  ]) {
    const inputs = [videoDelayS, audioDelayS].map(
      (delayS) => `-itsoffset ${delayS} -i undelayed.mp4`,
    );
    const options = `${inputs.join(" ")} -map 0:v -map 1:a -c copy`;
    const path = await generateSource(`delay of ${videoDelayS} s.mp4`, options);
    if (videoDelayS > 0) {
      assert.match(await uploadFilm(page, path), /Video: copied/);
      assert.match(await analyzeDownload(await findTitle(path)), /frame= *200 /);
    } else {
      assert.match(await uploadFilm(page, path), /Saved/);
      assertToneStart(await analyzeDownload(await findTitle(path)), TONE_START_S + audioDelayS);
    }
  }
});

test("an MP4 lacks the frames that follow its last edit with media", async () => {
  const path = await generateSource("empty last edit.mov", `${PICTURE} -t 8 ${H264} -bf 0`);
  await replaceLastEditList(path, [
    [4000, 0],
    [2000, -1],
  ]);
  assert.match(await uploadFilm(page, path), /Saved/);
  assert.match(await analyzeDownload(await findTitle(path), "anull"), /frame= *100 /);
});

test("an MP4 whose edit list changes the speed is refused", async () => {
  for (const [index, options] of [FILM, `${PICTURE} -t 8`].entries()) {
    const path = await generateSource(`double speed ${index}.mov`, options);
    await replaceLastEditList(path, [[4000, 1024, 2]]);
    assert.match(await uploadFilm(page, path), /speed change that exists only in its edit list/);
  }
});

test("an MP4 keeps the aspect ratio that only its track header declares", async () => {
  for (const [name, options, headerSize, expected] of [
    ["copied", H264, [240, 96], 2.5],
    ["narrow", H264, [96, 96], 1],
    ["encoded", "-g 250", [240, 96], 2.5],
    ["converted", `${H264} -pix_fmt yuvj420p`, [240, 96], 2.5],
    ["scaled", H264, [320, 192], 160 / 96],
    // Some recorders write the rotated size.
    ["transposed", H264, [96, 160], 160 / 96],
    [
      "transposed anamorphic",
      `${H264} -bsf:v h264_metadata=sample_aspect_ratio=3/2`,
      [96, 240],
      2.5,
    ],
  ]) {
    const path = await generateSource(`header ${name}.mov`, `${PICTURE},setsar=0 -t 8 ${options}`);
    const bytes = await readFile(path);
    const offset = bytes.lastIndexOf("tkhd") + 80;
    headerSize.forEach((side, axis) => bytes.writeUInt32BE(side << 16, offset + 4 * axis));
    await writeFile(path, bytes);
    assert.match(await uploadFilm(page, path), /Saved/);
    const report = await analyzeDownload(await findTitle(path), "anull -vf cropdetect=round=2");
    const [, width, height] = /Video: .* (\d+)x(\d+)\b/.exec(report);
    const [, numerator = 1, denominator = 1] = /SAR (\d+):(\d+)/.exec(report) ?? [];
    const actual = (width * numerator) / (height * denominator);
    assert.ok(Math.abs(actual - expected) < 0.02, `${name}: ${actual}`);
    assert.match(report, new RegExp(`crop=${width}:${height}:`), `${name} has borders`);
  }
});

test("an MP4 in QuickTime format keeps its audio languages", async () => {
  const languages = ["eng", "fra", "ger", "wel"].map(
    (language, index) => `-map 1 -metadata:s:a:${index} language=${language}`,
  );
  const options = `${FILM} ${H264} -map 0 ${languages.join(" ")} -map 1`;
  const path = await generateSource("languages.mov", options);
  assert.match(await uploadFilm(page, path), /Saved/);
  const [input] = (await analyzeDownload(await findTitle(path))).split("Stream mapping");
  const actual = [...input.matchAll(/\((\w+)\): Audio/g)].map(([, language]) => language);
  assert.deepEqual(actual, ["eng", "fra", "deu", "cym", "und"]);
});

test("an MP4 with a short audio tail is no recut on the command line", async () => {
  const cuesPath = join(cluster.directory, "tail.srt");
  await writeFile(cuesPath, "1\n00:00:01,000 --> 00:00:02,000\nText\n");
  for (const [name, options] of [
    ["copied tail.mp4", `${PICTURE}:d=8 ${TONE}:d=8.06 ${H264}`],
    ["encoded tail.mp4", `${PICTURE}:d=8 ${TONE}:d=8.09`],
  ]) {
    const path = await generateSource(name, options);
    await uploadFilm(page, path);
    const { title_id: titleId } = await findTitle(path);
    await cluster.runCommand(
      "edit",
      titleId,
      "--subtitle",
      `fr=${cuesPath}`,
      "--audio",
      `de=${path}`,
    );
    await cluster.runCommand("upload", path, "--subtitle", `es=${cuesPath}`);
    await cluster.runCommand(
      "upload",
      path,
      "--revision-of",
      titleId,
      "--subtitle",
      `it=${cuesPath}`,
    );
    const title = await findTitle(path);
    assert.equal(title.duration_s, 8);
    await analyzeDownload(title);
    await cluster.runCommand("grant", titleId, "--track", "subtitle:fr", "--track", "audio:de");
  }
});

test("an excerpt that starts within an open GOP keeps its frames, or is refused", async () => {
  const groups = "-x264-params open-gop=1:b-adapt=0:scenecut=0 -forced-idr 1 -force_key_frames 6";
  await generateSource("open.mp4", `${FILM} ${H264} ${groups}`);
  const path = await generateSource("open excerpt.mp4", "-ss 2 -i open.mp4 -c copy");
  const message = await uploadFilm(page, path);
  const title = await findTitle(path);
  if (title) {
    assert.match(await analyzeDownload(title), /frame= *150 /);
  } else {
    assert.match(message, /starts within an open GOP/);
  }
});

test("a copy declares its colors and aspect ratio in its bitstream, for Firefox", async () => {
  const pattern = "-f lavfi -i testsrc2=s=192x108:d=2";
  for (const [name, options] of [
    ["baseline", "-profile:v baseline"],
    ["matrices", "-x264-params cqm=jvt:overscan=show"],
    ["repeated", "-g 25 -x264-params repeat-headers=1"],
  ]) {
    await generateSource(`square-${name}.mp4`, `${pattern} ${options}`);
    const path = await generateSource(`${name}.mp4`, `-i square-${name}.mp4 -c copy -aspect 64:27`);
    assert.match(await uploadFilm(page, path), /Video: copied/);
    const title = await findTitle(path);
    assert.match(await analyzeDownload(title), /frame= *50 /);
    const bitstream = await generateSource(`${name}.h264`, `-i ${title.title_id}.mp4 -c copy`);
    const { stderr } = await runProgram("ffprobe", [bitstream]);
    assert.match(stderr, /smpte170m.*SAR 4:3/);
  }
});

test("a copy of untagged VP9 declares its colors", async () => {
  const path = await generateSource("untagged VP9.webm", `${PICTURE} -t 2 -deadline realtime`);
  assert.match(await uploadFilm(page, path), /Video: copied/);
  const title = await findTitle(path);
  await analyzeDownload(title);
  const bitstream = await generateSource("untagged.ivf", `-i ${title.title_id}.mp4 -c copy`);
  const { stderr } = await runProgram("ffprobe", [bitstream]);
  assert.match(stderr, /smpte170m|bt470bg/);
});

test("encoding open-GOP video opens one decoder for all spans", async () => {
  const groups = "-x264-params open-gop=1:b-adapt=0:scenecut=0";
  const path = await generateSource("four spans.mp4", `${PICTURE} -t 70 ${H264} ${groups}`);
  let decoderCount = 0;
  page.on("console", (message) => (decoderCount += Number(message.text() === "new decoder")));
  // The worker packages nothing until the router has answered.
  process.kill(cluster.routers[0].pid, "SIGSTOP");
  try {
    const [worker] = await Promise.all([
      page.waitForEvent("worker"),
      chooseFile(page, "Choose a file", path),
    ]);
    await worker.evaluate(() => {
      globalThis.VideoDecoder = class extends globalThis.VideoDecoder {
        constructor(options) {
          super(options);
          console.log("new decoder");
        }
      };
    });
  } finally {
    process.kill(cluster.routers[0].pid, "SIGCONT");
  }
  assert.match(await finishTransfer(page), /Video: re-encoded/);
  // The other one checks every frame.
  assert.equal(decoderCount, 2);
});

test("an audio file keeps its distance from its own picture", async () => {
  const path = await generateSource("dubbed.mp4", `${PICTURE} -t 8 ${H264}`);
  await uploadFilm(page, path);
  const dubPath = await generateSource("dub.mkv", `${FILM} -af atrim=start=0.6 -c:a flac`);
  await addGermanTrack(path, "Audio", dubPath);
  await checkPlayback(await findTitle(path), TONE_START_S);
});

test("an MKV whose subtitles outlast its picture is saved, unless it is cut", async () => {
  await writeFile(join(cluster.directory, "late.srt"), "1\n00:00:01,000 --> 00:00:12,000\nEnd\n");
  const options = "-f lavfi -i testsrc2=d=8 -i late.srt -g 25";
  assert.match(await uploadFilm(page, await generateSource("late cue.mkv", options)), /Saved/);
  const path = await generateSource("cut cue.mkv", options);
  await truncate(path, (await stat(path)).size >> 1);
  assert.match(await uploadFilm(page, path), /incomplete/);
});

test("zeros in place of a container's headers are refused or reported", async () => {
  const fragmented = ["-movflags frag_keyframe+empty_moov", "moof"];
  const clusterId = Buffer.from("1f43b675", "hex");
  for (const [name, options, marker, length, expected] of [
    ["zero end.mp4", ...fragmented, Infinity, /incomplete: it has zeros/],
    ["zero block.mp4", ...fragmented, 4096, /incomplete: it has zeros/],
    ["zero end.mkv", "-seekable 0", clusterId, Infinity, /incomplete: it has zeros/],
    ["zero block.mkv", "-seekable -1", clusterId, 4096, /Saved.*frames may be missing/s],
  ]) {
    const path = await generateSource(name, `-f lavfi -i testsrc2=s=160x90:d=8 -g 25 ${options}`);
    const bytes = await readFile(path);
    const offset = bytes.indexOf(marker, bytes.length >> 1);
    await writeFile(path, bytes.fill(0, offset, Math.min(offset + length, bytes.length)));
    assert.match(await uploadFilm(page, path), expected);
  }
});

test("a file that lacks less than its last second is refused", async () => {
  for (const [name, options] of [
    ["short end.mp4", "-movflags faststart"],
    ["short end.mkv", "-seekable -1"],
    ["short live end.mkv", "-seekable 0"],
  ]) {
    const path = await generateSource(name, `-f lavfi -i testsrc2=s=160x90:d=8 -g 25 ${options}`);
    await truncate(path, Math.floor(0.95 * (await stat(path)).size));
    assert.match(await uploadFilm(page, path), /incomplete/);
  }
});

test("added files stay in sync with a picture that starts after the sound", async () => {
  const options = `${FILM} ${H264} -vf trim=start=0.2 -fps_mode passthrough`;
  const path = await generateSource("late picture.mp4", options);
  assert.match(await uploadFilm(page, path), /0\.200 s before the first frame were left out/);
  const [cuesPath, outputPath] = ["de.srt", "de.vtt"].map((name) => join(cluster.directory, name));
  await writeFile(cuesPath, "1\n00:00:01,000 --> 00:00:02,000\nEins\n");
  await addGermanTrack(path, "Subtitles", cuesPath);
  await addGermanTrack(path, "Audio", await generateSource("de.wav", `${TONE} -t 8`));
  const title = await findTitle(path);
  const { link } = await cluster.runCommand("grant", title.title_id, "--track", "audio:de");
  assertToneStart(await analyzeDownload({ ...title, link }), TONE_START_S - 0.2);
  await cluster.runCommand("download", title.link, "--output", outputPath);
  assert.match(await readFile(outputPath, "utf8"), /00:00:00\.800 --> 00:00:01\.800/);
});

for (const [extension, layout, speaker, codec, expected] of [
  ["mov", "6.0", "BC", "pcm_s16le", [true, true]],
  ["mov", "hexagonal", "BR", "pcm_s24le", [false, true]],
  ["mkv", "hexagonal", "BL", "flac", [true, false]],
  ["wav", "6.0(front)", "FLC", "pcm_s16le", [true, false]],
  ["flac", "6.0", "BC", "flac", [true, true]],
  ["mp4", "5.1(side)", "SR", "aac", [false, true]],
]) {
  test(`the downmix of ${layout} in .${extension} keeps ${speaker} on its side`, async () => {
    const name = `${layout} ${speaker} ${extension}`;
    const options = `-af pan=${layout}|${speaker}=0.5*c0 -c:a ${codec}`;
    const isDub = ["wav", "flac"].includes(extension);
    const path = isDub
      ? await generateSource(`${name}.mkv`, `${PICTURE} -t 8 ${H264}`)
      : await generateSource(`${name}.${extension}`, `${FILM} ${H264} ${options}`);
    assert.match(await uploadFilm(page, path), /Saved/);
    if (isDub) {
      const dubPath = await generateSource(`${name}.${extension}`, `${TONE} -t 8 ${options}`);
      await addGermanTrack(path, "Audio", dubPath);
    }
    const report = await analyzeDownload(
      await findTitle(path),
      "aformat=channel_layouts=stereo,astats",
    );
    const levels = [...report.matchAll(/RMS level dB: (\S+)/g)].slice(0, 2);
    assert.deepEqual(
      levels.map(([, level]) => Number(level) > -30),
      expected,
    );
  });
}

test("six channels without a layout are reported as taken for 5.1", async () => {
  const path = await generateSource("unlabeled.mkv", `${FILM} ${H264} -ac 6 -c:a pcm_s16le`);
  assert.match(await uploadFilm(page, path), /Saved.*6 unlabeled channels were taken for 5\.1/s);
});

/** Runs in the page. Returns the bytes of a WebM recording of a canvas, in at least six parts. */
async function recordCanvas() {
  const canvas = document.createElement("canvas");
  const context = canvas.getContext("2d");
  const timer = setInterval(() => {
    context.fillStyle = `hsl(${performance.now() / 10} 80% 50%)`;
    context.fillRect(0, 0, canvas.width, canvas.height);
  }, 40);
  const mimeType = "video/webm;codecs=vp8";
  const [recorder, parts] = [new MediaRecorder(canvas.captureStream(25), { mimeType }), []];
  recorder.ondataavailable = ({ data }) => {
    if (data.size > 0 && parts.push(data) === 6) {
      recorder.stop();
    }
  };
  recorder.start(300);
  await new Promise((resolve) => (recorder.onstop = resolve));
  clearInterval(timer);
  return [...new Uint8Array(await new Blob(parts).arrayBuffer())];
}

test("a browser's recording, whose elements declare no length, is saved whole", async () => {
  const path = join(cluster.directory, "recording.webm");
  await writeFile(path, Buffer.from(await page.evaluate(recordCanvas)));
  assert.match(await uploadFilm(page, path), /Saved/);
  const options = "-v error -show_entries packet=pts_time -of default=nw=1:nk=1".split(" ");
  const { stdout } = await runProgram("ffprobe", [...options, path]);
  const title = await findTitle(path);
  assert.ok(title.duration_s >= Number(stdout.trim().split("\n").at(-1)), `${title.duration_s} s`);
  await analyzeDownload(title);
});

test("an MKV keeps the chapter titles in its tags, and reports nested chapters", async () => {
  const [uid, start] = [
    "<ChapterUID>7</ChapterUID>",
    "<ChapterTimeStart>00:00:00</ChapterTimeStart>",
  ];
  const atom = `<ChapterAtom>${uid}${start}<ChapterAtom>${start}</ChapterAtom></ChapterAtom>`;
  const field = "<Simple><Name>TITLE</Name><String>Overture</String></Simple>";
  for (const [name, content] of [
    ["chapters.xml", `<Chapters><EditionEntry>${atom}</EditionEntry></Chapters>`],
    ["tags.xml", `<Tags><Tag><Targets>${uid}</Targets>${field}</Tag></Tags>`],
  ]) {
    await writeFile(join(cluster.directory, name), `<?xml version="1.0"?>${content}`);
  }
  await generateSource("tagged.mp4", `${FILM} ${H264}`);
  const options = "--quiet -o tagged.mkv --chapters chapters.xml --global-tags tags.xml tagged.mp4";
  await runProgram("mkvmerge", options.split(" "), { cwd: cluster.directory });
  assert.match(
    await uploadFilm(page, join(cluster.directory, "tagged.mkv")),
    /Chapters: 1 left out/,
  );
  assert.deepEqual((await findTitle("tagged.mkv")).chapters, ["Overture"]);
});

test("an MKV is not refused for a disabled track", async () => {
  const options = `${FILM} ${H264} -map 0 -map 1 -map 1`;
  for (const [name, codec, index, expected] of [
    ["disabled AC-3", "-c:a:0 ac3", 1, /Saved.*Audio stream 1: left out/s],
    ["disabled 7.1", "-ac:a:0 8", 1, /Saved.*Audio stream 1: left out/s],
    ["disabled video", "-c:a aac", 0, /Saved.*Video: copied/s],
  ]) {
    const source = await generateSource(`${name}.mp4`, `${options} ${codec}`);
    const path = join(cluster.directory, `${name}.mkv`);
    const flags = [`${index}:0`, "2:1"].flatMap((flag) => ["--track-enabled-flag", flag]);
    await runProgram("mkvmerge", ["--quiet", "-o", path, ...flags, source]);
    assert.match(await uploadFilm(page, path), expected);
  }
});

test("an MKV keeps a disabled audio track, and reports what is left out", async () => {
  const languages = "-metadata:s:a:0 language=eng -metadata:s:a:1 language=deu";
  const sourcePath = await generateSource(
    "two languages.mp4",
    `${FILM} ${H264} -map 0 -map 1 -map 1 -b:a:0 32k -b:a:1 64k ${languages}`,
  );
  const chaptersPath = join(cluster.directory, "editions.xml");
  const atom = "<ChapterAtom><ChapterTimeStart>00:00:00</ChapterTimeStart></ChapterAtom>";
  await writeFile(
    chaptersPath,
    `<?xml version="1.0"?><Chapters>${`<EditionEntry>${atom}</EditionEntry>`.repeat(2)}</Chapters>`,
  );
  for (const [name, options, expected] of [
    ["disabled", "--track-enabled-flag 2:0", /Audio \(en\): copied.*Audio \(de\): copied/s],
    ["one compressed", "--compression 2:zlib", /Audio streams: 1 left out/],
    ["all compressed", "--audio-tracks 1 --compression 1:zlib", /compresses or encrypts its audio/],
    ["editions", `--chapters ${chaptersPath}`, /Chapters: 1 left out/],
  ]) {
    const path = join(cluster.directory, `${name}.mkv`);
    await runProgram("mkvmerge", ["--quiet", "-o", path, ...options.split(" "), sourcePath]);
    assert.match(await uploadFilm(page, path), expected);
  }
});

test("an MP4 whose clean aperture hides a part of the picture is refused", async () => {
  for (const [width, expected, entryWidth = 160] of [
    [160, /Video: copied/],
    [0, /Video: copied/],
    // The bitstream has the same crop.
    [160, /Video: copied/, 176],
    [120, /crop that exists only in its container/],
  ]) {
    const options = `${FILM} ${H264} -color_range tv -movflags write_colr -colorspace bt470bg`;
    const path = await generateSource(`aperture ${width} of ${entryWidth}.mp4`, options);
    const bytes = await readFile(path);
    // One box replaces the `colr`, `pasp` and `btrt` boxes that end the sample entry.
    const offset = bytes.lastIndexOf("colr") - 4;
    const length = bytes.indexOf("stts", offset) - 4 - offset;
    assert.ok(length >= 40, `${length} bytes`);
    [length, 0, width, 1, 96, 1, 0, 1, 0, 1].forEach((value, index) =>
      bytes.writeUInt32BE(value, offset + 4 * index),
    );
    bytes.write("clap", offset + 4);
    bytes.writeUInt16BE(entryWidth, bytes.lastIndexOf("avc1") + 28);
    await writeFile(path, bytes);
    assert.match(await uploadFilm(page, path), expected);
  }
});

for (const [name, options, expected] of REFUSED_SOURCES) {
  test(`${name} is refused with what to export`, async () => {
    const path = await generateSource(name, options);
    if (name.startsWith("truncated")) {
      await truncate(path, (await stat(path)).size >> 1);
    }
    const message = await uploadFilm(page, path);
    assert.match(message, expected);
    assert.match(message, /Export it as an MP4 with H\.264/);
    assert.equal(await findTitle(name), undefined);
  });
}

for (const [name, transfer, options, expectedTracks] of [
  ["HLG.webm", "arib-std-b67", "-deadline realtime -g 25", ["video", "video:96p"]],
  [
    "PQ.mkv",
    "smpte2084",
    "-c:v libaom-av1 -usage realtime -cpu-used 8 -g 25",
    ["video", "video:96p"],
  ],
  ["PQ with a long GOP.webm", "smpte2084", "-deadline realtime -g 250", ["video"]],
]) {
  test(`${name} gets an H.264 track that is tone-mapped, beside its copy if it has one`, async () => {
    const conversion = `zscale=min=709:pin=709:tin=709:m=2020_ncl:p=2020:t=${transfer}:npl=203`;
    const colors = `-color_primaries bt2020 -colorspace bt2020nc -color_trc ${transfer}`;
    const filters = `${TO_BT709.split(" ")[1]},${conversion},format=yuv420p10le`;
    const path = await generateSource(name, `${PICTURE} -t 8 -vf ${filters} ${colors} ${options}`);
    const isCopied = expectedTracks.length > 1;
    assert.match(
      await uploadFilm(page, path),
      isCopied ? /copied.*keeps its HDR/s : /Video: tone-mapped/,
    );
    const title = await findTitle(path);
    assert.deepEqual(title.tracks, expectedTracks);
    const report = await analyzeDownload(title, "anull");
    assert.equal(report.includes(`yuv420p10le(tv, bt2020nc/bt2020/${transfer}`), isCopied, report);
    const player = await startWatching(page.context(), title.link);
    const [red, green, blue] = await player.evaluate(readCenterPixel);
    const labels = await player.locator("#quality option").allTextContents();
    await player.close();
    assert.equal(labels.includes("96p HDR"), isCopied);
    // Without tone mapping, the color is a dull gray-green.
    assert.ok(green > 120 && red < 0.4 * green && blue < 0.5 * green, `RGB ${[red, green, blue]}`);
  });
}

test("a 2160p source that cannot be copied keeps its size", async () => {
  const options = "-f lavfi -i color=s=3840x2160:r=25:d=0.12 -preset ultrafast -pix_fmt yuvj420p";
  const path = await generateSource("2160p.mp4", options);
  assert.match(await uploadFilm(page, path), /re-encoded at 3840x2160/);
  assert.match(
    await analyzeDownload(await findTitle(path), "anull"),
    /h264.* 3840x2160.*frame= *3 /s,
  );
});

test("a file that is overwritten after its hashing is not saved", async () => {
  const path = await generateSource("overwritten.mp4", `${FILM} -crf 30`);
  await utimes(path, 1000, 1000);
  // The upload is recorded as pending after the hashing, and then waits for the router.
  const isPending = async () => JSON.stringify(await listRecordKeys(page)).includes("/pending/");
  process.kill(cluster.routers[0].pid, "SIGSTOP");
  try {
    await chooseFile(page, "Choose a file", path);
    await waitUntil("the file is hashed", isPending);
    await writeFile(path, (await readFile(path)).fill(0, 100, 101));
    await utimes(path, 1000, 1000);
  } finally {
    process.kill(cluster.routers[0].pid, "SIGCONT");
  }
  assert.match(await finishTransfer(page), /was changed or moved/);
  assert.equal(await findTitle(path), undefined);
  await waitUntil("the dismissed upload has no record", async () =>
    (await listRecordKeys(page)).every((key) => !/\/(waiting|pending|step)\//.test(key)),
  );
});

test("a heavy film gets renditions, and resumes after its page is closed", async () => {
  const path = await generateSource(
    "heavy.mp4",
    `-f lavfi -i testsrc2=s=854x480:d=42 ${H264} -preset ultrafast -b:v 3M`,
  );
  await chooseFile(page, "Choose a file", path);
  await page.getByText("Checking every frame").waitFor();
  // Without a router, the upload cannot pass its first pack.
  process.kill(cluster.routers[0].pid, "SIGSTOP");
  try {
    await page.getByText("Uploading").waitFor();
    await page.close();
  } finally {
    process.kill(cluster.routers[0].pid, "SIGCONT");
  }
  assert.equal(await findTitle(path), undefined);
  await cluster.waitForTabCount(3);

  page = await openPage(page.context(), getStudioUrl(cluster));
  await unlockStudio(page);
  await page.evaluate(async () => {
    // Damage to the last span's samples must repeat that step, and no other.
    for await (const entry of (await navigator.storage.getDirectory()).values()) {
      if (entry.name.length === 32) {
        const position = (await entry.getFile()).size - 50_000;
        const writer = await entry.createWritable({ keepExistingData: true });
        await writer.write({ type: "write", position, data: new Uint8Array(50_000) });
        await writer.close();
      }
    }
    const transfers = document.querySelector("#transfers");
    window.statusLog = "";
    new MutationObserver(() => (window.statusLog += transfers.textContent)).observe(transfers, {
      childList: true,
      subtree: true,
    });
  });
  await chooseFile(page, "Resume", path);
  assert.match(await finishTransfer(page), /Saved/);
  const statusLog = await page.evaluate(() => window.statusLog);
  assert.doesNotMatch(statusLog, /Checking|Preparing|sizes · [0-8]?\d%/);
  assert.match(statusLog, /sizes · 9\d%/);
  const title = await findTitle(path);
  assert.deepEqual(title.tracks, ["video", "video:360p"]);
  const rendition = await cluster.runCommand("grant", title.title_id, "--track", "video:360p");
  assert.match(await analyzeDownload({ ...title, ...rendition }), /640x360.*frame= *1050 /s);
  const listFiles = async () => Array.fromAsync((await navigator.storage.getDirectory()).keys());
  assert.deepEqual(await page.evaluate(listFiles), []);
});
