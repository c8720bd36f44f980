# A restore refunded purchases of what its backup lacked

**Found by** an independent model-run test.

**Symptom.** Payments for a new pass, an ended pass and a new revision were refunded at once.

**Cause.** An order could be recreated only for a known product.

**Fix.** Passes are rebuilt from the session's metadata and revisions from the routers. Other payments are held for 7 days. See
[the replay](../restore-replay.md).

**Cost.** Up to 9 more keys of metadata.

**Test.** `replay_rebuilds_a_lost_pass_even_after_its_end_and_does_not_sell_it`,
`payment_for_a_lost_showing_is_held_until_that_is_scheduled_again_or_for_seven_days_of_uptime`. "a restore rebuilds a lost
revision, and holds the payments for a lost title".
