# One rolled-back disk made the healthy majority move its catalogs aside

**Found by** an independent model-run test of recent changes.

**Symptom.** One of three routers was rolled back to when it was the only voter, and started first. Both others moved the
only current catalog aside (3 of 3).

**Cause.** A regression of [the check for a discarded log](late-learner-replaces-cluster-catalog.md). It counted the
leader's voters, which the others became by registering with it.

**Fix.** Most of the router's own voters must each report a log that ends no later than the leader's.

**Cost.** One more round of probes. A router keeps a discarded log while most voters do not answer it.

**Test.** `catalog_is_moved_aside_only_if_most_voters_lack_its_entries`, with constructed probes.
