# Unrecoverable packs suspended healthy tabs

Found by an independent model-run test of storage. Beside 120 packs with a block that nothing could restore, another
title's repair waited 9 to 11 s instead of 0.7 s.

Cause: each failed copy was charged to its destination, also when all sources were known to be damaged, and was retried
every 8 s.

Fix: a failure of fallback sources alone is not charged, and its retry delay grows to 5 minutes. A change of the pack's
holders ends the delay.

Cost: if other packs of the stripe return, the reconstruction of such a pack can wait up to 5 minutes.

Test: `damage::unrecoverable_packs_delay_no_other_repair`.
