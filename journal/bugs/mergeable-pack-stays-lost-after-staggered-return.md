# A readable title stays `lost` if its damaged replicas return one after another

**Found by** an independent model-run test of recent changes.

**Symptom.** Three tabs with full disks, each with another damaged block of every pack, returned 12 s apart. The title stayed
`lost`, and downloaded intact (3 of 3).

**Cause.** The remainder of [an earlier bug](mergeable-pack-reported-lost.md). The repair from the first replica rightly
failed, and routers forgot that only when a repair succeeded or the last damaged replica left.

**Fix.** A failure names the corrupt replicas that existed when its attempt began, and applies only while the pack's corrupt replicas are a
subset of one such set. Routers keep the maximal sets. A block repair is repeated for untried replicas, because no merge can start while
no tab can write, and a title that is lost would otherwise stay `damaged`.

| Rejected option | Reason |
| --- | --- |
| Forget the failure when a damaged replica arrives | Snapshots and gateways' streams arrive in any order, so routers would disagree. A report that is under way would restore it |
| Record the number of replicas | One replica may leave as another returns |
| Record the union of the failed sets | Two replicas that failed separately may be whole together |

**Limit** (from the code). The sets name only the pack's own replicas. A failure is not forgotten when only another pack of the stripe gains a
damaged replica, but that pack then counts as readable.

**Tests.** `state_of_a_damaged_title_does_not_depend_on_when_its_tabs_return` (simulated), and
`failures_apply_to_subsets_and_not_to_unions_in_any_order`.
