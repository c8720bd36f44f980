# A relay-only holder's own copies delay its seeks

**Found by** an independent model-run test of recent changes.

**Symptom.** With three routers, a sole relay-only holder with a downlink of 1.5 Mbit/s copied another title. 6 and 7 of 30
seeks took over 2 s, up to 3.6 s. With bursts and a failing router, 95 of 192 did, and one failed.

**Cause.** Not traced, and probably that of [its stalled copies](relayed-copies-stall-with-three-routers.md): the routers' reads waited behind the
copies' slices.

**Fix.** With [a window on relayed copies](../relay-window.md), none of 60 seeks was late. The bursts beside a failing router were not repeated.

**Test** (simulated). `relayed_copies_delay_the_sessions_of_a_slow_downlink_by_under_a_second`.
