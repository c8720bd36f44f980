# An offline archive made uploads fail with "no space"

Found by an independent model-run test of request histories and one of storage. With full tabs, a restart of the archive
failed every upload within seconds. With an archive's former key still enrolled, uploads hung for 180 s and named no
cause.

Cause: an offline archive's packs count as unarchived, so the headroom turned negative. Confirmations also assumed that
any archived replica can be evicted.

Fix: while an enrolled archive is offline, a shortage is `NotArchived` with its key, which the uploader waits out. Only
evictable replicas count as free space.

Cost: an upload that would not fit anyway waits 180 s for an offline archive.

Test: `eviction::upload_into_full_tabs_waits_for_a_restarting_archive`.

That test also passes without the fix, so only the runs on real processes show it: an upload succeeded after the
archive's 20 s outage, and one that did not fit was refused after 5.3 s with its cause.
