// The volunteer page in a private window, and when its router restarts or is upgraded.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { launchProfile, openPage } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { routeToNewerRouter } from "./support/newer-router.js";
import {
  getText,
  giveConsent,
  launchDefaultBrowser,
  openDefaultPage,
} from "./support/default-browser.js";
import { waitForState } from "./support/volunteer.js";

let cluster;

before(async () => (cluster = await Cluster.start({ routerCount: 1 })));
after(() => cluster?.stop());

test("a private window, whose storage is in memory, stores little", async () => {
  const browser = await launchDefaultBrowser(cluster, "private");
  const page = await openDefaultPage(await browser.createBrowserContext(), cluster.urls.volunteer);
  await giveConsent(page);
  assert.equal(await getText(page, "quota-bytes"), "250 MB");
  await browser.close();
});

test("the page retries each file that its router does not deliver", async () => {
  const context = await launchProfile(cluster, "retry");
  for (const name of ["config.json", "worker.js"]) {
    await context.route(`**/${name}`, (route) => route.abort(), { times: 1 });
  }
  const page = await openPage(context, cluster.urls.volunteer);
  await page.getByRole("button", { name: "Start volunteering" }).click();
  await waitForState(page, "Volunteering");
  assert.equal(await page.locator("#error").textContent(), "");
  await context.close();
});

test("the page reloads itself when the routers have a later wire version", async (t) => {
  const context = await launchProfile(cluster, "upgrade");
  await routeToNewerRouter(t, context);
  const page = await openPage(context, cluster.urls.volunteer);
  const reload = page.waitForEvent("load");
  await page.getByRole("button", { name: "Start volunteering" }).click();
  await reload;
  await waitForState(page, "Volunteering");
});
