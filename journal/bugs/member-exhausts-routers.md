# A member could exceed the routers' memory within its quota

**Found by** an independent model-run audit of the threat model. It was shown on the catalog alone, not on real processes.

**Symptom.** The catalog accepted any number of one-byte packs, and 256 revisions of a million chunks for each title.

**Cause.** Only the bytes of packs counted, and a reservation or a deletion loaded all of a title's revisions at once.

**Fix.** [Limits on a member's packs and manifests](../catalog-allowances.md). An upload learns its room with its first lookup,
and fails before it sends a pack. Commands load one revision at a time.

**Cost.** A commit decodes the title's revisions once more, as each reservation already did. A film of over 16,000 segments
reaches the limit before its 256th revision.

Links and revocations were [limited later](member-floods-catalog.md).

**Tests.** The catalog's `allowances` tests, of which `revocations_of_invented_tickets_are_limited` is an expected failure.
