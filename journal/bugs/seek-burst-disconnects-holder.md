# A burst of seeks made a holder close its own router sessions

Found by an independent model-run test. After 100 seeks in 0.2 s an archive counted as departed, and the viewers' repeated
reads closed its next sessions.

Cause: the limit of 64 MiB of unsent data closed trusted connections too, and nothing kept routers from requesting more.

Fix: a trusted connection refuses reads as busy from 16 MiB, and drops its least urgent data instead of closing. See [the
design](../overload-bounds.md).

The script's limit of 2.4 s was still missed. A directory's slices are now [read and verified on the disk threads](../overload-bounds.md#the-disk), but
the script has not run on idle cores since.

Cost: a refused read is repeated after at least 150 ms.

Tests: `refuses_reads_of_a_trusted_session_only_behind_data_of_their_priority`, and
`bursts::archive_serves_a_burst_at_the_rate_of_its_uplink`, whose scenario fails 185 of 299 seeks on 0.4.0.
