// The pages open the browser stores and the films in fixtures, which earlier releases wrote.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { cp, readdir, readFile, rm, writeFile } from "node:fs/promises";
import { createServer } from "node:net";
import { join } from "node:path";
import { after, afterEach, before, describe, test } from "node:test";

import { launchProfile, openPage } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { runProgram, stopProcess } from "./support/fixture.js";
import { openTab, unlockStudio } from "./support/studio.js";
import { getFigure, waitForState } from "./support/volunteer.js";
import { waitUntil } from "./support/wait.js";

async function findFreePort() {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  const { port } = server.address();
  await once(server.close(), "close");
  return port;
}

/** Writes the IndexedDB stores of the file at `path` to the origin of `page`. */
async function importDatabases(page, path) {
  const decodeAndStore = async (text) => {
    const decode = (_, value) =>
      value?.blob_type ? new Blob([new Uint8Array(value.bytes)], { type: value.blob_type }) : value;
    for (const { name, store, entries } of JSON.parse(text, decode)) {
      const opening = indexedDB.open(name);
      opening.onupgradeneeded = () => {
        const objectStore = opening.result.createObjectStore(store);
        entries.forEach(([key, value]) => objectStore.put(value, key));
      };
      await new Promise((resolve) => (opening.onsuccess = resolve));
      opening.result.close();
    }
  };
  await page.evaluate(decodeAndStore, await readFile(path, "utf8"));
}

