// ST3, PL1: an .aac dub that Studio adds plays in Chromium and Firefox, and downloads as a valid MKV file.
// With --control, the same AAC stream is in an .m4a file.
import { execFile } from "node:child_process";
import { join } from "node:path";
import { promisify } from "node:util";

import { IS_CONTROL, runCheck, sleep, support } from "./page_checks.mjs";

const runProgram = promisify(execFile);
const DUB_FREQUENCY_HZ = 1500;
const FIREFOX_PREFERENCES = { "media.autoplay.default": 0 };

/** Returns the seconds that play within 10 s of choosing the dub, and the state of the player. */
async function playDub(cluster, product, link) {
  const browser = await support.launchDefaultBrowser(cluster, product, product, undefined, FIREFOX_PREFERENCES);
  const page = await support.openDefaultPage(browser, cluster.getPlayerUrl(link));
  await page.locator("button ::-p-text(Start watching)").click();
  await page.waitForFunction(() => document.querySelector("video").currentTime > 0.5);
  const selectDub = () => {
    const menu = [...document.querySelectorAll("select")].find((select) => select.querySelector('[value="audio:nl"]'));
    menu.value = "audio:nl";
    menu.dispatchEvent(new Event("change", { bubbles: true }));
    return document.querySelector("video").currentTime;
  };
  const startS = await page.evaluate(selectDub);
  await sleep(10_000);
  const state = await page.evaluate(() => {
    const [video, overlay] = [document.querySelector("video"), document.querySelector("#overlay")];
    const menu = [...document.querySelectorAll("select")].find((select) => select.querySelector('[value^="audio"]'));
    return { timeS: video.currentTime, track: menu?.value, overlay: overlay.innerText.trim().replace(/\s+/g, " ") };
  });
  await browser.close();
  return { product, playedS: Math.round(state.timeS - startS), track: state.track, overlay: state.overlay };
}

await runCheck(async (cluster) => {
  const film = await support.generateFilm(cluster.directory, { name: "Harbour", chapterDurationS: 10, videoKbitS: 100 });
  const { title_id: titleId } = await cluster.runCommand("upload", film);
  const [dub, output] = [IS_CONTROL ? "dub.m4a" : "dub.aac", "film.mkv"].map((name) => join(cluster.directory, name));
  await runProgram("ffmpeg", ["-v", "error", "-f", "lavfi", "-i", `sine=${DUB_FREQUENCY_HZ}:r=48000:d=30`, "-ac", "2", "-c:a", "aac", dub]);
  const page = await support.openOwnerStudio(cluster, "owner");
  await page.getByRole("link", { name: /Harbour/ }).click();
  await support.openTab(page, "Edit");
  await page.getByLabel("Kind").selectOption("audio");
  await page.getByLabel("Language", { exact: true }).fill("nl");
  await page.getByLabel("File", { exact: true }).setInputFiles(dub);
  await support.clickButton(page, "Add track");
  await page.getByText("Changes saved.").waitFor();
  const { link } = await cluster.runCommand("grant", titleId);
  await cluster.runCommand("download", link, "--output", output);
  const probe = await runProgram("ffprobe", ["-v", "error", "-show_entries", "stream=index", "-of", "csv", output]);
  const [streamCount, firstError] = [probe.stdout.trim().split("\n").length, probe.stderr.split("\n")[0]];
  const results = [await playDub(cluster, "chromium", link), await playDub(cluster, "firefox", link)];
  const isPlayed = results.every(({ playedS, track }) => playedS >= 6 && track === "audio:nl");
  const summary = `10 s after the choice of the dub: ${JSON.stringify(results)}; the MKV download has ${streamCount} streams (expected 4) ${firstError}`;
  return [isPlayed && streamCount === 4 && firstError === "", summary];
});
