# Adding or omitting one of two accessibility flags swaps two tracks (open)

**Found by** an independent model-run test of recent changes.

**Symptom.** Untitled streams of one language kept their order and changed their content. One export flagged two of them, and
the other only the later one. The tracks swapped names, which the upload printed (3 of 3).

**Cause.** A regression of [the generated titles](hearing-impaired-stream-replaced.md), which are ignored only if a sole
flag comes or goes.

**Not attempted.** The change was kept, because without it one flagged stream, which is commoner, replaces the dialogue.

**Test.** `tests/known-bugs/operator/corrected-flag-swaps-tracks.py`, which is expected to fail.
