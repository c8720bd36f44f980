// What viewers' pages say about offers and rentals whose state changes, as by an outage or a cancellation.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";

import { launchProfile } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { generateFilm, generateSubtitles } from "./support/film.js";
import { runProgram } from "./support/fixture.js";
import { openCheckout, startPaymentProvider } from "./support/storefront.js";
import { waitUntil } from "./support/wait.js";

const POLL_INTERVAL_MS = 60_000;
const PERIOD_S = 12;
const YEAR = new Date().getFullYear() + 1;

let cluster, provider, context, page;

async function publishFilm(name, ...options) {
  const film = { name, chapterTitles: ["One", "Two"], chapterDurationS: 2, videoKbitS: 50 };
  const path = await generateFilm(cluster.directory, film);
  const { title_id: titleId } = await cluster.runCommand("upload", path);
  await cluster.runCommand("publish", titleId, ...options);
  await context.clearCookies();
  await page.goto(`${cluster.urls.storefront}?title=${titleId}`);
  return titleId;
}

async function redeemVoucher(titleId, scope, buttonName) {
  const { codes } = await cluster.runCommand("voucher", titleId, "--offer", scope);
  await page.getByRole("button", { name: buttonName }).press("Enter");
  await page.getByPlaceholder("Voucher code").fill(codes[0]);
  await page.keyboard.press("Enter");
  await page.getByRole("dialog").waitFor({ state: "hidden" });
}

function fetchFromPage(path) {
  return page.evaluate(async (path) => (await fetch(path)).json(), path);
}

/** Waits until the open page has found `text` by itself. */
function waitForPolledText(text) {
  return waitUntil(`the page shows ${text}`, async () => {
    await page.clock.fastForward(POLL_INTERVAL_MS);
    return page.getByText(text).isVisible();
  });
}

before(async () => {
  cluster = await Cluster.start({ routerCount: 1, tabCount: 3 });
  const mail = ["--smtp-url=smtp://127.0.0.1:9", "--mail-from=films@example.org"];
  provider = await startPaymentProvider(cluster, ...mail, "--public-url", cluster.urls.storefront);
  context = await launchProfile(cluster, "viewer");
  await context.clock.install();
  page = await context.newPage();
});
afterEach(() => assert.deepEqual(context.pageErrors, []));
after(() => cluster?.stop());

test("an outage interrupts a rental, which gets its time back, and a deletion ends it", async () => {
  const options = ["--offer=film=free", `--rental-period=${PERIOD_S}s`, "--start-within=0s"];
  const titleId = await publishFilm("Outage", ...options);
  await page.getByRole("button", { name: "Rent Whole film" }).click();
  await page.getByRole("link", { name: "Watch now" }).waitFor();
  const [{ expires_at: expiryS }] = (await fetchFromPage("/api/rentals")).rentals;
  await page.goto(cluster.urls.storefront);
  const waitForStatus = (status) =>
    waitUntil(`the title's status is ${status}`, async () => {
      return (await fetch(`${cluster.urls.storefront}api/titles/${titleId}`)).status === status;
    });
  // An outage counts from the storefront's last successful check, which a publication repeats.
  await waitUntil("the rental has started", () => Date.now() > 1000 * (expiryS - PERIOD_S + 1));
  await cluster.runCommand("publish", titleId, "--year=1973");
  await cluster.runCommand("catalog", "takedown", titleId);
  await waitForStatus(410);
  await waitForPolledText("Interrupted, because it is unavailable");
  await waitUntil("the period has passed", () => Date.now() > 1000 * (expiryS + 1));
  await page.reload();
  await page.getByText("Interrupted, because it is unavailable").waitFor();

  await cluster.runCommand("catalog", "takedown", titleId, "--lift");
  await waitForStatus(200);
  await waitForPolledText(/^\d+ seconds left after an outage. Start watching by/);
  await page.locator("#rented").getByRole("link").click();
  await page.getByRole("link", { name: "Watch now" }).waitFor();
  await page.getByText(/^\d+ seconds left after an outage/).waitFor();

  await cluster.runCommand("delete", titleId, "--force");
  await waitForStatus(410);
  await page.goto(cluster.urls.storefront);
  await page.getByText("Ended, because it is no longer available").waitFor();
});

