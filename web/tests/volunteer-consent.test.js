// The volunteer's consent: who can give it, when it is stored, and what a crash leaves of it.

import assert from "node:assert/strict";
import { once } from "node:events";
import { cp, rm } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { launchProfile, openPage } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import {
  getText,
  giveConsent,
  launchDefaultBrowser,
  openDefaultPage,
  waitForFrameResize,
} from "./support/default-browser.js";
import { startServer } from "./support/storefront.js";
import { startVolunteer, waitForState } from "./support/volunteer.js";
import { waitUntil } from "./support/wait.js";

let cluster;

before(async () => (cluster = await Cluster.start({ routerCount: 1 })));
after(() => cluster?.stop());

/** Returns the state's label, or "Consent" for the consent form. */
function readState(page) {
  return page.evaluate(() => {
    const [consent, state] = document.querySelectorAll("#consent, #state");
    return consent.checkVisibility() ? "Consent" : state.textContent;
  });
}

function waitForStates(page, ...labels) {
  return waitUntil(`the page shows ${labels.join(" or ")}`, async () => {
    const state = await readState(page);
    return labels.includes(state) && state;
  });
}

test("a killed browser keeps a start, a pause and an erasure", async () => {
  const directory = join(cluster.directory, "profile-killed/Default/Local Storage");
  const backup = join(cluster.directory, "local-storage");
  const openVolunteer = async () => {
    const browser = await launchDefaultBrowser(cluster, "killed");
    const page = await openDefaultPage(browser, cluster.urls.volunteer);
    return { browser, page, state: await waitForStates(page, "Consent", "Volunteering", "Paused") };
  };
  await (await openVolunteer()).browser.close();
  for (const [buttons, expected] of [
    [["#start"], "Volunteering"],
    [["#pause"], "Paused"],
    [["#erase", "#erase-confirm"], "Consent"],
  ]) {
    await rm(backup, { recursive: true, force: true });
    await cp(directory, backup, { recursive: true });
    const { browser, page } = await openVolunteer();
    for (const button of buttons) {
      await page.locator(button).click();
    }
    await waitForStates(page, expected);
    await page.waitForSelector(expected === "Consent" ? "#erased" : "#state", { visible: true });
    process.kill(-browser.process().pid, "SIGKILL");
    await once(browser.process(), "exit");
    // The browser may or may not have written local storage. This selects the worse case.
    await rm(directory, { recursive: true, maxRetries: 10 });
    await cp(backup, directory, { recursive: true });
    const reopened = await openVolunteer();
    assert.equal(reopened.state, expected);
    await reopened.browser.close();
  }
});

test("limits are stored only with the consent", async () => {
  const context = await launchProfile(cluster, "limits");
  const page = await openPage(context, cluster.urls.volunteer);
  await waitForStates(page, "Consent");
  await page.getByLabel("Disk (GB)").fill("2");
  await page.getByLabel("Disk (GB)").blur();
  const listStorage = () =>
    navigator.locks.request("blindcast.volunteer.v1", async () => [
      ...Object.keys(localStorage),
      ...(await indexedDB.databases()),
    ]);
  assert.deepEqual(await page.evaluate(listStorage), []);
  await page.getByRole("button", { name: "Start volunteering" }).click();
  await page.locator("#quota-bytes").getByText("2.0 GB").waitFor();
  await context.close();
});

test("a damaged settings value is replaced by its durable copy", async () => {
  const context = await launchProfile(cluster, "damaged-settings");
  const page = await startVolunteer(context, cluster.urls.volunteer, { "Disk (GB)": 2 });
  for (const text of ['{"mode":"runn', '{"mode":"running","diskGb":"x","savedAtMs":9e15}']) {
    await page.evaluate((text) => localStorage.setItem("blindcast.volunteer.v1", text), text);
    await page.reload();
    await page.locator("#quota-bytes").getByText("2.0 GB").waitFor();
  }
  await context.close();
});

/** An initialization script that delays the page's reading of its settings, as a busy disk does. */
function delaySettings() {
  navigator.locks?.request(
    "blindcast.volunteer.v1",
    () => new Promise((resolve) => setTimeout(resolve, 3000)),
  );
}

test("a page that starts slowly keeps the first limit that is entered", async () => {
  const context = await launchProfile(cluster, "slow-limits");
  await context.addInitScript(delaySettings);
  const page = await startVolunteer(context, cluster.urls.volunteer, { "Disk (GB)": 2 });
  assert.equal(await page.locator("#quota-bytes").textContent(), "2.0 GB");
  await context.close();
});

test("a page that starts slowly takes the first click on its consent button", async () => {
  const browser = await launchDefaultBrowser(cluster, "slow-consent");
  await giveConsent(await openDefaultPage(browser, cluster.urls.volunteer, delaySettings));
  await browser.close();
});

test("a store that outlived its consent can be erased", async () => {
  const context = await launchProfile(cluster, "remaining");
  const page = await openPage(context, cluster.urls.volunteer);
  await page.evaluate(async () => {
    await (
      await navigator.storage.getDirectory()
    ).getDirectoryHandle("blindcast", { create: true });
  });
  await page.reload();
  await page.getByRole("button", { name: "Erase them" }).click();
  await page.getByRole("button", { name: "Keep the packs" }).waitFor();
  await page.getByRole("button", { name: "Erase", exact: true }).click();
  await page.getByText("Everything that this page stored is erased.").waitFor();
  await context.close();
});

