// A season in the storefront: discovery, trailers, passes, reports, rights and the way to volunteering. Each test continues from the last.

import assert from "node:assert/strict";
import { readFile, rename, truncate, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";

import { auditPage } from "./support/audit.js";
import { launchProfile, openPage } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { writeCountryDatabase } from "./support/countries.js";
import { generateFilm, generateSubtitles } from "./support/film.js";
import { BINARY, runProgram } from "./support/fixture.js";
import { waitForPlayback } from "./support/player.js";
import { openCheckout, restartStorefront } from "./support/storefront.js";
import { StripeMock } from "./support/stripe.js";
import {
  clickButton,
  fillFields,
  openOwnerStudio,
  openTab,
  saveDownload,
  unlockStudio,
} from "./support/studio.js";
import { waitForState } from "./support/volunteer.js";
import { waitUntil } from "./support/wait.js";

const NAME = 'Harbour "<b>" & $& Co';
const SIZES = { phone: { width: 360, height: 740 }, desktop: { width: 1280, height: 900 } };

let cluster, context, page, studio, stripe;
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
    await clickButton(studio, "Add to genres");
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
  // The free offer would end with the trailer.
  for (const [label, price] of [
    ["None: it is a film", ""],
    [NAME, "0"],
  ]) {
    await studio.getByLabel("Trailer of").selectOption({ label });
    assert.equal(await studio.getByLabel("Whole film", { exact: true }).inputValue(), price);
  }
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
  // Its speed test has sent megabytes, but no film.
  await volunteer.getByText("It has delivered 0 minutes").waitFor();
  await auditSizes(volunteer, "volunteer");
  const backLink = volunteer.getByRole("link", { name: "Back to the films" });
  assert.equal(await backLink.getAttribute("href"), cluster.urls.storefront);
  await volunteer.close();
});

test("Studio and the command line report what renters and a screener's viewer have watched", async () => {
  // The previous test has played the rented film to its end.
  await page.goto("about:blank");
  const readAudiences = (id) =>
    waitUntil("the report arrives", async () => {
      const { audiences } = await cluster.runCommand("audience", id);
      return (
        audiences.length > 0 &&
        audiences.map((each) => [each.name, each.play_count, each.completion_count])
      );
    });
  assert.deepEqual(await readAudiences(ids.dunes), [["Rentals", 1, 1]]);
  const path = await generateFilm(cluster.directory, {
    name: "Rough cut",
    chapterDurationS: 4,
    videoKbitS: 100,
  });
  const { title_id: id } = await cluster.runCommand("upload", path);
  const { link } = await cluster.runCommand("grant", id, "--label==Jury");
  await page.goto(cluster.getPlayerUrl(link));
  await page.getByText("The sender of this link sees").waitFor();
  await auditSizes(page, "screener");
  await clickButton(page, "Start watching");
  await waitForPlayback(page, 1);
  await page.goto("about:blank");
  assert.deepEqual(await readAudiences(id), [["=Jury", 1, 0]]);
  const body = JSON.stringify({ is_start: true, is_completion: true, parts: 0 });
  const request = { method: "POST", headers: { "content-type": "application/json" }, body };
  assert.equal(
    (await fetch(`${cluster.urls.storefront}api/titles/${ids.dunes}/progress`, request)).status,
    404,
  );

  await studio.goto(`${studio.url().split("#")[0]}#films/${id}/audience`);
  const chart = studio.getByRole("region", { name: "=Jury" }).getByRole("img").first();
  assert.match(await chart.getAttribute("aria-label"), /^0 to 5%: 1,.* 95 to 100%: 0$/);
  await chart.scrollIntoViewIfNeeded();
  await auditSizes(studio, "audience");
  const csvPath = await saveDownload(studio, "Export CSV", join(cluster.directory, "audience.csv"));
  assert.match(await readFile(csvPath, "utf8"), /^\ufeff"audience","plays".*\n"'=Jury",1,0,1,/);
});

