// A TV that a phone connects, and that has only arrow keys, Enter and Back.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { auditPage } from "./support/audit.js";
import { launchProfile, openPage } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { getText, launchDefaultBrowser, openDefaultPage } from "./support/default-browser.js";
import { generateFilm, generateSubtitles } from "./support/film.js";
import { getTime, waitForPlayback } from "./support/player.js";
import { startPaymentProvider } from "./support/storefront.js";
import { waitUntil } from "./support/wait.js";

const PHONE = { viewport: { width: 360, height: 640 }, hasTouch: true, isMobile: true };

let cluster, provider, paidId;

before(async () => {
  cluster = await Cluster.start({ routerCount: 1, tabCount: 3 });
  const subtitles = [
    ...(await generateSubtitles(cluster.directory, "de", "Hallo")),
    ...(await generateSubtitles(cluster.directory, "fr", "Bonjour")),
  ];
  for (const [name, price] of [
    ["Paid", "3"],
    ["Free", "free"],
  ]) {
    const options = {
      name,
      chapterDurationS: 20,
      source: "testsrc2=size=320x180:rate=25",
      videoKbitS: 100,
    };
    const film = await cluster.runCommand(
      "upload",
      await generateFilm(cluster.directory, options),
      ...subtitles,
    );
    const offers = [`--offer=film=${price}`, "--offer=subtitle:de=1", "--offer=subtitle:fr=free"];
    await cluster.runCommand("publish", film.title_id, ...offers);
    paidId ??= film.title_id;
  }
  provider = await startPaymentProvider(cluster);
});

after(() => cluster?.stop());

/** A script fails while its page navigates. */
function waitForPage(page, description, check, ...values) {
  return waitUntil(description, () => page.evaluate(check, ...values).catch(() => false));
}

function waitForFocus(page, text) {
  const hasFocus = (text) => {
    const { id, ariaLabel, textContent } = document.activeElement;
    return (
      id === text ||
      (id !== "player" &&
        document.activeElement !== document.body &&
        (ariaLabel ?? textContent).endsWith(text))
    );
  };
  return waitForPage(page, `${text} has the focus`, hasFocus, text);
}

/** Each step is a key, and what has the focus afterward. */
async function pressKeys(page, ...steps) {
  for (const [key, expected] of steps) {
    await page.keyboard.press(key);
    await waitForFocus(page, expected);
  }
}

function sendRequest(token, method, path, body) {
  return fetch(`${cluster.urls.storefront}api/${path}`, {
    method,
    headers: { "X-Blindcast-Viewer": token, "Content-Type": "application/json" },
    body: JSON.stringify(body),
    redirect: "manual",
  });
}

async function fetchJson(...request) {
  return (await sendRequest(...request)).json();
}

const isShown = (id) => document.getElementById(id).checkVisibility();

