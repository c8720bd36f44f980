# `routers confirm` before the election skipped the comparison with the archives

**Found by** a model's reading of the code, and confirmed with the test below.

**How it showed:** Two rebooted routers beside a dead third were confirmed while the archive was stopped.
`catalog collect-unknown` then succeeded, although only the archive could show whether the unknown packs were saved.

**Cause:** The operator's statement counted as proof, so `BeginTerm` marked no archive as uncompared. Leases and
retentions ended too. Only a confirmation after the election kept the marks.

**Fix:** A router reports whether its log is proven or only confirmed. If half of the voters need the confirmation, the
leader marks the archives and commits `ConfirmHistory`. Routers serve as before, and nothing expires until the archives
have answered or are retired.

**Cost:** A confirmed router that restarts before a leader is elected must be confirmed again.

**Test:** `rollbacks::confirmation_before_the_election_keeps_unknown_packs_until_the_archive_has_compared`.
