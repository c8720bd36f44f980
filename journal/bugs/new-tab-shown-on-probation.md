# A healthy tab is briefly reported as on probation

**Found by** a rerun of the script of [an earlier bug](receipts-put-tabs-on-probation.md) on a loaded machine.

**Symptom.** When a tab with a 3 Mbit/s uplink returned, `probation_count` rose once and fell again, in 3 of 3 runs at bce1e8b and
1 of 2 at 50d96b4. The failing run whose counters were read had no failed challenge, and repair copied nothing.

**Cause.** The directory counted every untrusted tab as on probation, and a tab that brings packs is untrusted until its first challenges.

**Fix.** `TabRecord::is_unverified` marks a tab that is untrusted for that reason alone, and `unverified_count` reports those. A failed
challenge, or the third registration without a pass, clears the mark. Whether a router's view is complete depends on both counts.

**Cost.** One field in wire version 3, and one gauge.

**Test** (simulated). `audits::tab_that_awaits_its_first_challenges_is_not_on_probation`.
