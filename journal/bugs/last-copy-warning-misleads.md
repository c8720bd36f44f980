# The warning about a last copy was wrong in a paused tab, and missing in a second tab

Found by an independent model-run test. A paused tab, or one at its daily limit, said "only copy online" while the film
was unavailable. A tab that stood by had no warning, although its Pause takes that copy offline.

**Cause.** The text ignored the tab's state, and only the page that owns the store knew the count.

**Fix.** The warning follows the state and names the remedy. A visible page that stands by asks the owner for its status
over a `BroadcastChannel`.

**Cost.** None measured.

**Test.** `volunteer-recovery.test.js`, "the warning says when last replicas are offline".
