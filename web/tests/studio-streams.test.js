// The subtitle streams and the 5.1 sound of a film's file, uploaded in Studio.

import assert from "node:assert/strict";
import { readFile, writeFile } from "node:fs/promises";
import { join, parse } from "node:path";
import { after, before, test } from "node:test";

import { Cluster } from "./support/cluster.js";
import { launchDefaultBrowser, openDefaultPage } from "./support/default-browser.js";
import { runProgram } from "./support/fixture.js";
import { seekTo, startWatching, waitForPlayback } from "./support/player.js";
import { openOwnerStudio, uploadFilm } from "./support/studio.js";

const PICTURE = "-f lavfi -i color=s=160x96:r=25:d=8";

const SUBTITLES = {
  "a.srt":
    "1\n00:00:01,004 --> 00:00:02,517\nÉté 😀 <i>in <b>Nice</b></i> & <u>Pau</u>\nA < B\n\n" +
    "2\n00:00:03,000 --> 00:00:06,000\n10:15:00 --> 10:45:00 is text\n",
  "b.srt": "1\n00:00:02,000 --> 00:00:03,000\nSecond\n",
  "c.vtt": "WEBVTT\n\nintro\n00:01.000 --> 00:02.000 line:0\n<v Ana>Hello\nagain\n",
  "d.ass":
    "[Script Info]\nScriptType: v4.00+\n[V4+ Styles]\nFormat: Name, Bold, Italic\nStyle: Off,0,-1\n" +
    "[Events]\nFormat: Layer, Start, End, Style, Name, MarginL, MarginR, MarginV, Effect, Text\n" +
    "Dialogue: 0,0:00:03.00,0:00:04.50,Off,,0,0,0,,Yes, {note}please\n" +
    "Dialogue: 1,0:00:01.00,0:00:05.00,Off,,0,0,0,,{\\i0}First\\Nline\n",
};

let cluster, page;

function getPath(name) {
  return join(cluster.directory, name);
}

async function generateSource(name, options) {
  const programArguments = ["-v", "error", ...options.split(" "), name];
  await runProgram("ffmpeg", programArguments, { cwd: cluster.directory });
  return getPath(name);
}

async function findTitle(name) {
  return (await cluster.runCommand("list")).titles.find((title) => title.name === name);
}

/** Returns the document of each subtitle track, by its name. */
async function downloadSubtitles({ title_id: titleId, tracks }) {
  const documents = {};
  for (const name of tracks.filter((name) => name.startsWith("subtitle"))) {
    const { link } = await cluster.runCommand("grant", titleId, "--track", name);
    const path = getPath(`${titleId} ${name}.vtt`);
    await cluster.runCommand("download", link, "--output", path);
    documents[name] = await readFile(path, "utf8");
  }
  return documents;
}

async function listSubtitleLabels({ title_id: titleId }) {
  const { link } = await cluster.runCommand("grant", titleId);
  const player = await startWatching(page.context(), link);
  const labels = await player.locator("#subtitles option").allTextContents();
  await player.close();
  return labels;
}

before(async () => {
  cluster = await Cluster.start({ routerCount: 1, tabCount: 3 });
  page = await openOwnerStudio(cluster, "owner");
  for (const [name, text] of Object.entries(SUBTITLES)) {
    await writeFile(getPath(name), text);
  }
});

after(() => cluster?.stop());

const MOVIE_STREAMS =
  "-i a.srt -i b.srt -map 0 -map 1 -map 2 -map 2 -c:s mov_text -metadata:s:s:0 language=ger " +
  "-metadata:s:s:1 language=fra -metadata:s:s:2 language=fra -disposition:s:2 default";

