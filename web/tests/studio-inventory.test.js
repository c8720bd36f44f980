// Studio and the command line give each stream of a file the same track, whichever saved it first.

import assert from "node:assert/strict";
import { readFile, stat, truncate, writeFile } from "node:fs/promises";
import { join, parse } from "node:path";
import { after, before, test } from "node:test";

import { Cluster } from "./support/cluster.js";
import { runProgram } from "./support/fixture.js";
import { clickButton, openOwnerStudio, openTab, uploadFilm } from "./support/studio.js";

const INPUTS = [
  "-f lavfi -i color=s=160x96:r=25:d=3",
  ...[400, 600, 800].map((frequencyHz) => `-f lavfi -i sine=${frequencyHz}:r=48000:d=3`),
].join(" ");
const MAPS = "-map 0 -map 1 -map 2";

let cluster, page;

function getPath(name) {
  return join(cluster.directory, name);
}

function runTool(program, options) {
  return runProgram(program, options.split(" "), { cwd: cluster.directory, encoding: "buffer" });
}

async function downloadTrack(titleId, selector, fileName) {
  const { link } = await cluster.runCommand("grant", titleId, "--track", selector);
  await cluster.runCommand("download", link, "--output", getPath(fileName));
}

async function readLastCue(titleId, name) {
  await downloadTrack(titleId, name, "download.vtt");
  return (await readFile(getPath("download.vtt"), "utf8")).trim().split("\n").at(-1);
}

/** Returns the frequency of the tone of the audio track at `index`. */
async function measureTone(titleId, index) {
  await downloadTrack(titleId, "audio", "download.mka");
  const options = `-i download.mka -map 0:a:${index} -ss 1 -t 1 -ac 1 -f u8 -`;
  const { stdout } = await runTool("ffmpeg", options);
  const crossings = stdout.filter((value, index) => value >= 128 && stdout[index - 1] < 128);
  return 100 * Math.round(crossings.length / 100);
}

/** Returns the label and the content of each audio and subtitle track, by its name. */
async function describeTracks(titleId) {
  const { titles } = await cluster.runCommand("list");
  const { tracks } = titles.find((title) => title.title_id === titleId);
  await cluster.runCommand("publish", titleId, "--latest", "--offer=film=1");
  const response = await fetch(new URL(`api/titles/${titleId}`, cluster.urls.storefront));
  const { audio_labels: audioLabels, subtitle_labels: subtitleLabels } = await response.json();
  const descriptions = {};
  for (const [index, name] of tracks.filter((name) => name.startsWith("audio")).entries()) {
    descriptions[name] = `${audioLabels[index]}: ${await measureTone(titleId, index)}`;
  }
  for (const [index, name] of tracks.filter((name) => name.startsWith("subtitle")).entries()) {
    descriptions[name] = `${subtitleLabels[index]}: ${await readLastCue(titleId, name)}`;
  }
  return descriptions;
}

async function findTitleId(fileName) {
  const { titles } = await cluster.runCommand("list");
  return titles.find(({ name }) => name === parse(fileName).name).title_id;
}

before(async () => {
  cluster = await Cluster.start({ routerCount: 1, tabCount: 3 });
  page = await openOwnerStudio(cluster, "owner");
  await writeFile(getPath("a.vtt"), "WEBVTT\n\n00:01.000 --> 00:02.000\nDialogue\n");
  await writeFile(getPath("b.srt"), "1\n00:00:01,000 --> 00:00:02,000\nCaptions\n");
});

after(() => cluster?.stop());

const LANGUAGES = "-metadata:s:a language=eng -metadata:s:a:2 language=fra";

