# `routers remove` gave up the commands of a conflicting router

**Found by** an independent model-run test.

**Symptom.** The command succeeded, the conflict ended, and a revoked link played.

**Cause.** Only the command line of `archives retire` checked for a conflict, and not atomically.

**Fix.** The leader checks every command that has a `get_abandoned_node`, under a lock that the record of a conflict
also takes. The error names `catalog discard`. The command line's own check is deleted.

**Cost.** One more command to remove such a router.

**Test.** `conflicting_node_is_given_up_only_after_its_commands`.
