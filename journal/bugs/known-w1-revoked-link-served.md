# A router that is cut off serves a revoked link (a limit)

**Found by** a model-run audit of the journal, and reproduced on real processes.

**Symptom.** A viewer who reached only a router that was cut off from the others and from their tabs read a revoked link
from its cache for the whole 70 s of the test. In two independent histories the current routers failed after a
withdrawal, and a skipped router served the link up to 41 s later, apparently through tabs too.

**Cause.** The leader cannot tell that router from a dead one, and the router cannot tell whether a leader exists.

**Why it stays.** Either every withdrawal fails while one router is down, or every router stops serving without a leader,
which breaks P2 and P4. A withdrawal names the routers that it skipped, so the operator can stop them.

**Test.** `tests/known-bugs/history/known-w1-revoked-link-served.py`.
