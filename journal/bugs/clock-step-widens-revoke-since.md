# After one clock step, `--revoke-since` revoked links of any age

**Found by** an independent model-run test of [the fix that caused it](revoke-since-trusts-leader-clock.md). No release has it.

**Symptom.** One command ran under a clock 30 days ahead. `--revoke-since 1h` then revoked a link that was two days old.

**Cause.** A link was dated by the log's head time, which never decreases.

**Fix.** The catalog also keeps the entry's own time where the two differ. It counts if the head time is over one period ahead of
both the operator's and the routers' clocks at the removal. A draft without that margin failed an existing test, because a correct
head can be slightly ahead. The entry's time alone would miss a thief's link that was logged under a
slow clock, and the catalog's own clock stands still while nothing waits for it.

**Cost.** One more row for each such link. While real time is within one period of the wrong time, the command still revokes
the links that were logged since the step. `member add` undoes that.

**Test.** `corrected_clock_step_does_not_widen_a_later_revocation`.
