// The worker's monotonic clock, on a fake `performance`.

import assert from "node:assert/strict";
import { test } from "node:test";

import { importTypeScript } from "./support/modules.js";

test("the clock counts ordinary intervals fully, and a suspension as 5 s", async (t) => {
  const { MonotonicClock } = await importTypeScript("driver/clock.ts");
  let elapsedMs = 0;
  t.mock.method(performance, "now", () => elapsedMs);
  t.mock.timers.enable({ apis: ["setInterval", "Date"] });
  const clock = new MonotonicClock();
  const startMs = clock.getTimeMs();
  while (elapsedMs < 60_000) {
    elapsedMs += 1000;
    t.mock.timers.tick(1000);
  }
  assert.equal(Math.round(clock.getTimeMs() - startMs), 60_000);
  elapsedMs += 3_600_000;
  assert.equal(Math.round(clock.getTimeMs() - startMs), 65_000);
});
