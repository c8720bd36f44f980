# A rendition exceeded its listed peak

**Found by** an independent model-run test of media handling.

**How it showed:** 360p reached 0.82 of 0.65 Mbit/s (4 of 4).

**Cause:** With a buffer of one second, a segment of 2 s can hold 1.5 times the rate.

**Fix:** From packaging version 3, a rendition has 0.8 times the peak as its rate and 0.4 s of the peak as its buffer.

**Cost:** Renditions of demanding scenes get 20% fewer bits.

**Test:** `streams::keeps_a_rendition_within_its_peak_when_grain_starts`.
