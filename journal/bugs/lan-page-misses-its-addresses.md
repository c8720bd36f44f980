# A page on a shared LAN never reported its IPv6 address

**Found by** an intermittent failure of `dual-stack.test.js`, which was then changed to avoid shared LANs.

**How it showed:** With the first IPv6 STUN response of each socket dropped, three volunteers on one LAN did not all
report "Symmetric NAT, with IPv6" within 90 s (3 of 3).

**Cause:** Chromium stops gathering candidates once a connection is open, and a tab learns its addresses only from the
candidates of its channels.

**Fix:** Beside the first channel after each connection to a router, the page creates an offer that it never sends, and
closes it after 5 s. A viewer's spare offers have that effect already. Channel IDs are now unique within a worker,
because that offer can outlive one of Studio's uploads.

**Cost:** One more peer connection per session of a tab or an upload.

**Test:** `dual-stack.test.js`, which has its shared LAN and its check of the NAT's kind again.
