// The storefront agrees with a mock of Stripe after lost events, failed refunds and a restore.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { mkdtemp, rename, rm } from "node:fs/promises";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Cluster } from "./support/cluster.js";
import { generateFilm } from "./support/film.js";
import { BINARY, runProgram } from "./support/fixture.js";
import { stopStorefront } from "./support/storefront.js";
import { StripeMock } from "./support/stripe.js";
import { waitUntil } from "./support/wait.js";

const COMPLETED = "checkout.session.completed";

let cluster, stripe, titleId;

before(async () => {
  cluster = await Cluster.start({ routerCount: 1, tabCount: 3 });
  stripe = await StripeMock.start(cluster);
  const path = await generateFilm(cluster.directory, { chapterDurationS: 2 });
  titleId = (await cluster.runCommand("upload", path)).title_id;
  const options = ["--offer=film=500", "--offer=chapters=100", "--currency=JPY"];
  await cluster.runCommand("publish", titleId, ...options);
});
after(() => cluster?.stop());

function createViewer(id = titleId) {
  const headers = { Cookie: `blindcast_viewer=${randomBytes(16).toString("hex")}` };
  const send = (path, method) =>
    fetch(new URL(path, cluster.urls.storefront), { method, headers, redirect: "manual" });
  const sendCheckout = (scope, method) => send(`api/offers/${id}:${scope}/checkout`, method);
  return {
    cancelCheckout: async () => (await sendCheckout("film", "DELETE")).status,
    fetchAccess: async () => (await send(`api/titles/${id}/access`)).json(),
    async submitPayment(scope = "film", paymentStatus = "paid") {
      assert.equal((await sendCheckout(scope)).status, 303);
      return stripe.completeSession(paymentStatus);
    },
  };
}

const listRentals = () => cluster.runCommand("rentals", titleId);

/** Waits until the earnings have what Stripe has received and refunded in live mode. */
function waitForLedger() {
  const sumValues = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);
  const paid = stripe.sessions.filter(
    (session) => session.livemode && session.payment_status === "paid",
  );
  const gross = sumValues(paid, (session) => session.amount_total);
  const refunded = sumValues(paid, (session) => stripe.sumRefunds(session));
  return waitUntil(`the earnings are ${gross} less ${refunded}`, async () => {
    const { earnings } = await listRentals();
    return Object.entries({ gross, refunded, net: gross - refunded }).every(
      ([name, expected]) => sumValues(earnings, (month) => Number(month[name])) === expected,
    );
  });
}

/** Returns a function that restores the backup. */
async function createBackup() {
  const [directory, backup] = [cluster.storefront.data_dir, join(cluster.directory, "backup")];
  await cluster.runCommand("storefront-backup", "--data-dir", directory, "--output", backup);
  return async () => {
    process.kill(cluster.storefront.pid, "SIGSTOP");
    const path = join(directory, "storefront.sqlite");
    await Promise.all(["-wal", "-shm"].map((suffix) => rm(path + suffix)));
    await rename(backup, path);
    await stripe.restartStorefront(cluster);
  };
}

const getDatabasePath = () => join(cluster.storefront.data_dir, "storefront.sqlite");

const createStatement = (month) =>
  cluster.runCommand("statement", month, "--data-dir", cluster.storefront.data_dir);

function runSql(path, sql) {
  const script = "import sqlite3, sys; sqlite3.connect(sys.argv[1]).executescript(sys.argv[2])";
  return runProgram("python3", ["-c", script, path, sql]);
}

const setReconciliationTime = (path, timeS) =>
  runSql(path, `UPDATE clock SET reconciled_at = ${timeS}`);

async function failRefund(refund) {
  refund.status = "failed";
  assert.equal(await stripe.sendEvent("refund.failed", refund), 204);
}

test("a payment in test mode earns nothing", async () => {
  stripe.isLive = false;
  assert.equal(await stripe.sendEvent(COMPLETED, await createViewer().submitPayment()), 204);
  stripe.isLive = true;
  assert.deepEqual((await listRentals()).earnings, []);
});

test("a bank debit whose failure was not reported can be canceled", async () => {
  const viewer = createViewer();
  const session = await viewer.submitPayment("film", "unpaid");
  assert.equal(await viewer.cancelCheckout(), 409);
  session.intentStatus = "requires_payment_method";
  assert.equal(await viewer.cancelCheckout(), 200);
});

