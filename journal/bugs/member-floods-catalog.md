# A member could fill the routers' disks

**Found by** an independent model-run audit, as the remainder of [an earlier bug](member-exhausts-routers.md).

**How it showed:** 100,000 revocations of invented tickets were all stored. Links and screeners' descriptions had no limit for a member either, and one `list` could be 2.2 GB (calculated).

**Fix:** [Limits](../catalog-allowances.md#links-and-revocations) for each, and a list ends with an error at the length of a response.

**Cost:** A member at its limit cannot revoke until the operator raises its quota: after about a million revocations at the default quota.

**Tests:** `revocations_and_links_have_separate_limits_that_a_higher_quota_raises` and `ticket_notes_count_as_manifests_until_their_title_is_deleted`. The list's limit has none, because it needs 512 MiB of headers.
