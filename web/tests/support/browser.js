// Chromium processes with their own profiles and default WebRTC settings.

import { readFile } from "node:fs/promises";
import { join } from "node:path";

import { chromium } from "playwright-core";

import { TIMEOUT_MS } from "./wait.js";

const PAGE_DIRECTORY = join(import.meta.dirname, "../../dist");
export const CHROMIUM = process.env.CHROMIUM_BINARY ?? "/usr/bin/chromium";

/** Collects uncaught errors and content security policy violations in `context.pageErrors`. */
function configureContext(context) {
  context.setDefaultTimeout(TIMEOUT_MS);
  context.pageErrors = [];
  context.on("weberror", (webError) => context.pageErrors.push(webError.error().stack));
  context.on("console", (message) => {
    if (/Content Security Policy/i.test(message.text())) {
      context.pageErrors.push(message.text());
    }
  });
  return context;
}

/** Starts a browser on the profile `name`. It ends with the fixture. */
export async function launchProfile(fixture, name, options = {}) {
  const context = await chromium.launchPersistentContext(
    join(fixture.directory, `profile-${name}`),
    {
      executablePath: CHROMIUM,
      ...options,
    },
  );
  fixture.addCleanup(() => context.close());
  return configureContext(context);
}

export async function openPage(context, url) {
  const page = await context.newPage();
  await page.goto(url);
  return page;
}

/** An initialization script that makes the player's first `count` workers run `prelude` first. */
export function prependWorkerScript({ prelude, count = Infinity }) {
  window.Blob = new Proxy(Blob, {
    construct(NativeBlob, [parts, options]) {
      const isSelected = options?.type === "text/javascript" && count-- > 0;
      return new NativeBlob(isSelected ? [prelude, ...parts] : parts, options);
    },
  });
}

/** Makes every worker of `context` run `prelude`, a function without free variables, first. */
export async function instrumentWorkers(context, prelude) {
  // Chromium treats a script that Playwright supplies as coming from a public address.
  await context.grantPermissions(["local-network-access"]);
  await context.addInitScript(prependWorkerScript, { prelude: `(${prelude})();` });
  await context.route("**/worker.js", async (route) => {
    const script = await readFile(join(PAGE_DIRECTORY, "volunteer/worker.js"), "utf8");
    await route.fulfill({ body: `(${prelude})();\n${script}`, contentType: "text/javascript" });
  });
}

/** A prelude for `instrumentWorkers` that counts the bytes received on each transport. */
export function countReceivedBytes() {
  self.receivedBytes = { WebSocket: 0, RTCDataChannel: 0 };
  for (const type of [WebSocket, RTCDataChannel]) {
    const { set } = Object.getOwnPropertyDescriptor(type.prototype, "onmessage");
    Object.defineProperty(type.prototype, "onmessage", {
      set(handler) {
        set.call(this, (event) => {
          self.receivedBytes[type.name] += event.data.byteLength;
          handler?.(event);
        });
      },
    });
  }
}

/** Requires `instrumentWorkers(context, countReceivedBytes)`. */
export function getReceivedBytes(page) {
  const worker = page.workers().findLast((candidate) => /^blob:|worker\.js$/.test(candidate.url()));
  return worker.evaluate(() => self.receivedBytes);
}

/** An initialization script that makes the page's test for transferable data channels fail. */
export function disableChannelTransfer() {
  window.structuredClone = () => {
    throw new DOMException("not transferable", "DataCloneError");
  };
}

/**
 * An initialization script that lists in `window.connections` the page's peer connections that may
 * use the network. That takes a local description or a pool of candidates.
 */
export function recordConnections() {
  window.connections = [];
  window.constructedCount = 0;
  window.RTCPeerConnection = class extends RTCPeerConnection {
    constructor(configuration) {
      super(configuration);
      window.constructedCount++;
      this.#recordIf(configuration?.iceCandidatePoolSize > 0);
    }

    setConfiguration(configuration) {
      this.#recordIf(configuration?.iceCandidatePoolSize > 0);
      super.setConfiguration(configuration);
    }

    setLocalDescription(...parameters) {
      this.#recordIf(true);
      return super.setLocalDescription(...parameters);
    }

    #recordIf(isGathering) {
      if (isGathering && !window.connections.includes(this)) {
        window.connections.push(this);
      }
    }
  };
}
