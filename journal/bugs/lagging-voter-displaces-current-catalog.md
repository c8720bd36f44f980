# A lagging voter lets a rolled-back minority displace the current catalog

**Found by** an independent model-run test of recent changes.

**Symptom.** Router 2 stopped soon after it had joined. Router 0 was rolled back to when it was the only voter, and the routers started in
the order 0, 2, 1. Router 1 moved the only current catalog aside, an upload vanished and a revoked link played (4 of 4). With an archive,
`/ready` named the conflict. Two of five routers that were rolled back to a time with three voters did the same (3 of 3). A restore from
the moved files brought everything back.

**Cause.** A regression of [the check for a discarded log](late-learner-replaces-cluster-catalog.md), which cannot tell a voter that
lags from one that was rolled back.

**Attempts.** [Two](rolled-back-sole-voter-displaces-majority.md) [conditions](restarted-sole-voter-displaces-majority.md) removed
the cases without a lagging voter. The check was kept: its bug follows any rollback of the voters beside a late learner, also with an
archive, and this one needs a snapshot and an absence from before the cluster grew.

**Fix.** The check is gone. By [one comparison](../catalog-recovery.md), a router accepts only a leader that has or discards its commands, and
a rebooted sole voter first awaits every router in `router_urls`.

**Tests.** `rolled_back_sole_voter_awaits_the_router_with_the_current_catalog` and
`wrong_confirmation_overwrites_nothing_and_a_restore_brings_the_commands_back`.
