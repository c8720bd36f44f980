// The storefront's own pages. Each test continues from the last.

import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";

import { launchProfile, openPage } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { generateFilm } from "./support/film.js";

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
  assert.equal(await page.getByText(/^Until/).count(), 1);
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
  assert.equal(await page.getByText(/^Until/).count(), 3);
  await page.getByRole("link", { name: "All films" }).click();
  await page.getByRole("region", { name: "Your rentals" }).getByText(NAME).waitFor();
});

test("says that a title is unknown", async () => {
  await page.goto(`${cluster.urls.storefront}?title=00`);
  await page.getByText("The storefront has no such title.").waitFor();
});
