// The player at the boundaries of its chapters, and during outages.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { launchProfile, openPage, recordConnections } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { generateFilm, generateSubtitles } from "./support/film.js";
import {
  getTime,
  seekTo,
  selectSetting,
  startWatching,
  waitForPlayback,
} from "./support/player.js";
import { waitUntil } from "./support/wait.js";

/** Chromium reports this time as 32.159999. */
const CHAPTER_DURATION_S = 32.16;

let cluster, titleId;

before(async () => {
  cluster = await Cluster.start({ routerCount: 1, tabCount: 3 });
  const path = await generateFilm(cluster.directory, {
    chapterDurationS: CHAPTER_DURATION_S,
    keyframeIntervalS: CHAPTER_DURATION_S / 12,
    source: "testsrc2=size=320x180:rate=25",
    videoKbitS: 200,
  });
  const subtitles = await generateSubtitles(cluster.directory, "fr", "Bonjour");
  titleId = (await cluster.runCommand("upload", path, ...subtitles)).title_id;
  await cluster.runCommand("publish", titleId, "--offer=film=free");
});

after(() => cluster?.stop());

async function launchViewer(t) {
  const context = await launchProfile(cluster, t.name.replace(/\W/g, "-"));
  t.after(() => context.close());
  return context;
}

async function createPlayerUrl(...selection) {
  return cluster.getPlayerUrl((await cluster.runCommand("grant", titleId, ...selection)).link);
}

async function watchRental(context) {
  const page = await openPage(context, new URL(`?title=${titleId}`, cluster.urls.storefront).href);
  await page.getByRole("button", { name: "Rent Whole film" }).click();
  await page.getByRole("link", { name: "Watch now" }).click();
  await page.getByRole("button", { name: "Start watching" }).click();
  await waitForPlayback(page);
  return page;
}

test("a chapter whose start the browser truncates plays after a change of track", async (t) => {
  const page = await openPage(await launchViewer(t), await createPlayerUrl("--chapter", 2));
  await page.waitForFunction(() => document.querySelector("video").currentTime > 32);
  await selectSetting(page, "Audio", { index: 1 });
  await page.getByRole("button", { name: "Start watching" }).click();
  await waitForPlayback(page);
});

test("a position at the start of a chapter is resumed", async (t) => {
  const page = await startWatching(await launchViewer(t), await createPlayerUrl("--chapter", 2));
  await page.getByRole("button", { name: "Pause" }).click();
  await seekTo(page, 32.5);
  await page.getByText("0:32 /").waitFor();
  await page.reload();
  await page.getByRole("button", { name: "Resume at 0:32" }).waitFor();
});

test("relay-only mode starts while a request to the storefront is pending", async (t) => {
  const context = await launchViewer(t);
  await context.addInitScript(recordConnections);
  const page = await watchRental(context);
  const countOpen = () =>
    page.evaluate(() => window.connections.filter((c) => c.signalingState !== "closed").length);
  await waitUntil("the page has a peer connection", countOpen);
  await page.evaluate(() => {
    const { fetch } = window;
    window.fetch = (url, options) =>
      String(url).includes("/api/") ? new Promise(() => {}) : fetch(url, options);
    dispatchEvent(new Event("focus"));
  });
  await page.getByLabel("Relay only").check();
  assert.equal(await countOpen(), 0);
  await seekTo(page, 70);
  await waitForPlayback(page);
  assert.equal(await countOpen(), 0);
});

test("a failed start is retried until the routers answer", async (t) => {
  const context = await launchViewer(t);
  await context.route("**/config.json", (route) => route.abort());
  const page = await openPage(context, await createPlayerUrl());
  await page.getByText("This film cannot be played").waitFor();
  await context.unroute("**/config.json");
  await page.getByRole("button", { name: "Start watching" }).click();
  await waitForPlayback(page);
});

