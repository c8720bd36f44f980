# A muted film stalled in a hidden tab

**Found by** an independent model-run test of playback.

**How it showed:** In relay-only mode a hidden, muted page stopped at the end of its buffer.

**Cause:** Only a timer reported the playhead. Chromium runs such a page's timers once a minute, and the read-ahead is
30 s.

**Fix:** `timeupdate` events, which are not throttled, also report the playhead.

**Test:** `player-resilience: playback passes its buffer while the page's timers are throttled`. It suspends the timers
itself, because Chromium does not throttle reliably in a test.
