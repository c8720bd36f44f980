// The player in another site's frame, which gets no cookies. Firefox is set to block them too.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { auditPage } from "./support/audit.js";
import { launchProfile, openPage } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { launchDefaultBrowser } from "./support/default-browser.js";
import { generateFilm } from "./support/film.js";
import { waitForPlayback } from "./support/player.js";
import { openCheckout, startPaymentProvider, startServer } from "./support/storefront.js";
import { waitUntil } from "./support/wait.js";

const NAME = `"><b>Film`;

let cluster, provider, siteUrl, otherSiteUrl;
const titleIds = {};

function fetchOembed(titleId, parameters = {}) {
  const query = new URLSearchParams({
    url: `${cluster.urls.storefront}?title=${titleId}`,
    ...parameters,
  });
  return fetch(`${cluster.urls.storefront}api/oembed?${query}`);
}

/** Serves the snippet of the title that the path names, and records the messages that the page gets. */
async function serveSite(request, response) {
  const titleId = titleIds[request.url.slice(1)];
  const { html = "" } = titleId ? await (await fetchOembed(titleId)).json() : {};
  const script = "window.messages = []; onmessage = ({ data }) => messages.push(data)";
  response.setHeader("Content-Type", "text/html");
  response.end(
    `<!doctype html><html lang="en"><title>Site</title><script>${script}</script>${html}`,
  );
}

before(async () => {
  cluster = await Cluster.start({ routerCount: 1, tabCount: 3 });
  // The storefront is on localhost, which is another site than 127.0.0.1.
  siteUrl = await startServer(cluster, serveSite);
  otherSiteUrl = await startServer(cluster, serveSite);
  for (const [name, ...options] of [
    ["free", "--offer=film=free", `--embed-sites=${siteUrl}`],
    ["paid", "--offer=film=3", `--embed-sites=${siteUrl}`],
    ["private", "--offer=film=free"],
  ]) {
    const film = {
      name,
      chapterDurationS: 6,
      source: "testsrc2=size=320x180:rate=25",
      videoKbitS: 100,
    };
    const { title_id: titleId } = await cluster.runCommand(
      "upload",
      await generateFilm(cluster.directory, film),
    );
    await cluster.runCommand("publish", titleId, `--name=${NAME}`, ...options);
    titleIds[name] = titleId;
  }
  provider = await startPaymentProvider(cluster);
});

after(() => cluster?.stop());

function waitForFrame(page) {
  return waitUntil("the frame has loaded", () =>
    page.frames().find((frame) => frame.url().includes("&embed")),
  );
}

test("oEmbed is announced and answered only for a title that may be embedded", async () => {
  const fetchPage = async (name) =>
    (await fetch(`${cluster.urls.storefront}?title=${titleIds[name]}`)).text();
  const [, href] = /type="application\/json\+oembed" href="([^"]+)"/.exec(await fetchPage("free"));
  const reply = await (await fetch(`${href}&maxheight=180`)).json();
  assert.deepEqual([reply.type, reply.title, reply.width, reply.height], ["video", NAME, 320, 180]);
  assert.ok(!reply.html.includes("<b>"));
  assert.ok(!(await fetchPage("private")).includes("oembed"));
  assert.equal((await fetchOembed(titleIds.private)).status, 404);
  assert.equal((await fetchOembed(titleIds.free, { format: "xml" })).status, 501);
  await assert.rejects(
    cluster.runCommand("publish", titleIds.free, "--embed-sites=example.org"),
    /invalid site/,
  );
});

test("only the title's own player can be framed, and only by the allowed site", async () => {
  for (const [path, expected] of [
    [`player/?title=${titleIds.free}&embed`, siteUrl.slice(0, -1)],
    [`player/?title=${titleIds.free}`, "'none'"],
    [`player/?title=${titleIds.private}&embed`, "'none'"],
    [`player/?title=${titleIds.private}&title=${titleIds.free}&embed`, "'none'"],
    [`?title=${titleIds.free}&embed`, "'none'"],
  ]) {
    const { headers } = await fetch(cluster.urls.storefront + path);
    assert.equal(
      headers.get("content-security-policy").split("frame-ancestors ")[1],
      expected,
      path,
    );
  }
  const context = await launchProfile(cluster, "other-site");
  await openPage(context, `${otherSiteUrl}free`);
  await waitUntil("the frame is refused", () =>
    context.pageErrors.some((text) => /frame-ancestors/.test(text)),
  );
  await context.close();
});

