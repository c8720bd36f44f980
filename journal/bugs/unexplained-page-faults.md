# Two faults of the pages that cannot be provoked (open)

**Found by** runs of the browser tests and benchmarks. [Studio's journal](../studio.md) has the upload that lost its router, and the attempts
to repeat it. [The bug of WebKitGTK's end of playback](webkit-misses-the-end.md) has that engine's skips and restarts.

**Cause.** Unknown.

**Test.** None.
