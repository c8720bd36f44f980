# A tab whose link had become slow held packs' only repair copy

**Found by** an independent model-run test of the core.

**Symptom.** Two of six empty tabs fell to 1 Mbit/s without declaring a limit. When the title's three holders closed 25
s apart, 8 of 25 packs were lost beside four idle tabs.

**Cause.** A copy moved only on what its tab declared, and a tab never declares a downlink below its uplink estimate. A
hung write also kept its pack's only copy until the lease ended.

**Fix.** The gateway measures each urgent copy from its progress reports. A copy is too slow if its rest needs over 10 s
and over four times as long as its sources need for the whole pack, or if two renewals in a row get no report. Its tab
then counts as slow for 60 s, and the copy moves if a fast tab is advertised. A source's record may be outdated, so each
move doubles the limit, and the sixth is the last.

**Rejected.** Judging every copy after 10 s failed `copies_the_last_replicas_of_a_slow_tab_in_turn`: a slow source sends
its copies in turn, so the waiting ones appear stalled. The measurement now lasts at least twice the longest expected
duration. A second concurrent copy was not built, because it would share the last replica's uplink.

**Remaining.** A copy from an uploader is not judged, because that source's rate is unknown. Relay-only tabs and uncounted
replicas were [added later](relayed-copy-stays-on-slow-tab.md).

**Cost.** A moved copy loses its progress. Simulated with seeds 12 and 13 and `--large-units`, repair sent 266.6 and
345.4 GB instead of 264.7 and 352.6 GB in 600 s of `churn-burst.toml`, where 743 and 389 packs lost their last replica
instead of 754 and 382. In 900 s of `lossy.toml` with 150 tabs, it sent 263.9 and 322.0 GB instead of 266.0 and 322.5
GB. Wire version 3 has one more placement outcome.

**Tests.** Simulated, in `durability/slow_tabs.rs`:
`copy_of_a_last_replica_leaves_a_tab_with_an_undeclared_slow_downlink` and
`copy_of_a_last_replica_leaves_a_tab_whose_write_hangs`, which drops the tab's reports.
`copies_from_a_slow_last_replica_keep_their_progress` guards against needless moves.
