# `--rotate-keys` kept the keys of earlier links

**Found by** an independent model-run test of the command line, and by a check of recorded histories.

**Symptom.** After one refused or interrupted rotation, a later one exited with 0 in an epoch for which links had been
granted.

**Cause.** The device stored `pending_rotation` at the first lookup, and took any revision in that epoch for its own
unfinished rotation.

**Fix.** The field is gone. A rotation opens an epoch above all that were saved when it started. One that was not
committed still resumes, because the same source yields the same keys and packs.

**Rejected.** Resuming only an epoch with the same source's salt, and forgetting it in `grant`: another device or Studio
can grant a link in that epoch, or open it from the same file, and this device cannot know.

**Cost.** Repeating a rotation that was committed but not confirmed sends every chunk again. The error says to omit
`--rotate-keys`, which confirms it.

**Test.** `keys::rotation_never_takes_the_keys_of_an_epoch_that_is_saved`.
