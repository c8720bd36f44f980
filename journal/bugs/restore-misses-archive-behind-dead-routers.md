# Beside silent routers, a restore missed a running archive

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With four of five routers' machines down, a restore ended on a lagging archive's catalog, and the cluster then refused all
sessions (4 of 4).

**Cause.** An archive tried its routers in turn, and each silent one took 6 s. A restore gives an unlisted archive 5 s.

**Fix.** After an error, the archive probes its routers concurrently, and polls those that answer.

**Cost.** One request to `/health` before each attempt.

**Test.** `rollbacks::restore_finds_an_unlisted_archive_whose_other_routers_are_silent`.
