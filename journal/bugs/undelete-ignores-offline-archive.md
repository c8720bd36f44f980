# `undelete` reported packs as lost while their archive was paused

**Found by** an independent model-run test of storage.

**Cause.** The uploader took a pack that no online node has for lost. A repair, and an edit that keeps such a track, did the same.

**Fix.** The upload context names an offline archive. All three then fail with its key and the remedies, and name no lost track.
The title is in the catalog again, and the archive refills the tabs when it returns.

**Cost.** One field of the upload context. Tracks that are really lost are named only once every enrolled archive is online or retired.

**Test** (simulated). `upload/archives.rs`: `undeletion_names_a_paused_archive_instead_of_reporting_lost_packs`.
