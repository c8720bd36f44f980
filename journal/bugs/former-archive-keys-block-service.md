# An erased archive's former keys blocked service after a reboot

**Found by** an independent model-run test of storage, in `check_history.py 7102 200 --archives 2 --routers 5
--tab-quota-mib 16`.

**How it showed:** An archive was erased repeatedly. After a reboot the cluster refused viewers and owners for over 30
minutes, while it awaited the former keys.

**Cause:** A former key was retired only after 15 s of silence, and never while routers awaited an archive. A key that
was still enrolled at a reboot was itself awaited, so the wait never ended. Routers also ignored the former keys of a
retired or conflicting node, and the node forgot them before it had stored their retirement, which a rollback can undo.

**Fix:** Before each poll with a new position, the node signs that position and writes it to its state directory. It
sends the last one of each former key, and routers compare it as they would that key's own poll. If they have its
commands, the wait ends and the key is retired. Otherwise they report the conflict. Retiring the key without a
comparison was rejected, because a rollback would then revive revoked links.

**Cost:** One more durable write per log segment, and 15 s of waiting after such a reboot. After a rollback past an
erased archive's commands, routers refuse sessions until `archives retire`.

**Test:** `rollbacks::former_keys_that_are_still_enrolled_at_a_reboot_do_not_block_service`,
`rollbacks::erased_archive_reports_a_rollback_past_the_commands_that_it_confirmed`,
`rollbacks::retired_store_that_returns_answers_for_its_successor_and_does_not_retire_it`.

**Also:** The first version let a retired node retire its former keys too, which could leave no archive enrolled.
The signature also stops a holder of the archive token from retiring another node's key. A restore still waits for an
enrolled former key, and names `--without-archive`.
