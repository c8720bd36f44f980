# A title that a reopened tab held completely was reported as lost

**Found by** an independent model-run test of the core.

**Symptom.** A tab returned after repair had replaced its replicas, and the other holders closed. `status` said `lost`
for over 100 s, while downloads succeeded.

**Cause.** The returning tab's replicas were surplus. Title states ignored them, and they counted again only if no other
tab had space.

**Fix.** Title states and unreadable ranges include a counted tab's surplus or over-quota replica. A pack without a
counted copy first orders its surplus holder, which needs no transfer. Beside counted replicas that is not preferred,
because tabs could then choose their packs.

**Related.** A pack whose replicas were all damaged was [`lost` until a copy had merged them](mergeable-pack-reported-lost.md).

**Cost.** None measured.

**Tests.** Simulated: `surplus_replicas_count_again_once_they_are_the_only_ones`.
