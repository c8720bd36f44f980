// A season in the storefront: discovery, trailers and the way to volunteering. Each test continues from the last.

import assert from "node:assert/strict";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";

import { auditPage } from "./support/audit.js";
import { launchProfile, openPage } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { generateFilm } from "./support/film.js";
import { runProgram } from "./support/fixture.js";
import { restartStorefront } from "./support/storefront.js";
import { clickButton, fillFields, openOwnerStudio, openTab } from "./support/studio.js";
import { waitForState } from "./support/volunteer.js";

const NAME = 'Harbour "<b>" & $& Co';
const SIZES = { phone: { width: 360, height: 740 }, desktop: { width: 1280, height: 900 } };

let cluster, context, page, studio;
const ids = {};

before(async () => {
  cluster = await Cluster.start({ routerCount: 2, tabCount: 3 });
  for (const [key, name] of Object.entries({ harbour: NAME, dunes: "Dunes", teaser: "Teaser" })) {
    const options = { name, chapterTitles: ["One"], chapterDurationS: 2, videoKbitS: 100 };
    const path = await generateFilm(cluster.directory, options);
    ids[key] = (await cluster.runCommand("upload", path)).title_id;
  }
  context = await launchProfile(cluster, "viewer");
  page = await openPage(context, cluster.urls.storefront);
});
afterEach(() => assert.deepEqual(context.pageErrors, []));
after(() => cluster?.stop());

async function auditSizes(page, name) {
  for (const [device, size] of Object.entries(SIZES)) {
    await page.setViewportSize(size);
    await auditPage(page, `festival-${name}-${device}`);
  }
}

async function listFilms() {
  await page.locator("#catalog").waitFor();
  return (await page.locator("#titles h3").allTextContents()).toSorted();
}

async function followLink(locator) {
  await Promise.all([page.waitForEvent("load"), locator.click()]);
}

test("viewers filter by what owners enter on the command line and in Studio", async () => {
  const poster = join(cluster.directory, "poster.jpg");
  await runProgram("ffmpeg", ["-f", "lavfi", "-i", "mandelbrot=s=400x600", "-frames", "1", poster]);
  await cluster.runCommand(
    ...["publish", ids.harbour, "--offer=film=4", "--year=1973", "--genres=drama,music"],
    ...["--countries=sn", "--languages=wo,fr", "--collections=Winter, 2027; Restored"],
    ...["--poster", poster, "--description=A winter in the harbour."],
  );
  studio = await openOwnerStudio(cluster, "owner");
  await studio.getByRole("link", { name: /Dunes/ }).click();
  await openTab(studio, "Storefront");
  await fillFields(studio, { Year: "2019", Collections: "Winter, 2027", "Whole film": "0" });
  for (const label of ["Comedy", "Drama"]) {
    await studio.getByRole("combobox", { name: "Genres" }).selectOption({ label });
    await clickButton(studio, "Add the genre");
  }
  await clickButton(studio, "Remove Comedy");
  await studio.getByRole("combobox", { name: "Countries" }).selectOption({ label: "Chile" });
  await studio
    .getByRole("heading", { name: "Discovery" })
    .evaluate((each) => each.scrollIntoView());
  await auditSizes(studio, "studio");
  await clickButton(studio, "Publish");
  await studio.getByText("Viewers can rent it now").waitFor();

  await page.reload();
  assert.deepEqual(await listFilms(), ["Dunes", NAME]);
  assert.deepEqual(await page.locator("#genre option").allTextContents(), [
    "All genres",
    "Drama",
    "Music",
  ]);
  await auditSizes(page, "catalog");
  await followLink(page.getByRole("link", { name: "Winter, 2027" }));
  assert.deepEqual(await listFilms(), ["Dunes", NAME]);
  await page.getByLabel("Country").selectOption({ label: "Chile" });
  await followLink(page.getByRole("button", { name: "Search" }));
  assert.deepEqual(await listFilms(), ["Dunes"]);
  await page.getByRole("heading", { name: "Winter, 2027" }).waitFor();
  await auditSizes(page, "collection");
  await page.getByLabel("Year").selectOption("1973");
  await followLink(page.getByRole("button", { name: "Search" }));
  await page.getByText("No film matches these filters.").waitFor();
  await page.goto(`${cluster.urls.storefront}?title=${ids.harbour}`);
  await followLink(page.getByRole("link", { name: "Wolof" }));
  assert.deepEqual(await listFilms(), [NAME]);
});

