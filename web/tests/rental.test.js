// Rentals in the player, and what its page receives and sends. Each test continues from the last.

import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { after, afterEach, before, test } from "node:test";

import { instrumentWorkers, launchProfile, openPage } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { FRAME_RATE, generateFilm, generateSubtitles } from "./support/film.js";
import { seekTo, selectSetting, waitForPlayback } from "./support/player.js";
import { waitUntil } from "./support/wait.js";

const CHAPTER_DURATION_S = 6;
const MARKUP = '<img src=x onerror="document.body.remove()">';
const NAME = `Harbour ${MARKUP}`;
const CHAPTER_TITLES = ["Departure by night", `Open water ${MARKUP}`, "Landfall at dawn"];
const FRENCH_CUE = "Bonjour, capitaine";
const KEY_LENGTH = 32;

/** Every link that the page received, and every byte that it sent. */
const receivedLinks = [];
const httpRequests = [];
let cluster, context, page, filmPath, titleId;

function recordSentFrames() {
  const channel = new BroadcastChannel("sent frames");
  for (const type of [WebSocket, RTCDataChannel]) {
    const { send } = type.prototype;
    type.prototype.send = function (frame) {
      channel.postMessage([type.name, [...frame]]);
      send.call(this, frame);
    };
  }
}

function decodeLink(link) {
  return Buffer.from(link.split("#").at(-1), "base64url");
}

function listWindows(bytes) {
  const length = bytes.length - KEY_LENGTH + 1;
  return Array.from({ length }, (_, start) => bytes.subarray(start, start + KEY_LENGTH));
}

/** Returns the encoded keys of a grant: the suffix that links with different tickets share. */
async function getGrantBytes(...selection) {
  const issueLink = async (expiry) =>
    decodeLink(
      (await cluster.runCommand("grant", titleId, "--expires", expiry, ...selection)).link,
    );
  const [first, second] = [await issueLink("1h"), await issueLink("2h")];
  let length = 0;
  while (first.at(-length - 1) === second.at(-length - 1)) {
    length++;
  }
  return first.subarray(-length);
}

/** Returns the runs of key bytes in `grant` that are no part of `allowedGrant`. */
function listExclusiveKeys(grant, allowedGrant) {
  const isAllowed = (key) =>
    [0, 12, 24].some((at) => allowedGrant.includes(key.subarray(at, at + 8)));
  const keys = listWindows(grant).filter((key) => !isAllowed(key));
  assert.ok(keys.length > 0);
  return keys;
}

function hasReceivedAny(keys) {
  return receivedLinks.some((link) => keys.some((key) => decodeLink(link).includes(key)));
}

function publishOffers(rentalPeriod) {
  const offers = ["film=4", "chapters=1", "chapter:2=free", "subtitles=1"];
  const options = [...offers.flatMap((offer) => ["--offer", offer]), "--description", MARKUP];
  return cluster.runCommand("publish", titleId, "--rental-period", rentalPeriod, ...options);
}

function getPlayerUrl() {
  return new URL(`player/?title=${titleId}`, cluster.urls.storefront).href;
}

function getOffer(scope, label) {
  return scope.getByRole("dialog").getByRole("form", { name: label });
}

before(async () => {
  cluster = await Cluster.start({ tabCount: 4 });
  const { directory } = cluster;
  const film = { name: NAME, chapterTitles: CHAPTER_TITLES, chapterDurationS: CHAPTER_DURATION_S };
  filmPath = await generateFilm(directory, film);
  const subtitles = [
    ...(await generateSubtitles(directory, "fr", `${FRENCH_CUE} ${MARKUP}`)),
    ...(await generateSubtitles(directory, "de", "Guten Tag")),
  ];
  titleId = (await cluster.runCommand("upload", filmPath, ...subtitles)).title_id;
  await publishOffers("1h");

  context = await launchProfile(cluster, "viewer");
  await instrumentWorkers(context, recordSentFrames);
  await context.addInitScript(() => {
    window.sentFrames = { WebSocket: [], RTCDataChannel: [] };
    window.frameChannel = new BroadcastChannel("sent frames");
    window.frameChannel.onmessage = ({ data: [type, bytes] }) =>
      window.sentFrames[type].push(bytes);
  });
  context.on("request", (request) => httpRequests.push(request.url() + (request.postData() ?? "")));
  context.on("response", async (response) => {
    const link = response.url().includes("/access") ? (await response.json()).link : null;
    receivedLinks.push(...(link === null ? [] : [link]));
  });
  page = await openPage(context, getPlayerUrl());
  await page.getByLabel("Direct, and share").check();
});

