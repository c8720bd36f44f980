# A rolled-back router that restarted made the healthy majority move its catalogs aside

**Found by** an independent model-run test of recent changes.

**Symptom.** As in [the earlier case](rolled-back-sole-voter-displaces-majority.md), if the rolled-back router was
restarted before the others started (9 of 9).

**Cause.** By the code, its higher term let it truncate the others' logs, which then looked rolled back too.

**Fix.** A voter counts as rolled back only if it has not applied a later entry either.

**Cost.** One field in a probe.

**Test.** `catalog_is_moved_aside_only_if_most_voters_lack_its_entries`, with constructed probes.
