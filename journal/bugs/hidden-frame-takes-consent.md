# An invisible frame took the consent

Found by an independent model-run test of the volunteer page.

**Symptom.** A site put a transparent frame over its own button, and one click volunteered 5 GB.

**Cause.** The page accepted any click in a frame.

**Fix.** In a frame, the button opens the page in a top-level window, and the frame starts only on that window's
message. `IntersectionObserver` with `trackVisibility` was not chosen: only Chromium has it, and a site can still crop
the frame to the button.

**Cost.** An embedded page needs a second click. Where pop-ups are blocked, it links to the page itself.

**Test.** `web/tests/volunteer-consent.test.js`: "a click in a frame is no consent until a top-level window confirms
it".
