# After two failovers a start took a former primary

**Found by** an independent model-run test.

**Symptom.** Its buyer had no link.

**Cause.** The search stopped at the first timeline above the recorded one, and ignored ties.

**Fix.** A first connection asks all hosts, and the latest [term](../one-acting-database.md#terms) decides.

**Cost.** None beyond that bug's.

**Test.** `instances_and_commands_avoid_a_former_primary_that_accepts_writes`.
