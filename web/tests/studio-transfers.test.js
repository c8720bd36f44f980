// What Studio's upload cards say and keep, across reloads and failures.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { appendFile, copyFile, stat } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { openPage } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { generateFilm } from "./support/film.js";
import {
  chooseFile,
  clickButton,
  finishTransfer,
  getStudioUrl,
  openOwnerStudio,
  unlockStudio,
  uploadFilm,
} from "./support/studio.js";

let cluster, page, filmPath;

before(async () => {
  cluster = await Cluster.start({ routerCount: 1, tabCount: 3 });
  filmPath = await generateFilm(cluster.directory, { chapterDurationS: 1 });
  page = await openOwnerStudio(cluster, "owner");
  page.on("dialog", (dialog) => dialog.accept());
});

after(() => cluster?.stop());

/** Returns another file with the same film, which ends with a `free` box of random bytes. */
async function copyFilm(name, paddingLength = 8) {
  const path = join(cluster.directory, name);
  const box = Buffer.concat([Buffer.from("\0\0\0\0free"), randomBytes(paddingLength)]);
  box.writeUInt32BE(box.length);
  await copyFile(filmPath, path);
  await appendFile(path, box);
  return path;
}

async function reloadStudio() {
  await page.reload();
  await unlockStudio(page);
  await page.getByText("Drop a film here").waitFor();
}

async function setQuota(size) {
  const { members } = await cluster.runCommand("member", "list");
  await cluster.runCommand("member", "add", members[0].key, "--quota", size);
}

function listTemporaryFiles() {
  return page.evaluate(async () =>
    Array.fromAsync((await navigator.storage.getDirectory()).keys()),
  );
}

const getCard = (name) => page.getByRole("article", { name });

test("a reload lists the uploads that were waiting", async () => {
  const names = ["first.mp4", "second.mp4", "third.mp4"];
  const paths = await Promise.all(names.map((name) => copyFilm(name)));
  // The lock stands for a long upload before them.
  await page.evaluate(() => void navigator.locks.request("transfer", () => new Promise(() => {})));
  for (const path of paths) {
    await chooseFile(page, "Choose a file", path);
  }
  const other = await openPage(page.context(), getStudioUrl(cluster));
  await unlockStudio(other);
  await other.getByText("Drop a film here").waitFor();
  assert.equal(await other.getByRole("article").count(), 0);
  await other.close();
  await reloadStudio();
  for (const name of names) {
    await getCard(name).getByText("had not started").waitFor();
  }
  for (const name of names.slice(1)) {
    await clickButton(getCard(name), "Discard");
    await getCard(name).waitFor({ state: "detached" });
  }
  await chooseFile(page, "Resume", paths[0]);
  assert.match(await finishTransfer(page), /Saved. It stays private/);
  await reloadStudio();
  assert.equal(await page.getByRole("article").count(), 0);
});

test("a repeated upload of a public film does not call it private, and its badge follows", async () => {
  const { title_id: titleId } = await cluster.runCommand("upload", filmPath);
  await cluster.runCommand("publish", titleId, "--offer=film=3");
  assert.match(await uploadFilm(page, filmPath), /who can watch it has not changed/);
  const film = page.locator(`a[href="#films/${titleId}"]`);
  await film.getByText("Published").waitFor();
  await cluster.runCommand("unpublish", titleId);
  await film.getByText("Draft").waitFor();
});

test("an original that exceeds the quota leaves its film saved", async () => {
  await setQuota("10MB");
  await page.getByLabel("Also keep the original file").check();
  await chooseFile(page, "Choose a file", await copyFilm("large.mp4", 12e6));
  await getCard("large.mp4").getByRole("alert").waitFor();
  const text = await getCard("large.mp4").innerText();
  assert.match(text, /The film is saved. Keeping its original file failed/);
  assert.doesNotMatch(text, /not saved/);
  await reloadStudio();
  await getCard("large.mp4").getByText("this original file is not").waitFor();
  await clickButton(page, "Discard");
  await getCard("large.mp4").waitFor({ state: "detached" });
});

test("a resumed original must be the file of its film", async () => {
  await page.getByLabel("Also keep the original file").check();
  const path = await copyFilm("master.mp4", 12e6);
  await chooseFile(page, "Choose a file", path);
  await getCard("master.mp4").getByRole("alert").waitFor();
  await setQuota("1GB");
  await reloadStudio();
  await chooseFile(page, "Resume", await copyFilm("other.mp4"));
  await page.getByRole("article").locator("[role=alert], [role=status]").waitFor();
  assert.match(await page.getByRole("article").innerText(), /master.mp4.*not the file of the/s);
  await chooseFile(page, "Resume", path);
  assert.match(await finishTransfer(page), /Saved byte for byte/);
});

/** Renames each stored step, and makes its result unusable. Returns the number of steps. */
function renameSteps(pattern, replacement) {
  return page.evaluate(
    async ([pattern, replacement]) => {
      const toPromise = (request) =>
        new Promise((resolve) => (request.onsuccess = () => resolve(request.result)));
      const database = await toPromise(indexedDB.open("keyval-store"));
      const store = database.transaction("keyval", "readwrite").objectStore("keyval");
      const keys = (await toPromise(store.getAllKeys())).filter((key) => key.includes("/step/"));
      for (const key of keys) {
        const step = await toPromise(store.get(key));
        await toPromise(store.delete(key));
        await toPromise(
          store.put({ ...step, result: {} }, key.replace(RegExp(pattern), replacement)),
        );
      }
      database.close();
      return keys.length;
    },
    [pattern, replacement],
  );
}

test("an upload resumes no step of another packaging version", async () => {
  await setQuota("1kB");
  const path = await copyFilm("upgraded.mp4");
  await chooseFile(page, "Choose a file", path);
  await getCard("upgraded.mp4").getByRole("alert").waitFor();
  await setQuota("1GB");
  await reloadStudio();
  // Release 0.4.0 named a step only by its title and its track.
  assert.ok((await renameSteps("/\\d+/(?=[^/]*$)", "/")) > 0);
  await chooseFile(page, "Resume", path);
  assert.match(await finishTransfer(page), /Saved. It stays private/);
});

test("a failed upload survives the wrong file, and Dismiss deletes its unencrypted copy", async () => {
  await setQuota("1kB");
  // Studio copies the video of a film whose chapters start at keyframes.
  filmPath = await generateFilm(cluster.directory, { chapterDurationS: 2 });
  const path = await copyFilm("refused.mp4");
  await chooseFile(page, "Choose a file", path);
  await getCard("refused.mp4").getByRole("alert").getByText("not saved").waitFor();
  // The check precedes the smaller sizes, so it counts only the film's own video.
  const [, kilobytes] = /needs at least ([\d.]+) kB/.exec(await getCard("refused.mp4").innerText());
  assert.ok(1000 * kilobytes < (await stat(filmPath)).size, kilobytes);
  await reloadStudio();
  await chooseFile(page, "Resume", filmPath);
  await getCard("refused.mp4").getByText("not the file of the unfinished upload").waitFor();
  assert.equal((await listTemporaryFiles()).length, 1);
  await chooseFile(page, "Resume", path);
  assert.match(await finishTransfer(page), /not saved/);
  await page.locator("article").waitFor({ state: "detached" });
  assert.deepEqual(await listTemporaryFiles(), []);
  await reloadStudio();
  assert.equal(await page.getByRole("article").count(), 0);
});