test("a canceled premiere's pages name each ticket's refund, and its calendar says so", async () => {
  const showing = ["--offer=film=4", `--showing=${YEAR}-06-01T20:00Z`];
  const titleId = await publishFilm("Premiere", ...showing);
  await redeemVoucher(titleId, "film", "Get a ticket");
  await page.getByRole("link", { name: "Enter the waiting room" }).click();
  await page.getByRole("button", { name: "Take your seat" }).click();
  await page.locator("#overlay").getByRole("button", { name: "Full screen" }).click();
  await page.locator("#player:fullscreen").waitFor();
  const guestCookies = await context.cookies();
  await context.clearCookies();
  await page.goto(`${cluster.urls.storefront}?title=${titleId}`);
  await page.getByRole("button", { name: "Get a ticket" }).click();
  await (await openCheckout(page)).close();
  await provider.sendEvent("payment.succeeded", provider.orders.at(-1));
  await cluster.runCommand("publish", titleId, "--cancel-showing");

  const assertPagesSay = async (text) => {
    for (const path of ["", `player/?title=${titleId}`, `?title=${titleId}`]) {
      await page.goto(cluster.urls.storefront + path);
      await page.getByText(`Ended, because the premiere was canceled. ${text}`).waitFor();
    }
    assert.doesNotMatch(await page.locator("#terms").textContent(), /run to their end/);
  };
  await assertPagesSay("Your payment will be refunded");
  await provider.sendEvent("payment.refunded", provider.orders.at(-1));
  await assertPagesSay("Your payment has been refunded");
  await context.addCookies(guestCookies);
  await assertPagesSay("Your voucher is valid again");

  const calendar = await fetch(`${cluster.urls.storefront}api/titles/${titleId}/showing.ics`);
  assert.match(await calendar.text(), /SEQUENCE:1\r\n.*STATUS:CANCELLED\r\n/s);
});

test("a player that stays open finds that a sale has started", async () => {
  const titleId = await publishFilm("Later", "--offer=film=4", "--window=all=2099-01-01..");
  await page.goto(`${cluster.urls.storefront}player/?title=${titleId}`);
  await page.getByText("This film is not on sale yet").waitFor();
  await cluster.runCommand("publish", titleId, "--window=all=..");
  await waitForPolledText("Rent this film to watch it");
});

test("a second chapter's voucher keeps the focus, and chapters are listed in order", async () => {
  const titleId = await publishFilm("Chapters", "--offer=chapters=1");
  await redeemVoucher(titleId, "chapter:1", "Rent 1. One");
  await page.locator("#watch:focus").waitFor();
  await redeemVoucher(titleId, "chapter:2", "Rent 2. Two");
  await page.locator("li:focus").getByText("2. Two").waitFor();
  await page.goto(cluster.urls.storefront);
  await page.locator("#rented").waitFor();
  assert.match(await page.locator("#rented").textContent(), /1\. One.*2\. Two/);
});

test("subtitles without a language are offered as “Subtitles”", async () => {
  await generateSubtitles(cluster.directory, "en", "Hello");
  const options = "-v error -f lavfi -i color=s=64x64:d=1 -i en.srt -t 1 untagged.mkv".split(" ");
  await runProgram("ffmpeg", options, { cwd: cluster.directory });
  const { title_id: id } = await cluster.runCommand(
    "upload",
    join(cluster.directory, options.at(-1)),
  );
  await cluster.runCommand("publish", id, "--offer=film=4", "--offer=subtitles=1");
  await page.goto(`${cluster.urls.storefront}?title=${id}`);
  await page.getByRole("button", { name: "Unlock Subtitles", exact: true }).waitFor();
});

test("a screener of one chapter is watched to its end with that chapter", async () => {
  const titleId = await publishFilm("Screener", "--offer=film=4");
  const { link } = await cluster.runCommand("grant", titleId, "--label=Jury", "--chapter=1");
  await page.goto(cluster.getPlayerUrl(link));
  await page.getByRole("button", { name: "Start watching" }).click();
  await page.getByText("Chapter 2 is locked").waitFor();
  await page.goto("about:blank");
  const audience = await waitUntil(
    "the report arrives",
    async () => (await cluster.runCommand("audience", titleId)).audiences[0],
  );
  assert.deepEqual([audience.play_count, audience.completion_count], [1, 1]);
});

test("a pass's page follows its consents, and takes an address before the purchase", async () => {
  const options = ["--offer=film=4", "--collections=Winter"];
  const titleIds = [await publishFilm("First", ...options), await publishFilm("Last", ...options)];
  const terms = ["--collection=Winter", "--price=9", `--dates=${YEAR}-06-01..${YEAR}-06-08`];
  await cluster.runCommand("pass", "propose", titleIds[0], ...terms);
  const [pass] = (await cluster.runCommand("pass", "list", titleIds[0])).passes;
  await page.goto(`${cluster.urls.storefront}?pass=${pass.id}`);
  await page.getByLabel("Email address for receipts").fill("ana@example.org");
  await page.getByLabel("Voucher code").focus();
  await page.getByText("go to ana@example.org").waitFor();
  await cluster.runCommand("pass", "withdraw", titleIds[0], pass.id);
  await waitForPolledText("This is not on offer.");
});
