# An upload stalled beside replicas that could be evicted

**Found by** an independent model-run test of storage. With five routers, three full tabs and two archives, an upload failed after 180 s.

**Cause.** A coordinator evicted only its own packs, and only from their last holder in the secret order. With few packs, none of
those was on the tab that the waiting pack lacked.

**Fix.** A copy of an unarchived pack that finds no such replica takes one of any archived pack, at any position. The witnesses are the
holders that precede it, and the archives that a pack with that many replicas needs, so the rules for concurrent deletions are unchanged.

**Cost.** A second sample of the pack table per second during such a shortage. Evicting a first holder makes two archives read the pack.

**The same elsewhere.** With one directory archive a pack's first holder is never evicted, so a tab that an upload needs can have no
evictable replica while others do. That upload also timed out. After 20 s without space it is now refused with the cause and the remedy.

**Tests.** `uploads_evict_the_packs_of_any_coordinator_from_any_tab` and
`upload_names_the_single_archive_when_a_tab_that_it_needs_has_only_last_replicas`.
