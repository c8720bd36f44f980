# "Relay only" waited for the storefront

Found by an independent model-run test of the player.

**Symptom.** With the storefront stopped, 11 peer connections were open 20 s after "Relay only" was selected.

**Cause.** The change was queued behind a pending request, whose timeout is 30 s.

**Fix.** The change handler closes the session itself. Opening a link has a queue of its own, so the new session opens
the previous link at once. Closing a session fails its pending `open`, which would block that queue for 45 s.

**Cost.** None.

**Test.** `web/tests/player-recovery.test.js`: "relay-only mode starts while a request to the storefront is pending".
