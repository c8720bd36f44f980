# Incomplete owner requests had no common limit

**Found by** an independent model-run test of the guards.

**How it showed:** 16 sessions of one removed member each sent 90 MB of a request without its last part. The router held
1,376 MiB after 20 s (3 of 3).

**Cause:** Each session had its own limit of 96 MiB, outside the transport's budget. Complete requests waited for a job,
a read barrier or Raft with no byte limit either.

**Fix:** `owner/budget.rs` charges a request from its first part to its result, also after its session has closed,
because jobs and proposals cannot be canceled. A member may hold 96 MiB, all members 128 MiB and all other keys 16 MiB.
When the budget is full, the longest incomplete request of a key that holds more is dropped, so an idle one needs no
timeout. Otherwise the new request is dropped. Both get a transient error that names the limits. Requests below 1 KiB
are not charged, so a full budget delays no revocation.

**Cost:** Commits of more than 128 MiB in total take turns on one router.

**Test:** `incomplete_requests_share_a_budget_and_yield_to_shorter_ones`,
`queued_request_stays_in_the_budget_until_its_job_ends` and `whole_request_replaces_an_incomplete_one_with_its_id`.
