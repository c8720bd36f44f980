# `download` ended after 10 s if the only router lacked the revision

**Found by** an independent model-run test.

**Symptom.** It waited for 10 minutes if all routers were down, but not if one answered without a leader.

**Cause.** The open retried only unreachable routers.

**Fix.** It also retries `Denial::Unavailable`, as reads do.

**Cost.** A link to an unknown title waits for a leader before it fails.

**Test.** `download_waits_for_a_leader_if_the_only_router_lacks_its_revision`.