for (const engine of ["chromium", "firefox"]) {
  test(`a TV in ${engine} is connected, plays, rents through the phone and is disconnected`, async () => {
    const browser = await launchDefaultBrowser(cluster, engine, engine);
    const tv = await openDefaultPage(browser, `${cluster.urls.storefront}tv`);
    await tv.setViewport({ width: 1280, height: 720 });
    await waitForPage(tv, "the code is shown", isShown, "pairing");
    await auditPage(tv, `${engine}-tv-code`);
    const code = await getText(tv, "code");
    const context = await launchProfile(cluster, `phone-${engine}`, PHONE);
    const phone = await openPage(
      context,
      `${cluster.urls.storefront}?tv=${code.replaceAll("-", "")}`,
    );
    await phone.getByRole("button", { name: "Connect" }).tap();
    await phone.getByText(`TV ${code}, connected on`).waitFor();
    await auditPage(phone, `${engine}-tv-phone`);

    await waitForFocus(tv, "Free");
    await auditPage(tv, `${engine}-tv-catalog`);
    await pressKeys(tv, ["ArrowRight", "Paid"], ["Enter", "See offers"]);
    await tv.keyboard.press("Enter");
    await waitForPage(tv, "the rental's QR code is shown", isShown, "rental");
    const { codes } = await cluster.runCommand("voucher", paidId);
    const store = await openPage(context, `${cluster.urls.storefront}?title=${paidId}`);
    await store.getByRole("button", { name: "Rent Whole film" }).tap();
    await store.getByPlaceholder("Voucher code").fill(codes[0]);
    await store.keyboard.press("Enter");

    await waitForFocus(tv, "Start watching");
    await pressKeys(tv, ["Enter", "player"]);
    await waitForPlayback(tv);
    await pressKeys(tv, ["Enter", "player"], ["ArrowRight", "player"]);
    await waitUntil("the film has skipped", async () => (await getTime(tv)) > 5);
    assert.ok(await tv.$eval("video", (video) => video.paused));
    await pressKeys(
      tv,
      ["ArrowDown", "play"],
      ["ArrowRight", "settings-button"],
      ["Enter", "settings-button"],
      ["ArrowUp", "subtitles"],
      // The first track is locked.
      ["ArrowRight", "subtitles"],
      ["ArrowRight", "subtitles"],
      ["ArrowDown", "audio"],
    );
    assert.equal(await tv.$eval("#subtitles", (menu) => menu.value), "subtitle:fr");
    await auditPage(tv, `${engine}-tv-settings`);
    await pressKeys(tv, ["Escape", "settings-button"], ["Escape", "player"]);
    await tv.keyboard.press("Backspace");
    await waitForPage(tv, "the films are shown", isShown, "catalog");

    await phone.getByRole("button", { name: "Disconnect" }).tap();
    await phone.getByText(`TV ${code}`).waitFor({ state: "detached" });
    await tv.goto(`${cluster.urls.storefront}player/?title=${paidId}&tv`);
    await waitForFocus(tv, "See offers");
    await tv.keyboard.press("Enter");
    await waitForPage(tv, "a new code is shown", isShown, "pairing");
    assert.notEqual(await getText(tv, "code"), code);
    assert.deepEqual([tv.errors, context.pageErrors], [[], []]);
    await Promise.all([browser.close(), context.close()]);
  });
}

test("a TV's token can neither pay, cancel a payment nor pass on the rentals", async () => {
  const [viewerToken, otherToken] = ["1", "2"].map((digit) => digit.repeat(32));
  const { code, token } = await fetchJson("", "POST", "tv");
  await sendRequest(viewerToken, "POST", "tvs", { code });
  const checkoutPath = `offers/${paidId}:film/checkout`;
  assert.equal((await sendRequest(token, "GET", checkoutPath)).status, 403);

  await fetch((await sendRequest(viewerToken, "GET", checkoutPath)).headers.get("location"));
  assert.equal((await sendRequest(token, "DELETE", checkoutPath)).status, 403);
  await provider.sendEvent("payment.succeeded", provider.orders.at(-1));
  const { link, ticket } = await fetchJson(token, "GET", `titles/${paidId}/access`);
  assert.notEqual(link, null);

  const recovery = await fetchJson(token, "GET", "recovery");
  assert.notEqual(recovery.code, viewerToken);
  assert.equal((await sendRequest(otherToken, "POST", "recovery", recovery)).status, 403);
  assert.equal((await sendRequest(token, "GET", "tvs")).status, 403);
  await sendRequest(viewerToken, "DELETE", `tvs/${code}`);
  const query = new URLSearchParams({ ticket });
  assert.equal((await fetchJson(token, "GET", `titles/${paidId}/access?${query}`)).link, null);
});

test("a TV opens a film that the phone has rented before the TV asked for its offers", async () => {
  const viewerToken = "3".repeat(32);
  const context = await launchProfile(cluster, "early-rental");
  const tv = await openPage(context, `${cluster.urls.storefront}tv`);
  await tv.locator("#pairing").waitFor();
  await sendRequest(viewerToken, "POST", "tvs", { code: await getText(tv, "code") });
  await tv.getByRole("link", { name: "Paid" }).press("Enter");
  await waitForFocus(tv, "See offers");
  const { codes } = await cluster.runCommand("voucher", paidId);
  await sendRequest(viewerToken, "POST", `offers/${paidId}:film/claim`, { voucher: codes[0] });
  await tv.keyboard.press("Enter");
  await waitForFocus(tv, "Start watching");
  await context.close();
});
