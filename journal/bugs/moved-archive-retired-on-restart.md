# A moved archive was retired at its next restart

**Found by** an independent model-run review of recent fixes.

**Symptom.** A store was moved, and a second archive started at its former path. When the first later stopped for 15 s,
routers retired it, although it had a title's only copy (2 of 2).

**Cause.** A node remembers its former keys by path, and routers took any silence of such a key for an erasure.

**Fix.** A key that has polled with a later position than the remembered one is in use elsewhere, so the node forgets it.
See also `former-key-answers-for-moved-archive.md`.

**Cost.** One field in the routers' progress reports.

**Limit.** A moved store that has not run yet, and stays stopped for 15 s beside a new one at its path, cannot be told
from an erased one.
`archives add` enrolls it again.

**Test.** `rollbacks::moved_store_is_not_retired_by_a_new_store_at_its_former_path`.
