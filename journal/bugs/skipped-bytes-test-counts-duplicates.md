# The browser test of skipped bytes counted duplicates

**Found by** one failure of `scripts/test`, in which the smallest of eight seeks received 0.91 of a segment, against a limit of 0.9.

**Cause.** The player's counts include the duplicates that it requests on other paths when the machine is slow. On starved cores the same
seek received between 0.82 and 1.35 of a segment.

**Fix.** The test is split. The frames are still checked in direct mode, and the bytes in relay-only mode, with the same seeks and limit.
In 16 starved runs the smallest seek then received 0.79 or 0.80, and that seek 0.82 or 0.83.

**Cost.** One more pass of eight seeks. No browser test counts the skipped bytes on data channels.

**Test.** `reordered.test.js`.