for (const engine of ["chromium", "firefox"]) {
  test(`a free film plays with one click in ${engine}`, async () => {
    const preferences = { "network.cookie.cookieBehavior": 1 };
    const browser = await launchDefaultBrowser(cluster, engine, engine, undefined, preferences);
    const page = await browser.newPage();
    await page.goto(`${siteUrl}free`);
    const frame = await waitForFrame(page);
    await frame.waitForSelector("#overlay-action", { visible: true });
    await frame.click("#overlay-action");
    await waitForPlayback(frame);
    await browser.close();
  });
}

test("a paid film is rented in the storefront's own window, and the site learns nothing", async () => {
  const context = await launchProfile(cluster, "paid");
  const page = await openPage(context, `${siteUrl}paid`);
  const frame = await waitForFrame(page);
  await frame.getByRole("button", { name: "Settings" }).click();
  await frame.getByLabel("Relay only").check();
  await page.keyboard.press("Escape");
  const [popup] = await Promise.all([
    context.waitForEvent("page"),
    frame.getByRole("button", { name: "See offers" }).click(),
  ]);
  assert.equal(await frame.locator("dialog[open], a[href*=checkout]").count(), 0);
  await popup.getByRole("button", { name: "Rent Whole film" }).click();
  await (await openCheckout(popup)).close();
  await provider.sendEvent("payment.succeeded", provider.orders[0]);
  await Promise.all([
    popup.waitForEvent("close"),
    popup.getByRole("link", { name: "Watch now" }).click(),
  ]);
  await frame.getByRole("button", { name: "Start watching" }).click();
  await waitForPlayback(frame);
  await auditPage(page, "embedded");

  // The site opens the same window itself, and a viewer with a rental clicks in it.
  const [ownPopup] = await Promise.all([
    context.waitForEvent("page"),
    page.evaluate(
      (url) => void open(url),
      `${cluster.urls.storefront}?title=${titleIds.paid}&embed`,
    ),
  ]);
  await ownPopup.getByRole("link", { name: "Watch now" }).click();
  await ownPopup.waitForURL(/player/);
  assert.deepEqual(await page.evaluate(() => window.messages), []);
  await context.close();
});

test("“Watch now” in the tab to which a payment returns unlocks the frame", async () => {
  const context = await launchProfile(cluster, "returning");
  const frame = await waitForFrame(await openPage(context, `${siteUrl}paid`));
  const [popup] = await Promise.all([
    context.waitForEvent("page"),
    frame.getByRole("button", { name: "See offers" }).click(),
  ]);
  await popup.getByRole("button", { name: "Rent Whole film" }).click();
  const tab = await openCheckout(popup);
  await provider.sendEvent("payment.succeeded", provider.orders.at(-1));
  await tab.goto(`${cluster.urls.storefront}?title=${titleIds.paid}`);
  await tab.getByRole("link", { name: "Watch now" }).click();
  await frame.getByRole("button", { name: "Start watching" }).waitFor();
  await context.close();
});

test("a site that navigates to a checkout reaches the title's page, and creates no order", async () => {
  const context = await launchProfile(cluster, "checkout");
  const titleUrl = `${cluster.urls.storefront}?title=${titleIds.paid}`;
  const page = await openPage(context, titleUrl);
  await page.getByRole("button", { name: "Rent Whole film" }).waitFor();
  await page.goto(siteUrl);
  await page.evaluate(
    (url) => location.assign(url),
    `${cluster.urls.storefront}api/offers/${titleIds.paid}:film/checkout`,
  );
  await page.waitForURL((url) => url.href !== siteUrl);
  assert.equal(page.url(), titleUrl);
  const fetchRentals = async (id) => (await fetch(`/api/titles/${id}/rentals`)).json();
  assert.deepEqual((await page.evaluate(fetchRentals, titleIds.paid)).pending_offers, []);
  await context.close();
});

test("a message leaves the controls inside a small frame", async () => {
  const context = await launchProfile(cluster, "small", { locale: "fr" });
  const page = await openPage(context, `${siteUrl}paid`);
  await page.$eval("iframe", (frame) => Object.assign(frame, { width: 320, height: 180 }));
  const frame = await waitForFrame(page);
  await frame.locator("#overlay-action").waitFor();
  await auditPage(page, "embedded-small");
  for (const selector of ["#overlay-action", "#settings-button"]) {
    const bottom = await frame.$eval(selector, (button) => button.getBoundingClientRect().bottom);
    assert.ok(bottom <= 180, `${selector} ends at ${bottom} px`);
  }
  await context.close();
});