for (const [name, options, expectedCount] of [
  [
    "text.mkv",
    "-i a.srt -i b.srt -i c.vtt -i d.ass -map 0 -map 2 -map 1 -map 2 -map 3 -map 4 -c:s copy " +
      "-metadata:s:s:0 language=fre -metadata:s:s:1 language=fre -metadata:s:s:2 language=fre " +
      "-disposition:s:0 forced -disposition:s:1 hearing_impaired -disposition:s:2 default " +
      "-metadata:s:s:3 language=eng -metadata:s:s:3 title=Commentary -output_ts_offset 0.337",
    5,
  ],
  ["live.webm", "-i c.vtt -c:s copy -deadline realtime -live 1", 1],
  ["text.mp4", `${MOVIE_STREAMS} -disposition:s:0 forced`, 3],
  ["text.mov", MOVIE_STREAMS, 3],
  ["fragments.mp4", `${MOVIE_STREAMS} -bf 0 -movflags frag_keyframe+default_base_moof`, 3],
  ["empty header.mp4", "-i b.srt -c:s mov_text -bf 0 -movflags frag_keyframe+empty_moov", 1],
  ["trimmed.mp4", "-i a.srt -c:s mov_text -output_ts_offset -2", 1],
]) {
  test(`the subtitles of ${name} are those of the command line`, async () => {
    const generateFilm = (title) =>
      generateSource(`${title} ${name}`, `${PICTURE} ${options} -g 25 -metadata comment=${title}`);
    assert.match(await uploadFilm(page, await generateFilm("studio")), /Saved/);
    await cluster.runCommand("upload", await generateFilm("command"));
    const [actual, expected] = await Promise.all(
      ["studio", "command"].map(async (prefix) => {
        const title = await findTitle(`${prefix} ${parse(name).name}`);
        const result = [title.tracks, await downloadSubtitles(title)];
        result.push(await listSubtitleLabels(title));
        await cluster.runCommand("delete", title.title_id);
        return result;
      }),
    );
    assert.deepEqual(actual, expected);
    const documents = Object.values(actual[1]).filter((text) => text.includes("-->"));
    assert.deepEqual([documents.length, actual[2].length], [expectedCount, expectedCount + 1]);
  });
}

test("a subtitle stream that Studio cannot read is named, and the others are kept", async () => {
  await writeFile(getPath("latin.srt"), "1\n00:00:02,000 --> 00:00:03,000\nEt\u0001\n");
  await generateSource("plain.mp4", `${PICTURE} -g 25`);
  const options =
    "--quiet -o mixed.mkv plain.mp4 --language 0:eng c.vtt --compression 0:zlib b.srt latin.srt";
  await runProgram("mkvmerge", options.split(" "), { cwd: cluster.directory });
  const bytes = await readFile(getPath("mixed.mkv"));
  bytes[bytes.indexOf("Et\u0001") + 2] = 0xe9;
  await writeFile(getPath("mixed.mkv"), bytes);
  assert.match(
    await uploadFilm(page, getPath("mixed.mkv")),
    /Saved.*stream 2.*left out, because its container compresses.*stream 3.*at 2 s is not UTF-8/s,
  );
  const documents = await downloadSubtitles(await findTitle("mixed"));
  assert.deepEqual(Object.keys(documents), ["subtitle:eng"]);
  assert.equal(
    documents["subtitle:eng"].replace(/^NOTE .*\n\n/m, ""),
    "WEBVTT\n\n00:00:01.000 --> 00:00:02.000 line:0\n<v Ana>Hello\nagain\n",
  );
});

/** Speaker N of 5.1 has a tone only during second N + 1. */
const SURROUND = [0, 1, 2, 3, 4, 5].map((index) => `0.5*sin(500*t)*eq(floor(t)\\,${index + 1})`);

/** Replaces the layout of a QuickTime file with left, center, right, surrounds and low frequency. */
async function declareFilmOrder(path) {
  const bytes = await readFile(path);
  bytes.writeUInt32BE((123 << 16) | 6, bytes.lastIndexOf("chan") + 8);
  await writeFile(path, bytes);
}

