# A relay-only holder's own copies delay its seeks (open)

**Found by** an independent model-run test of recent changes.

**Symptom.** With three routers, a sole relay-only holder with a downlink of 1.5 Mbit/s copied another title. 6 and 7 of 30
seeks took over 2 s, up to 3.6 s. With bursts and a failing router, 95 of 192 did, and one failed.

**Cause.** Not traced, and probably that of [its stalled copies](relayed-copies-stall-with-three-routers.md).

**Test.** `tests/known-bugs/history/relayed-copies-delay-holder-seeks.py`, which is expected to fail.
