// Checks a page with axe-core, and saves its picture if SCREENSHOT_DIRECTORY is set.

import assert from "node:assert/strict";
import { join } from "node:path";

import axe from "axe-core";

/** Fails on a serious or critical finding, and on a page that is wider than its viewport. */
export async function auditPage(page, name) {
  if (process.env.SCREENSHOT_DIRECTORY !== undefined) {
    await page.screenshot({ path: join(process.env.SCREENSHOT_DIRECTORY, `${name}.png`) });
  }
  await page.evaluate(axe.source);
  const { violations } = await page.evaluate(() => window.axe.run({ preload: false }));
  const findings = violations
    .filter(({ impact }) => impact === "serious" || impact === "critical")
    .flatMap(({ id, nodes }) => nodes.map(({ target }) => `${id}: ${target}`));
  assert.deepEqual(findings, [], name);
  const measureOverflow = ({ scrollWidth, clientWidth } = document.documentElement) =>
    scrollWidth - clientWidth;
  assert.equal(await page.evaluate(measureOverflow), 0, name);
}
