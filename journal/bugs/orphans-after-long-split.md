# The evaluator took a running upload's packs for orphans

**Found by** the model-run fault sweep: seed 83011933 (wide area) ended with 35 unreferenced chunks. All figures are simulated.

**Cause.** The check was wrong, and the product is unchanged. Four routers are split two against two until the measured period ends at
100 s, so all six uploads run in the 60 s of settling. Three devices race with different revisions of each title, and the last needs three
attempts, of 13 to 27 s each. It is saved at 161.1 s, and the evaluator counted the chunks of unsaved packs at 160 s. In a trace, each attempt
sent only its new packs, with pauses of up to 12 s whose cause was not traced.

**Fix.** If a split without a majority lasts until the measured period ends, uploads get back the time that they waited, up to 60 s.
That applies only to the packs that were acknowledged to a device that is still uploading after the settling period. Every other unsaved pack
is an orphan at the usual time, and no pack may be unsaved at the later one. All other checks and runs keep their limits.

**Results.** With `duration_s` from 100.0 to 103.9 in steps of 0.1, all 40 runs end without an orphan or a failed upload. Before, 3 failed.

**Cost.** In those runs only, a slow upload is noticed up to 60 s later. The split of the seed that found
[upload-never-ends](upload-never-ends.md) ends before its measured period does, so that seed gets no extension.

**Tests.** `racing_uploads_leave_no_orphan_after_a_long_split` has the three durations that failed.
`defers_only_the_packs_of_an_upload_that_a_split_delayed` shows that the check still fails for another upload's orphan, for an upload that
exceeds the extension, and after a split that leaves a majority or ends earlier.
