// WebKitGTK through WebDriver, with the few methods of a Puppeteer page that the tests use.

import { spawn } from "node:child_process";
import { once } from "node:events";

import { stopProcess } from "./fixture.js";
import { TIMEOUT_MS, waitUntil } from "./wait.js";

/** Each test file has its own network namespace, so the port is free. */
const DRIVER_PORT = 4444;

async function sendCommand(path, parameters, method = "POST") {
  const url = `http://127.0.0.1:${DRIVER_PORT}/${path}`;
  const response = await fetch(url, {
    method,
    body: JSON.stringify(parameters),
    signal: AbortSignal.timeout(TIMEOUT_MS),
  });
  const { value } = await response.json();
  if (!response.ok) {
    throw new Error(`WebDriver command ${path} failed: ${value.error}: ${value.message}`);
  }
  return value;
}

export async function openWebKitPage(fixture) {
  const display = spawn("Xvfb", ["-displayfd", "1"], { stdio: ["ignore", "pipe", "ignore"] });
  fixture.addCleanup(() => stopProcess(display));
  const [displayNumber] = await once(display.stdout, "data");
  const driver = spawn("WebKitWebDriver", [`--port=${DRIVER_PORT}`], {
    env: { ...process.env, DISPLAY: `:${parseInt(displayNumber)}`, HOME: fixture.directory },
    stdio: "ignore",
  });
  fixture.addCleanup(() => stopProcess(driver));
  await waitUntil("the driver listens", () =>
    sendCommand("status", undefined, "GET").catch(() => false),
  );
  const capabilities = { alwaysMatch: { timeouts: { script: TIMEOUT_MS } } };
  const session = `session/${(await sendCommand("session", { capabilities })).sessionId}`;
  fixture.addCleanup(() => sendCommand(session, undefined, "DELETE"));
  const evaluate = (script, ...values) =>
    sendCommand(`${session}/execute/sync`, {
      script: `return (${script})(...arguments)`,
      args: values,
    });
  return {
    evaluate,
    async goto(url) {
      await sendCommand(`${session}/url`, { url });
      // The command may return early if the navigation starts another process.
      const isLoaded = (url) => location.href === url && document.readyState === "complete";
      await waitUntil(`${url} is loaded`, () => evaluate(isLoaded, url));
    },
    async click(selector) {
      const query = { using: "css selector", value: selector };
      const [elementId] = Object.values(await sendCommand(`${session}/element`, query));
      await sendCommand(`${session}/element/${elementId}/click`, {});
    },
    keyboard: {
      press(key) {
        const actions = ["keyDown", "keyUp"].map((type) => ({ type, value: key }));
        const source = { type: "key", id: "keyboard", actions };
        return sendCommand(`${session}/actions`, { actions: [source] });
      },
    },
  };
}
