# receipts-put-tabs-on-probation, returning-tab-loops-through-probation

**Found by** an independent model-run stress test.

**Symptom.** The 128 concurrent receipts of a long upload, or 512 concurrent deletions, put a healthy 3 Mbit/s tab on probation.

**Cause.** A gateway sent every challenge at once, each with 3 s from its sending, and two timeouts of one burst started probation.
A confirmation also replaced its unanswered requests every 3 s, which added more.

**Fix.** `gateway/audit.rs` queues challenges per tab, with a window from the tab's uplink, and one queued challenge serves every request
for its pack. Audits and new replicas go first, and a request for evidence that is not repeated within 3 s is dropped. A confirmation
repeats an unanswered request under the same ID, so that it keeps its position, and a receipt is valid for 3 s from its arrival.

**Failed attempt.** Treating every timeout of a challenge that was sent before the latest failure as the same event, while still moving
that time, kept stalling tabs off probation for as long as challenges overlapped: 3 simulated seeds lost chunks or never ended an upload.
Such a timeout now changes nothing.

**Cost.** A stalling tab reaches probation after two consecutive timeouts (6 s), where a burst took 3 s. A waiting confirmation sends one
message per second and holder.

**Tests** (simulated). `durability/audits.rs`: `receipts_of_a_long_title_fail_no_challenge_of_slow_holders` and
`slow_tab_that_returns_to_full_tabs_causes_no_copy`.

**Also.** In a later independent model-run test on a loaded machine, no tab went on probation, but the script's upload exceeded its 400 s in 2 of 4
runs; the others took 121 and 136 s. a385bc8 was as slow in 1 of 5. Once a pack has a replica, routers copy it from replicas only, so the packs whose
first replica is on the 3 Mbit/s tab fill the uploader's spool. [A later fix](slow-tab-fails-challenges.md) ended that.
