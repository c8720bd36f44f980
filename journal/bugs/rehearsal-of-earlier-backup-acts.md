# A rehearsal of 0.4.0's backup with its own URL acts

**Found by** an independent model-run test.

**Symptom.** A checkout created a live session.

**Cause.** That release has not stored its URL.

**Fix.** Open. The copy has no record of where the storefront runs.

**Cost.** None.

**Test.** Its script.
