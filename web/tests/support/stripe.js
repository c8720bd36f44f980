// A mock of the Stripe endpoints that the storefront calls. The test decides when events arrive.

import assert from "node:assert/strict";
import { createHmac } from "node:crypto";
import { text } from "node:stream/consumers";

import { restartStorefront, startServer } from "./storefront.js";

const API_KEY = "rk_live_mock";
const WEBHOOK_SECRET = `whsec_${"a".repeat(32)}`;

/** Below every `limit`, so that the storefront must follow `has_more`. */
const PAGE_LENGTH = 2;

const getUnixSeconds = () => Math.floor(Date.now() / 1000);

/** Returns one page of `objects`, newest first. */
function listObjects(objects, form) {
  const matches = objects
    .filter(({ created }) => created >= (form["created[gte]"] ?? 0))
    .filter(({ payment_intent: intent }) => intent === (form.payment_intent ?? intent))
    .reverse();
  const rest = matches.slice(matches.findIndex(({ id }) => id === form.starting_after) + 1);
  return { data: rest.slice(0, PAGE_LENGTH), has_more: rest.length > PAGE_LENGTH };
}

export class StripeMock {
  /** A session with `isMissing` belongs to another account. */
  sessions = [];
  refunds = [];
  /** The events that Stripe lists. `sendEvent` adds none. */
  events = [];
  /** The payment intent of every refund request, refused ones included. */
  requestedIntents = [];
  /** The status of new refunds. */
  refundStatus = "succeeded";
  /** Whether new sessions belong to live mode. */
  isLive = true;
  isDown = false;
  /** The sessions whose payments the storefront has acknowledged. */
  #deliveredIds = new Set();

  static async start(cluster) {
    const mock = new StripeMock();
    mock.storefrontUrl = cluster.urls.storefront;
    mock.url = await startServer(cluster, async (request, response) => {
      const parameters = (await text(request)) || request.url.split("?")[1];
      const fields = new URLSearchParams(parameters);
      const form = { ...Object.fromEntries(fields), types: fields.getAll("types[]") };
      try {
        response.end(JSON.stringify(mock.#handleRequest(request, form)));
      } catch ({ code, message }) {
        const status = code === "resource_missing" ? 404 : 400;
        response.writeHead(status).end(JSON.stringify({ error: { code, message } }));
      }
    });
    await mock.restartStorefront(cluster);
    return mock;
  }

  restartStorefront(cluster) {
    return restartStorefront(cluster, ...this.listStorefrontOptions());
  }

  listStorefrontOptions() {
    return [
      `--stripe-api-url=${this.url}`,
      `--stripe-key=${API_KEY}`,
      `--stripe-webhook-secret=${WEBHOOK_SECRET}`,
      `--public-url=${this.storefrontUrl}`,
    ];
  }

  #handleRequest({ method, url, headers }, form) {
    if (!url.startsWith("/v1/")) {
      return "Payment page";
    }
    assert.ok(!this.isDown);
    assert.equal(headers.authorization, `Bearer ${API_KEY}`);
    const path = url.split("?")[0];
    const session = this.sessions.find(({ id }) => path.split("/").includes(id));
    if (session?.isMissing) {
      const error = new Error(`No such checkout.session: '${session.id}'`);
      throw Object.assign(error, { code: "resource_missing" });
    }
    switch (`${method} ${path.replace(/cs_\d+/, "ID")}`) {
      case "POST /v1/checkout/sessions":
        return this.#createSession(form);
      case "GET /v1/checkout/sessions":
        return listObjects(
          this.sessions.filter(({ livemode, isMissing }) => livemode && !isMissing),
          form,
        );
      case "GET /v1/checkout/sessions/ID":
        return form["expand[]"] === "payment_intent"
          ? {
              ...session,
              payment_intent: {
                id: session.payment_intent,
                status: session.intentStatus,
                created: session.submittedAt,
              },
            }
          : session;
      case "POST /v1/checkout/sessions/ID/expire":
        assert.equal(session.status, "open");
        return Object.assign(session, { status: "expired", url: null });
      case "POST /v1/refunds":
        this.requestedIntents.push(form.payment_intent);
        return this.#requestRefund(form, headers["idempotency-key"]);
      case "GET /v1/refunds":
        return listObjects(this.refunds, form);
      case "GET /v1/events":
        return listObjects(
          form.delivery_success === "false"
            ? this.#listUndeliveredEvents()
            : this.events.filter(({ type }) => form.types.includes(type)),
          form,
        );
      default:
        throw new Error(`unknown request ${method} ${url}`);
    }
  }

  #listUndeliveredEvents() {
    return this.sessions
      .filter(({ id, payment_status: status }) => status === "paid" && !this.#deliveredIds.has(id))
      .map((object) => ({ id: `evt_${object.id}`, created: object.submittedAt, data: { object } }))
      .sort((first, second) => first.created - second.created);
  }

  #requestRefund(form, key) {
    const session = this.sessions.find((other) => other.payment_intent === form.payment_intent);
    const metadata = { blindcast_share: form["metadata[blindcast_share]"] };
    return (
      this.refunds.find((refund) => key !== undefined && refund.key === key) ??
      Object.assign(this.createRefund(session, form.amount && Number(form.amount)), {
        key,
        metadata,
      })
    );
  }