test("a pending refund stays due, and is repeated after its failure", async () => {
  const viewer = createViewer();
  const chapter = await viewer.submitPayment("chapter:1");
  stripe.refundStatus = "pending";
  for (const session of [await viewer.submitPayment(), chapter]) {
    await stripe.sendEvent(COMPLETED, session);
  }
  await waitUntil("Stripe has a refund", () => stripe.refunds.length === 1);
  await stripe.sendRefundEvent(chapter, 100);
  assert.equal((await listRentals()).due_refunds.length, 1);
  stripe.refundStatus = "succeeded";
  stripe.refunds[0].status = "failed";
  await waitUntil("no refund is due", async () => (await listRentals()).due_refunds.length === 0);
  assert.equal(stripe.sumRefunds(chapter), 100);
});

test("a restored storefront recovers the payments and refunds of the lost interval", async () => {
  const [refunded, paying, debiting] = [0, 1, 2].map(() => createViewer());
  const earlier = await refunded.submitPayment();
  await stripe.sendEvent(COMPLETED, earlier);
  const restoreBackup = await createBackup();
  await stripe.sendRefundEvent(earlier, 500);
  await stripe.sendEvent(COMPLETED, await paying.submitPayment());
  const debit = await debiting.submitPayment("film", "unpaid");

  await restoreBackup();
  await waitForLedger();
  assert.equal((await refunded.fetchAccess()).link, null);
  assert.ok((await paying.fetchAccess()).link);
  debit.payment_status = "paid";
  assert.equal(await stripe.sendEvent("checkout.session.async_payment_succeeded", debit), 204);
  assert.ok((await debiting.fetchAccess()).link);
  await waitForLedger();
  assert.equal((await listRentals()).lost_intervals.length, 1);
});

test("a restore keeps a film whose credit a lost refund has released", async () => {
  const viewer = createViewer();
  await stripe.sendEvent(COMPLETED, await viewer.submitPayment("chapter:1"));
  const refunded = await viewer.submitPayment();
  await stripe.sendEvent(COMPLETED, refunded);
  const restoreBackup = await createBackup();
  await stripe.sendRefundEvent(refunded, 400);
  const kept = await viewer.submitPayment();
  assert.equal(await stripe.sendEvent(COMPLETED, kept), 204);

  await restoreBackup();
  await waitForLedger();
  const offers = (await viewer.fetchAccess()).entitlements.map(({ offer }) => offer);
  assert.ok(offers.includes(`${titleId}:film`), `the viewer has only ${offers}`);
  assert.deepEqual([kept.amount_total, stripe.sumRefunds(kept)], [400, 0]);
});

test("a refund that fails in a later month leaves its own month unchanged", async () => {
  const session = await createViewer().submitPayment();
  const created = Date.UTC(2020, 0, 15) / 1000;
  await stripe.sendEvent(COMPLETED, session, { created });
  const refund = Object.assign(stripe.createRefund(session), { created });
  await stripe.sendRefundEvent(session, 500);
  const expected = (await listRentals()).earnings.at(-1);
  assert.deepEqual([expected.month, expected.net], ["2020-01", "0"]);
  await failRefund(refund);
  await waitUntil("the refund is repeated", () => stripe.sumRefunds(session) === 500);
  await failRefund(refund);
  await waitForLedger();
  assert.deepEqual((await listRentals()).earnings.at(-1), expected);
});

test("a late event or the success of a pending refund changes no past month", async () => {
  const created = Date.UTC(2021, 0, 31, 23, 50) / 1000;
  const sessions = [];
  for (const viewer of [createViewer(), createViewer()]) {
    sessions.push(Object.assign(await viewer.submitPayment(), { submittedAt: created }));
  }
  const refunds = sessions.map((session) =>
    Object.assign(stripe.createRefund(session, 100), { created, status: "pending" }),
  );
  await stopStorefront(cluster);
  // The storefront was last reconciled before these payments.
  await setReconciliationTime(getDatabasePath(), created - 60);
  await assert.rejects(createStatement("2021-01"), /may be incomplete/);

  await stripe.restartStorefront(cluster);
  const expected = await waitUntil("the month is complete", () =>
    createStatement("2021-01").catch(() => {}),
  );
  assert.deepEqual([expected.rows[0].gross, expected.rows[0].refunded], ["1000", "0"]);
  await stripe.sendEvent(COMPLETED, sessions[0], { created: created + 1 });
  refunds[0].status = "succeeded";
  assert.equal(await stripe.sendEvent("refund.updated", refunds[0]), 204);
  await failRefund(refunds[1]);
  await waitForLedger();
  assert.deepEqual(await createStatement("2021-01"), expected);
});

