# The player left a rented version during playback

**Found by** an independent model-run test of the clients.

**Symptom.** A viewer played the cut that they had rented, and took a free chapter of a recut in another tab. The player then
changed to the recut and showed a locked chapter.

**Cause.** Each renewal of the link asked only for the `revision` of the page's URL. Without one, the storefront returns the
version that was rented last.

**Fix.** The player asks for the version that it has open. It changes to the newest one only if the open one has no film or
chapter left, or if the viewer rents one that the player's own dialog has offered.

**Cost.** Such a change takes one more round trip.

**Test.** "a player changes its version only for an offer from its own dialog" in `web/tests/payment.test.js`.
