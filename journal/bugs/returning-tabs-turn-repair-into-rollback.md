# A repair whose packs returned made a superseded revision the latest

**Found by** an independent model-run test.

**Symptom.** The repair waited for a shared pack, whose tabs returned. It printed "Saved", and new links gave the old file.

**Cause.** Within one run, only a restored pack made it a repair.

**Fix.** The run obeys [its own record](repeated-repair-rolls-back.md) in the catalog, as its repeat does.

**Test.** `repair_whose_packs_return_while_it_waits_keeps_the_latest`.
