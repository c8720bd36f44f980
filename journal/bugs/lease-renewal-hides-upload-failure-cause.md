# A lease renewal erased the cause of a stalled upload

**Found by** an independent model-run test of [the fix that made renewals frequent](committed-lease-blocks-repair.md).

**Symptom.** With the only archive offline, 12 of 12 uploads failed without naming it.

**Cause.** Any final response cleared the client's latest transient error, and a renewal succeeded 1 s before the timeout.

**Fix.** The error stays while its own request is pending.

**Cost.** None.

**Test** (simulated). `archives::stalled_upload_names_the_offline_archive_at_any_time_after_a_lease_renewal`.
