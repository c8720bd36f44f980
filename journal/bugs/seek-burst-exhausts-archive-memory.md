# A burst of seeks made an archive's memory grow without bound

Found by an independent model-run test. 320 seeks within a second took an archive past 3 GiB in 7 s, and one run to 22 GB,
while it completed almost none.

Cause: only reads on data channels had a limit. Routers' reads and requests for chunk trees queued for the store without
one. Once that queue outlasted the viewers' timeouts, they canceled and repeated their reads, and the archive answered only
the canceled ones.

Fix: every read of a store has a bound and is refused as busy beyond it. Trees stop first, and a canceled read gets no
reply. See [the design](../overload-bounds.md).

Cost: a refused read is repeated after at least 150 ms, and a seek in an overload has no chunk tree, so it plays only when
its chunk is whole.

Tests: `endpoint::serving::tests` in `blindcast-transfer`: three tests, each of which failed before the fix.
