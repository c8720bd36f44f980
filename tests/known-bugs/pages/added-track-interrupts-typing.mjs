// Studio must keep what the member types in the Edit tab while a track is being added. With --control, no track is added.
import { execFileSync } from "node:child_process";
import { join } from "node:path";

import { IS_CONTROL, runCheck, support } from "./page_checks.mjs";

const MIN_CHARACTER_COUNT = 20;

await runCheck(async (cluster) => {
  const options = { name: "Harbour", chapterDurationS: 100, videoKbitS: 50, source: "testsrc2=size=160x90:rate=25" };
  await cluster.runCommand("upload", await support.generateFilm(cluster.directory, options));
  const audioPath = join(cluster.directory, "french.wav");
  execFileSync("ffmpeg", ["-v", "error", "-f", "lavfi", "-i", "anoisesrc=r=48000", "-ac", "2", "-t", "300", audioPath]);
  const page = await support.openOwnerStudio(cluster, "owner");
  await page.getByRole("link", { name: /Harbour/ }).click();
  await support.openTab(page, "Edit");
  if (!IS_CONTROL) {
    await page.locator("#track-kind").selectOption("audio");
    await page.locator("#track-language").fill("fr");
    await page.locator("#track-file").setInputFiles(audioPath);
    await support.clickButton(page, "Add track");
  }
  await page.locator("#film-name").fill("");
  let typedCount = 0;
  while (!IS_CONTROL && !(await page.getByText("The track is added").isVisible())) {
    await page.keyboard.type("x", { delay: 150 });
    typedCount++;
  }
  await page.keyboard.type("x".repeat(MIN_CHARACTER_COUNT), { delay: 50 });
  typedCount += MIN_CHARACTER_COUNT;
  const keptCount = (await page.locator("#film-name").inputValue()).length;
  return [keptCount === typedCount, `the field has ${keptCount} of ${typedCount} typed characters`];
});
