# The consent code discarded the limits in the frame

**Found by** an independent model-run test of the clients.

**How it showed:** On a site with `Cross-Origin-Opener-Policy: same-origin`, the consent window tells the visitor to
change the limits in the frame. A visitor who set 1 GB and 2 Mbit/s there and then entered the code got 5 GB and no rate
limit.

**Cause:** The code was redeemed for the limits that the form had when the window opened.

**Fix:** The code proves only the consent, and the tab starts with the form's current values. An invalid field is
reported and leaves the code valid.

**Cost:** The limits may be higher than those that the window showed. The frame could already raise them after the start.

**Test:** `volunteer-consent.test.js`: "under an opener policy, only the window's code gives a frame the consent", in
Chromium and Firefox.
