# A reopened work directory was sometimes replaced by a temporary one

**Found by** a run of `cargo test`, in which `resumption::repeats_no_finished_step_and_gives_the_same_segments` failed
once, because steps remained after the removal of the reopened directory.

**Cause:** The lock was released only by closing its descriptor. A child that another thread has just forked has a copy
of the descriptor until its `exec`, so the next opening can find the directory locked and resume nothing. We inferred
this from the code, and reproduced it with a duplicated descriptor.

**Fix:** Dropping the directory unlocks it explicitly.

**Cost:** None.

**Test:** `work::tests::reopens_a_directory_whose_descriptor_a_forked_process_still_has`.
