# Concurrent removals of routers ended the quorum

**Found by** an independent model-run test of recent fixes, on real processes.

**How it showed:** With one of four voters down, concurrent removals of two running followers both succeeded, 4 of 6.

**Cause:** The leader checked each removal's quorum before it had committed the other.

**Fix:** It holds a lock from the check until the command is applied.

**Cost:** Removals wait for each other.

**Test:** `administration::concurrent_removals_leave_a_quorum`.
