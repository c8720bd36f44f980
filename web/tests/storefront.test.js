// The storefront's own pages. Each test continues from the last.

import assert from "node:assert/strict";
import { mkdir, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";

import { auditPage } from "./support/audit.js";
import { launchProfile, openPage } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { generateFilm } from "./support/film.js";
import { runProgram } from "./support/fixture.js";
import { startMailServer } from "./support/mail.js";
import { seekTo, startWatching, waitForPlayback } from "./support/player.js";
import { restartStorefront } from "./support/storefront.js";
import { waitUntil } from "./support/wait.js";

const NAME = 'Harbour <img src=x onerror="document.body.remove()">';

let cluster, context, page, titleId;

before(async () => {
  cluster = await Cluster.start({ routerCount: 1, tabCount: 3 });
  const filmPath = await generateFilm(cluster.directory, {
    name: NAME,
    chapterTitles: ["Dusk", "Dawn"],
  });
  titleId = (await cluster.runCommand("upload", filmPath)).title_id;
  context = await launchProfile(cluster, "viewer");
  page = await openPage(context, cluster.urls.storefront);
});
afterEach(() => assert.deepEqual(context.pageErrors, []));
after(() => cluster?.stop());

test("lists and searches published titles, and keeps markup as text", async () => {
  await page.getByText("No film has been published yet.").waitFor();
  const offers = ["--offer=film=4", "--offer=chapters=1", "--offer=chapter:2=free"];
  await cluster.runCommand("publish", titleId, ...offers, "--description", NAME);
  await page.getByRole("searchbox").fill("<b>winter");
  await page.keyboard.press("Enter");
  await page.getByText("No film matches “<b>winter”.").waitFor();
  await page.getByRole("searchbox").fill("harb");
  await page.keyboard.press("Enter");
  await page.getByRole("link", { name: NAME }).click();
  await page.getByRole("heading", { name: NAME, level: 1 }).waitFor();
  assert.equal(await page.locator("img").count(), 0);
});

test("rents a free chapter by keyboard", async () => {
  assert.equal(await page.getByRole("link", { name: "Watch now" }).count(), 0);
  await page.getByRole("button", { name: "Rent 2. Dawn" }).press("Enter");
  await page.locator("#watch:focus").waitFor();
  assert.equal(await page.getByText(/^Start watching by/).count(), 1);
});

test("redeems a voucher after a mistyped one, and lists the rental", async () => {
  const { codes } = await cluster.runCommand("voucher", titleId);
  const input = page.getByPlaceholder("Voucher code");
  await page.getByRole("button", { name: "Rent Whole film" }).click();
  await input.fill("AAAA");
  await input.press("Enter");
  await page.getByText("This voucher code is not valid.").waitFor();
  await input.fill(codes[0]);
  await input.press("Enter");
  await page.getByRole("dialog").waitFor({ state: "hidden" });
  assert.equal(await page.getByText(/^Start watching by/).count(), 3);
  await page.getByRole("link", { name: "All films" }).click();
  await page.getByRole("region", { name: "Your rentals" }).getByText(NAME).waitFor();
});

test("the private link opens the rentals on a second device and after cookies are cleared", async () => {
  await page.getByLabel("Link to your rentals").waitFor();
  const link = await page.getByLabel("Link to your rentals").inputValue();
  const phone = await launchProfile(cluster, "phone");
  await context.clearCookies();
  for (const device of [phone, context]) {
    const restored = await openPage(device, link.slice(0, -1));
    await restored.getByRole("button", { name: "Open my rentals" }).click();
    await restored.getByText("This link is incomplete").waitFor();
    await restored.goto(link);
    await restored.getByRole("button", { name: "Open my rentals" }).click();
    await restored
      .getByRole("region", { name: "Your rentals", exact: true })
      .getByText(NAME)
      .click();
    await restored.getByRole("link", { name: "Watch now" }).waitFor();
  }
});

test("a receipt follows a voucher, and its link restores the rental and the position", async () => {
  const { url, mails } = await startMailServer(cluster);
  const options = ["--smtp-url", url, "--mail-from=Navalia <films@example.org>"];
  await restartStorefront(cluster, ...options, "--public-url", cluster.urls.storefront);
  const laptop = await launchProfile(cluster, "laptop");
  const buyer = await openPage(laptop, `${cluster.urls.storefront}?title=${titleId}`);
  await buyer.setViewportSize({ width: 360, height: 740 });
  await buyer.getByRole("button", { name: "Rent Whole film" }).click();
  await buyer.getByLabel("Email address for receipts").fill("ana@localhost");
  await buyer.getByRole("button", { name: "Send me receipts" }).click();
  await buyer.getByText("This is not an email address.").waitFor();
  await buyer.getByLabel("Email address for receipts").fill("ana@example.org");
  await buyer
    .getByPlaceholder("Voucher code")
    .fill((await cluster.runCommand("voucher", titleId)).codes[0]);
  await buyer.getByText("go to ana@example.org").waitFor();
  await auditPage(buyer, "receipt-dialog");
  await buyer.keyboard.press("Enter");
  const mail = await waitUntil("the receipt arrives", () => mails[0]);
  assert.deepEqual(
    [mail.recipients, mail.subject],
    [["ana@example.org"], "Your receipt · Blindcast"],
  );
  assert.ok(mail.text.includes(NAME) && mail.text.includes("Voucher"), mail.text);

  const player = await startWatching(laptop, `${cluster.urls.storefront}player/?title=${titleId}`);
  await seekTo(player, 50);
  await Promise.all([player.waitForResponse(/position$/), player.keyboard.press("k")]);
  await laptop.close();
  const tablet = await openPage(
    await launchProfile(cluster, "tablet"),
    /http\S+/.exec(mail.text)[0],
  );
  await tablet.getByRole("button", { name: "Open my rentals" }).click();
  await tablet.getByRole("region", { name: "Your rentals", exact: true }).getByText(NAME).click();
  await tablet.getByRole("link", { name: "Watch now" }).click();
  await tablet.getByRole("button", { name: /Resume at 0:5\d/ }).waitFor();
  await tablet.context().close();
  assert.equal(mails.length, 1);
});

async function rentFilm(profile) {
  const buyer = await openPage(
    await launchProfile(cluster, profile),
    `${cluster.urls.storefront}?title=${titleId}`,
  );
  await buyer.getByRole("button", { name: "Rent Whole film" }).click();
  const [code] = (await cluster.runCommand("voucher", titleId)).codes;
  await buyer.getByPlaceholder("Voucher code").fill(code);
  await buyer.keyboard.press("Enter");
  await buyer.getByRole("link", { name: "Watch now" }).waitFor();
  return buyer;
}

test("an address that follows the viewing saves its position, while the mail server is down", async () => {
  const options = ["--smtp-url=smtp://127.0.0.1:9", "--mail-from=films@example.org"];
  await restartStorefront(cluster, ...options, "--public-url", cluster.urls.storefront);
  const buyer = await rentFilm("commuter");
  const playerUrl = `${cluster.urls.storefront}player/?title=${titleId}`;
  const player = await startWatching(buyer.context(), playerUrl);
  await player.keyboard.press("k");
  await seekTo(player, 41);
  await player.getByText("0:41 /").waitFor();
  await player.close();
  const form = buyer.locator("#recovery");
  await form.getByLabel("Email address for receipts").fill("bo@example.org");
  await form.getByRole("button", { name: "Send me receipts" }).click();
  await form.getByText("go to bo@example.org").waitFor();
  const fetchRentals = async (id) => (await fetch(`/api/titles/${id}/rentals`)).json();
  assert.equal((await buyer.evaluate(fetchRentals, titleId)).position?.position_s, 41);
  await buyer.context().close();
});

test("the player's report and its refusal of a device", async (t) => {
  const player = await rentFilm("traveler");
  await player.route(/\/access/, async (route) => {
    const access = await (await route.fetch()).json();
    await route.fulfill({ json: { ...access, needs_device_lease: true } });
  });
  await player.getByRole("link", { name: "Watch now" }).click();
  const startButton = player.getByRole("button", { name: "Start watching" });
  await startButton.waitFor();
  await Promise.all([player.waitForResponse(/\/access/), startButton.click()]);
  await waitForPlayback(player);

  await t.test("a report that is due while offline is sent afterwards", async () => {
    await player.context().setOffline(true);
    await waitUntil("the page is offline", () => player.evaluate(() => !navigator.onLine));
    await player.evaluate(() => document.dispatchEvent(new Event("visibilitychange")));
    const report = player.waitForResponse(/progress$/);
    await player.context().setOffline(false);
    assert.equal((await report).request().postDataJSON().is_start, true);
  });

  await t.test("the refusal disappears once the film plays again", async () => {
    await player.keyboard.press("k");
    const refusal = { status: 409, json: { error: "Too many devices." } };
    await player.route(/device$/, (route) => route.fulfill(refusal), { times: 1 });
    await player.keyboard.press("k");
    await player.getByText(refusal.json.error).waitFor();
    await player.keyboard.press("k");
    await waitForPlayback(player);
    assert.ok(await player.getByText(refusal.json.error).isHidden());
  });
  await player.context().close();
});

test("shows right-to-left text, the filmmaker and the cooperative's branding", async () => {
  await cluster.runCommand("publish", titleId, "--name=الميناء!", "--filmmaker=Harbour Films");
  const directory = join(cluster.directory, "branding");
  await mkdir(directory);
  await writeFile(join(directory, "style.css"), ":root { --color-text: rgb(1, 2, 3); }");
  await restartStorefront(cluster, "--site-name=Navalia", "--branding-dir", directory);
  for (const path of ["player/", ""]) {
    await page.goto(`${cluster.urls.storefront}${path}?title=${titleId}`);
    await page.locator("h1:dir(rtl)").waitFor();
    await page.getByRole("link", { name: "Navalia" }).waitFor();
    await page.waitForFunction(() => getComputedStyle(document.body).color === "rgb(1, 2, 3)");
    assert.equal(await page.title(), "الميناء! · Navalia");
  }
  await page.getByText("Harbour Films").waitFor();
});

test("among many offers on a phone, a voucher's error appears beside its field", async () => {
  const chapterTitles = Array.from({ length: 16 }, (_, index) => `Scene ${index}`);
  const path = await generateFilm(cluster.directory, { chapterTitles, chapterDurationS: 2 });
  const { title_id: id } = await cluster.runCommand("upload", path);
  await cluster.runCommand(
    "publish",
    id,
    "--offer=film=4",
    "--offer=chapters=1",
    "--offer=chapter:1=free",
  );
  await page.setViewportSize({ width: 360, height: 640 });
  await page.goto(`${cluster.urls.storefront}player/?title=${id}`);
  const assertOnScreen = async (locator) => {
    const { y, height } = await locator.boundingBox();
    assert.ok(y >= 0 && y + height <= 640, `y = ${y}`);
  };
  await page.getByRole("button", { name: "See offers" }).click();
  await page.getByLabel("Voucher code for Whole film").fill("AAAA");
  await page.keyboard.press("Enter");
  await assertOnScreen(page.getByText("This voucher code is not valid."));
  await page.getByRole("button", { name: "Unlock" }).click();
  await page.getByRole("button", { name: "Scene 15" }).click();
  await assertOnScreen(page.getByRole("button", { name: "See offers" }));
});

test("a large poster is scaled for each page, and a damaged one is refused", async () => {
  const path = join(cluster.directory, "poster.jpg");
  const source = "testsrc2=s=2000x3000,noise=alls=20";
  await runProgram("ffmpeg", ["-f", "lavfi", "-i", source, "-frames", "1", "-q", "3", path]);
  await cluster.runCommand("publish", titleId, "--poster", path);
  for (const [query, maxLength] of [
    ["", 18_000],
    [`?title=${titleId}`, 150_000],
  ]) {
    const loading = page.waitForResponse(/\/poster/);
    await page.goto(new URL(query, cluster.urls.storefront).href);
    assert.ok((await (await loading).body()).length <= maxLength);
    const decodeWidth = async (image) => image.decode().then(() => image.naturalWidth);
    assert.ok((await page.locator("img.poster").first().evaluate(decodeWidth)) >= 250);
  }
  await writeFile(path, Buffer.from("ffd8ffe000104a464946", "hex"));
  await assert.rejects(
    cluster.runCommand("publish", titleId, "--poster", path),
    /cannot be decoded/,
  );
});

test("a film's page opens in a browser that refuses a BroadcastChannel", async () => {
  const blocked = await context.newPage();
  // Firefox throws this error while it blocks cookies.
  await blocked.addInitScript(() => {
    window.BroadcastChannel = function () {
      throw new DOMException("The operation is insecure.", "SecurityError");
    };
  });
  await blocked.goto(`${cluster.urls.storefront}?title=${titleId}`);
  await blocked.getByRole("link", { name: "Watch now" }).waitFor();
  await blocked.close();
});

test("says that a title is unknown", async () => {
  await page.goto(`${cluster.urls.storefront}?title=00`);
  await page.getByText("The storefront has no such title.").waitFor();
});

test("Back returns to the films that “Show more films” has added", async () => {
  const catalog = await context.newPage();
  await catalog.route("**/api/titles?*", async (route) => {
    const offset = Number(new URL(route.request().url()).searchParams.get("offset"));
    const [title] = (await (await fetch(`${cluster.urls.storefront}api/titles`)).json()).titles;
    const titles = Array.from({ length: 48 }, (_, index) => ({
      ...title,
      name: `Film ${offset + index}`,
    }));
    await route.fulfill({ json: { titles, next_offset: offset + 48 } });
  });
  await catalog.goto(cluster.urls.storefront);
  await catalog.getByRole("button", { name: "Show more films" }).click();
  const film = catalog.getByRole("heading", { name: "Film 90", exact: true });
  await film.click();
  await catalog.locator("#title").waitFor();
  await catalog.goBack();
  await film.waitFor();
  const isInView = (element) =>
    Math.abs(element.getBoundingClientRect().top - innerHeight / 2) < innerHeight / 2;
  assert.ok(await film.evaluate(isInView));
  assert.equal(await catalog.locator("#titles li").count(), 96);
});
