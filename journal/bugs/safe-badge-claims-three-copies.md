# Studio explained "Safe" as three computers where two suffice

**Found by** an independent model-run audit, from reading.

**How it showed:** The badge and the manual promised three volunteers' computers for every part.

**Cause:** The text predates adaptive replication.

**Fix:** Both say that fewer suffice where archives or returning volunteers also have the part.

**Cost:** None.

**Test:** None: only the text changed.
