// What the volunteer page shows and keeps when its settings, its router or the catalog are lost.

import assert from "node:assert/strict";
import { readdir, readFile, rm, writeFile } from "node:fs/promises";
import { dirname, join, resolve } from "node:path";
import { after, before, test } from "node:test";

import { launchProfile, openPage } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { BINARY, runProgram, stopProcess } from "./support/fixture.js";
import { startServer } from "./support/storefront.js";
import { damageFile, startVolunteer, waitForState } from "./support/volunteer.js";
import { waitUntil } from "./support/wait.js";

let cluster;

before(async () => (cluster = await Cluster.start({ routerCount: 1 })));
after(() => cluster?.stop());

test("the page resumes, pauses and erases with damaged IndexedDB files", async () => {
  let context = await launchProfile(cluster, "damaged");
  const { tabId } = await startVolunteer(context, cluster.urls.volunteer, { "Disk (GB)": 2 });
  await context.close();
  const directory = join(cluster.directory, "profile-damaged/Default/IndexedDB");
  const entries = await readdir(directory, { recursive: true, withFileTypes: true });
  const files = entries.filter((entry) => entry.isFile());
  assert.notEqual(files.length, 0);
  for (const { parentPath, name } of files) {
    const path = join(parentPath, name);
    await writeFile(path, (await readFile(path)).fill(0xa5));
  }
  context = await launchProfile(cluster, "damaged");
  const page = await openPage(context, cluster.urls.volunteer);
  await waitForState(page, "Volunteering");
  assert.equal(await page.locator("#tab-id").textContent(), tabId);
  assert.equal(await page.locator("#quota-bytes").textContent(), "2.0 GB");
  await page.getByRole("button", { name: "Pause" }).click();
  await waitForState(page, "Paused");
  await page.getByRole("button", { name: "Stop and erase" }).click();
  await page.locator("#erase-confirm").click();
  await page.locator("#erased").waitFor();
  assert.equal(await page.locator("#error").textContent(), "");
  await context.close();
});

test("an erasure holds although IndexedDB refuses it", async () => {
  const context = await launchProfile(cluster, "refused");
  const page = await startVolunteer(context, cluster.urls.volunteer);
  await page.evaluate(() => {
    indexedDB.deleteDatabase = () => {
      throw new DOMException("Internal error", "UnknownError");
    };
  });
  await page.getByRole("button", { name: "Stop and erase" }).click();
  await page.locator("#erase-confirm").click();
  await page.locator("#erased").waitFor();
  await page.reload();
  await page.getByRole("button", { name: "Start volunteering" }).waitFor();
  await context.close();
});

test("a limit changes alone while local storage is damaged", async () => {
  const context = await launchProfile(cluster, "local");
  const page = await startVolunteer(context, cluster.urls.volunteer, { "Disk (GB)": 1 });
  await page.evaluate(() => localStorage.setItem("blindcast.volunteer.v1", "{"));
  await page.getByLabel("Upload").fill("20");
  await page.getByLabel("Upload").blur();
  await page.waitForFunction(() => /:20\b/.test(localStorage.getItem("blindcast.volunteer.v1")));
  await page.getByRole("button", { name: "Pause" }).click();
  await waitForState(page, "Paused");
  assert.equal(await page.locator("#quota-bytes").textContent(), "1.0 GB");
  await context.close();
});

test("the monthly choice is shown and can be changed after the start", async () => {
  const context = await launchProfile(cluster, "monthly");
  const page = await startVolunteer(context, cluster.urls.volunteer);
  assert.ok(await page.getByLabel("Unmetered").isChecked());
  await page.getByLabel("Up to 60 GB").check();
  await page.locator("#quota-bytes").getByText("500 MB").waitFor();
  await page.reload();
  await waitForState(page, "Volunteering");
  assert.ok(await page.getByLabel("Up to 60 GB").isChecked());
  assert.equal(await page.getByLabel("Traffic a day").inputValue(), "1.8");
  await context.close();
});

test("a monthly choice after the start keeps a typed disk limit", async () => {
  const context = await launchProfile(cluster, "typed");
  const limits = { "Disk (GB)": 1, "Traffic a day": 1.8 };
  const page = await startVolunteer(context, cluster.urls.volunteer, limits);
  await page.getByLabel("Up to 300 GB").check();
  const readSettings = () => JSON.parse(localStorage.getItem("blindcast.volunteer.v1"));
  await waitUntil(
    "dailyGb is saved",
    async () => (await page.evaluate(readSettings)).dailyGb === 9,
  );
  assert.equal((await page.evaluate(readSettings)).diskGb, 1);
  // This is also the disk limit of the present choice.
  await page.getByLabel("Disk (GB)").fill("2");
  await page.getByLabel("Unmetered").check();
  await waitUntil("no dailyGb is saved", async () => !(await page.evaluate(readSettings)).dailyGb);
  assert.equal((await page.evaluate(readSettings)).diskGb, 2);
  await context.close();
});

