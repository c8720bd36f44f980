# An opener policy kept the consent from the embedded page

**Found by** an independent model-run test of the clients.

**How it showed:** On a site with `Cross-Origin-Opener-Policy: same-origin`, the consent window volunteered in place of
the frame, and the frame never started.

**Cause:** Under that policy, a window from a cross-origin frame has no opener. Storage and `BroadcastChannel` are
partitioned by site, so the two pages have no channel.

**Fix:** The frame puts a random code of six digits in the window's URL, which the site cannot read. A window without an
opener shows the code after the consent, and the frame starts once the visitor has entered it. A hidden frame therefore
still gets nothing unless the visitor has consented in a top-level window.

**Rejected:** Accepting a click in the frame would let a hidden frame take the consent again. A mailbox on a router
would need no typing, but is state that anyone can write, and a static host has none.

**Cost:** On such a site the visitor copies six digits, and can change the limits only in the frame.

**Test:** `volunteer-consent.test.js`: "under an opener policy, only the window's code gives a frame the consent", in
Chromium and Firefox. It replaces the script that found the bug, which expected the window's click alone to start the
frame, and checks the same reload.
