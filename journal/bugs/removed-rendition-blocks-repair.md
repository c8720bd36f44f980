# A removed rendition blocked a repair

**Found by** an independent model-run review of the fixes to the commands. Its script was lost, so the case was rebuilt
from its name.

**Symptom.** Two cases match the name. After `upload FILE --remove-track video:480p`, a repair could not restore
`video:360p`. After `edit --remove-track` and another revision from the same file, the repair of that revision left the
earlier link dead.

**Cause.** Renditions were scaled from the largest one, which the repair no longer encoded. In the second case, the lost
packs also held the removed rendition, and the repair did not package the revision that had it.

**Fix.** Those of `added-rendition-changes-others.md` and `repair-skips-rotation-with-options.md`. For a
revision of packaging version 2, a repair also encodes the sizes that its command removes; no test covers that.

**Cost.** A revision of 0.2.0 needs its own command for this, with the same options.

**Test.** `repair_reproduces_a_rendition_that_was_encoded_beside_a_removed_one` and
`repair_rebuilds_the_packs_that_hold_a_removed_rendition`.
