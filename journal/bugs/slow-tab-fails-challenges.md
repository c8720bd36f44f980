# A healthy slow tab failed challenges during a large upload, and delayed it

**Found by** a rerun of the script of [an earlier bug](receipts-put-tabs-on-probation.md) on a loaded machine.

**Symptom.** 400 MiB went to three tabs, one with an upload limit of 3 Mbit/s. One to four challenges failed per run, once with
probation. Some uploads took over 400 s.

**Causes.**

1. The acknowledgements of a download are charged to the upload limit and never wait. From 24 times the limit they take all of it,
   and a reply leaves only when the multiplexer happens to give the WebSockets a turn. In four traced runs the slow tab's answers took
   up to 1.8 s. None of seven runs reached the 3 s timeout, so the link to the failed challenges is inferred.
2. The slow tab received first replicas at the rate of its downlink, and was then their only source.

**Fix.** Repair downloads at most 12 times a volunteer's upload limit, as it already did on an uplink with a queue, and the tab reports
that rate as its download limit. A tab gets a pack from an uploader only while it has a free transfer to send it on.

| Real processes, loaded machine | Upload time, s |
| --- | --- |
| Before | 116, 122, 284, 376, 380, and twice over 400 |
| After | 138, 138, 138, without a failed challenge |

In simulation the first change by itself lowers the longest challenge from 1,267 to 73 ms. The second then shortens an upload from 67 to 51 s.

**Wrong guess.** Proofs do not wait behind the tab's copies: they have the priority of seeks.

**Cost.** A tab with an upload limit fills more slowly: at 36 Mbit/s for a limit of 3 Mbit/s.

**Tests** (simulated). `fast_download_delays_no_challenge_of_a_tab_with_a_slow_uplink` and
`slow_tab_gets_only_the_first_replicas_that_it_can_forward`.