async function defineTests(version) {
  const fixtureDirectory = join(import.meta.dirname, "../../fixtures", version);
  const expected = JSON.parse(await readFile(join(fixtureDirectory, "expectations.json"), "utf8"));
  const cluster = new Cluster();
  let context, page;

  function getPath(...names) {
    return join(cluster.directory, ...names);
  }

  /** Starts one router from the fixture's backup, and returns the volunteer page's URL. */
  async function startRouter() {
    const address = `127.0.0.1:${await findFreePort()}`;
    const webDirectory = JSON.stringify(join(import.meta.dirname, "../dist"));
    for (const name of ["client.toml", "operator.toml", "router-0.toml"]) {
      const text = await readFile(getPath(name), "utf8");
      const prefix = name === "router-0.toml" ? `web_directory = ${webDirectory}\n` : "";
      await writeFile(getPath(name), prefix + text.replace(/127\.0\.0\.1:\d+/g, address));
    }
    await rm(getPath("routers"), { recursive: true });
    const configOption = `--config-file=${getPath("router-0.toml")}`;
    const backupPath = getPath("catalog.backup");
    const archives = (expected.archives ?? []).filter((archive) => !archive.is_retired);
    const options = ["--backup-only", ...archives.map(({ key }) => `--without-archive=${key}`)];
    await cluster.runCommand("catalog", "restore", backupPath, ...options, configOption);
    cluster.spawnCommand("router", configOption);
    await cluster.runCommand("routers", "wait", "--timeout=2m");
    return `http://${address}/`;
  }

  /** Starts a storefront on the directory `name`, and returns its address. */
  async function startStorefront(name, routerUrl) {
    const address = `127.0.0.1:${await findFreePort()}`;
    const webDirectory = join(import.meta.dirname, "../dist");
    const options = [`--data-dir=${getPath(name)}`, `--listen=${address}`, `--router=${routerUrl}`];
    cluster.spawnCommand("storefront", ...options, `--web-dir=${webDirectory}/storefront`);
    await waitUntil("the storefront answers", () =>
      fetch(`http://${address}/healthz`).catch(() => false),
    );
    return address;
  }

  /** Starts the fixture's storefront and a server of Studio, and returns Studio's URL. */
  async function startStudio(routerAddress) {
    const routerUrl = `ws://${routerAddress}`;
    const address = await startStorefront("storefront", routerUrl);
    const directory = getPath("studio-pages");
    await cp(join(import.meta.dirname, "../dist/studio"), directory, { recursive: true });
    const config = { router_urls: [routerUrl], storefront_url: `http://${address}/` };
    await writeFile(join(directory, "config.json"), JSON.stringify(config));
    const port = await findFreePort();
    const serverOptions = [
      "-m",
      "http.server",
      "--bind=127.0.0.1",
      `--directory=${directory}`,
      port,
    ];
    const server = spawn("python3", serverOptions, { stdio: "ignore" });
    cluster.addCleanup(() => stopProcess(server));
    const url = `http://127.0.0.1:${port}/`;
    await waitUntil("Studio's server answers", () => fetch(url).catch(() => false));
    return url;
  }

  /** Writes the fixture's OPFS files and localStorage items to the origin of `page`. */
  async function importStorage() {
    const storeDirectory = getPath("browser/opfs/blindcast");
    const files = [];
    for (const name of await readdir(storeDirectory)) {
      files.push([name, [...(await readFile(join(storeDirectory, name)))]]);
    }
    const items = JSON.parse(await readFile(getPath("browser/local-storage.json"), "utf8"));
    await page.evaluate(
      async ({ files, items }) => {
        Object.assign(localStorage, items);
        const root = await navigator.storage.getDirectory();
        const directory = await root.getDirectoryHandle("blindcast", { create: true });
        for (const [name, bytes] of files) {
          const handle = await directory.getFileHandle(name, { create: true });
          const writable = await handle.createWritable();
          await writable.write(new Uint8Array(bytes));
          await writable.close();
        }
      },
      { files, items },
    );
  }

  before(async () => {
    const archivePath = join(fixtureDirectory, "data.tar.xz");
    await runProgram("tar", ["-xJf", archivePath, "-C", cluster.directory]);
    const volunteerUrl = await startRouter();
    context = await launchProfile(cluster, "volunteer");
    // This document has the volunteer page's origin and runs no script.
    page = await openPage(context, `${volunteerUrl}config.json`);
    await importStorage();
    if (existsSync(getPath("browser/indexed-db.json"))) {
      await importDatabases(page, getPath("browser/indexed-db.json"));
    }
    await page.goto(volunteerUrl);
    await waitForState(page, "Volunteering");
  });

  afterEach(() => assert.deepEqual(context.pageErrors, []));
  after(() => cluster.stop());

  test("resumes with the stored consent, identity and limits", async () => {
    assert.equal(await page.locator("#tab-id").textContent(), expected.browser.tab_id);
    for (const [label, value] of Object.entries(expected.browser.limits)) {
      assert.equal(await page.getByLabel(label).inputValue(), String(value), label);
    }
  });

  test("serves the stored packs as their only holder", async () => {
    for (const title of expected.titles) {
      await cluster.waitForHolder(title.title_id, expected.browser.tab_id);
    }
    await waitUntil(
      `the page shows ${expected.browser.pack_count} packs`,
      async () => (await getFigure(page, "pack-count")) === expected.browser.pack_count,
    );
    const { link } = expected.links.find(({ name }) => name === "raw file");
    await cluster.runCommand("download", link, "--output", getPath("download.bin"));
    assert.deepEqual(await readFile(getPath("download.bin")), await readFile(getPath("raw.bin")));
  });

  test("the player shows thumbnails of a stored film, except in a locked chapter", async () => {
    const address = await startStorefront("new-storefront", `ws://${new URL(page.url()).host}`);
    const [, fragment] = expected.links.find(({ name }) => name === "one chapter").link.split("#");
    const player = await openPage(context, `http://${address}/player/#${fragment}`);
    await player.getByRole("button", { name: "Start watching" }).waitFor();
    const slider = player.getByRole("slider", { name: "Position" });
    const { width, height } = await slider.boundingBox();
    const durationS = Number(await slider.getAttribute("max"));
    for (const [timeS, state] of [
      [5, "visible"],
      [1, "hidden"],
    ]) {
      await slider.hover({ position: { x: (width * timeS) / durationS, y: height / 2 } });
      await player.locator("#thumbnail").waitFor({ state });
    }
    await player.close();
  });

  if (expected.studio) {
    test("Studio unlocks its stored key and shows its draft", async () => {
      const studioUrl = await startStudio(new URL(page.url()).host);
      const studio = await openPage(context, `${studioUrl}config.json`);
      await importDatabases(studio, getPath("studio/indexed-db.json"));
      await studio.goto(studioUrl);
      await unlockStudio(studio, expected.passphrase);
      await studio.getByRole("heading", { name: expected.studio.name, level: 3 }).click();
      await openTab(studio, "Storefront");
      for (const [label, value] of Object.entries(expected.studio.draft)) {
        assert.equal(await studio.getByLabel(label, { exact: true }).inputValue(), value, label);
      }
      await studio.locator(".poster img").evaluate((image) => image.decode());
    });
  }
}

for (const version of ["v1", "v2", "v3", "v4"]) {
  describe(version, () => defineTests(version));
}