test("a trailer plays from its film's page, leads back, and is in no list", async () => {
  await studio.getByRole("link", { name: "Films", exact: true }).click();
  await studio.getByRole("link", { name: /Teaser/ }).click();
  await openTab(studio, "Storefront");
  await studio.getByLabel("Trailer of").selectOption({ label: NAME });
  await clickButton(studio, "Publish");
  await studio.getByText("Viewers can rent it now").waitFor();
  await assert.rejects(cluster.runCommand("publish", ids.teaser, "--offer=film=1"), /is free/);
  await page.goto(`${cluster.urls.storefront}?title=${ids.harbour}`);
  await page.locator("#trailer").waitFor();
  await auditSizes(page, "title");
  await page.getByRole("link", { name: "Play the trailer" }).click();
  await clickButton(page, "Start watching");
  await page.locator("#player").getByRole("link", { name: "Go to the film" }).click();
  await page.getByRole("heading", { name: NAME, level: 1 }).waitFor();
  await followLink(page.getByRole("link", { name: "All films" }));
  assert.deepEqual(await listFilms(), ["Dunes", NAME]);
  assert.equal(await page.locator("#rented li").count(), 0);
});

test("a shared address has its title and poster without JavaScript", async () => {
  for (const path of ["", "player/"]) {
    const response = await fetch(`${cluster.urls.storefront}${path}?title=${ids.harbour}`);
    const readTags = (html) => {
      const tags = new DOMParser().parseFromString(html, "text/html").querySelectorAll("meta");
      return Object.fromEntries(
        [...tags].map((tag) => [tag.getAttribute("property"), tag.content]),
      );
    };
    const tags = await page.evaluate(readTags, await response.text());
    assert.deepEqual(
      [tags["og:title"], tags["og:description"]],
      [NAME, "A winter in the harbour."],
    );
    assert.equal((await fetch(tags["og:image"])).headers.get("content-type"), "image/jpeg");
  }
});

test("the end of a film invites to volunteer, and that page leads back", async () => {
  const links = ["--terms-url=https://example.org/terms", "--support-url=mailto:help@example.org"];
  await restartStorefront(cluster, ...links);
  await page.goto(`${cluster.urls.storefront}?title=${ids.dunes}`);
  const footerLinks = page.locator("footer a");
  await footerLinks.first().waitFor();
  assert.deepEqual(await footerLinks.allTextContents(), ["Terms", "Support"]);
  await clickButton(page, "Rent Whole film");
  await page.getByRole("link", { name: "Watch now" }).click();
  const invitation = page.getByRole("link", { name: "Lend a tab" });
  await page.getByRole("button", { name: "Start watching" }).waitFor();
  assert.equal(await invitation.count(), 0);
  await clickButton(page, "Start watching");
  await invitation.waitFor();
  await auditSizes(page, "end");
  const [volunteer] = await Promise.all([context.waitForEvent("page"), invitation.click()]);
  await volunteer.getByLabel("Up to 300 GB").check();
  await auditSizes(volunteer, "consent");
  await clickButton(volunteer, "Start volunteering");
  await waitForState(volunteer, "Volunteering");
  assert.equal(await volunteer.getByLabel("Traffic a day (GB)").inputValue(), "9");
  await volunteer.locator("#quota-bytes").getByText("2.0 GB").waitFor();
  await volunteer.getByText(/This tab keeps [\d.]+ minutes of film/).waitFor();
  await auditSizes(volunteer, "volunteer");
  const backLink = volunteer.getByRole("link", { name: "Back to the films" });
  assert.equal(await backLink.getAttribute("href"), cluster.urls.storefront);
  await volunteer.close();
});

test("the dashboard of a live router names the published films", async () => {
  await cluster.runCommand("unpublish", ids.teaser);
  const dashboard = await openPage(context, cluster.urls.dashboard);
  await dashboard.locator("#title-health").getByText(NAME).waitFor();
  assert.doesNotMatch(await dashboard.locator("#title-health").innerText(), /Teaser/);
  await dashboard.close();
  process.kill(cluster.routers[0].pid, "SIGKILL");
  const { url } = await cluster.runCommand("dashboard");
  assert.equal(new URL(url).port, new URL(cluster.routerUrls[1]).port);
});
