# A refused connection moves an instance to a stale copy

**Found by** an independent model-run test of a fix.

**Symptom.** Beside a mistakenly promoted standby, the primary was at `max_connections` for 8 s under load. The instance moved to the copy for good. It is a regression of the fix of [returned-primary-splits-storefront](returned-primary-splits-storefront.md).

**Cause.** Any error of one new connection tries the next host. Its later timeline then ends the working connections, and forbids the return.

**Fix.** [Terms](../one-acting-database.md#terms) replace that rule. An instance discards a host that accepts writes while its own still commits.

**Cost.** A promotion before the primary's stop needs one statement by the operator.

**Test.** `instances_and_commands_avoid_a_former_primary_that_accepts_writes`, `chooses_the_only_host_that_can_have_every_rental`, and its script.
