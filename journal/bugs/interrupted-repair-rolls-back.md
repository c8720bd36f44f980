# The repeat of an interrupted repair made a superseded revision the latest

**Found by** an independent model-run test of [an earlier fix](repeated-repair-rolls-back.md).

**Symptom.** SIGINT ended the repair after its packs were stored. The repeat printed "Saved", and new links gave the old file.

**Cause.** The device recorded the repair only when the command had ended.

**Fix.** It records it before it reads the source for the lost packs, and removes the record if that run goes on to add a revision.

**Cost.** A repair that fails before it restores a pack is remembered too.

**Test.** `repair_of_an_earlier_cut_is_reported_before_it_restores_a_pack`.
