// Polling with a timeout.

import { setTimeout as sleep } from "node:timers/promises";

/** Generous, because tests assert no speed and must pass on two loaded cores. */
export const TIMEOUT_MS = Number(process.env.TEST_TIMEOUT_MS ?? 90_000);

/** Returns the first truthy result of `check`. */
export async function waitUntil(description, check, timeoutMs = TIMEOUT_MS) {
  const deadline = Date.now() + timeoutMs;
  for (;;) {
    const result = await check();
    if (result) {
      return result;
    }
    if (Date.now() > deadline) {
      throw new Error(`timed out after ${timeoutMs} ms waiting until ${description}`);
    }
    await sleep(100);
  }
}