test("a session that the account lacks blocks no statement and no later purchase", async () => {
  const [waiting, canceling] = [createViewer(), createViewer()];
  const sessions = [];
  for (const viewer of [waiting, canceling]) {
    sessions.push(Object.assign(await viewer.submitPayment("film", "unpaid"), { isMissing: true }));
  }
  await stopStorefront(cluster);
  await setReconciliationTime(getDatabasePath(), Date.UTC(2022, 0, 15) / 1000);
  await stripe.restartStorefront(cluster);
  await waitUntil("the month is complete", () => createStatement("2022-01").catch(() => {}));
  assert.equal(await canceling.cancelCheckout(), 200);

  for (const session of sessions) {
    Object.assign(session, { isMissing: false, created: 0, payment_status: "paid" });
  }
  await stripe.restartStorefront(cluster);
  for (const [name, viewer] of Object.entries({ waiting, canceling })) {
    await waitUntil(`the ${name} viewer has a link`, async () => (await viewer.fetchAccess()).link);
  }
});

test("a restore leaves a bank debit in the month of its success", async () => {
  const [submittedAt, created] = [2, 3].map((month) => Date.UTC(2021, month, 15) / 1000);
  const session = await createViewer().submitPayment("film", "unpaid");
  session.submittedAt = submittedAt;
  const restoreBackup = await createBackup();
  // The backup is from the month of the submission.
  await setReconciliationTime(join(cluster.directory, "backup"), submittedAt);
  const type = "checkout.session.async_payment_succeeded";
  Object.assign(session, { payment_status: "paid", intentStatus: "succeeded" });
  stripe.events.push({ id: "evt_0", type, created, data: { object: session } });
  assert.equal(await stripe.sendEvent(type, session, { created }), 204);
  await restoreBackup();
  await waitForLedger();
  const { earnings } = await listRentals();
  const getGross = (month) => earnings.find((row) => row.month === month)?.gross;
  assert.deepEqual(["2021-03", "2021-04"].map(getGross), [undefined, "500"]);
});

async function getCoProducerEarnings() {
  const [{ net, own_net: ownNet }] = (await listRentals()).earnings;
  return net - ownNet;
}

/**
 * Gives a co-producer 40% between a payment's submission and its event of `type`, and restores a
 * backup that lacks both. Returns that member's part of the payment before and after the restore.
 */
async function divideRestoredPayment(type) {
  const config = join(cluster.directory, `${type}.toml`);
  const { stdout } = await runProgram(BINARY, ["--json", "--config", config, "keygen"]);
  const key = JSON.parse(stdout).public_key;
  // The share of an earlier call must have ended before the submission.
  await sleep(2000);
  const session = await createViewer().submitPayment("film", "unpaid");
  const restoreBackup = await createBackup();
  const earlierParts = await getCoProducerEarnings();
  await cluster.runCommand("co-producer", "add", titleId, key, "--share=40");
  // A share starts with the second after its change, and after the start of the previous one.
  await sleep(2000);
  const created = Math.floor(Date.now() / 1000);
  Object.assign(session, { payment_status: "paid", intentStatus: "succeeded" });
  stripe.events.push({ id: `evt_${session.id}`, type, created, data: { object: session } });
  assert.equal(await stripe.sendEvent(type, session, { created }), 204);
  await cluster.runCommand("co-producer", "remove", titleId, key);
  const partsBefore = await getCoProducerEarnings();
  await restoreBackup();
  await waitForLedger();
  return [partsBefore, await getCoProducerEarnings()].map((parts) => parts - earlierParts);
}

test("a restore divides a bank debit by the shares at its success", async () => {
  const parts = await divideRestoredPayment("checkout.session.async_payment_succeeded");
  assert.deepEqual(parts, [200, 200]);
});

test("a restore divides a card payment by the shares at its event", async () => {
  assert.deepEqual(await divideRestoredPayment(COMPLETED), [200, 200]);
});

test("reconciliation repeats an old refund whose failure was not reported", async () => {
  const session = await createViewer().submitPayment();
  await stripe.sendEvent(COMPLETED, session);
  const refund = stripe.createRefund(session);
  refund.created -= 10 * 24 * 3600;
  await stripe.sendRefundEvent(session, 500);
  refund.status = "failed";
  await stripe.restartStorefront(cluster);
  await waitUntil("the refund is repeated", () => stripe.sumRefunds(session) === 500);
});

