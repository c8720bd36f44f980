# The Back button overrode "Relay only"

**Found by** an independent model-run test of the privacy modes.

**Symptom.** A viewer chose "Relay only" on one player page and went back to an earlier one, which then connected to volunteers.

**Cause.** The player read the saved choice once, and then took the mode from its form. The browser restores a form's earlier state
without a `change` event. A player in another tab did not learn the choice either.

**Fix.** The browser no longer restores the form, and a page applies a stricter saved mode on `pageshow` and `storage`. A choice on
another page never widens this one's connections.

**Cost.** None.

**Test.** "relay-only mode applies to earlier pages and to other open tabs" in `player.test.js`.
