# A new instance stayed with a former primary

**Found by** an independent model-run test.

**Symptom.** The promoted server had started 5 s later.

**Cause.** Hosts were compared only after a failure.

**Fix.** A comparison of the latest uses every 10 s moved healthy instances to stale data, and was removed. [Terms](../one-acting-database.md#terms) allow it again: using a former primary raises no term. If it has sold meanwhile, all instances answer 503 until the operator chooses.

**Cost.** That outage. Purchases on the host that the operator gives up are lost, except Stripe's.

**Test.** `instances_and_commands_avoid_a_former_primary_that_accepts_writes`, `chooses_the_only_host_that_can_have_every_rental`, and its script.
