# Viewers in the default mode sent their addresses to other viewers

**Found by** an independent model-run test of the guards.

**How it showed:** A client without a link sent `Share` during a premiere, and received the offers, with addresses, of 3
of 3 viewers in the default mode (4 of 4). A test of the player found the same in Chromium, as
direct-viewer-address-reaches-other-viewers.

**Cause:** A router offered every sharer as a cache to every viewer of every title.

**Fix:** A sharer becomes a cache only of a revision that its session has opened, and only viewers that have sent `Share`
themselves are assigned to it. The flag is in the cache's entry, so it also holds between a sharer's departure and the
next refresh. Anyone can still run a tab, and so learn viewers' addresses as the volunteer that the mode names.

**Cost:** Sharers relieve the tabs only of other sharers. A viewer sends `Share` once it knows that its data channels
work, so an earlier seek uses tabs alone.

**Test:** `only_a_viewer_that_shares_is_sent_to_other_viewers` and `sharer_without_a_link_gets_no_viewer`.
`web/tests/sharing.test.js` asserted the leak, and was rewritten to assert its absence.