test("a pass needs each owner's consent, opens its films, and refunds the share of a deleted one", async () => {
  stripe = await StripeMock.start(cluster);
  const configPath = join(cluster.directory, "guest.toml");
  const runAsGuest = async (...options) =>
    JSON.parse((await runProgram(BINARY, ["--json", "--config", configPath, ...options])).stdout);
  const config = await readFile(join(cluster.directory, "client.toml"), "utf8");
  await writeFile(configPath, config.replace(/root_secret = .*/, ""));
  await cluster.runCommand("member", "add", (await runAsGuest("keygen")).public_key);
  const path = await generateFilm(cluster.directory, {
    name: "Ferry",
    chapterDurationS: 2,
    videoKbitS: 100,
  });
  ids.ferry = (await runAsGuest("upload", path)).title_id;
  await runAsGuest(
    "publish",
    ids.ferry,
    "--offer=film=5",
    "--offer=chapters=1.50",
    "--collections=Winter, 2027",
  );

  await studio.goto(`${studio.url().split("#")[0]}#films/${ids.harbour}/passes`);
  const formatDay = (offset) => new Date(Date.now() + offset * 86_400_000).toLocaleDateString("sv");
  await fillFields(studio, {
    "Price in EUR": "10",
    Vouchers: "1",
    "First day": formatDay(0),
    "Last day": formatDay(7),
  });
  await clickButton(studio, "Propose");
  await studio.getByText("Not agreed").waitFor();
  await auditSizes(studio, "studio-pass");
  const [pass] = (await runAsGuest("pass", "list", ids.ferry)).passes;
  await page.goto(`${cluster.urls.storefront}?pass=${pass.id}`);
  await page.locator("#pass").getByText("This is not on offer.").waitFor();
  await runAsGuest("pass", "agree", ids.ferry, pass.id);

  await page.goto(cluster.urls.storefront);
  await page.locator("#passes").waitFor();
  await auditSizes(page, "passes");
  await page.getByRole("region", { name: "Passes" }).getByRole("link").click();
  await page.locator("#pass").waitFor();
  await auditSizes(page, "pass");
  const [tab] = await Promise.all([
    context.waitForEvent("page"),
    page.getByRole("link", { name: "Pay" }).click(),
  ]);
  await tab.waitForURL(/pay/);
  await tab.close();
  const session = stripe.completeSession();
  await page.goto(session.success_url);
  await page.getByRole("button", { name: "I did not pay" }).waitFor();
  assert.equal(await stripe.sendEvent("checkout.session.completed", session), 204);
  await page.getByText("You have this pass.").waitFor();
  await page.getByRole("link", { name: "Ferry" }).click();
  await page.getByRole("link", { name: "Watch now" }).waitFor();
  assert.ok(
    await page.getByText("Yours for").isHidden(),
    "a rental's terms do not apply to a pass",
  );

  const codes = await readFile(
    await saveDownload(studio, "Create the vouchers (1)", join(cluster.directory, "codes")),
    "utf8",
  );
  const againPath = join(cluster.directory, "codes-again");
  await saveDownload(studio, "Download the unused vouchers again", againPath);
  assert.equal(await readFile(againPath, "utf8"), codes);
  const guest = await openPage(await launchProfile(cluster, "press"), session.success_url);
  await guest.getByLabel("Voucher code").fill(codes);
  await clickButton(guest, "Redeem");
  await guest.getByText("You have this pass.").waitFor();
  await guest.context().close();

  await cluster.runCommand("catalog", "delete", ids.dunes);
  await fetch(`${cluster.urls.storefront}api/titles/${ids.dunes}`);
  const { share } = pass.films.find((film) => film.title_id === ids.dunes);
  const runStatement = () =>
    cluster.runCommand(
      "statement",
      new Date().toISOString().slice(0, 7),
      "--data-dir",
      cluster.storefront.data_dir,
    );
  const rows = await waitUntil("the share is refunded", async () => {
    const { rows } = await runStatement();
    return (
      rows.some((row) => row.refunded !== "0.00") && rows.filter((row) => row.title_id !== "total")
    );
  });
  assert.deepEqual(
    stripe.refunds.map(({ amount }) => `${amount / 100} EUR`),
    [share],
  );
  assert.deepEqual(
    Object.fromEntries(rows.map((row) => [row.title_id, `${row.net} EUR`])),
    Object.fromEntries(
      pass.films.map((film) => [
        film.title_id,
        film.title_id === ids.dunes ? "0.00 EUR" : film.share,
      ]),
    ),
  );
  await page.reload();
  await page.getByRole("link", { name: "Watch now" }).waitFor();

  // Either way, the deleted film is left out.
  const knownIds = [pass.id];
  for (const [name, keptIds] of [
    ["Dunes", [ids.harbour, ids.ferry]],
    ["Ferry", [ids.harbour]],
  ]) {
    await cluster.runCommand("pass", "agree", ids.harbour, pass.id);
    await studio.reload();
    await unlockStudio(studio);
    await studio.getByRole("row", { name }).getByRole("button", { name: "Leave out" }).click();
    await studio.getByRole("dialog").getByRole("button", { name: "Propose" }).click();
    await studio.getByText("Proposed. Ask the other owners").waitFor();
    const { passes } = await cluster.runCommand("pass", "list", ids.harbour);
    const { id, films, price } = passes.find((each) => !knownIds.includes(each.id));
    assert.deepEqual([films.map((film) => film.title_id), price], [keptIds, pass.price]);
    await cluster.runCommand("pass", "withdraw", ids.harbour, id);
    knownIds.push(id);
  }
});

