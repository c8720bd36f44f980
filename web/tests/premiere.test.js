// A scheduled premiere, from its ticket to the position that all viewers share.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";

import { auditPage } from "./support/audit.js";
import { launchProfile, openPage } from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { generateFilm } from "./support/film.js";
import { getTime, waitForPlayback } from "./support/player.js";
import { clickButton, fillFields, openOwnerStudio, openTab } from "./support/studio.js";
import { waitUntil } from "./support/wait.js";

const HOUR_MS = 3_600_000;

let cluster, titleId, titleUrl, startMs;
const pages = {};

async function schedulePremiere(leadMs, ...options) {
  startMs = 1000 * Math.ceil((Date.now() + leadMs) / 1000);
  const time = new Date(startMs).toISOString();
  await cluster.runCommand(
    "publish",
    titleId,
    "--showing",
    time,
    "--time-zone",
    "Asia/Tokyo",
    ...options,
  );
}

/** Opens the title's page in a new browser whose clock is `offsetMs` ahead. */
async function openTitle(name, offsetMs) {
  const context = await launchProfile(cluster, name);
  await context.addInitScript((offsetMs) => {
    const { now } = Date;
    Date.now = () => now() + offsetMs;
  }, offsetMs);
  return openPage(context, titleUrl);
}

async function getDriftS(page) {
  const [beforeMs, timeS, afterMs] = [Date.now(), await getTime(page), Date.now()];
  return Math.max(timeS - (afterMs - startMs) / 1000, (beforeMs - startMs) / 1000 - timeS);
}

function waitForCommonPosition(page) {
  return waitUntil("the player is at the common position", async () => (await getDriftS(page)) < 2);
}

before(async () => {
  cluster = await Cluster.start({ routerCount: 1, tabCount: 3 });
  const path = await generateFilm(cluster.directory, { chapterDurationS: 60, videoKbitS: 200 });
  ({ title_id: titleId } = await cluster.runCommand("upload", path));
  titleUrl = `${cluster.urls.storefront}?title=${titleId}`;
  await schedulePremiere(50 * HOUR_MS, "--offer", "film=free", "--seats", "2");
});

after(() => cluster?.stop());

test("the film's page counts down by the storefront's clock, and sells each seat once", async () => {
  for (const [name, offsetMs] of Object.entries({ early: 100 * HOUR_MS, late: -HOUR_MS })) {
    const page = (pages[name] = await openTitle(name, offsetMs));
    await page.getByText(/The premiere starts in 2 days and 1:5\d:\d\d/).waitFor();
    await page.getByText("In Asia/Tokyo").waitFor();
    await page.getByRole("button", { name: "Get a ticket" }).click();
    await page.getByText("Ticket for").waitFor();
  }
  const calendarUrl = await pages.early
    .getByRole("link", { name: "Add to calendar" })
    .getAttribute("href");
  const calendar = await (await fetch(new URL(calendarUrl, titleUrl))).text();
  assert.ok(
    calendar.includes(`DTSTART:${new Date(startMs).toISOString().replace(/[-:]|\.000/g, "")}`),
  );
  await auditPage(pages.early, "premiere-title");
  const reply = await fetch(new URL(`api/titles/${titleId}`, cluster.urls.storefront));
  assert.equal((await reply.json()).showing.is_sold_out, true);
});

test("a waiting room follows a move, and plays from preloaded data at the start and no earlier", async () => {
  const page = pages.early;
  await page.getByRole("link", { name: "Enter the waiting room" }).click();
  await page.getByRole("button", { name: "Take your seat" }).click();
  await auditPage(page, "waiting-room");
  await schedulePremiere(20_000);
  await page.evaluate(() => dispatchEvent(new Event("focus")));
  await page.getByRole("heading", { name: /The premiere starts in 0:\d\d/ }).waitFor();
  const firstFrame = page.evaluate(
    () =>
      new Promise((resolve) =>
        document
          .querySelector("video")
          .requestVideoFrameCallback((_, { mediaTime }) =>
            resolve({ mediaTime, timeMs: new Date().getTime() }),
          ),
      ),
  );
  // Only what the page has already can play while the router and the tabs are paused.
  await waitUntil("the start is near", () => Date.now() > startMs - 1500);
  const nodes = [...cluster.routers, ...cluster.tabs];
  nodes.forEach(({ pid }) => process.kill(pid, "SIGSTOP"));
  try {
    const { mediaTime, timeMs } = await firstFrame;
    assert.ok(
      timeMs >= startMs && mediaTime < 2,
      `${mediaTime} s showed ${timeMs - startMs} ms after the start`,
    );
    await waitForPlayback(page, 1);
  } finally {
    nodes.forEach(({ pid }) => process.kill(pid, "SIGCONT"));
  }
  await waitForCommonPosition(page);
});

