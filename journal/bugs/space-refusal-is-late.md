# An upload that barely does not fit is refused late

**Found by** the control run of the script of [another bug](wiped-archive-blocks-uploads.md).

**Symptom.** Uploads filled four tabs beside one directory archive. Usually the eighth was refused after 5 s. In 3 of 8 runs the seventh
was, after 41 to 63 s. The error named the lack of space.

**Causes.** A pack's first holder in the secret order keeps its last replica, so two of four tabs can fill with those by chance. The headroom assumes an even spread, and admits the upload.
Its confirmation then waits 25 s for evictions. The uploader gives up only on a second such error, and its repeated request waited for 25 s again.

**Fix.** A repeated confirmation continues the first one's wait. Simulated refusals took 52 to 58 s before, and take under 42 s now. On real processes, 3 of 10 runs had such a refusal, after 41 to 43 s instead of 61.

With [one model of space](../space-model.md), a confirmation knows whether any tab can make space, and no longer waits for evictions. The slowest simulated refusal takes 21 s.

An upload of nearly all of the headroom on a few tabs was still refused in 6 of 1,500 seeds. In five, the smaller tabs had filled first, so its replicas now [move](../space-model.md#small-tabs-fill-first). In one, a tab
paused at its daily limit, which [remains](upload-pauses-limited-tab.md).

**Tests.** `upload_of_nearly_all_of_the_headroom_is_saved_on_few_tabs` and `admitted_upload_that_does_not_fit_waits_for_evictions_only_once` (simulated), and `tests/known-bugs/storage/space-refusal-is-late.py`, which failed in 2 of 7 runs before.