test("a paid chapter counts toward the film's price", async () => {
  await context.clearCookies();
  await page.reload();
  for (const [label, amount] of [
    ["1. One", 150],
    ["Whole film", 350],
  ]) {
    await clickButton(page, `Rent ${label}`);
    await page
      .getByRole("dialog")
      .getByText(`${(amount / 100).toFixed(2)} EUR`, { exact: true })
      .waitFor();
    await (await openCheckout(page)).close();
    const session = stripe.completeSession();
    assert.equal(session.amount_total, amount);
    await stripe.sendEvent("checkout.session.completed", session);
    await page.reload();
  }
});

test("a film is sold only in its territories, and plays on as many devices as its owner allows", async () => {
  const limitRights = () => cluster.runCommand("publish", ids.harbour, "--territories=be");
  await assert.rejects(limitRights(), /--country-database/);
  const path = join(cluster.directory, "countries.mmdb");
  await writeCountryDatabase(path, ["FR", "SN"]);
  await restartStorefront(cluster, "--country-database", path);
  await limitRights();
  const titleUrl = `${cluster.urls.storefront}?title=${ids.harbour}`;
  await page.goto(titleUrl);
  await page.getByText("This is not offered in your country.").waitFor();
  assert.equal(await page.getByRole("button", { name: /^Rent/ }).count(), 0);
  await auditSizes(page, "blocked");

  await studio.goto(`${studio.url().split("#")[0]}#films/${ids.harbour}/storefront`);
  await studio.getByRole("combobox", { name: "Sold only in" }).selectOption({ label: "France" });
  await fillFields(studio, { "Devices at once": "1" });
  await auditSizes(studio, "rights");
  await clickButton(studio, "Publish changes");
  await studio.getByText("Viewers can rent it now").waitFor();
  const [voucher] = (await cluster.runCommand("voucher", ids.harbour)).codes;
  const headers = { "content-type": "application/json", "x-forwarded-for": "198.51.100.7" };
  const request = { method: "POST", headers, body: JSON.stringify({ voucher }) };
  const refusal = await fetch(
    `${cluster.urls.storefront}api/offers/${ids.harbour}:film/claim`,
    request,
  );
  assert.match((await refusal.json()).error, /not offered in your country/);
  await page.reload();
  await clickButton(page, "Rent Whole film");
  await page.getByPlaceholder("Voucher code").fill(voucher);
  await page.keyboard.press("Enter");
  await page.getByLabel("Link to your rentals").waitFor();

  const phone = await openPage(
    await launchProfile(cluster, "phone"),
    await page.getByLabel("Link to your rentals").inputValue(),
  );
  await Promise.all([
    phone.waitForResponse(/api\/recovery/),
    clickButton(phone, "Open my rentals"),
  ]);
  await phone.locator("#rented").waitFor();
  await page.getByRole("link", { name: "Watch now" }).click();
  await page.getByRole("button", { name: "Start watching" }).waitFor();
  await phone.goto(page.url());
  await phone.getByText("playing on too many other devices").waitFor();
  await page.goto("about:blank");
  await phone.getByRole("button", { name: "Start watching" }).waitFor();

  // This player opens while it needs no lease.
  await cluster.runCommand("publish", ids.harbour, "--devices=3");
  await page.goto(phone.url());
  await page.getByRole("button", { name: "Start watching" }).waitFor();
  await cluster.runCommand("publish", ids.harbour, "--devices=1");
  const waitForRefusal = (path) =>
    page.waitForResponse((reply) => reply.url().includes(path) && reply.status() === 409);
  const accessRefusal = waitForRefusal("/access");
  await page.evaluate(() => dispatchEvent(new Event("focus")));
  await (await accessRefusal).finished();
  await Promise.all([waitForRefusal("/device"), clickButton(page, "Start watching")]);
  await page.goto("about:blank");
  await phone.context().close();
});

