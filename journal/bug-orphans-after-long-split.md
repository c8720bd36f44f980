# orphans-after-long-split (open)

**Found by** the model-run fault sweep: seed 83011933 (wide area) ended with 35 unreferenced chunks. All figures are simulated.

**Cause.** The chunks belong to an upload that is still running. Four routers are split two against two until the measured period ends at
100 s, so all six uploads run in the 60 s of settling. Three devices race with different revisions of each title, and the last needs three
attempts, of 12 to 25 s each. It is saved at 161.1 s, and the evaluator counts the chunks of unsaved packs at 160 s.

With `duration_s` from 100.0 to 103.9 in steps of 0.1, 3 of 40 runs fail, and 2 of 40 at ffac2e1, before the changes to leases in a26dc87
and c5473e7. In a temporary build with 120 s of settling, all 40 end with 188 saved chunks, no orphan and no duplicate set. Their last upload
ends 42 to 81 s after the split.

**Still open.** A longer settling period, or ignoring the packs of running uploads, would loosen the check that found
[upload-never-ends](bug-upload-never-ends.md), so neither was adopted. The violation now says that an upload is still running. Why an
attempt takes that long on these paths was not traced.

**Test.** `racing_uploads_end_within_the_settling_period_after_a_split` is expected to fail.
