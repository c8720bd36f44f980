# An upload that continued after a restore left its first replicas on the tabs

**Found by** an independent model-run test.

**Symptom.** An upload of 20 MB succeeded under new serials, and the tabs kept 79 MB of uncounted packs with the same IDs.

**Cause.** The restored catalog lacked the reservation, and holders keep unknown packs, which a later copy may have saved.

**Fix.** A reservation's answer has a MAC. After "saved", the uploader presents those whose packs now have other serials, and
the catalog removes each such serial if it is unknown and the title has saved the same pack ID. Collecting all unknown packs
after a restore from the archives was rejected: a retirement that the archive missed would make it erase saved films. Without
the MAC, a member could have other members' unknown packs erased.

**Cost.** 32 bytes for each reservation, and one command after such a restore.

**Limit.** The packs of an upload that does not continue, or that continues with another pack length, stay until `collect-unknown`
(`repeat_of_an_ended_upload_removes_its_forgotten_packs` is an expected failure).

**Tests.** `upload_that_continues_after_a_restore_leaves_no_orphans`, `forgotten_pack_is_removed_only_if_its_title_has_saved_the_same_bytes`
and `only_the_caller_s_own_reservation_names_duplicates`.
