# The statement that accepts a host failed on 0.4.0's data

**Found by** an independent model-run test of a fix.

**Symptom.** A restored dump was refused, and the error's statement named a missing column.

**Cause.** Only the migration added it.

**Fix.** The error's statements add the column first, and the migration keeps its value.

**Test.** Only its script.
