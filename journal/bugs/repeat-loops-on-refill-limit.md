# repeat-loops-on-refill-limit

**Found by** an independent model-run test of the core.

**Symptom.** A revision shared a pack that only an archive had, whose `--daily-refill-gb` was used up. A repeated `upload
--revision-of` ran for about 40 minutes, and then blamed another upload.

**Cause.** Confirmations reported that no tab had the pack, so after 5 minutes the uploader moved its chunks. Routers refused that
with `RevisionConflict`, because the archive counts as a holder. The uploader took this for the pack's return, and waited again.

**Fix.** Routers refuse the relocation with `NoReplica` if only archives have the pack. The upload then fails and names the limit,
unless an archive was offline at its lookup and so had no time to refill. It cannot succeed instead: the source lacks the pack's
other chunks, exempting the pack would exceed the operator's limit, and moving chunks out of an intact pack would let a stolen key
break links. The revision stays saved, and plays from the archive.

**Cost.** None. The error follows the 5-minute wait and one transfer of the shared chunks.

**Test.** `repeated_revision_ends_if_the_archive_refills_no_shared_pack` in `crates/dev/sim/tests/upload/receipts.rs`.