// Each has the options of ffmpeg and of mkvmerge, all tracks, and those that Studio leaves out.
for (const [name, options, muxerOptions, expected, omittedNames] of [
  [
    "passthrough.mp4",
    `${MAPS} -map 3 -c:a:1 ac3 -metadata:s:a:1 title=Surround ${LANGUAGES}`,
    undefined,
    { audio: "English: 400", "audio:2": "English (Surround): 600", "audio:3": "French: 800" },
    ["audio:2"],
  ],
  [
    "defaults.mp4",
    `${MAPS} -b:a:0 32k -b:a:1 96k -disposition:a default`,
    undefined,
    { audio: "Audio: 400", "audio:2": "Audio 2: 600" },
    [],
  ],
  [
    "description.mp4",
    `${MAPS} -map 3 -disposition:a:0 visual_impaired+descriptions -disposition:a:1 default ${LANGUAGES}`,
    undefined,
    {
      audio: "English: 600",
      "audio:2": "English (Audio description): 400",
      "audio:3": "French: 800",
    },
    [],
  ],
  [
    "subtitles-first.mp4",
    "-i b.srt -map 0 -map 4 -map 1 -map 2 -c:s mov_text -metadata:s:a:1 language=fra",
    undefined,
    { audio: "Audio: 400", "audio:2": "French: 600", "subtitle:und": "Subtitles: Captions" },
    [],
  ],
  [
    "muxed.mkv",
    `${MAPS} -map 3 -disposition:a default ${LANGUAGES}`,
    "--track-enabled-flag 1:0 --compression 1:zlib --track-name 1:Mono --language 3:fr-CA source.mp4 " +
      "--language 0:eng a.vtt --language 0:eng --track-name 0:SDH b.srt",
    {
      audio: "English: 600",
      "audio:2": "French (CA): 800",
      "audio:3": "English (Mono): 400",
      "subtitle:eng": "English: Dialogue",
      "subtitle:eng:2": "English (SDH): Captions",
    },
    ["audio:3"],
  ],
]) {
  test(`each stream of ${name} has one track in Studio and on the command line`, async () => {
    await runTool("ffmpeg", `-y ${INPUTS} ${options} -g 25 ${muxerOptions ? "source.mp4" : name}`);
    if (muxerOptions) {
      await runTool("mkvmerge", `--quiet -o ${name} ${muxerOptions}`);
    }
    const omitTracks = (names) =>
      Object.fromEntries(Object.entries(expected).filter(([name]) => !names.includes(name)));
    assert.match(await uploadFilm(page, getPath(name)), /Saved/);
    const titleId = await findTitleId(name);
    assert.deepEqual(await describeTracks(titleId), omitTracks(omittedNames));
    await cluster.runCommand("upload", getPath(name), "--revision-of", titleId);
    assert.deepEqual(await describeTracks(titleId), expected);

    await cluster.runCommand("delete", titleId, "--force");
    await cluster.runCommand("upload", getPath(name));
    assert.match(await uploadFilm(page, getPath(name)), /Saved/);
    const actual = await describeTracks(titleId);
    // Only some versions of ffmpeg read mkvmerge's WebVTT.
    assert.deepEqual(actual, "subtitle:eng" in actual ? expected : omitTracks(["subtitle:eng"]));
  });
}

test("a film from Studio keeps its tracks through an import and a reordered export", async () => {
  const tags = (first, last) =>
    `-metadata:s:a:0 language=${first} -metadata:s:a:2 language=${last}`;
  const surround = "-c:a:1 ac3 -metadata:s:a:1 language=deu -g 25";
  await runTool("ffmpeg", `${INPUTS} ${MAPS} -map 3 ${surround} ${tags("eng", "fra")} cut.mp4`);
  assert.match(await uploadFilm(page, getPath("cut.mp4")), /Saved/);
  const titleId = await findTitleId("cut.mp4");
  await writeFile(getPath("catalog.csv"), "file,price,subtitles\ncut.mp4,3,en=b.srt\n");
  await cluster.runCommand("import", getPath("catalog.csv"));
  const subtitles = { "subtitle:en": "English: Captions" };
  const expected = { audio: "English: 400", "audio:3": "French: 800", ...subtitles };
  assert.deepEqual(await describeTracks(titleId), expected);

  const inputs = INPUTS.replace("sine=400", "sine=900").replace("sine=800", "sine=500");
  await runTool("ffmpeg", `${inputs} ${MAPS} -map 3 ${surround} ${tags("fra", "eng")} recut.mp4`);
  await cluster.runCommand("upload", getPath("recut.mp4"), "--revision-of", titleId);
  assert.deepEqual(await describeTracks(titleId), {
    audio: "English: 500",
    "audio:2": "German: 600",
    "audio:3": "French: 900",
    ...subtitles,
  });
});

