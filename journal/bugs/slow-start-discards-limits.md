# A volunteer page that started slowly discarded the limits that were entered

**Found by** a model's reading of the page's start, while it traced a click that timed out in `endurance.test.js` under load.

**Symptom.** A disk limit of 2 GB that was entered before the page had read its settings became 5 GB again, and the tab started with that.

**Cause.** The form was visible at once, and was filled only after several calls of the browser's storage.

**Fix.** The form is hidden until it has been filled.

**The click.** That was the test's fault. A Puppeteer locator scrolls once, which does nothing while the button is hidden, and then waits
for a button that appears below the viewport. The page shows the button only after adding its handler, so no user's click is lost.
`giveConsent` now waits until the button is visible.

**Cost.** None.

**Tests.** `volunteer-consent.test.js`: "a page that starts slowly keeps the first limit that is entered" and "... takes the first
click on its consent button". Both delay the settings by 3 s, and fail without their change.
