# A slow decoder stalled a reconstruction that used every tab

**Found by** an independent model-run test of the core.

**Symptom.** One of six tabs had a download limit of 1 Mbit/s. A lost pack of a 240 MiB title took 294 s instead of 3 s.

**Cause.** Every tab got an equal share, and a slow share could move only to a tab without one.

**Fix.** The decoders that have finished start again by themselves if, at their measured rate, that is twice as fast as the rest of
each other share, by a report that followed the first finish. Each restart has fewer decoders, so restarts end.
This also covers undeclared limits.

**Wrong guess.** The first version took shares for equal. Most packs end before the last share, whose decoder therefore finished at
once, and took over from seven healthy ones. Shares are now weighed by their bytes.

**Cost.** A restart reads the stripe again, and comes after 10 s at the earliest.

**Test** (simulated). `slow_tabs::slow_tab_does_not_delay_a_reconstruction_that_uses_every_tab`: 155 s before, 25 s now.
