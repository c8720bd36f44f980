# Retiring a retired archive again did not discard its log

**Found by** an independent model-run test of recent changes.

**Symptom.** After a rollback, `archives retire --force` of the stopped archive succeeded, and its start still caused a
conflict (2 of 2).

**Cause.** A regression of [the detection of readmissions](bug-rollback-to-retirement-serves-revoked-link.md): the second
command kept the record that the first had discarded nothing.

**Fix.** It removes that record.

**Cost.** Routers that are rolled back to a time after a needless second retirement do not notice a later readmission.

**Test.** `second_retirement_discards_the_log_of_a_stopped_archive`.