  #createSession(form) {
    assert.equal(form.mode, "payment");
    assert.ok(form["line_items[0][price_data][product_data][name]"]);
    const id = `cs_${this.sessions.length}`;
    const readMetadata = (prefix) =>
      Object.fromEntries(
        Object.entries(form)
          .filter(([name]) => name.startsWith(`${prefix}[`))
          .map(([name, value]) => [name.slice(prefix.length + 1, -1), value]),
      );
    this.sessions.push({
      id,
      url: `${this.url}pay/${id}`,
      created: getUnixSeconds(),
      livemode: this.isLive,
      status: "open",
      payment_status: "unpaid",
      amount_total:
        form["line_items[0][price_data][unit_amount]"] * form["line_items[0][quantity]"],
      currency: form["line_items[0][price_data][currency]"],
      metadata: readMetadata("metadata"),
      success_url: form.success_url,
      chargeMetadata: readMetadata("payment_intent_data[metadata]"),
    });
    return this.sessions.at(-1);
  }

  /** Acts as the viewer on the latest payment page. Sends no event. */
  completeSession(paymentStatus = "paid") {
    const session = this.sessions.at(-1);
    assert.equal(session.status, "open");
    return Object.assign(session, {
      status: "complete",
      payment_status: paymentStatus,
      payment_intent: `pi_${session.id}`,
      submittedAt: getUnixSeconds(),
      intentStatus: paymentStatus === "paid" ? "succeeded" : "processing",
    });
  }

  /** Returns the storefront's HTTP status. */
  async sendEvent(type, object, { secret = WEBHOOK_SECRET, ageS = 0, created } = {}) {
    const body = JSON.stringify({ type, created: created ?? getUnixSeconds(), data: { object } });
    const timestamp = getUnixSeconds() - ageS;
    const signature = createHmac("sha256", secret).update(`${timestamp}.${body}`).digest("hex");
    const headers = { "Stripe-Signature": `t=${timestamp},v1=00,v1=${signature}` };
    const url = new URL("api/webhooks/stripe", this.storefrontUrl);
    const response = await fetch(url, { method: "POST", headers, body });
    if (response.ok && object.payment_status === "paid") {
      this.#deliveredIds.add(object.id);
    }
    return response.status;
  }

  /** Returns the sum of a session's refunds that have not failed. */
  sumRefunds({ payment_intent: intent }) {
    return this.refunds
      .filter((refund) => refund.payment_intent === intent && refund.status !== "failed")
      .reduce((sum, refund) => sum + refund.amount, 0);
  }

  /** Refunds `amount`, or what remains. Sends no event. */
  createRefund(session, amount = session.amount_total - this.sumRefunds(session)) {
    if (amount === 0) {
      const error = new Error("The charge has already been refunded.");
      throw Object.assign(error, { code: "charge_already_refunded" });
    }
    const { payment_intent, currency } = session;
    const [id, status] = [`re_${this.refunds.length}`, this.refundStatus];
    this.refunds.push({ id, status, amount, currency, payment_intent, created: getUnixSeconds() });
    return this.refunds.at(-1);
  }

  /** Raises the session's refunds to `total`, and reports that. */
  sendRefundEvent(session, total) {
    if (total > this.sumRefunds(session)) {
      this.createRefund(session, total - this.sumRefunds(session));
    }
    const { chargeMetadata: metadata, currency, payment_intent } = session;
    const charge = { metadata, currency, payment_intent, amount_refunded: total };
    return this.sendEvent("charge.refunded", charge);
  }
}
