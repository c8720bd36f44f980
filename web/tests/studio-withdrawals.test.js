// What Studio reports of a revocation or a deletion that has not reached every router.

import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { Cluster } from "./support/cluster.js";
import { generateFilm } from "./support/film.js";
import { clickButton, openOwnerStudio, openTab } from "./support/studio.js";

let cluster, page, upload;

before(async () => {
  cluster = await Cluster.start({ routerCount: 3, tabCount: 3 });
  const path = join(cluster.directory, "notes.bin");
  await writeFile(path, "notes");
  await cluster.runCommand("upload", "--raw", path);
  const filmPath = await generateFilm(cluster.directory, { chapterDurationS: 2 });
  upload = await cluster.runCommand("upload", filmPath);
  process.kill(cluster.routers[2].pid, "SIGKILL");
  page = await openOwnerStudio(cluster, "owner");
});

after(() => cluster?.stop());

async function assertSkippedRouter(confirmation) {
  const notice = page.getByRole("status").filter({ hasText: confirmation });
  assert.match(await notice.innerText(), /Routers \[2\] did not answer/);
}

test("the deletion of a file names the skipped router", async () => {
  await clickButton(page, "Delete");
  await clickButton(page.getByRole("dialog"), "Delete");
  await assertSkippedRouter("The file is deleted.");
});

test("a revocation names the skipped router", async () => {
  await page.evaluate((id) => (location.hash = `films/${id}/screeners`), upload.title_id);
  await page.getByLabel(/^Link/).fill(upload.link);
  await clickButton(page, "Revoke this link");
  await assertSkippedRouter("The link");
});

test("the deletion of a film names the skipped router", async () => {
  await openTab(page, "Overview");
  await clickButton(page, "Delete film");
  await clickButton(page.getByRole("dialog"), "Delete");
  await page.getByText("Drop a film here").waitFor();
  await assertSkippedRouter("The film is deleted.");
});
