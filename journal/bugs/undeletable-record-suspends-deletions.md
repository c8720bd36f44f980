# One undeletable damaged record suspended all deletions on its tab

**Found by** a model-run test of recent fixes, as a lead from the code, and confirmed in simulation. It was a regression of
[the fix for repeated deletions](retried-deletion-erases-last-copy.md).

**How it showed:** A tab failed to delete one damaged replica, and then kept all packs of a deleted title.

**Cause:** Any failed deletion withheld all of the tab's nonces for 10 minutes. Routers order the deletion of a damaged
replica as soon as they can, so a record that stays undeletable would renew that suspension each time.

**Fix:** A request for a nonce names its pack. The failed deletion of an unreadable replica suspends only that pack. That
of an intact one still suspends the tab, so that evictions turn to other tabs.

**Cost:** One field in a gateway's message.

**Test** (simulated): `undeletable_damaged_replica_does_not_suspend_other_deletions`.
