// Many seeks in one page and many repairs in one hidden tab. `npm run benchmark:endurance` runs
// the long version.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";

import { launchProfile } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import {
  getText,
  giveConsent,
  hidePage,
  launchDefaultBrowser,
  openDefaultPage,
} from "./support/default-browser.js";
import { stopProcess } from "./support/fixture.js";
import { generateFilm } from "./support/film.js";
import { seekTo, startWatching } from "./support/player.js";
import { getPercentile, measureUsage, summarizeLatencies } from "./support/usage.js";

const SEEK_COUNT = Number(process.env.SEEK_COUNT ?? 100);
const REPAIR_COUNT = Number(process.env.REPAIR_COUNT ?? 80);

/** Titles per round of repairs. Each adds a data pack and its parity packs. */
const TITLE_COUNT = 8;
const TITLE_LENGTH = 1_000_000;

/** Garbage collection makes memory oscillate, so medians of quarters of the run are compared. */
function assertFlatMemory(t, samplesMib) {
  const quarterLength = samplesMib.length / 4;
  const medians = [0, 1, 2, 3].map((index) =>
    getPercentile(samplesMib.slice(index * quarterLength, (index + 1) * quarterLength), 0.5),
  );
  t.diagnostic(`page memory by quarter: ${medians.join(", ")} MiB`);
  assert.ok(medians[3] < 1.5 * medians[1], `memory grew: ${medians.join(", ")} MiB`);
}

/** Counts constructed peer connections in `window.connectionCount`, and keeps none alive. */
function countConnections() {
  window.connectionCount = 0;
  window.RTCPeerConnection = new Proxy(RTCPeerConnection, {
    construct(type, constructorArguments) {
      const connection = new type(...constructorArguments);
      window.connectionCount++;
      return connection;
    },
  });
}

test(`${SEEK_COUNT} consecutive seeks in one page`, async (t) => {
  const cluster = await Cluster.start({ tabCount: 48, extraArguments: ["--tab-quota-mib", 8] });
  t.after(() => cluster.stop());
  const durationS = 600;
  const path = await generateFilm(cluster.directory, { chapterDurationS: durationS / 3 });
  const { link } = await cluster.runCommand("upload", path);
  const context = await launchProfile(cluster, "viewer");
  await context.addInitScript(countConnections);
  const page = await startWatching(context, cluster.getPlayerUrl(link));
  const [seeks, samplesMib] = [[], []];
  for (let index = 1; index <= SEEK_COUNT; index++) {
    // Multiples of the golden ratio spread evenly, and each is far from the previous one.
    seeks.push(
      await seekTo(page, Math.floor(((index * 0.618034) % 1) * (durationS - 5) * 10) / 10),
    );
    samplesMib.push(measureUsage(cluster, "viewer").pageMib);
  }
  const fetched = seeks.filter((seek) => seek.verifiedMs !== undefined);
  assert.ok(fetched.length > 0.8 * SEEK_COUNT, `only ${fetched.length} seeks missed the buffer`);
  for (const name of ["verifiedMs", "firstFrameMs"]) {
    t.diagnostic(
      `${name}: ${JSON.stringify(summarizeLatencies(fetched.map((seek) => seek[name])))}`,
    );
  }
  t.diagnostic(`peer connections: ${await page.evaluate(() => window.connectionCount)}`);
  assert.deepEqual(context.pageErrors, []);
  assertFlatMemory(t, samplesMib);
});

test(`${REPAIR_COUNT} repairs in one hidden tab`, async (t) => {
  const cluster = await Cluster.start({ routerCount: 1 });
  t.after(() => cluster.stop());
  const browser = await launchDefaultBrowser(cluster, "volunteer");
  const page = await openDefaultPage(browser, cluster.urls.volunteer, countConnections);
  const tabId = await giveConsent(page);
  await hidePage(page);
  const togglePause = () => page.evaluate(() => document.querySelector("#pause").click());

  const uploadTitle = async (_, index) => {
    const path = join(cluster.directory, `${index}.bin`);
    await writeFile(path, randomBytes(TITLE_LENGTH));
    return cluster.runCommand("upload", "--raw", path);
  };
  const nativeTabs = ["a", "b"].map((name) => cluster.startNativeTab(`native-${name}`));
  const samplesMib = [];
  let repairCount = 0;
  for (let round = 0; repairCount < REPAIR_COUNT; round++) {
    // Three native tabs get the titles. When one of them departs, only the browser can replace it.
    await togglePause();
    await cluster.waitForTabCount(2);
    nativeTabs.push(cluster.startNativeTab(`native-${round}`));
    await cluster.waitForTabCount(3);
    const titles = await Promise.all(Array.from({ length: TITLE_COUNT }, uploadTitle));
    await togglePause();
    await cluster.waitForTabCount(4);
    await stopProcess(nativeTabs.shift(), "SIGKILL");
    for (const { title_id: titleId, link } of titles) {
      repairCount += (await cluster.waitForHolder(titleId, tabId)).length;
      // Each download is a new peer, and therefore a new connection.
      await cluster.runCommand("download", link, "--output", join(cluster.directory, "output.bin"));
      await cluster.runCommand("delete", titleId);
      samplesMib.push(measureUsage(cluster, "volunteer").pageMib);
    }
  }
  t.diagnostic(`repairs: ${repairCount}`);
  t.diagnostic(`peer connections: ${await page.evaluate(() => window.connectionCount)}`);
  assert.equal(await page.evaluate(() => document.visibilityState), "hidden");
  assert.equal(await getText(page, "error"), "");
  assert.deepEqual(page.errors, []);
  assertFlatMemory(t, samplesMib);
});
