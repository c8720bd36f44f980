# Viewers of a pack without a source loaded its routers

**Found by** the project's own model-run work on other bugs.

**How it showed** (simulated): A seek to such a pack sent 31 requests for its location and 114 reads before it failed.

**Cause:** Each reply without a holder was repeated after 250 ms, and each refused read after 150 ms on both routers, however long the pack had been missing.

**Fix:** Both delays grow with the wait. After the first seconds a seek asks for the location twice a second, because it must end within 2 s of a holder's return, and reads from each router about once a second.
A holder that returns gets paths of its own, which do not wait.

**Cost:** After the first second, a seek learns of a returned holder up to 250 ms later.

**Test:** `read_of_a_pack_without_a_source_sends_fewer_requests_as_it_waits`.
