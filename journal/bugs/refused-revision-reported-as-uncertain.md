# The refused 257th revision was reported as possibly in effect

**Found by** an independent model-run test of guards and limits.

**Symptom.** After sending all packs, the upload failed with "may be in effect; run it again to resume". No repeat could
succeed.

**Cause.** Only the commit checked the limit. A refused commit leaves the state unknown, because the request may repeat
one that succeeded.

**Fix.** The uploader checks the limit when it has decided to add a revision, before it sends a pack. Repairs and
repeated uploads add none, and still work. A concurrent revision causes a conflict, and the next attempt checks again.

**Cost.** None.

**Test.** `faults::revision_beyond_the_limit_is_refused_before_any_pack_is_sent`, in the simulator.