afterEach(() => assert.deepEqual(context.pageErrors, []));
after(() => cluster?.stop());

test("a rented chapter plays to its last frame", async () => {
  await page.getByRole("button", { name: "See offers" }).click();
  await getOffer(page, /^2\. /).getByRole("button", { name: "Unlock" }).click();
  await page.getByRole("button", { name: "Start watching" }).click();
  await waitForPlayback(page);
  await page.getByRole("heading", { name: "Chapter 3 is locked" }).waitFor();
  const frameTimes = await page.evaluate(() => window.frameTimes);
  const lastFrameS = 2 * CHAPTER_DURATION_S - 1 / FRAME_RATE;
  assert.ok(frameTimes[0] >= CHAPTER_DURATION_S - 0.02, `first frame at ${frameTimes[0]} s`);
  assert.ok(
    Math.abs(frameTimes.at(-1) - lastFrameS) < 0.02,
    `last frame at ${frameTimes.at(-1)} s`,
  );
  assert.equal(await page.locator("#chapters").getByText("Locked").count(), 2);
});

test("the page has received no key of chapters 1 and 3, and no track key", async () => {
  const rentedGrant = await getGrantBytes("--chapter", 2);
  for (const selection of [["--chapter", 1], ["--chapter", 3], []]) {
    const otherGrant = await getGrantBytes(...selection);
    assert.ok(!hasReceivedAny(listExclusiveKeys(otherGrant, rentedGrant)), `keys of ${selection}`);
    assert.ok(hasReceivedAny(listExclusiveKeys(rentedGrant, otherGrant)), "the search finds keys");
  }
});

test("one subtitle track unlocks in place, and the other stays locked", async () => {
  await seekTo(page, CHAPTER_DURATION_S + 1);
  await page.getByRole("button", { name: "Pause" }).click();
  const menu = page.getByRole("combobox", { name: "Subtitles", includeHidden: true });
  await selectSetting(page, "Subtitles", "subtitle:fr");
  const { codes } = await cluster.runCommand("voucher", titleId, "--offer", "subtitle:fr");
  await page.getByRole("dialog").getByRole("textbox").fill(codes[0]);
  await page.getByRole("dialog").getByRole("button", { name: "Redeem" }).click();
  const listCues = () =>
    [...document.querySelector("video").textTracks]
      .filter((track) => track.mode === "showing")
      .flatMap((track) => [...(track.activeCues ?? [])])
      .map((cue) => ({
        text: cue.getCueAsHTML().textContent,
        hasImage: !!cue.getCueAsHTML().querySelector("img"),
      }));
  const cue = await waitUntil("a cue is active", async () => (await page.evaluate(listCues))[0]);
  assert.ok(cue.text.startsWith(FRENCH_CUE) && !cue.hasImage, JSON.stringify(cue));
  assert.equal(await menu.inputValue(), "subtitle:fr");
  assert.match(await menu.locator('[value="subtitle:de"]').textContent(), /locked/);
  const [french, german] = await Promise.all(
    ["fr", "de"].map((language) => getGrantBytes("--track", `subtitle:${language}`)),
  );
  assert.ok(hasReceivedAny(listExclusiveKeys(french, german)));
  assert.ok(!hasReceivedAny(listExclusiveKeys(german, french)));
});

test("a voucher unlocks the next chapter without a reload", async () => {
  const { codes } = await cluster.runCommand("voucher", titleId, "--offer", "chapter:3");
  await page.getByRole("button", { name: "Play", exact: true }).click();
  await page.getByRole("button", { name: "See offers" }).click();
  const offer = getOffer(page, /^3\. /);
  await offer.getByRole("textbox").fill("WRONG-CODE");
  await offer.getByRole("button", { name: "Redeem" }).click();
  await page
    .getByRole("dialog")
    .getByText(/voucher/i)
    .first()
    .waitFor();
  await offer.getByRole("textbox").fill(codes[0]);
  await offer.getByRole("button", { name: "Redeem" }).click();
  await page.waitForFunction(
    (startS) => document.querySelector("video").currentTime > startS,
    2 * CHAPTER_DURATION_S + 1,
  );
  assert.equal(
    await page.evaluate(() => window.frameTimes.length > 0),
    true,
    "the page did not reload",
  );
});

