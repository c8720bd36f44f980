# A failed `catalog delete` deleted the title after a confirmed `--lift`

**Found by** an independent model-run test of [the fixes for late requests](../late-requests.md). 0.4.0 has it too.

**Symptom.** A proxy delayed the request. The operator lifted the takedown, the link played, and then the title was deleted.

**Cause.** A deletion is conditional on `Title::updated`, which a takedown and its end did not change.

**Fix.** From schema version 6 on, both add 1 µs to it.

**Cost.** An owner's deletion that races with either fails explicitly, and must be repeated.

**Test.** `takedown_and_its_end_void_the_operator_s_late_deletion`.
