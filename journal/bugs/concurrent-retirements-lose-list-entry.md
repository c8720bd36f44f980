# Concurrent retirements lost an entry of the list of retired archives

**Found by** an independent model-run test of the operator's tools.

**Symptom.** After two parallel `archives retire` commands, one key was listed. A restore then ended on the other node's
catalog, and undid a takedown (2 of 3 runs).

**Cause.** Each command read and rewrote the file without a lock.

**Fix.** It locks the file's directory meanwhile.

**Cost.** None. A file system that cannot lock a directory keeps the race.

**Test.** `concurrent_retirements_are_all_listed` in `crates/apps/router/src/commands/retired_archives.rs`.
