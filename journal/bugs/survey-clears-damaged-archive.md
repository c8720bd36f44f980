# A survey cleared an archive whose objects were all damaged in part

**Found by** an independent model-run test, on real processes.

**How it showed:** With a quarter of each object zeroed, the archive counted as complete again after 2 s. 74 of 104 objects were still damaged, and the `safe` title was lost with two tabs.

**Cause:** The survey read one block of each pack, and ended when it had seen all. A refused read also used up its pack, a restart forgot the survey, and a pass of the scrub sampled the same block of every pack.

**Fix:** [A sample is a whole pack](../single-store.md#damage-in-part). A refused read is repeated, each start has a survey, and the scrub's block depends on the serial.

**Cost:** A fault reads at least 64 packs, which is up to 1 GiB instead of 1 MiB. That is calculated.

**Test:** `archive_with_partly_damaged_packs_backs_none_of_them_after_its_first_fault` (simulated), the tests in `survey.rs`, and `one_pass_samples_every_position_of_a_pack`.
