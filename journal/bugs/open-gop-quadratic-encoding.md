# Studio encoded open-GOP video in quadratic time

**Found by** an independent model-run test of Studio.

**How it showed:** 150 s and 900 s of film took 6 s and 100 to 119 s (2 of 2).

**Cause:** Each span opened a decoder at the last IDR frame, which was the film's first frame.

**Fix:** Consecutive spans share one decoder. The same films took 18 s and 48 s on a loaded machine. A span that exceeds
its rate, and is repeated, still seeks.

**Cost:** None.

**Test:** `studio-ingest: encoding open-GOP video opens one decoder for all spans`.