test("markup in a title stays text, and the policy blocks inline scripts", async () => {
  assert.equal(await page.getByRole("heading", { level: 1 }).textContent(), NAME);
  assert.equal(await page.locator("#description").textContent(), MARKUP);
  assert.deepEqual(await page.locator(".chapter-title").allTextContents(), CHAPTER_TITLES);
  assert.equal(await page.locator("img").count(), 0);

  const probeContext = await launchProfile(cluster, "policy");
  const listing = await openPage(probeContext, `${cluster.urls.storefront}?title=${titleId}`);
  await listing.getByRole("heading", { name: NAME }).waitFor();
  assert.equal(await listing.locator('img[src="x"]').count(), 0);
  for (const url of [getPlayerUrl(), ...Object.values(cluster.urls)]) {
    const probe = await probeContext.newPage();
    const policy = (await probe.goto(url)).headers()["content-security-policy"];
    assert.match(policy, /default-src 'none'/, url);
    assert.doesNotMatch(policy, /'unsafe-/, url);
    const hasRun = await probe.evaluate(() => {
      const script = document.createElement("script");
      script.textContent = "window.hasRun = true";
      document.head.append(script);
      return window.hasRun;
    });
    assert.equal(hasRun, undefined, url);
  }
  await probeContext.close();
});

test("nothing that the page has sent contains a key or plaintext", async () => {
  const frames = await page.evaluate(() => window.sentFrames);
  assert.ok(frames.WebSocket.length > 0 && frames.RTCDataChannel.length > 0);
  // Without its one-byte header, a frame continues the message of the one before.
  const bodies = Object.values(frames).flatMap((list) =>
    list.map((frame) => Buffer.from(frame.slice(1))),
  );
  const sentBytes = Buffer.concat([
    ...bodies,
    ...httpRequests.map((request) => Buffer.from(request)),
  ]);

  const link = receivedLinks.at(-1);
  const grantStart = decodeLink(link).indexOf(
    (await getGrantBytes("--chapter", 2)).subarray(4, KEY_LENGTH),
  );
  assert.ok(grantStart > 0);
  assert.ok(
    sentBytes.includes(decodeLink(link).subarray(1, grantStart - 8)),
    "the ticket was sent",
  );
  const film = await readFile(filmPath);
  const samples = [0.4, 0.5, 0.6, 0.7].map((ratio) =>
    film.subarray(film.length * ratio).subarray(0, 64),
  );
  const texts = [link.slice(-40), NAME, FRENCH_CUE, ...CHAPTER_TITLES];
  for (const secret of [
    ...listWindows(decodeLink(link).subarray(grantStart)),
    ...samples,
    ...texts,
  ]) {
    assert.ok(!sentBytes.includes(secret), `sent ${secret.toString("hex")}`);
  }
});

test("playback outlasts its rental, an expired one is refused, and a new one applies", async () => {
  await publishOffers("8s");
  const profile = await launchProfile(cluster, "expiring");
  const player = await openPage(profile, getPlayerUrl());
  await player.getByRole("button", { name: "See offers" }).click();
  await getOffer(player, /^2\. /).getByRole("button", { name: "Unlock" }).click();
  await player.getByRole("button", { name: "Start watching" }).click();
  await waitForPlayback(player);
  const accessUrl = new URL(`api/titles/${titleId}/access`, cluster.urls.storefront).href;
  await waitUntil("the rental has expired", () =>
    player.evaluate(async (url) => (await (await fetch(url)).json()).expired, accessUrl),
  );
  const focusPlayer = () => player.evaluate(() => dispatchEvent(new Event("focus")));
  await focusPlayer();
  await player.getByRole("heading", { name: "Chapter 3 is locked" }).waitFor();
  await player
    .locator("#overlay")
    .getByText("One of your rentals of this film has ended")
    .waitFor();
  await player.getByRole("button", { name: "See offers" }).waitFor();
  await seekTo(player, CHAPTER_DURATION_S + 1);
  const otherPage = await openPage(profile, getPlayerUrl());
  await otherPage.getByRole("heading", { name: "Your rental has expired" }).waitFor();

  await publishOffers("1h");
  const { codes } = await cluster.runCommand("voucher", titleId);
  await otherPage.getByRole("button", { name: "See offers" }).click();
  await getOffer(otherPage, "Whole film").getByRole("textbox").fill(codes[0]);
  await otherPage.keyboard.press("Enter");
  await otherPage.getByRole("button", { name: "Start watching" }).waitFor();
  await focusPlayer();
  await player.locator("#chapters").getByText("Locked").first().waitFor({ state: "detached" });
});