test("a latecomer joins at the common position, and returns to it after a pause", async () => {
  const page = pages.late;
  await waitUntil("the premiere has run for a while", () => Date.now() > startMs + 6000);
  await page.getByRole("link", { name: "Enter the waiting room" }).click();
  const joinButton = page.getByRole("button", { name: "Join the premiere" });
  await joinButton.click();
  await waitForPlayback(page);
  await waitForCommonPosition(page);
  await page.getByRole("button", { name: "Pause" }).click();
  await waitUntil("the viewer is behind", async () => (await getDriftS(page)) > 4);
  await page.getByRole("button", { name: "Play", exact: true }).click();
  await waitForPlayback(page, 1);
  assert.ok((await getDriftS(page)) > 3, "a viewer who has paused stays behind");
  await joinButton.click();
  await waitForCommonPosition(page);
  await joinButton.waitFor({ state: "hidden" });
});

test("a cancellation ends the tickets, and the page says why", async () => {
  await cluster.runCommand("publish", titleId, "--cancel-showing");
  await pages.late.goto(titleUrl);
  await pages.late.getByText("Ended, because the premiere was canceled").waitFor();
  await pages.late.getByText("The filmmaker no longer offers this film").waitFor();
});

test("a rental's period starts in the player, and not on the film's page", async () => {
  await cluster.runCommand("publish", titleId, "--window", "all=2099-01-01..");
  const page = pages.late;
  await page.goto(titleUrl);
  await page.getByText("On sale from").first().waitFor();
  await cluster.runCommand("publish", titleId, "--window", "all=..2099-01-01");
  await page.reload();
  await page.getByRole("button", { name: "Rent Whole film" }).click();
  await page.getByText("Start watching by").waitFor();
  await page.reload();
  await page.getByText("Start watching by").waitFor();
  await page.getByRole("link", { name: "Watch now" }).click();
  await page
    .getByRole("button", { name: /Start watching|Resume/ })
    .first()
    .waitFor();
  await page.goto(titleUrl);
  await page.getByText(/^Until /).waitFor();
});

test("Studio schedules, moves and cancels a premiere in its time zone", async () => {
  const path = await generateFilm(cluster.directory, { name: "Second film", chapterDurationS: 2 });
  const { title_id: id } = await cluster.runCommand("upload", path);
  const fetchTitle = async () => (await fetch(new URL(`api/titles/${id}`, titleUrl))).json();
  const page = await openOwnerStudio(cluster, "owner");
  await page.getByRole("link", { name: /Second film/ }).click();
  await openTab(page, "Storefront");
  await page.getByLabel("Time zone").selectOption("Europe/Paris");
  const year = new Date().getFullYear() + 1;
  const lastSunday = 31 - new Date(Date.UTC(year, 2, 31)).getUTCDay();
  await fillFields(page, {
    "Whole film": "8",
    Premiere: `${year}-03-${lastSunday}T02:30`,
    Seats: "300",
  });
  await clickButton(page, "Publish");
  await page.getByText("occurs twice or never").waitFor();
  for (const [month, hour, label] of [
    ["07", 18, "Publish"],
    ["12", 19, "Publish changes"],
  ]) {
    await fillFields(page, {
      Premiere: `${year}-${month}-01T20:00`,
      "On sale until": `${year}-12-24T00:00`,
    });
    await clickButton(page, label);
    const expected = Date.parse(`${year}-${month}-01T${hour}:00Z`) / 1000;
    await waitUntil(
      "it is scheduled",
      async () => (await fetchTitle()).showing?.starts_at === expected,
    );
    await page
      .getByText(month === "07" ? /July.*Tickets sold: 0/ : /December.*Tickets sold: 0/)
      .waitFor();
  }
  await auditPage(page, "studio-premiere");
  const { showing, offers } = await fetchTitle();
  assert.deepEqual([showing.time_zone, showing.seat_count], ["Europe/Paris", 300]);
  assert.equal(offers[0].closes_at, Date.parse(`${year}-12-23T23:00Z`) / 1000);
  await clickButton(page, "Cancel the premiere");
  await clickButton(page, "Refund all tickets");
  await page.getByText("The premiere is canceled.").waitFor();
  assert.equal((await fetchTitle()).showing, null);
});
