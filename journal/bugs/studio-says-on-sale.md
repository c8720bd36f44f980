# Studio said "on sale" outside the window, and its counts never changed

**Found by** an independent model-run test, in Chromium.

**Symptom.** "Viewers can rent it now" and "This film is on sale" appeared before and after the window. Tickets sold and a pass's consents
stayed as they were when the tab opened, even beside "Cancel the premiere".

**Cause.** The texts depended only on whether the film was listed. The tab polled for a changed listing, but a sale changes none, and a failed poll was ignored.

**Fix.** One function derives the sale's phase from the offers' windows, for the badge, the tab and the confirmation. Each poll rewrites
the texts, the passes are polled too, and a failed poll says that they may be out of date.

**Cost.** The Passes tab sends one request every 5 s while it is visible. The phase uses the computer's clock.

**Test.** The first three tests of `web/tests/studio-states.test.js`.