test("a dispute whose events were lost leaves the earnings until it is won", async () => {
  const [viewer, sumNet] = [createViewer(), async () => (await listRentals()).earnings[0].net];
  const session = await viewer.submitPayment();
  await stripe.sendEvent(COMPLETED, session);
  const [net, created] = [await sumNet(), Math.floor(Date.now() / 1000)];
  const { payment_intent, currency } = session;
  const dispute = { id: "dp_0", status: "needs_response", amount: 500, currency, payment_intent };
  const type = "charge.dispute.funds_withdrawn";
  stripe.events.push({ id: "evt_dispute", type, created, data: { object: dispute } });
  await stripe.restartStorefront(cluster);
  await waitUntil("the dispute is booked", async () => net - (await sumNet()) === 500);
  assert.equal((await viewer.fetchAccess()).link, null);
  const status = await stripe.sendEvent("charge.dispute.closed", { ...dispute, status: "won" });
  assert.deepEqual([status, await sumNet(), (await listRentals()).due_refunds], [204, net, []]);
});

test("a rental is extended by the storefront's downtime", async () => {
  const [viewer, downtimeS] = [createViewer(), 11];
  await stripe.sendEvent(COMPLETED, await viewer.submitPayment());
  const expected = (await viewer.fetchAccess()).expires_at + downtimeS - 1;
  await stopStorefront(cluster);
  await sleep(downtimeS * 1000);
  await stripe.restartStorefront(cluster);
  const isExtended = async () => (await viewer.fetchAccess()).expires_at >= expected;
  await waitUntil("the rental is extended", isExtended);
});

test("a lost ticket keeps its seat against earlier checkouts that had none", async () => {
  const directory = await mkdtemp(join(cluster.directory, "film-"));
  const path = await generateFilm(directory, { chapterDurationS: 3 });
  const id = (await cluster.runCommand("upload", path)).title_id;
  const start = new Date(Date.now() + 3600_000).toISOString().slice(0, 16);
  const showing = [`--showing=${start}`, "--time-zone=UTC", "--seats=11"];
  await cluster.runCommand("publish", id, "--offer=film=500", "--currency=JPY", ...showing);
  const restoreBackup = await createBackup();
  // One address holds ten seats, so the last three checkouts compete for one.
  const [viewers, sessions] = [Array.from({ length: 13 }, () => createViewer(id)), []];
  for (const viewer of viewers) {
    sessions.push(await viewer.submitPayment());
  }
  const [undelivered, refused] = sessions.slice(10, 12);
  stripe.isDown = true;
  for (const session of [...sessions.slice(0, 10), sessions[12], refused]) {
    assert.equal(await stripe.sendEvent(COMPLETED, session), 204);
  }
  process.kill(cluster.storefront.pid, "SIGSTOP");
  stripe.isDown = false;

  await restoreBackup();
  const listRefunded = () => sessions.filter((session) => stripe.sumRefunds(session) > 0);
  await waitUntil("two payments are refunded", () => listRefunded().length === 2);
  assert.deepEqual(listRefunded(), [undelivered, refused]);
  assert.ok((await viewers[12].fetchAccess()).waiting_room);
});

test("a restore rebuilds a lost revision, and holds the payments for a lost title", async () => {
  const restoreBackup = await createBackup();
  await cluster.runCommand("edit", titleId, "--name=Renamed");
  await cluster.runCommand("publish", titleId, "--latest");
  const directory = await mkdtemp(join(cluster.directory, "film-"));
  const ids = [titleId];
  for (const chapterDurationS of [4, 5]) {
    const path = await generateFilm(directory, { chapterDurationS });
    ids.push((await cluster.runCommand("upload", path)).title_id);
  }
  const publish = (id) => cluster.runCommand("publish", id, "--offer=film=500", "--currency=JPY");
  await Promise.all(ids.slice(1).map(publish));
  const [viewers, sessions] = [[...ids, ids[2]].map((id) => createViewer(id)), []];
  for (const viewer of viewers) {
    sessions.push(await viewer.submitPayment());
  }
  // A partial refund leaves the rest due.
  stripe.createRefund(sessions[3], 100);
  await restoreBackup();
  const countHeld = async () => (await createStatement("2020-01")).held_payments.length;
  await waitUntil("three payments are held", async () => (await countHeld().catch(() => 0)) === 3);
  assert.ok((await viewers[0].fetchAccess()).link);
  await publish(ids[1]);
  await waitUntil("a held payment is served", async () => (await viewers[1].fetchAccess()).link);
  const listRefunded = () => sessions.map((session) => stripe.sumRefunds(session));
  assert.deepEqual(listRefunded(), [0, 0, 0, 100]);

  await runSql(getDatabasePath(), "UPDATE clock SET uptime_s = uptime_s + 8 * 86400");
  const isRefunded = () => listRefunded().join() === "0,0,500,500";
  await waitUntil("the other payments are refunded", isRefunded);
  for (const refund of stripe.refunds.slice(-2)) {
    await failRefund(refund);
  }
  await waitUntil("both refunds are repeated", isRefunded);
});