test("a second tab takes over while the pages' server is down", async () => {
  const context = await launchProfile(cluster, "takeover");
  let isDown = false;
  const url = await startServer(cluster, async (request, response) => {
    if (isDown) {
      response.destroy();
      return;
    }
    const reply = await fetch(new URL(request.url, cluster.urls.volunteer));
    response.writeHead(reply.status, { "content-type": reply.headers.get("content-type") ?? "" });
    response.end(Buffer.from(await reply.arrayBuffer()));
  });
  const first = await startVolunteer(context, url);
  const second = await openPage(context, url);
  await waitForState(second, "Standing by");
  await second.locator("#explanation").getByText("This one takes over").waitFor();
  isDown = true;
  await first.close();
  await waitForState(second, "Volunteering");
  assert.equal(await second.locator("#tab-id").textContent(), first.tabId);
  await context.close();
});

test("a second tab says that the first is frozen, and that its erasure waits", async () => {
  const context = await launchProfile(cluster, "frozen");
  const first = await startVolunteer(context, cluster.urls.volunteer);
  const second = await openPage(context, cluster.urls.volunteer);
  await waitForState(second, "Standing by");
  const devTools = await context.newCDPSession(first);
  await devTools.send("Debugger.enable");
  await devTools.send("Debugger.pause");
  await second.getByText("but does not answer").waitFor();
  await second.getByRole("button", { name: "Stop and erase" }).click();
  await second.getByRole("button", { name: "Erase", exact: true }).click();
  await second.getByText("close the other tabs").waitFor();
  await devTools.send("Debugger.resume");
  await second.getByText("Everything that this page stored is erased.").waitFor();
  await second.getByText("close the other tabs").waitFor({ state: "hidden" });
  await context.close();
});

test("expected failure: the day's count survives damage to its file", async () => {
  const context = await launchProfile(cluster, "usage");
  const page = await startVolunteer(context, cluster.urls.volunteer);
  const readBytes = async () => {
    const [number, unit] = (await page.locator("#period-bytes").textContent()).split(" ");
    return Number(number) * 1000 ** "BKMG".indexOf(unit[0].toUpperCase());
  };
  await waitUntil("the speed test has counted", async () => (await readBytes()) > 50_000);
  await page.getByRole("button", { name: "Pause" }).click();
  await waitForState(page, "Paused");
  await page.goto(new URL("config.json", cluster.urls.volunteer).href);
  // The closed page's worker can still have the file open.
  const damageUsage = () =>
    damageFile(page, "usage", { index: -1 }).then(
      () => true,
      () => false,
    );
  await waitUntil("the file is damaged", damageUsage);
  await page.goto(cluster.urls.volunteer);
  await page.locator("#figures").waitFor();
  // The known issue `damaged-usage-resets-day`.
  assert.ok((await readBytes()) < 50_000);
  await context.close();
});

test("a German limit of “1.000” is refused, and not read as 1", async () => {
  const context = await launchProfile(cluster, "german", { locale: "de-DE" });
  const page = await openPage(context, cluster.urls.volunteer);
  await page.locator("#dailyGb").fill("1.000");
  await page.locator("#dailyGb").press("Tab");
  await page.getByText("ohne Tausendertrennzeichen").waitFor();
  await context.close();
});

test("a page outlasts a restore, and warns about the packs that the backup lacks", async (t) => {
  const cluster = await Cluster.start({ routerCount: 1 });
  t.after(() => cluster.stop());
  const operatorFile = `--operator-file=${join(cluster.directory, "operator.toml")}`;
  const runCatalog = (...words) => runProgram(BINARY, ["catalog", ...words, operatorFile]);
  const backup = join(cluster.directory, "catalog.backup");
  await runCatalog("backup", `--output=${backup}`);
  const page = await startVolunteer(await launchProfile(cluster, "only"), cluster.urls.volunteer);
  const others = ["a", "b"].map((name) => cluster.startNativeTab(name));
  await cluster.waitForTabCount(3);
  await cluster.runCommand("upload", "--raw", import.meta.filename);
  await Promise.all(others.map((child) => stopProcess(child)));

  const [{ pid, command }] = cluster.routers;
  const config = command.find((argument) => argument.endsWith(".toml"));
  const [, dataDirectory] = /^data_directory = "(.*)"/m.exec(await readFile(config, "utf8"));
  const getStatus = () =>
    fetch(cluster.urls.volunteer).then(
      ({ status }) => status,
      () => 0,
    );
  process.kill(pid, "SIGKILL");
  await waitUntil("the router has stopped", async () => (await getStatus()) === 0);
  await rm(resolve(dirname(config), dataDirectory), { recursive: true });
  await runCatalog("restore", backup, "--backup-only", `--config-file=${config}`);
  cluster.spawnCommand(...command.slice(1));
  await waitUntil("the router restores its catalog", async () => (await getStatus()) === 503);
  assert.equal((await page.reload()).status(), 503);

  await page.locator("#last-replicas").getByText("may have the only copy").waitFor();
  await page.getByRole("button", { name: "Stop and erase" }).click();
  await page
    .locator("#erase-effect")
    .getByText(/Nobody replaces.*may be lost/)
    .waitFor();
  const dashboard = await openPage(page.context(), cluster.urls.dashboard);
  const alert = dashboard.getByText("Replicas of packs that the catalog lacks");
  await alert.waitFor();
  await runCatalog("collect-unknown");
  await alert.waitFor({ state: "hidden" });
  await page.locator("#last-replicas").waitFor({ state: "hidden" });
});
