# `archives retire` skipped its check just after the routers' restart

**Found by** an independent model-run test of the operator's tools.

**Symptom.** A running archive with a title's only copy was retired without `--force` (4 of 4).

**Cause.** The command took an archive for offline if the router had not yet had a poll from it.

**Fix.** It waits until the archive has listed its packs, or the router has had no poll for 15 s.

**Cost.** Just after a restart, retiring a lost archive takes up to 15 s.

**Test.** `retirement::restarted_router_does_not_take_an_archive_for_offline`.
