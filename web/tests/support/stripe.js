// A mock of the Stripe endpoints that the storefront calls. The test decides when events arrive.

import assert from "node:assert/strict";
import { createHmac } from "node:crypto";
import { text } from "node:stream/consumers";

import { restartStorefront, startServer } from "./storefront.js";

const API_KEY = "sk_test_mock";
const WEBHOOK_SECRET = `whsec_${"a".repeat(32)}`;

export class StripeMock {
  sessions = [];
  refundedIntents = [];
  isDown = false;

  static async start(cluster) {
    const mock = new StripeMock();
    mock.storefrontUrl = cluster.urls.storefront;
    mock.url = await startServer(cluster, async (request, response) => {
      const form = Object.fromEntries(new URLSearchParams(await text(request)));
      try {
        response.end(JSON.stringify(mock.#handleRequest(request, form)));
      } catch ({ message }) {
        response.writeHead(400).end(JSON.stringify({ error: { message } }));
      }
    });
    await restartStorefront(
      cluster,
      `--stripe-api-url=${mock.url}`,
      `--stripe-key=${API_KEY}`,
      `--stripe-webhook-secret=${WEBHOOK_SECRET}`,
      `--public-url=${mock.storefrontUrl}`,
    );
    return mock;
  }

  #handleRequest({ method, url, headers }, form) {
    if (!url.startsWith("/v1/")) {
      return "Payment page";
    }
    assert.ok(!this.isDown);
    assert.equal(headers.authorization, `Bearer ${API_KEY}`);
    const session = this.sessions.find(({ id }) => url.split("/").includes(id));
    switch (`${method} ${url.replace(/cs_\d+/, "ID")}`) {
      case "POST /v1/checkout/sessions":
        return this.#createSession(form);
      case "GET /v1/checkout/sessions/ID":
        return session;
      case "POST /v1/checkout/sessions/ID/expire":
        assert.equal(session.status, "open");
        return Object.assign(session, { status: "expired", url: null });
      case "POST /v1/refunds":
        this.refundedIntents.push(form.payment_intent);
        return { status: "succeeded" };
      default:
        throw new Error(`unknown request ${method} ${url}`);
    }
  }

  #createSession(form) {
    assert.equal(form.mode, "payment");
    assert.ok(form["line_items[0][price_data][product_data][name]"]);
    const id = `cs_${this.sessions.length}`;
    const readMetadata = (prefix) => ({ blindcast_order: form[`${prefix}[blindcast_order]`] });
    this.sessions.push({
      id,
      url: `${this.url}pay/${id}`,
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
    });
  }

  /** Returns the storefront's HTTP status. */
  async sendEvent(type, object, { secret = WEBHOOK_SECRET, ageS = 0 } = {}) {
    const body = JSON.stringify({ type, data: { object } });
    const timestamp = Math.floor(Date.now() / 1000) - ageS;
    const signature = createHmac("sha256", secret).update(`${timestamp}.${body}`).digest("hex");
    const headers = { "Stripe-Signature": `t=${timestamp},v1=00,v1=${signature}` };
    const url = new URL("api/webhooks/stripe", this.storefrontUrl);
    return (await fetch(url, { method: "POST", headers, body })).status;
  }

  sendRefundEvent({ chargeMetadata: metadata, currency }, total) {
    return this.sendEvent("charge.refunded", { metadata, currency, amount_refunded: total });
  }
}
