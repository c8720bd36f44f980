# A reload after an upgrade left relay-only mode

**Found by** an independent model-run test of the clients.

**Symptom.** A player in "Relay only" reloaded itself for a new wire version, and resumed with connections to four
volunteers (2 of 2). It needed another tab in which "Direct" was chosen, or blocked site data.

**Cause.** The page passed to itself that it was playing, but took its mode from storage.

**Fix.** It passes its mode too, which a saved choice can only restrict.

**Cost.** Pages of 0.2.0 pass no mode, so their viewers resume in "Relay only", and use router egress until they choose
again or open another page.

**Test.** "a reload for a later wire version keeps relay-only mode" in `player.test.js`.
