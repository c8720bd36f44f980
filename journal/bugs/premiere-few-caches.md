# A premiere stalled at routers with few tabs

**Found by** an independent model-run test of the simulator's scenarios, and confirmed on real processes.

**Symptom.** With 15 tabs of 10 Mbit/s at 3 routers, 16 viewers of one film stalled for 1.8 to 11.5% of the time in simulation (four
seeds). With the same tabs at one router they did not.

**Cause.** A router recruits caches from its own tabs, and gave a viewer none if over 4 of the 12 lanes stayed empty. Every viewer then
read from the pack's three holders.

**Fix.** A viewer keeps whatever caches it gets. Readers already send an empty lane's units to its neighbor, and the routers deliver the
late ones. The same seeds stall for at most 0.2%. Spreading the caches evenly over the lanes gained little more, and was left out.

**Cost.** Where holders are fast and some caches slow, seeks are slower: with half of 15 tabs at 3 Mbit/s and 50 viewers, the worst of
three seeds had a median of 486 ms instead of 355 ms, and stalled for 0.4% instead of 0.1%.

**Test** (simulated). `premiere_plays_without_stalls_at_routers_with_fewer_tabs_than_lanes`.
