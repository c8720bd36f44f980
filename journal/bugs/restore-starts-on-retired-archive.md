# A restore from archives alone ended on a retired archive

**Found by** an independent model-run test of leads from reading the code.

**How it showed:** The retired node started first, the routers became ready on its old catalog, and a revoked link
played (3 of 3).

**Cause:** A retired archive is refused before it receives its retirement, so its catalog lists it as the only archive.
If it never ran again before the routers were lost, its files equal those of an enrolled archive.

**Fix:** The retirement is recorded in two more places, and no restore ends on the catalog of an archive that either
names. An archive that routers refuse as retired writes `catalog-retired`. `archives retire` and `--without-archive`
write `retired-archives-v1.json` beside the operator's file, which `catalog restore` reads.

**Cost:** One more file to keep with `operator.toml`. A node that was readmitted from another machine stays in it, so a
restore from that node alone waits, and `/ready` says how to remove the key.

**Test:** `rollbacks::restore_does_not_end_on_an_archive_that_was_retired_while_it_was_stopped`,
`rollbacks::restore_does_not_end_on_an_archive_that_has_learned_of_its_retirement`,
`rollbacks::restore_ends_on_a_readmitted_archive`.

**Also:** A restore that has neither that file nor a later backup cannot know of the retirement, and gives the successor
5 s, as it does any archive that no catalog lists. A longer wait only moves that limit.
