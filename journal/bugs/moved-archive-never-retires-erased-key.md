# A moved archive's key stayed enrolled after its store was erased

**Found by** an independent model-run review of recent fixes.

**Symptom.** A store was moved once, and later erased. Routers never retired its former key, and refused all sessions after
the next reboot (2 of 2).

**Cause.** The record of the first path named the key as current for ever, so the
[check for a moved store](former-key-answers-for-moved-archive.md) dropped it from the second path's record.

**Fix.** A node that starts to use a key at one location removes it from the record in which it was current before.

**Cost.** None.

**Test.** `key_of_a_store_that_was_moved_and_then_erased_is_a_former_key`.
