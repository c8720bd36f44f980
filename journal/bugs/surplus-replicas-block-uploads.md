# Surplus replicas on full tabs never counted again

**Found by** an independent model-run test of storage. After the tabs that had replaced three full ones left, 0 to 11 of 93 intact
replicas counted, and an upload found no space.

**Cause.** Only a copy order makes a surplus replica count, and it needs no space. The coordinator gave up on an archived pack before
that step if no tab had space, and ended the whole class for the tick. The replica could not be deleted either, because that needs three
counted ones.

**Fix.** A holder of an excluded replica is the destination whenever space stops the copy of an archived pack, and such tasks precede
their class. That also covers corrupt and unavailable replicas. In demand mode, a pack with a surplus replica has a target of three.

**Cost.** Such packs are refilled before more watched ones.

**Test.** `surplus_replicas_on_full_tabs_count_again_once_the_other_holders_have_left`.