test("an expired link is replaced when the storefront answers again", async (t) => {
  const context = await launchViewer(t);
  const page = await watchRental(context);
  const link = (await createPlayerUrl("--expires", "1s")).split("#")[1];
  const probe = await openPage(context, "about:blank");
  await waitUntil("the link has expired", async () => {
    await probe.goto("about:blank");
    await probe.goto(cluster.getPlayerUrl(`#${link}`));
    await probe
      .getByText(/This link has expired|Start watching|Resume at/)
      .first()
      .waitFor();
    return probe.getByText("This link has expired").isVisible();
  });
  await probe.close();
  // The page gets the expired link, and then no further answer.
  await page.route("**/api/**", (route) => route.abort());
  await page.route(
    "**/access*",
    async (route) => {
      await route.fulfill({ json: { ...(await (await route.fetch()).json()), link } });
    },
    { times: 1 },
  );
  await page.route(`**/api/titles/${titleId}`, (route) => route.continue(), { times: 1 });
  await page.reload();
  await page.getByText("The server did not answer").waitFor();
  await page.unrouteAll();
  await page.getByRole("button", { name: /^(Start watching|Resume at .*)$/ }).click();
  await waitForPlayback(page);
});

test("a seek of the element itself to an unbuffered time plays", async (t) => {
  const page = await startWatching(await launchViewer(t), await createPlayerUrl());
  await seekTo(page, 80);
  await page.evaluate(() => (document.querySelector("video").currentTime = 20));
  await page.waitForFunction(() => !document.querySelector("video").seeking);
  await waitForPlayback(page);
  assert.ok((await getTime(page)) < 80);
});

test("no subtitle stays displayed after a visit to a locked chapter", async (t) => {
  const context = await launchViewer(t);
  // An included track also has the cues of the locked chapter.
  await cluster.runCommand("publish", titleId, "--offer=chapters=free", "--offer=subtitles=free");
  const store = await openPage(context, new URL(`?title=${titleId}`, cluster.urls.storefront).href);
  for (const scope of ["chapter:1", "chapter:3"]) {
    const options = { method: "POST", headers: { "Content-Type": "application/json" }, body: "{}" };
    const claim = async ([url, options]) => (await fetch(url, options)).ok;
    assert.ok(await store.evaluate(claim, [`/api/offers/${titleId}:${scope}/claim`, options]));
  }
  const url = new URL(`player/?title=${titleId}`, cluster.urls.storefront).href;
  const page = await startWatching(context, url);
  const session = await context.newCDPSession(page);
  const countDisplayedCues = async () => {
    const tree = await session.send("DOM.getDocument", { depth: -1, pierce: true });
    return JSON.stringify(tree).split('"nodeValue":"Bonjour"').length - 1;
  };
  await selectSetting(page, "Subtitles", "subtitle:fr");
  await waitUntil("a cue is displayed", countDisplayedCues);
  await page.getByRole("button", { name: /Two/ }).click();
  await page.getByText("Chapter 2 is locked").waitFor();
  await page.getByRole("button", { name: /Three/ }).click();
  await waitForPlayback(page);
  await page.waitForFunction(() =>
    [...document.querySelectorAll("track")].some(({ track }) => track.activeCues?.length),
  );
  await waitUntil("one cue is displayed", async () => (await countDisplayedCues()) === 1);
});

test("a link with a wrong subtitle key is reported as wrong", async (t) => {
  const url = await createPlayerUrl();
  const altered = url.slice(0, -20) + (url.at(-20) === "A" ? "B" : "A") + url.slice(-19);
  const page = await startWatching(await launchViewer(t), altered);
  await selectSetting(page, "Subtitles", "subtitle:fr");
  await page.locator("#player #warning").getByText("This link is wrong").waitFor();
});

test("a paused tab keeps the position that another tab saved", async (t) => {
  const [context, url] = [await launchViewer(t), await createPlayerUrl()];
  const pauseAt = async (page, timeS) => {
    await page.getByRole("button", { name: "Pause" }).click();
    await seekTo(page, timeS);
    await page.getByText(`0:${timeS} /`).waitFor();
  };
  const first = await startWatching(context, url);
  await pauseAt(first, 21);
  const second = await openPage(context, url);
  await second.getByRole("button", { name: /Resume at/ }).click();
  await pauseAt(second, 52);
  await second.close();
  // The event makes the page render.
  await first.locator("video").dispatchEvent("pause");
  await first.reload();
  await first.getByRole("button", { name: "Resume at 0:52" }).waitFor();
});

test("the position survives a change of the film's name", async (t) => {
  const context = await launchViewer(t);
  const page = await startWatching(context, await createPlayerUrl());
  await page.getByRole("button", { name: "Pause" }).click();
  await seekTo(page, 41);
  await page.getByText("0:41 /").waitFor();
  await cluster.runCommand("edit", titleId, "--name", "Renamed");
  const renamed = await openPage(context, await createPlayerUrl());
  await renamed.getByRole("button", { name: "Resume at 0:41" }).waitFor();
});