test("the command line's HDR revision of a tone-mapped film has an H.264 rendition", async () => {
  const colors = "-color_primaries bt2020 -colorspace bt2020nc -color_trc smpte2084";
  const encoder = "-c:v libvpx-vp9 -deadline realtime -g 200 -pix_fmt yuv420p10le";
  await runTool("ffmpeg", `-f lavfi -i color=s=160x96:r=10:d=5 ${encoder} ${colors} hdr.webm`);
  assert.match(await uploadFilm(page, getPath("hdr.webm")), /tone-mapped to SDR. The command line/);
  const titleId = await findTitleId("hdr.webm");
  await cluster.runCommand("upload", getPath("hdr.webm"), "--revision-of", titleId);
  const { titles } = await cluster.runCommand("list");
  const { tracks } = titles.find((title) => title.title_id === titleId);
  assert.deepEqual(tracks, ["video", "video:96p"]);
});

test("both refuse Dolby Vision without a compatible base layer", async () => {
  const encoder = "-c:v libaom-av1 -usage realtime -cpu-used 8";
  await runTool("ffmpeg", `-f lavfi -i color=s=160x96:d=1 ${encoder} dolby.mp4`);
  const bytes = await readFile(getPath("dolby.mp4"));
  // A record of profile 10 with the compatibility ID 0 replaces the bit rate box.
  const offset = bytes.indexOf("btrt");
  bytes.fill(0, offset, offset + 16).write("dvvC\x01\x00\x14\x0d", offset);
  await writeFile(getPath("dolby.mp4"), bytes);
  await runTool("ffmpeg", "-i dolby.mp4 -c copy dolby.mkv");
  for (const path of ["dolby.mp4", "dolby.mkv"].map(getPath)) {
    assert.match(await uploadFilm(page, path), /cannot use this file: it is Dolby Vision/);
    await assert.rejects(cluster.runCommand("upload", path), /Dolby Vision/);
  }
});

test("a dub from an .aac file is saved without its ADTS headers", async () => {
  const titleId = await findTitleId("defaults.mp4");
  await runTool("ffmpeg", "-f lavfi -i sine=1500:r=48000:d=3 -ac 2 dub.aac");
  await page.locator(`a[href="#films/${titleId}"]`).click();
  await openTab(page, "Edit");
  await page.getByLabel("Kind").selectOption("audio");
  await page.getByLabel("Language", { exact: true }).fill("nl");
  await page.getByLabel("File", { exact: true }).setInputFiles(getPath("dub.aac"));
  await clickButton(page, "Add track");
  await page.getByText("copied without loss").waitFor();
  await page.getByRole("link", { name: "Films", exact: true }).click();
  await downloadTrack(titleId, "audio:nl", "dub.mka");
  const readPackets = async (name, filter) =>
    (await runTool("ffmpeg", `-i ${name} -map 0:a -c copy ${filter}-frames:a 50 -f data -`)).stdout;
  const expected = await readPackets("dub.aac", "-bsf:a aac_adtstoasc ");
  assert.ok(expected.equals(await readPackets("dub.mka", "")));
});

test("Studio refuses a dub that is shorter than its header declares", async () => {
  await page.locator(`a[href="#films/${await findTitleId("hdr.webm")}"]`).click();
  await openTab(page, "Edit");
  for (const name of ["cut.wav", "cut.flac", "cut.mp3"]) {
    await runTool("ffmpeg", `-f lavfi -i anoisesrc=d=5:r=48000:seed=1 ${name}`);
    await truncate(getPath(name), Math.floor((await stat(getPath(name))).size / 2));
    await page.getByLabel("Kind").selectOption("audio");
    await page.getByLabel("Language", { exact: true }).fill("fr");
    await page.getByLabel("File", { exact: true }).setInputFiles(getPath(name));
    await clickButton(page, "Add track");
    await page.getByText(`cannot use ${name}: it is incomplete`).waitFor();
  }
  // A trimmed copy declares the length of its source, but lacks nothing of the film.
  await runTool("ffmpeg", "-f lavfi -i sine=d=20 long.flac");
  await runTool("ffmpeg", "-i long.flac -t 5 -c copy trimmed.flac");
  await page.getByLabel("File", { exact: true }).setInputFiles(getPath("trimmed.flac"));
  await clickButton(page, "Add track");
  await page.getByText("Changes saved").waitFor();
});