test("a click in a frame is no consent until a top-level window confirms it", async () => {
  const url = await startServer(cluster, (_, response) =>
    response.end(`<!doctype html><body><script src="${cluster.urls.volunteer}embed.js"></script>`),
  );
  const context = await launchProfile(cluster, "embedded");
  const site = await openPage(context, url);
  await site.addStyleTag({ content: "iframe { opacity: 0 }" });
  const frame = site.frameLocator("iframe");
  await waitForFrameResize(site.frames()[1]);
  const opening = context.waitForEvent("page");
  await frame.getByRole("button", { name: "Start volunteering" }).click();
  const popup = await opening;
  await popup.getByText("What it costs you").waitFor();
  await popup.getByText(`${new URL(url).host} asks you to volunteer`).waitFor();
  assert.deepEqual(site.workers(), []);
  assert.equal(await site.frames()[1].evaluate(() => localStorage.length), 0);
  await popup.getByLabel("Disk (GB)").fill("3");
  await popup
    .getByRole("button", { name: "Start volunteering" })
    .dispatchEvent("click")
    .catch(
      // The frame closes the window.
      (error) => assert.match(error.message, /closed/),
    );
  await frame.locator("#quota-bytes").getByText("3.0 GB").waitFor();
  await context.close();
});

for (const product of ["chromium", "firefox"]) {
  test(`under an opener policy, only the window's code gives a frame the consent in ${product}`, async () => {
    const url = await startServer(cluster, (_, response) =>
      response
        .setHeader("Content-Type", "text/html")
        .setHeader("Cross-Origin-Opener-Policy", "same-origin")
        .end(`<!doctype html><body><script src="${cluster.urls.volunteer}embed.js"></script>`),
    );
    const browser = await launchDefaultBrowser(cluster, `no-opener-${product}`, product);
    // Another host name makes it another site, whose frames have partitioned storage.
    const site = await openDefaultPage(browser, url.replace("127.0.0.1", "localhost"));
    await site.setViewport({ width: 800, height: 1400 });
    const findFrame = () =>
      waitUntil("the frame exists", () =>
        site.frames().find((frame) => frame.url().startsWith(cluster.urls.volunteer)),
      );
    const frame = await findFrame();
    await waitForFrameResize(frame);
    await frame.locator("#dailyGb").fill("3");
    await frame.locator("#start").click();
    const popup = await waitUntil("the consent window is open", async () =>
      (await browser.pages()).find((page) => page.url().includes("consent")),
    );
    await popup.waitForSelector("#start", { visible: true });
    assert.doesNotMatch(await popup.$eval("body", (body) => body.textContent), /\d{6}/);
    await popup.$eval("#start", (button) => button.click());
    const code = await getText(popup, "consent-code");
    assert.match(code, /^\d{6}$/);
    await popup.close();

    const submitCode = (text) =>
      frame.$eval(
        "#entered-code",
        (input, value) => Object.assign(input, { value }).form.requestSubmit(),
        text,
      );
    await frame.waitForSelector("#entered-code", { visible: true });
    await submitCode(code.replace(/^./, (digit) => (Number(digit) + 1) % 10));
    assert.match(await getText(frame, "code-error"), /not the code/);
    assert.equal(await frame.evaluate(() => localStorage.length), 0);
    // The window advises changing the limits in the frame. An invalid limit does not spend the code.
    const setLimit = (id, text) =>
      frame.$eval(`#${id}`, (input, value) => void (input.value = value), text);
    await setLimit("diskGb", "0");
    await submitCode(code);
    await setLimit("diskGb", "1");
    await setLimit("uploadMbitS", "2");
    await submitCode(code);
    await waitForStates(frame, "Volunteering");
    await site.goto(site.url());
    const reloaded = await findFrame();
    await waitForStates(reloaded, "Volunteering");
    assert.equal(await getText(reloaded, "quota-bytes"), "1.0 GB");
    assert.deepEqual(
      await reloaded.$$eval("#limits input", (inputs) => inputs.map(({ value }) => value)),
      ["1", "3", "2", ""],
    );
    await browser.close();
  });
}

test("the erase dialog promises a replacement only on a router's recent answer", async () => {
  const context = await launchProfile(cluster, "erase");
  const page = await startVolunteer(context, cluster.urls.volunteer);
  await page.getByRole("button", { name: "Stop and erase" }).click();
  await page.getByText("Other volunteers will replace the copies.").waitFor();
  const second = await openPage(context, cluster.urls.volunteer);
  await waitForState(second, "Standing by");
  const warning = /cannot tell.*Part of a film may be lost/;
  assert.match(await second.locator("#erase-effect").textContent(), warning);
  process.kill(cluster.routers[0].pid, "SIGSTOP");
  await page
    .getByText(warning)
    .waitFor()
    .finally(() => process.kill(cluster.routers[0].pid, "SIGCONT"));
  await page.getByText("Other volunteers will replace the copies.").waitFor();
  await context.close();
});
