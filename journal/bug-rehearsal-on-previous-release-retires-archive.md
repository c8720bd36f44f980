# A rehearsal beside a 0.2.0 cluster lists its archive as retired (open)

**Found by** an independent model-run test of recent fixes, on real processes.

**How it showed:** Before the upgrade, the new program rehearsed a restore with `--without-archive KEY`. A later real restore
waited "because archive node KEY was retired", 2 of 2. Its message names the remedy: remove the key from the list.

**Cause:** `is_rehearsal` takes every error for a real restore, and 0.2.0 has no `/api/v1/secret-digest`.

**Not attempted,** for lack of time. A fix must compare the secrets by a request that 0.2.0 answers, such as a router's probe.

**Test:** `tests/known-bugs/catalog/rehearsal-on-previous-release-retires-archive.py`.
