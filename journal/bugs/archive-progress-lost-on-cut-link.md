# A cut link between followers hid an archive's progress

**Found by** an independent model-run test of request histories under faults.

**How it showed:** Uploads through one follower failed with "no archive" while the archive polled another (5 to 8 of
12).

**Cause:** Only the polled router reported the progress, directly to each other router.

**Fix:** A follower that waits for an archive also asks the leader, which every polled router reaches.

**Cost:** One request per archive barrier on a follower.

**Test:** `proposals::tests::follower_learns_of_an_archive_s_progress_from_the_leader`.
