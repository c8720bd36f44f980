# A test clicked in the embedded page while its frame was resizing

**Found by** CI on a loaded machine.

**How it showed:** "one script tag embeds the page on another site" timed out on its click in the frame.

**Cause:** The test was wrong. `embed.js` resizes the frame several times while the page loads. A Puppeteer locator
scrolls once and then waits for the element to be in the viewport. If it scrolled inside the short frame, the next resize
undid the scroll and left the button below the viewport. A resize just before the click made it miss instead.

**Fix:** Every test that clicks in the frame first waits until the frame has the height of its consent form
(`waitForFrameResize`).

**Measured:** With each resize delayed by up to 400 ms, 10 of 163 clicks timed out and 11 missed. With the wait, all 173
succeeded. Without the delay, 850 clicks under CPU load did not reproduce the failure, so the cause of the CI failure is
inferred from the identical timeout.
