# A paused instance returns to a former primary

**Found by** an independent model-run test of a fix.

**Symptom.** It was paused while host A died, B was promoted and sold, and A booted. It reconnected to A although it reached both.

**Cause.** An instance that has connected once takes the first host that answers. The comparison after a failed connection went with the periodic one.

**Fix.** [Terms](../one-acting-database.md#terms). A server that has restarted is compared with the others again, and a discarded one runs no transaction.

**Cost.** None beyond those of terms.

**Test.** `instances_and_commands_avoid_a_former_primary_that_accepts_writes`, `chooses_the_only_host_that_can_have_every_rental`, and its script.
