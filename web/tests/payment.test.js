// A viewer never pays twice, and never pays for what they cannot get.

import assert from "node:assert/strict";
import { mkdir, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";

import { launchProfile, openPage } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { generateFilm, generateSubtitles } from "./support/film.js";
import { getTime, seekTo, selectSetting, waitForPlayback } from "./support/player.js";
import { openCheckout, startPaymentProvider } from "./support/storefront.js";
import { waitUntil } from "./support/wait.js";

let cluster, provider, context, titleId, subtitles;
let profileCount = 0;

async function openTitlePage(options) {
  context = await launchProfile(cluster, ++profileCount, options);
  return openPage(context, `${cluster.urls.storefront}?title=${titleId}`);
}

async function redeemVoucher(page, code) {
  await page.getByPlaceholder("Voucher code").fill(code);
  await page.keyboard.press("Enter");
}

async function createVoucher(scope) {
  return (await cluster.runCommand("voucher", titleId, "--offer", scope)).codes[0];
}

async function assertVoucherUnused(scope, voucher) {
  const url = new URL(`api/offers/${titleId}:${scope}/claim`, cluster.urls.storefront);
  const headers = { "Content-Type": "application/json" };
  const response = await fetch(url, { method: "POST", headers, body: JSON.stringify({ voucher }) });
  assert.equal(response.status, 200);
}

async function payOffer(page, label) {
  await page.getByRole("button", { name: `Rent ${label}` }).click();
  await (await openCheckout(page)).close();
  await provider.sendEvent("payment.succeeded", provider.orders.at(-1));
  await page.getByRole("link", { name: "Watch now" }).waitFor();
}

before(async () => {
  cluster = await Cluster.start({ routerCount: 1, tabCount: 3 });
  provider = await startPaymentProvider(cluster, "--grace=1h");
  subtitles = [
    ...(await generateSubtitles(cluster.directory, "fr", "Bonjour")),
    ...(await generateSubtitles(cluster.directory, "de", "Guten Tag")),
  ];
  const path = await generateFilm(cluster.directory, { chapterTitles: ["Act 1", "Act 2"] });
  titleId = (await cluster.runCommand("upload", path, ...subtitles)).title_id;
  await cluster.runCommand(
    "publish",
    titleId,
    "--offer=film=4",
    "--offer=chapters=1",
    "--offer=subtitle:fr=free",
    "--offer=subtitle:de=none",
  );
});

afterEach(async () => {
  await context.close();
  assert.deepEqual(context.pageErrors, []);
});
after(() => cluster?.stop());

test("the payment page describes the order in the browser's language", async () => {
  const page = await openTitlePage({ locale: "pt-BR" });
  await page.getByRole("button", { name: /Filme completo/ }).click();
  await page.goto(await page.locator("dialog a[href*=checkout]").evaluate((link) => link.href));
  assert.match(provider.orders.pop().description, /\(Filme completo\)$/);
});

test("a late webhook leaves no way to pay twice, and a refund is explained", async () => {
  const page = await openTitlePage();
  await page.getByRole("button", { name: "Rent Whole film" }).click();
  const checkoutUrl = await page.getByRole("link", { name: "Pay" }).evaluate((link) => link.href);
  const tab = await openCheckout(page);
  await page.getByText("Waiting for your payment").waitFor();
  assert.equal(await page.getByRole("link", { name: "Pay" }).count(), 0);
  await tab.goto(checkoutUrl);
  await tab.getByText("you were not charged again").waitFor();
  await tab.close();
  await provider.sendEvent("payment.succeeded", provider.orders[0]);
  await page.getByRole("link", { name: "Watch now" }).waitFor();
  await page.goto(checkoutUrl);
  await page.getByText("Your rental already includes this").waitFor();
  assert.equal(provider.orders.length, 1);
  await provider.sendEvent("payment.refunded", provider.orders[0]);
  await page.reload();
  await page.getByText("your payment was refunded").waitFor();
});

test("a page from the back/forward cache shows the new rental and spends no voucher", async () => {
  const page = await openTitlePage({ ignoreDefaultArgs: ["--disable-back-forward-cache"] });
  const voucher = await createVoucher("chapter:1");
  await page.getByRole("button", { name: "Rent 1. Act 1" }).click();
  await page.getByPlaceholder("Voucher code").fill(voucher);
  await page.waitForLoadState("networkidle");
  // Playwright cannot evaluate scripts in a restored page, so the page reports through storage.
  await page.evaluate(() => {
    const dialog = document.querySelector("dialog[open]");
    addEventListener("pageshow", () => {
      dialog.querySelector("form").requestSubmit();
      dialog.onclose = () => localStorage.setItem("restored", document.body.innerText);
    });
  });
  await page.evaluate((path) => location.assign(path), `/api/offers/${titleId}:film/checkout`);
  await page.getByText("Payment page").waitFor();
  await provider.sendEvent("payment.succeeded", provider.orders.at(-1));
  await page.evaluate(() => history.back());
  const observer = await openPage(context, cluster.urls.storefront);
  const text = await observer.waitForFunction(() => localStorage.getItem("restored"));
  assert.match(await text.jsonValue(), /Watch now/);
  await assertVoucherUnused("chapter:1", voucher);
});

test("an order is never for another price than the dialog shows, and can be abandoned", async () => {
  const page = await openTitlePage();
  const orderCount = provider.orders.length;
  await page.getByRole("button", { name: "Rent Whole film" }).click();
  const checkoutUrl = await page.getByRole("link", { name: "Pay" }).evaluate((link) => link.href);
  await cluster.runCommand("publish", titleId, "--offer=film=9");
  await page.goto(checkoutUrl);
  await page.getByText("This offer has changed").waitFor();
  assert.equal(provider.orders.length, orderCount);
  await page.getByRole("button", { name: "Rent Whole film" }).click();
  await page.getByRole("dialog").getByText("9.00 EUR").waitFor();
  await (await openCheckout(page)).close();
  assert.equal(provider.orders.at(-1).amount, "9.00");
  await page.getByRole("button", { name: "I did not pay" }).click();
  await page.getByRole("link", { name: "Pay" }).waitFor();
});

test("a browser that blocks cookies spends neither a voucher nor money", async () => {
  const directory = join(cluster.directory, `profile-${profileCount + 1}`, "Default");
  await mkdir(directory, { recursive: true });
  const preferences = { profile: { default_content_setting_values: { cookies: 2 } } };
  await writeFile(join(directory, "Preferences"), JSON.stringify(preferences));
  const page = await openTitlePage();
  const [voucher, orderCount] = [await createVoucher("film"), provider.orders.length];
  await page.getByRole("button", { name: "Rent Whole film" }).click();
  await redeemVoucher(page, voucher);
  await page.getByText("Allow cookies").waitFor();
  await (await openCheckout(page)).getByText("Allow cookies").waitFor();
  assert.equal(provider.orders.length, orderCount);
  await assertVoucherUnused("film", voucher);
});

test("the pages show the film's own expiry, and only subtitles that are on offer", async () => {
  const page = await openTitlePage();
  await payOffer(page, "Whole film");
  assert.match(await page.locator("#title-languages").textContent(), /Subtitles: French$/);
  const expiry = await page
    .getByText(/^Start watching by/)
    .first()
    .textContent();
  await cluster.runCommand("publish", titleId, "--rental-period=30d", "--offer=subtitle:de=1");
  await page.reload();
  await page.getByRole("listitem").filter({ hasText: "French" }).getByText("Included").waitFor();
  await page.getByRole("button", { name: "Unlock German" }).click();
  await page.getByLabel("Voucher code for German").fill(await createVoucher("subtitle:de"));
  await page.keyboard.press("Enter");
  await page.getByRole("button", { name: "Unlock German" }).waitFor({ state: "detached" });
  await page.getByRole("link", { name: "All films" }).click();
  assert.equal(
    await page
      .locator("#rented")
      .getByText(/^Start watching by/)
      .first()
      .textContent(),
    expiry,
  );
  await page.locator("#rented").getByText("German subtitles").waitFor();
});

test("the grace period survives a rented subtitle, and a retry during a storefront outage", async () => {
  await cluster.runCommand("publish", titleId, "--rental-period=15s", "--offer=subtitle:de=1");
  context = await launchProfile(cluster, ++profileCount);
  const page = await openPage(context, `${cluster.urls.storefront}player/?title=${titleId}`);
  await page.getByRole("button", { name: "See offers" }).click();
  await page.getByLabel("Voucher code for Whole film").fill(await createVoucher("film"));
  await page.keyboard.press("Enter");
  await page.getByRole("button", { name: "Start watching" }).click();
  await waitForPlayback(page);
  await cluster.runCommand("publish", titleId, "--rental-period=48h");
  await waitUntil("the rental has expired", () =>
    page.evaluate(
      async (path) => (await (await fetch(path)).json()).expired,
      `/api/titles/${titleId}/access`,
    ),
  );
  await selectSetting(page, "Subtitles", "subtitle:de");
  await page.getByLabel("Voucher code for German").fill(await createVoucher("subtitle:de"));
  await page.keyboard.press("Enter");
  await page.waitForFunction(
    () => document.querySelector("video").textTracks[0]?.activeCues?.length,
  );
  await seekTo(page, 70);

  await page.route("**/api/**", (route) => route.abort());
  await page.evaluate(() => {
    // The player recovers from a single media error, so each new stream must fail too.
    const createUrl = (window.createUrl = URL.createObjectURL);
    const invalidFilm = new Blob(["not a film"]);
    URL.createObjectURL = (object) => createUrl(object instanceof Blob ? object : invalidFilm);
    document.querySelector("video").src = createUrl(invalidFilm);
  });
  await page.getByRole("button", { name: "Try again" }).waitFor();
  await page.evaluate(() => void (URL.createObjectURL = window.createUrl));
  await page.getByRole("button", { name: "Try again" }).click();
  await page.locator("#overlay").waitFor({ state: "hidden" });
  await seekTo(page, 2);
});

test("a viewer keeps the chapter that they paid for after a recut", async () => {
  const page = await openTitlePage();
  await payOffer(page, "2. Act 2");
  const film = { chapterTitles: ["Prologue", "Act 1", "Act 2"], chapterDurationS: 4 };
  await cluster.runCommand(
    "upload",
    await generateFilm(cluster.directory, film),
    "--revision-of",
    titleId,
    ...subtitles,
  );
  assert.equal((await cluster.runCommand("publish", titleId, "--offer=film=5")).chapter_count, 2);
  await cluster.runCommand("publish", titleId, "--latest", "--offer=chapters=1");
  await page.reload();
  await page.getByRole("button", { name: "Rent 2. Act 1" }).waitFor();
  await page.getByRole("link", { name: "Watch your version" }).click();
  await page.getByRole("button", { name: "Start watching" }).click();
  await waitForPlayback(page);
  assert.ok((await getTime(page)) > 40);
  assert.match(await page.locator("#chapters [aria-current]").textContent(), /Act 2/);
});

test("a player changes its version only for an offer from its own dialog", async () => {
  const createCut = (chapterDurationS) =>
    generateFilm(cluster.directory, { chapterTitles: ["A", "B", "C"], chapterDurationS });
  const { title_id: id } = await cluster.runCommand("upload", await createCut(10));
  await cluster.runCommand("publish", id, "--offer=chapters=free");
  const page = await openTitlePage();
  const claimChapter = async (number) => {
    const url = `${cluster.urls.storefront}api/offers/${id}:chapter:${number}/claim`;
    assert.ok((await page.request.post(url, { data: {} })).ok());
  };
  const getDuration = async () => (await page.locator("#time").textContent()).split(" / ")[1];
  await page.getByRole("button", { name: "Rent Whole film" }).waitFor();
  await claimChapter(1);
  await cluster.runCommand("upload", await createCut(6), "--revision-of", id);
  await cluster.runCommand("publish", id, "--latest", "--offer=chapters=free");
  // The player shows offers only while the rented chapters equal those on sale.
  await page.route(/\/access/, async (route) => {
    const json = await (await route.fetch()).json();
    json.versions.forEach((version) => (version.is_on_sale = true));
    await route.fulfill({ json });
  });
  await page.goto(`${cluster.urls.storefront}player/?title=${id}`);
  await page.getByRole("button", { name: "Start watching" }).click();
  await waitForPlayback(page);

  await claimChapter(2);
  // Refreshes run one at a time, so the last request follows a complete one after the claim.
  for (let count = 0; count < 3; count++) {
    const response = page.waitForResponse(/\/access/);
    await page.evaluate(() => dispatchEvent(new Event("focus")));
    await response;
  }
  assert.equal(await getDuration(), "0:30");

  await page.locator("#chapters button").last().click();
  await page.getByRole("button", { name: "See offers" }).click();
  await page.getByRole("dialog").getByRole("button", { name: "Unlock" }).click();
  await waitUntil("the new cut is open", async () => (await getDuration()) === "0:18");
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("a payment for a deleted title starts no rental and is due for a refund", async () => {
  const page = await openTitlePage();
  await page.getByRole("button", { name: "Rent Whole film" }).click();
  await openCheckout(page);
  const previous = await cluster.runCommand("rentals", titleId);
  await cluster.runCommand("delete", titleId, "--force");
  const order = provider.orders.at(-1);
  await provider.sendEvent("payment.succeeded", order);
  const { rentals, due_refunds: refunds } = await cluster.runCommand("rentals", titleId);
  assert.equal(rentals.length, previous.rentals.length);
  assert.ok(refunds.some((refund) => refund.order === order.order && refund.price === "5.00 EUR"));
});
