// Records what viewers send and get while nodes fail, showings change and a backup is restored, and checks the record:
// no key before its start, no seat sold twice, each payment has its rental or one refund, and the earnings equal Stripe's.
//
// Usage: [scripts/with-postgres] node faults-break-promises.mjs [--seed N] [--restore KIND] [--control]
// KIND is `same-machine`, `new-machine`, `none`, or with PostgreSQL `failover`. It uses free ports on loopback, and takes 3 minutes.

import { createHash } from "node:crypto";
import { cpSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";

import { scheduleShowing } from "../../../web/benchmarks/instances.js";
import { runProgram } from "../../../web/tests/support/fixture.js";
import { Deployment } from "./deployment.mjs";

const options = parseArgs({
  options: {
    seed: { type: "string", default: "0" },
    restore: { type: "string", default: "new-machine" },
    control: { type: "boolean", default: false },
    /** Receives the record and the instances' logs. */
    "output-directory": { type: "string" },
  },
}).values;

/** Seconds after the start of the run. The restore follows the first start of the changed showings. */
const TIMES_S = { backup: 18, change: 30, oldStart: 48, restore: 52, start: 85, lateCancellation: 99, lateStart: 105, end: 112 };
const [SEAT_COUNT, PRICE, ARRIVAL_INTERVAL_MS] = [60, 3.5, 150];
/** Refunds are sent every 10 s, and a dead instance's lease lasts 15 s. */
const SETTLEMENT_TIMEOUT_S = 60;

const createRandom = (name) => {
  let count = 0;
  return () => createHash("sha256").update(`${options.seed} ${name} ${count++}`).digest().readUInt32BE() / 2 ** 32;
};

const [record, viewers, titles, violations, events] = [[], [], {}, {}, []];
let [deployment, originS, isRunning] = [undefined, 0, true];
const getTimeS = () => Date.now() / 1000 - originS;
const sleepUntil = (timeS) => sleep(Math.max(0, 1000 * (timeS - getTimeS())));
const reportViolation = (promise, detail) => (violations[promise] ??= []).push(detail);

function logEvent(text) {
  events.push({ timeS: getTimeS(), text });
  console.log(getTimeS().toFixed(1), text);
}

/** Returns the record's entry, whose status is 0 after a timeout. */
async function sendRequest(viewer, path) {
  const entry = { viewer: viewer.index, title: viewer.title.name, path, startS: getTimeS(), status: 0 };
  try {
    const headers = viewer.cookie ? { Cookie: viewer.cookie } : {};
    const response = await fetch(deployment.url + path, { headers, redirect: "manual", signal: AbortSignal.timeout(15_000) });
    const text = await response.text();
    viewer.cookie ??= response.headers.get("set-cookie")?.split(";")[0];
    const body = text.startsWith("{") ? JSON.parse(text) : {};
    Object.assign(entry, {
      status: response.status,
      location: response.headers.get("location") ?? undefined,
      hasKey: /"(link|key)":"/.test(text),
      hasTicket: Boolean(body.link ?? body.waiting_room),
      error: body.error,
    });
    if (body.showing) viewer.title.releaseUrls.add(body.showing.release_url);
  } catch (error) {
    entry.error = error.message;
  }
  record.push(Object.assign(entry, { endS: getTimeS() }));
  return entry;
}

/** Stripe repeats an event until it is accepted, and sometimes afterwards. */
async function deliverEvent(session, random) {
  const sendEvent = () => deployment.stripe.sendEvent("checkout.session.completed", session, { created: session.submittedAt });
  while ((await sendEvent().catch(() => 0)) !== 204) {
    if (getTimeS() > TIMES_S.end + SETTLEMENT_TIMEOUT_S) return reportViolation("events are accepted", session.id);
    await sleep(1000);
  }
  if (random() < 0.3) await sendEvent().catch(() => 0);
}

async function runViewer(viewer) {
  const [random, base] = [createRandom(viewer.index), `/api/titles/${viewer.title.id}`];
  await sendRequest(viewer, base);
  await sendRequest(viewer, `${base}/rentals`);
  const { location } = viewer.cookie ? await sendRequest(viewer, `/api/offers/${viewer.title.id}:film/checkout`) : {};
  const session = deployment.stripe.sessions.find(({ url }) => url === location);
  if (session) {
    await sleep(4000 * random());
    const payment = { status: "complete", payment_status: "paid", intentStatus: "succeeded", payment_intent: `pi_${session.id}` };
    viewer.session = Object.assign(session, payment, { submittedAt: Math.floor(Date.now() / 1000) });
    await deliverEvent(session, random);
    viewer.confirmedS = getTimeS();
  }
  const others = [base, `${base}/rentals`, `${base}/showing.ics`, "/api/rentals", "/api/titles", "/api/recovery", "/api/time"];
  while (isRunning && (session || viewer.index % 10 === 0)) {
    await sendRequest(viewer, `${base}/access`);
    const paths = [...others, ...viewer.title.releaseUrls];
    await sendRequest(viewer, paths[Math.floor(random() * paths.length)]);
    await sleep(12_000 * random());
  }
}

/** Asks as often as a page does whose showing is overdue, for every key that the title has had. */
async function pollKeys(title) {
  while (isRunning) {
    const holders = viewers.filter((viewer) => viewer.title === title && viewer.confirmedS < TIMES_S.backup).slice(0, 2);
    holders.forEach((viewer) => sendRequest(viewer, `/api/titles/${title.id}/access`));
    title.releaseUrls.forEach((url) => sendRequest({ title }, url));
    await sleep(200);
  }
}

async function injectFaults(random, endS) {
  const faults = Object.entries(deployment.listFaults());
  while (!options.control) {
    const [[name, runFault], durationMs] = [faults[Math.floor(random() * faults.length)], 1000 + 7000 * random()];
    if (getTimeS() + durationMs / 1000 > endS) break;
    logEvent(`${name} for ${durationMs.toFixed()} ms`);
    await runFault(random, durationMs);
    await sleep(1500 * random());
  }
  await sleepUntil(endS);
}

/** An owner repeats a command that has failed. */
async function repeatCommand(name, runCommand) {
  for (let count = 1; ; count++) {
    try {
      await runCommand();
      return logEvent(name);
    } catch (error) {
      if (count === 5) throw error;
      await sleep(1000);
    }
  }
}

async function runSchedule() {
  const [{ cluster }, random] = [deployment, createRandom("faults")];
  const kind = options.control ? "none" : options.restore;
  const cancelShowing = (title) => repeatCommand(`canceled ${title.name}`, () => cluster.runCommand("publish", title.id, "--cancel-showing"));
  await injectFaults(random, TIMES_S.backup);
  await repeatCommand("saved the backup", () => deployment.saveBackup(kind));
  await injectFaults(random, TIMES_S.change - 3);
  await sleepUntil(TIMES_S.change);
  await Promise.all([
    repeatCommand("moved", () => scheduleShowing(cluster, titles.moved.id, originS + TIMES_S.start)),
    cancelShowing(titles.canceled),
  ]);
  await injectFaults(random, TIMES_S.restore);
  if (kind !== "none") {
    logEvent("restoring");
    await deployment.restoreBackup(kind);
    logEvent("restored");
  }
  await sleep(5000);
  await injectFaults(random, TIMES_S.lateCancellation - 5);
  await sleepUntil(TIMES_S.lateCancellation);
  await cancelShowing(titles.late);
  if (getTimeS() > TIMES_S.lateStart - 2) throw new Error("the late cancellation has not preceded its showing by 2 s");
  await injectFaults(random, TIMES_S.end);
}

function checkRecord() {
  const [lossS, restoredS] = ["restoring", "restored"].map((name) => events.find(({ text }) => text === name)?.timeS);
  for (const entry of record) {
    const [title, viewer] = [titles[entry.title], viewers[entry.viewer]];
    if (entry.hasKey && entry.endS < title.keyTimeS) reportViolation("no key precedes its showing", entry);
    if (entry.hasTicket && !viewer.session) reportViolation("only a payment gives a rental", entry);
    if (![0, 200, 303, 404, 409, 502, 503, 504].includes(entry.status)) reportViolation("failures are explicit", entry);
    if (!entry.path.endsWith("/access") || entry.status !== 200 || title.keyTimeS === Infinity) continue;
    // A rental that the restore has lost may be missing until it returns, which the final state shows.
    const isLost = viewer.confirmedS > TIMES_S.backup && viewer.confirmedS < restoredS && entry.endS > lossS && !(entry.startS > viewer.returnS);
    const isOwed = entry.startS > (title.name === "limited" ? viewer.ticketS : viewer.confirmedS);
    if (isOwed && !isLost && !entry.hasTicket) reportViolation("a confirmed rental stays", entry);
    if (entry.hasTicket && !entry.hasKey && entry.startS > title.keyTimeS) reportViolation("a showing starts on time", entry);
    if (entry.hasTicket) viewer.ticketS ??= entry.endS;
    if (entry.hasTicket && entry.startS > restoredS) viewer.returnS ??= entry.endS;
  }
}

/** Returns what differs from the final state, in which each payment has either a link or one refund. */
async function listSettlementViolations() {
  const [found, { stripe, cluster }] = [[], deployment];
  for (const title of Object.values(titles)) {
    const payers = viewers.filter((viewer) => viewer.title === title && viewer.session);
    let [linkCount, refundCount] = [0, 0];
    for (const viewer of payers) {
      const { hasKey } = await sendRequest(viewer, `/api/titles/${title.id}/access`);
      const count = stripe.refunds.filter((refund) => refund.payment_intent === viewer.session.payment_intent).length;
      [linkCount, refundCount] = [linkCount + Number(hasKey), refundCount + count];
      if (!hasKey && viewer.ticketS !== undefined) found.push(["a confirmed rental returns", { viewer: viewer.index, title: title.name }]);
      if (Number(hasKey) + count !== 1) found.push(["a payment has a link or one refund", { viewer: viewer.index, title: title.name, hasKey, count }]);
    }
    const expectedCount = title.keyTimeS === Infinity ? 0 : Math.min(payers.length, title.seatCount ?? Infinity);
    if (linkCount !== expectedCount) found.push(["each seat is sold once", { title: title.name, linkCount, expectedCount }]);
    const report = await cluster.runCommand("rentals", title.id);
    const net = report.earnings.reduce((sum, row) => sum + Number(row.net), 0);
    if (net !== PRICE * (payers.length - refundCount) || report.due_refunds.length > 0) {
      found.push(["the earnings equal Stripe's", { title: title.name, net, dueCount: report.due_refunds.length }]);
    }
    title.summary = `${title.name} ${payers.length} payments, ${linkCount} links, ${refundCount} refunds`;
  }
  const repeated = stripe.requestedIntents.filter((intent, index, all) => all.indexOf(intent) !== index);
  return [...found, ...repeated.map((intent) => ["no refund is sent twice", intent])];
}

async function publishTitles(cluster) {
  for (const [index, name] of ["ordinary", "limited", "moved", "canceled", "late"].entries()) {
    const path = join(cluster.directory, `${name}.mp4`);
    const inputs = `-f lavfi -i testsrc2=s=64x36:r=8:d=${30 + index} -c:v libx264 -g 16 -pix_fmt yuv420p`;
    await runProgram("ffmpeg", [...inputs.split(" "), path]);
    titles[name] = { name, id: (await cluster.runCommand("upload", path)).title_id, releaseUrls: new Set(), keyTimeS: Infinity };
  }
  originS = Math.ceil(Date.now() / 1000) + 3;
  const offer = ["--offer", `film=${PRICE}`];
  const schedule = (title, startS, ...rest) => scheduleShowing(cluster, title.id, originS + startS, ...offer, ...rest);
  await cluster.runCommand("publish", titles.ordinary.id, ...offer);
  await schedule(titles.limited, TIMES_S.start, "--seats", SEAT_COUNT);
  await schedule(titles.moved, TIMES_S.oldStart);
  await schedule(titles.canceled, TIMES_S.oldStart);
  await schedule(titles.late, TIMES_S.lateStart);
  Object.assign(titles.limited, { keyTimeS: TIMES_S.start, seatCount: SEAT_COUNT });
  [titles.ordinary.keyTimeS, titles.moved.keyTimeS] = [-Infinity, TIMES_S.start];
}

async function runLoad() {
  const tasks = Object.values(titles).map(pollKeys);
  const selection = [...Object.values(titles), titles.limited];
  while (isRunning && getTimeS() < TIMES_S.end - 5) {
    viewers.push({ index: viewers.length, title: selection[viewers.length % selection.length] });
    tasks.push(runViewer(viewers.at(-1)));
    await sleep(ARRIVAL_INTERVAL_MS);
  }
  await Promise.all(tasks);
}

let exitCode = 2;
const cluster = await Deployment.startCluster();
try {
  deployment = new Deployment(cluster);
  await deployment.start();
  await publishTitles(cluster);
  await Promise.all([runLoad(), runSchedule().finally(() => (isRunning = false))]);
  checkRecord();
  let remaining;
  while ((remaining = await listSettlementViolations()).length > 0 && getTimeS() < TIMES_S.end + SETTLEMENT_TIMEOUT_S) {
    await sleep(5000);
  }
  remaining.forEach(([promise, detail]) => reportViolation(promise, detail));
  const statusCounts = {};
  record.forEach(({ status }) => (statusCounts[status] = (statusCounts[status] ?? 0) + 1));
  console.log("statuses:", JSON.stringify(statusCounts), Object.values(titles).map(({ summary }) => summary).join("; "));
  for (const [promise, details] of Object.entries(violations)) {
    console.log(`${promise}: ${details.length} violations, such as`, JSON.stringify([details[0], details.at(-1)]));
  }
  exitCode = Number(Object.keys(violations).length > 0);
  console.log(exitCode ? `BROKEN: ${Object.keys(violations).join("; ")}` : `HELD: ${record.length} requests`);
} catch (error) {
  console.log("HARNESS FAILED:", error);
} finally {
  const directory = options["output-directory"];
  if (directory) {
    deployment.instances.forEach((instance) => cpSync(`${instance.directory}.log`, join(directory, `${instance.index}.log`)));
    writeFileSync(join(directory, "record.json"), JSON.stringify({ originS, events, violations, record }));
  }
  await cluster.stop();
}
process.exit(exitCode);