for (const [name, options, expectedNote, modifyFile] of [
  ["AAC.mp4", "-c:a aac", /Audio: copied/],
  ["FLAC.mkv", "-c:a flac -ar 44100", /Opus in 5\.1/],
  ["Vorbis.mkv", "-c:a libvorbis", /Opus in 5\.1/],
  [
    "film order.mov",
    "-c:a pcm_s24le -af pan=5.1|c0=c0|c1=c2|c2=c1|c3=c4|c4=c5|c5=c3",
    /Opus in 5\.1/,
    declareFilmOrder,
  ],
]) {
  test(`5.1 in ${name} keeps each speaker, in sync`, async () => {
    const sound = `-f lavfi -i aevalsrc=${SURROUND.join("|")}:c=5.1:s=48000:d=8`;
    const path = await generateSource(name, `${PICTURE} ${sound} -g 25 ${options}`);
    await modifyFile?.(path);
    assert.match(await uploadFilm(page, path), expectedNote);
    const { title_id: titleId } = await findTitle(parse(name).name);
    const { link } = await cluster.runCommand("grant", titleId);
    await cluster.runCommand("download", link, "--output", getPath(`${titleId}.mp4`));
    const filter = "-af silencedetect=mono=1:d=0.5:n=0.05 -f null -".split(" ");
    const { stderr } = await runProgram("ffmpeg", [
      "-xerror",
      "-i",
      getPath(`${titleId}.mp4`),
      ...filter,
    ]);
    SURROUND.forEach((_, index) => {
      const startS = Number(new RegExp(`channel: ${index} . silence_end: (\\S+)`).exec(stderr)[1]);
      assert.ok(Math.abs(startS - index - 1) <= 0.03, `speaker ${index} starts at ${startS} s`);
    });
  });
}

test("of three stereo mixes in one stream, only the first is saved", async () => {
  const tones = "0|0|sin(3000*t)/2|sin(3000*t)/2|0|0";
  const sound = `-f lavfi -i aevalsrc=${tones}:c=5.1:s=48000:d=8`;
  const path = await generateSource("mixes.mov", `${PICTURE} ${sound} -g 25 -c:a pcm_s16le`);
  const bytes = await readFile(path);
  // The `chan` box becomes a `chnl` box that labels the channels left and right in turn.
  const offset = bytes.lastIndexOf("chan");
  const body = Buffer.from([0, 0, 0, 0, 1, 0, 0, 1, 0, 1, 0, 1]);
  bytes.writeUInt32BE(8 + body.length, offset - 4);
  Buffer.concat([Buffer.from("chnl"), body, Buffer.alloc(4)]).copy(bytes, offset);
  await writeFile(path, bytes);
  assert.match(await uploadFilm(page, path), /channels 3, 4, 5, 6 are left out/);
  const { link } = await cluster.runCommand("grant", (await findTitle("mixes")).title_id);
  await cluster.runCommand("download", link, "--output", getPath("mixes.mp4"));
  const options = ["-i", getPath("mixes.mp4"), ..."-vn -f u8 -".split(" ")];
  const { stdout } = await runProgram("ffmpeg", options, { encoding: "buffer" });
  assert.ok(stdout.length > 0 && stdout.every((sample) => Math.abs(sample - 128) <= 1));
});

test("Chromium and Firefox play the 5.1 sound that Studio encoded", async () => {
  const { link } = await cluster.runCommand("grant", (await findTitle("FLAC")).title_id);
  for (const product of ["chromium", "firefox"]) {
    const browser = await launchDefaultBrowser(cluster, product, product);
    const player = await openDefaultPage(browser, cluster.getPlayerUrl(link));
    await player.locator("#overlay-action:not([hidden])").click();
    await waitForPlayback(player);
    await seekTo(player, 5);
    await player.waitForFunction(() => document.querySelector("video").ended);
    const hasSound = await player.$eval(
      "video",
      (video) => video.mozHasAudio ?? video.webkitAudioDecodedByteCount > 0,
    );
    assert.deepEqual([hasSound, player.errors], [true, []]);
    await browser.close();
  }
});