test("an import publishes a spreadsheet's films, and resumes after a row has failed", async () => {
  const getPath = (name) => join(cluster.directory, name);
  const generateFile = async (name) => {
    const options = { name, chapterTitles: ["One"], chapterDurationS: 2, videoKbitS: 100 };
    await rename(await generateFilm(cluster.directory, options), getPath(name));
  };
  await generateFile("été.mp4");
  await generateFile("trailer.mp4");
  await writeFile(getPath("second.mp4"), "not a film");
  await generateSubtitles(cluster.directory, "fr", "Bonjour");
  const rows = [
    "File;Name;Price;Poster;Subtitles;Trailer",
    "second.mp4;Second;0",
    "été.mp4;Été;2,50;poster.jpg;fr=fr.srt;trailer.mp4",
  ];
  await writeFile(getPath("catalog.csv"), rows.join("\r\n"), "latin1");
  // The file has a bare name, as in the manual.
  const runImport = async () => {
    const options = "--json --config=client.toml import catalog.csv --encoding=windows-1252";
    const { stdout } = await runProgram(BINARY, options.split(" "), { cwd: cluster.directory });
    return JSON.parse(stdout);
  };
  await assert.rejects(
    cluster.runCommand("import", getPath("catalog.csv")),
    /line 3 is not valid UTF-8.*--encoding/,
  );
  await assert.rejects(runImport(), /nothing was imported:\s+row 2: .*second\.mp4/);
  // Only its packets show that this file is incomplete.
  const options = "-v error -y -f lavfi -i testsrc2=d=8 -movflags faststart".split(" ");
  await runProgram("ffmpeg", [...options, getPath("second.mp4")]);
  await truncate(getPath("second.mp4"), 20_000);
  await assert.rejects(runImport(), /1 of 2 rows are published.*row 2: /s);
  await page.goto(cluster.urls.storefront);
  await page.getByRole("link", { name: "Été" }).click();
  for (const text of ["2.50 EUR", "French subtitles", "Play the trailer"]) {
    await page.getByText(text).waitFor();
  }
  await page.locator("#title img.poster").waitFor();
  // The second run must not repeat the finished row, which would undo this.
  const titleId = new URL(page.url()).searchParams.get("title");
  await cluster.runCommand("publish", titleId, "--name=Summer");
  await generateFile("second.mp4");
  assert.equal((await runImport()).titles[1].title_id, titleId);
  await page.goto(cluster.urls.storefront);
  assert.deepEqual((await listFilms()).slice(-2), ["Second", "Summer"]);
  // A row can return to its earlier subtitles.
  for (const text of ["Bonsoir", "Bonjour"]) {
    await generateSubtitles(cluster.directory, "fr", text);
    await runImport();
    const { link } = await cluster.runCommand("grant", titleId, "--track=subtitle:fr");
    await cluster.runCommand("download", link, "--output", getPath(`${text}.vtt`));
    assert.match(await readFile(getPath(`${text}.vtt`), "utf8"), new RegExp(text));
  }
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
