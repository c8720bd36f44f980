# The repeat of an interrupted repair made a superseded revision the latest

**Found by** an independent model-run test of [an earlier fix](repeated-repair-rolls-back.md).

**Symptom.** SIGINT ended the repair after its packs were stored. The repeat printed "Saved", and new links gave the old file.

**Cause.** The device recorded the repair only when the command had ended.

**Fix.** The repair is recorded before the source is read for the lost packs, and a new revision from that source removes the record.

**Cost.** A repair that fails before it restores a pack is remembered too.

**Test.** `repair_of_an_earlier_cut_is_recorded_before_it_restores_a_pack`.
