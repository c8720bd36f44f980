# One unanswered PUT failed an upload

**Found by** an independent model-run test of storage, with a mock bucket.

**Symptom.** The only archive's bucket received one PUT of 3 MB and never answered it. The upload failed after 180 s (2 of 2).

**Cause.** A PUT's timeout allows for the slowest link, and exceeds an upload's 180 s for any pack over 2.3 MB.

**Attempt** (8d7378fc). A pack's PUT is repeated on a new connection after 30 s, or twice the usual duration, while the first continues. One repetition
runs at a time, for as long as the delay before it, which then doubles.

**Its cost.** On a link where writes take over 30 s, one duplicate transfer at a time until the usual duration has adapted. A deletion still
waits for all earlier writes. A bucket that applies an abandoned PUT after the pack's deletion keeps an unused object.

**Undone.** In an independent model-run test with a healthy bucket and an uplink of 1 Mbit/s, an upload that had been saved in 171 s failed, with 13 PUTs
instead of 6. A duplicate ran at all times, and none could finish. A slow link is commoner than a silent bucket, so the change was reverted.

**Fix.** No duplicate. A PUT ends after 30 s plus its length at a sixteenth of the rate of the latest finished PUT, and never later than before.
On 1 Mbit/s that is the former timeout. After a timeout the rate is forgotten, so the repetition gets the longest time. The script's upload was saved after 32 s (one run).

**Cost.** If the link falls to under a sixteenth at once, a PUT can be lost after about 30 s. An archive that has finished no long PUT since its start or its last timeout still waits the longest time.

**Test.** `unanswered_write_ends_soon_after_a_fast_one_and_its_repetition_may_be_slow`, and on real processes
`tests/known-bugs/history/unanswered-put-fails-upload.py`, which was deleted with the fix and is back unchanged. Its upload was again saved after 32 s.
