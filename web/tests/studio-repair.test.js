// Uploading a film's file again in Studio, after the loss of every replica.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { Cluster } from "./support/cluster.js";
import { generateFilm, generateSubtitles } from "./support/film.js";
import { runProgram } from "./support/fixture.js";
import {
  chooseFile,
  clickButton,
  fillFields,
  finishTransfer,
  openOwnerStudio,
  openTab,
  uploadFilm,
} from "./support/studio.js";

let cluster, page;

before(async () => {
  cluster = await Cluster.start({ routerCount: 1, tabCount: 3 });
  page = await openOwnerStudio(cluster, "owner");
});

after(() => cluster?.stop());

async function replaceTabs(prefix) {
  cluster.tabs.forEach(({ pid }) => process.kill(pid, "SIGKILL"));
  await cluster.waitForTabCount(0);
  cluster.tabs = cluster.tabs.map((_, index) => cluster.startNativeTab(`${prefix}-${index}`));
  await cluster.waitForTabCount(3);
}

test("a repair names what stays lost, and a new version keeps the edits", async () => {
  const path = await generateFilm(cluster.directory, { chapterDurationS: 2 });
  await uploadFilm(page, path);
  const getTitle = async () => (await cluster.runCommand("list")).titles[0];
  const { title_id: titleId } = await getTitle();
  const { link } = await cluster.runCommand("grant", titleId);
  await page.getByRole("heading", { name: "Test film", level: 3 }).click();
  await openTab(page, "Edit");
  await fillFields(page, { "Chapter 2": "The storm" });
  await page.getByLabel("Remove Audio: Portuguese").check();
  await clickButton(page, "Save changes");
  await page.getByLabel("Remove Audio: Portuguese").waitFor({ state: "detached" });
  const subtitles = await generateSubtitles(cluster.directory, "fr", "Bonjour");
  await cluster.runCommand("edit", titleId, ...subtitles);
  const edited = await getTitle();

  await replaceTabs("new-tab");
  await page.getByRole("link", { name: "Films", exact: true }).click();
  await chooseFile(page, "Choose a file", path);
  await page.getByText("links to revision 3 (the latest) cannot read subtitle:fr").waitFor();
  assert.deepEqual(await getTitle(), edited);
  await cluster.runCommand("download", link, "--output", join(cluster.directory, "old.mp4"));

  await clickButton(page, "Save as a new version");
  assert.match(await finishTransfer(page), /Saved.*subtitle:fr: left out.*Send new links/s);
  const { chapters, tracks } = await getTitle();
  assert.deepEqual([chapters.join(), tracks.join()], ["One,The storm,Three", "video,audio"]);
  await page.getByText("Safe, except earlier links").waitFor();
  assert.deepEqual(page.context().pageErrors, []);
});

test("a repair restores subtitle streams and 5.1 sound, but not a file that replaced a stream", async () => {
  const path = join(cluster.directory, "streams.mkv");
  await generateSubtitles(cluster.directory, "de", "Stream");
  const options =
    "-v error -f lavfi -i testsrc2=s=160x96:d=4 -f lavfi -i sine=d=4 -i de.srt -map 0 -map 1 -map 2 " +
    "-map 2 -g 25 -ac 6 -c:a flac -metadata:s:s:0 language=deu -metadata:s:s:1 language=fra";
  await runProgram("ffmpeg", [...options.split(" "), path], { cwd: cluster.directory });
  await page.getByRole("link", { name: "Films", exact: true }).click();
  assert.match(await uploadFilm(page, path), /Saved/);
  const getTitle = async () =>
    (await cluster.runCommand("list")).titles.find(({ name }) => name === "streams");
  const subtitles = await generateSubtitles(cluster.directory, "fra", "File");
  await cluster.runCommand("edit", (await getTitle()).title_id, ...subtitles);

  await replaceTabs("stream-tab");
  await chooseFile(page, "Choose a file", path);
  await page.getByText(/\(the latest\) cannot read subtitle:fra\b(?!,)/).waitFor();
  await clickButton(page, "Save as a new version");
  assert.match(await finishTransfer(page), /Saved.*subtitle:fra: left out, because it is lost/s);
  const { title_id: titleId, tracks } = await getTitle();
  assert.deepEqual(tracks, ["video", "audio", "subtitle:deu"]);
  const { link } = await cluster.runCommand("grant", titleId);
  await cluster.runCommand("download", link, "--output", join(cluster.directory, "restored.mkv"));
});

test("expected failure: the command line repairs a copied film from Studio", async () => {
  const path = join(cluster.directory, "copied.mp4");
  const options = "-v error -f lavfi -i testsrc2=s=160x96:d=2 -g 25 -pix_fmt yuv420p";
  await runProgram("ffmpeg", [...options.split(" "), path]);
  await page.getByRole("link", { name: "Films", exact: true }).click();
  assert.match(await uploadFilm(page, path), /Video: copied/);
  await replaceTabs("copy-tab");
  // The known issue `repair-needs-the-saving-program`.
  await assert.rejects(cluster.runCommand("upload", path), /now yields other bytes for video/);
});

test("a repair uses the packaging version of its title", async () => {
  const path = join(cluster.directory, "untagged.webm");
  const options = "-v error -f lavfi -i testsrc2=s=160x96:d=2 -deadline realtime";
  await runProgram("ffmpeg", [...options.split(" "), path]);
  // Studio 0.2.0 packaged with version 2, which does not rewrite this file's keyframes.
  const useVersion2 = async (route) => {
    const response = await route.fetch();
    const script = await response.text();
    await route.fulfill({ response, body: script.replace(/[\w$]+\.getPackagingVersion\(\)/, "2") });
  };
  await page.context().grantPermissions(["local-network-access"]);
  await page.context().route("**/worker.js", useVersion2);
  await page.getByRole("link", { name: "Films", exact: true }).click();
  assert.match(await uploadFilm(page, path), /Video: copied/);
  await page.context().unroute("**/worker.js");
  const { titles } = await cluster.runCommand("list");
  const title = titles.find(({ name }) => name === "untagged");
  const { link } = await cluster.runCommand("grant", title.title_id);

  await replaceTabs("third-tab");
  assert.match(await uploadFilm(page, path), /lost parts were restored/);
  const [download, bitstream] = ["version 2.mp4", "version 2.ivf"].map((name) =>
    join(cluster.directory, name),
  );
  await cluster.runCommand("download", link, "--output", download);
  await runProgram("ffmpeg", ["-v", "error", "-i", download, "-c", "copy", bitstream]);
  assert.doesNotMatch((await runProgram("ffprobe", [bitstream])).stderr, /smpte170m|bt470bg/);
});
