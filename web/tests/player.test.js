// The player with a link in its URL fragment.

import assert from "node:assert/strict";
import { after, afterEach, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import {
  countReceivedBytes,
  disableChannelTransfer,
  getReceivedBytes,
  instrumentWorkers,
  launchProfile,
  openPage,
  prependWorkerScript,
  recordConnections,
} from "./support/browser.js";
import { Cluster } from "./support/cluster.js";
import { generateFilm } from "./support/film.js";
import {
  configureNetwork,
  createNat,
  launchInNamespace,
  PLAYER_URL,
  PUBLIC_IP,
  servePages,
} from "./support/network.js";
import { routeToNewerRouter } from "./support/newer-router.js";
import {
  captureSeek,
  getTime,
  seekTo,
  selectSetting,
  startWatching,
  waitForPlayback,
} from "./support/player.js";
import { waitUntil } from "./support/wait.js";

let cluster, context, film, url;

function waitForHeight(page, height) {
  return page.waitForFunction(
    (height) => document.querySelector("video").videoHeight === height,
    height,
  );
}

/** Returns the strongest frequency of the audio that is playing, in Hz. */
function measureTone() {
  window.analyser ??= (() => {
    const audioContext = new AudioContext();
    const analyser = new AnalyserNode(audioContext, { fftSize: 8192, smoothingTimeConstant: 0 });
    audioContext.createMediaElementSource(document.querySelector("video")).connect(analyser);
    return analyser;
  })();
  const levels = new Float32Array(window.analyser.frequencyBinCount);
  window.analyser.getFloatFrequencyData(levels);
  return (levels.indexOf(Math.max(...levels)) * window.analyser.context.sampleRate) / 8192;
}

function waitForTone(page, expectedHz) {
  return waitUntil(
    `${expectedHz} Hz plays`,
    async () => Math.abs((await page.evaluate(measureTone)) - expectedHz) < 20,
  );
}

async function locateTime(page, timeS) {
  const { width, height } = await page.getByRole("slider", { name: "Position" }).boundingBox();
  return { x: (width * timeS) / 120, y: height / 2 };
}

before(async () => {
  cluster = await Cluster.start({ tabCount: 4, extraArguments: ["--listen-ip", PUBLIC_IP] });
  const path = await generateFilm(cluster.directory, { videoKbitS: 1500 });
  film = await cluster.runCommand("upload", path, "--rendition", "144p");
  url = cluster.getPlayerUrl(film.link);
  context = await launchProfile(cluster, "viewer");
  await instrumentWorkers(context, countReceivedBytes);
  await context.addInitScript(recordConnections);
  // Each test starts from the beginning, with the default tracks.
  await context.addInitScript(() => location.protocol === "http:" && localStorage.clear());
});

afterEach(async () => {
  assert.deepEqual(context.pageErrors, []);
  await Promise.all(
    context
      .pages()
      .slice(1)
      .map((page) => page.close()),
  );
});

after(() => cluster?.stop());

test("the keyboard plays, pauses and seeks", async () => {
  const page = await openPage(context, url);
  await page.getByRole("button", { name: "Start watching" }).waitFor();
  await page.keyboard.press("k");
  await waitForPlayback(page);
  await page.keyboard.press(" ");
  await page.getByRole("button", { name: "Play", exact: true }).waitFor();
  const pausedS = await getTime(page);
  await page.keyboard.press("L");
  await page.getByRole("slider", { name: "Position" }).press("ArrowLeft");
  const waitForTime = (expectedS) =>
    waitUntil(
      `the time is ${expectedS} s`,
      async () => Math.abs((await getTime(page)) - expectedS) < 0.2,
    );
  await waitForTime(pausedS + 25);
  await page.getByRole("button", { name: /Three/ }).press("Enter");
  await waitForTime(80);
  await page.locator("#overlay").waitFor({ state: "hidden" });
});

test("the menus switch the audio track and the rendition", async () => {
  const page = await startWatching(context, url);
  await waitForTone(page, 440);
  await selectSetting(page, "Audio", { index: 1 });
  await waitForTone(page, 880);
  await selectSetting(page, "Quality", "video:144p");
  await waitForHeight(page, 144);
  await selectSetting(page, "Quality", "video");
  await waitForHeight(page, 360);
});

test("an audio-only link plays the track that the menu names", async () => {
  const { link } = await cluster.runCommand("grant", film.title_id, "--track=audio");
  const page = await openPage(context, cluster.getPlayerUrl(link));
  await page.getByRole("button", { name: "Start watching" }).click();
  await page.waitForFunction(() => document.querySelector("video").currentTime > 5);
  assert.equal(await page.getByLabel("Audio").inputValue(), "audio");
  await waitForTone(page, 440);
  await selectSetting(page, "Audio", { index: 1 });
  await waitForTone(page, 880);
});

test("the page reloads itself for a later wire version, and keeps its position", async (t) => {
  const page = await startWatching(context, url);
  await seekTo(page, 50);
  await routeToNewerRouter(t, context);
  await Promise.all([page.waitForEvent("load"), page.getByLabel("Direct, and share").click()]);
  await waitForPlayback(page);
  assert.ok((await getTime(page)) > 50);
  await page.getByLabel(/^\s*Direct\s+Fastest/).check();
});

test("a burst of seeks ends at the last target", async () => {
  const page = await startWatching(context, url);
  await page.evaluate(async () => {
    const slider = document.querySelector("#position");
    for (let timeS = 40; timeS < 100; timeS += 3) {
      slider.valueAsNumber = timeS;
      slider.dispatchEvent(new Event("input"));
      await new Promise((resolve) => setTimeout(resolve, 5));
    }
  });
  await seekTo(page, 105);
  await waitForPlayback(page);
  assert.ok((await getTime(page)) > 105);
});

test("hovering over the chapter bar reads one segment, once", async () => {
  const page = await startWatching(context, url);
  // With automatic quality, the segment would be that of the small rendition in which a seek starts.
  await selectSetting(page, "Quality", "video");
  await page.getByRole("button", { name: "Pause" }).click();
  await page.waitForFunction(() => document.querySelector("video").buffered.end(0) >= 30);
  await sleep(2000);
  const countBytes = async () =>
    Object.values(await getReceivedBytes(page)).reduce((a, b) => a + b);
  const initialCount = await countBytes();
  await page
    .getByRole("slider", { name: "Position" })
    .hover({ position: await locateTime(page, 61) });
  assert.match(await page.locator("#tooltip").innerText(), /^1:0[01] · Two$/);
  await waitUntil("the segment arrives", async () => (await countBytes()) > initialCount + 300_000);
  await sleep(1000);
  assert.ok((await countBytes()) < initialCount + 750_000);
  const finalCount = await countBytes();
  await page
    .getByRole("slider", { name: "Position" })
    .hover({ position: await locateTime(page, 60.6) });
  await sleep(500);
  assert.ok((await countBytes()) < finalCount + 100_000);
});

test("a cold seek shows the same picture as a seek within the buffer", async () => {
  const page = await startWatching(context, url);
  await selectSetting(page, "Quality", "video");
  await page.getByRole("button", { name: "Pause" }).click();
  await page.locator("#overlay").waitFor({ state: "hidden" });
  for (const [index, offsetS] of [0, 0.05, 0.13, 0.17, 0.81, 0.84, 0.9, 1.99].entries()) {
    const startS = index % 2 === 0 ? 90 : 50;
    const cold = await page.evaluate(captureSeek, startS + offsetS);
    assert.ok(
      Math.abs(cold.mediaTime + 0.02 - startS - offsetS) < 0.021,
      `${offsetS}: ${cold.mediaTime}`,
    );
    await page.evaluate(captureSeek, startS - 1);
    await page.waitForFunction(
      (endS) => document.querySelector("video").buffered.end(0) > endS,
      startS + 3,
    );
    assert.deepEqual(await page.evaluate(captureSeek, startS + offsetS), cold);
  }
});

test("a held arrow key shows pictures and ends at the exact time", async () => {
  const page = await startWatching(context, url);
  await page.keyboard.press("k");
  await seekTo(page, 100.5);
  const stepCount = await page.evaluate(async () => {
    const video = document.querySelector("video");
    const times = new Set();
    video.requestVideoFrameCallback(function recordFrame(_, { mediaTime }) {
      times.add(mediaTime);
      video.requestVideoFrameCallback(recordFrame);
    });
    let stepCount = 0;
    for (let index = 0; times.size < 5; index++) {
      const isBackward = index % 36 < 18;
      stepCount += isBackward ? -1 : 1;
      const key = isBackward ? "ArrowLeft" : "ArrowRight";
      document.dispatchEvent(new KeyboardEvent("keydown", { key, repeat: true }));
      await new Promise((resolve) => setTimeout(resolve, 10));
    }
    return stepCount;
  });
  await waitUntil(
    "the last target is reached",
    async () => (await getTime(page)) === 100.5 + 5 * stepCount,
  );
});

test("an idle page prepares the opening scene through routers, and keeps its worker", async () => {
  const page = await openPage(context, url);
  await page.waitForFunction(() => document.querySelector("video").readyState >= 3);
  assert.equal(await page.evaluate(() => window.connections.length), 0);
  const [worker] = page.workers();
  await page.getByRole("button", { name: "Start watching" }).click();
  await waitForPlayback(page, 3);
  await page.waitForFunction(() => window.connections.length > 0);
  assert.equal(page.workers()[0], worker);
});

test("a browser that cannot transfer data channels forwards them", async () => {
  const page = await context.newPage();
  await page.addInitScript(disableChannelTransfer);
  await page.addInitScript(() => {
    const { get, set } = Object.getOwnPropertyDescriptor(RTCDataChannel.prototype, "onmessage");
    Object.defineProperty(RTCDataChannel.prototype, "onmessage", {
      get,
      set(handler) {
        set.call(this, handler);
        this.addEventListener(
          "message",
          ({ data }) => (window.hasForwarded ||= data.byteLength === 0),
        );
      },
    });
  });
  await page.goto(url);
  await page.getByRole("button", { name: "Start watching" }).click();
  await waitForPlayback(page);
  // The handler has transferred the buffer to the worker, which leaves it empty.
  await page.waitForFunction(() => window.hasForwarded);
  await seekTo(page, 90);
});

test("relay-only mode starts no peer connection", async () => {
  const page = await openPage(context, url);
  await page.getByRole("button", { name: "Start watching" }).waitFor();
  await page.getByLabel("Relay only").check();
  await page.getByRole("button", { name: "Start watching" }).click();
  await waitForPlayback(page);
  await seekTo(page, 90);
  assert.equal(await page.evaluate(() => window.connections.length), 0);
  assert.ok((await getReceivedBytes(page)).WebSocket > 500_000);

  await page.getByLabel(/^\s*Direct\s+Fastest/).check();
  await page.waitForFunction(() => window.connections.length > 0);
  await waitForPlayback(page);
  assert.ok((await getTime(page)) > 90, "playback continues from its position");
});

test("relay-only mode applies to earlier pages and to other open tabs", async (testContext) => {
  // The shared profile clears its storage at every page load.
  const profile = await launchProfile(cluster, "preferences");
  testContext.after(() => profile.close());
  await profile.addInitScript(recordConnections);
  const otherPage = await openPage(profile, url);
  await otherPage.getByRole("button", { name: "Start watching" }).waitFor();
  const page = await openPage(profile, url);
  await page.getByRole("button", { name: "Start watching" }).waitFor();
  await page.locator("input[value=sharing]").check();
  await page.goto(url.replace("#", "?later#"));
  await page.getByRole("button", { name: "Start watching" }).waitFor();
  await page.getByLabel("Relay only").check();
  await page.goBack();
  for (const player of [page, otherPage]) {
    await player.bringToFront();
    await player.getByRole("button", { name: "Start watching" }).click();
    await waitForPlayback(player);
    await seekTo(player, 90);
    assert.equal(await player.evaluate(() => window.connections.length), 0);
    assert.ok(await player.getByLabel("Relay only").isChecked());
  }
});

test("a reload for a later wire version keeps relay-only mode", async (testContext) => {
  const profile = await launchProfile(cluster, "upgrade");
  testContext.after(() => profile.close());
  await profile.addInitScript(recordConnections);
  // As after a choice on another page.
  await profile.addInitScript(() =>
    localStorage.setItem("blindcast.player.connection.v1", "direct"),
  );
  const page = await startWatching(profile, url);
  const assertRelayOnly = async () => {
    assert.ok(await page.getByLabel("Relay only").isChecked());
    assert.equal(await page.evaluate(() => window.connections.length), 0);
  };
  await page.waitForFunction(() => window.connections.length > 0);
  await routeToNewerRouter(testContext, profile);
  await Promise.all([page.waitForEvent("load"), page.getByLabel("Relay only").click()]);
  await waitForPlayback(page);
  await assertRelayOnly();

  // The pages of 0.2.0 pass no mode.
  await page.evaluate(() => history.replaceState({ isPlaying: true }, ""));
  await page.reload();
  // Unlike a page's own reload, this one keeps no user activation, so the browser may block autoplay.
  await page.waitForFunction(() => document.querySelector("video").buffered.length > 0);
  await assertRelayOnly();
});

test("a link plays in a browser that blocks site data", async () => {
  const page = await context.newPage();
  await page.addInitScript(() =>
    Object.defineProperty(window, "localStorage", {
      get() {
        throw new DOMException("Access is denied for this document.", "SecurityError");
      },
    }),
  );
  await page.goto(url);
  await page.getByRole("button", { name: "Start watching" }).click();
  await waitForPlayback(page);
});

test("a worker that never answers gets a message, and a retry plays", async () => {
  const page = await context.newPage();
  await page.clock.install();
  const prelude = "self.postMessage = () => {};";
  await page.addInitScript(prependWorkerScript, { prelude, count: 1 });
  await Promise.all([page.waitForEvent("worker"), page.goto(url)]);
  await page.clock.fastForward("01:00");
  await page.getByText(/did not open within/).waitFor();
  await page.getByRole("button", { name: "Try again" }).click();
  await page.getByRole("button", { name: "Start watching" }).click();
  await waitForPlayback(page);
});

test("each file that fails to load is named in a message", async () => {
  const expectMessage = async (fileName, handleRoute) => {
    const page = await context.newPage();
    await page.route(`**/${fileName}`, handleRoute);
    await page.goto(url);
    await page.getByText(fileName).waitFor();
  };
  await Promise.all([
    ...["main.js", "viewer_bg.wasm", "config.json"].map((fileName) =>
      expectMessage(fileName, (route) => route.abort()),
    ),
    expectMessage("config.json", (route) => route.fulfill({ body: '{"router_urls":' })),
  ]);
});

test("a browser without Media Source Extensions gets a message", async () => {
  const page = await context.newPage();
  await page.addInitScript(() => (window.MediaSource = window.ManagedMediaSource = undefined));
  await page.goto(url);
  await page.locator("#overlay").getByText("no Media Source Extensions").waitFor();
  assert.equal(await page.getByText("main.js").count(), 0);
});

test("the rendition adapts to a slow downlink", async () => {
  const { gateway, host } = await createNat(cluster, 1);
  await servePages(cluster, host);
  const slowContext = await launchInNamespace(cluster, "slow", host);
  const page = await startWatching(slowContext, `${PLAYER_URL}#${film.link.split("#")[1]}`);
  await waitForHeight(page, 360);
  await configureNetwork(
    "tc qdisc add dev lan root tbf rate 1200kbit burst 8kb latency 200ms",
    gateway,
  );
  await page.getByRole("button", { name: /Three/ }).click();
  await waitForHeight(page, 144);
  await waitForPlayback(page, 4);
  await slowContext.close();
});

test("a missing, altered, expired or revoked link gets a message", async () => {
  const expectMessage = async (pageUrl, message) => {
    const page = await openPage(context, pageUrl);
    await page.locator("#overlay").getByText(message).waitFor();
  };
  await expectMessage(url.split("#")[0], "No film is selected");
  await expectMessage(url.slice(0, -30), /truncated or altered/);
  for (const index of [url.indexOf("#") + 20, url.length - 20]) {
    const altered = url.slice(0, index) + (url[index] === "A" ? "B" : "A") + url.slice(index + 1);
    await expectMessage(altered, /truncated or altered/);
  }
  const expiring = await cluster.runCommand("grant", film.title_id, "--expires", "1s");
  await sleep(2000);
  await expectMessage(cluster.getPlayerUrl(expiring.link), /link (has )?expired/);

  const { link } = await cluster.runCommand("grant", film.title_id);
  const page = await startWatching(context, cluster.getPlayerUrl(link));
  await cluster.runCommand("revoke", film.title_id, "--link", link);
  await page.getByRole("button", { name: /Three/ }).click();
  await page
    .locator("#overlay")
    .getByText(/revoked/)
    .waitFor();
});
