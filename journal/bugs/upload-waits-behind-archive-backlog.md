# upload-waits-behind-archive-backlog

**Found by** an independent model-run stress test.

**Symptom.** An upload of 1,000 bytes failed after 180 s with "no archive has confirmed", while the archive stored 211 packs of earlier uploads.

**Cause.** Copies to an archive start in order of arrival, and only answers about its own packs were progress for an uploader.

**Fix.** While a pack waits for an archive whose number of packs grows, the router sends `OwnerMessage::Progress` at most every 5 s.
An archive that is offline or full causes none, so the upload still fails after 180 s.

**Remaining.** A small upload still waits for the earlier ones. The queue for tabs reports no progress, because other uploads' copies
would then keep alive an upload whose own copies fail. No failure was reproduced there.

**Cost.** One message in wire version 3.

**Tests** (simulated). `durability/concurrent_uploads.rs`: `upload_waits_while_the_archive_stores_earlier_uploads`, which stalls without
the fix, and `upload_stalls_once_the_archive_stores_nothing`.
