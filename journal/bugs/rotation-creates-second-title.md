# A key rotation with a later export saved a second title

**Found by** an independent model-run test.

**Symptom.** `upload second.mp4 --rotate-keys` exited with 0, and the title kept its leaked keys.

**Cause.** The title's ID follows from the file, and nothing required that title to exist.

**Fix.** The rotation is refused, and the error names `--revision-of`.

**Cost.** A new title can no longer be saved with `--rotate-keys`, which had no effect on it.

**Test.** `rotation_with_a_later_export_needs_its_title`.
