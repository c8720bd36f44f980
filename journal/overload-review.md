# A review of paced control messages

[The rules against an overload](overload-feedback.md#control-messages) had only been simulated. This review read them beside the native driver. It ran no real processes.

## Findings

| Question | Answer |
| --- | --- |
| Do requests wait for control messages in the native driver? | **They did not.** A step handles requests before it transmits, and the pacer's timer starts it just when the reply time has passed. The simulator transmits first. Only the fills' half had an effect, so without waiting fills the control queues could grow to their limits. The driver now decides after it has transmitted |
| A rate that is too low | A heartbeat waits for the previous frame of 16 KiB, which below about 0.35 Mbit/s exceeds a router's timeout of 400 ms. `uplink_mbit_s` must now be at least 1. A higher rate that is far too low still delays pongs |
| No rate | There is no pacer, and nothing waits |
| Consensus | Raft, which also replicates revocations, uses HTTP outside of the pacer |
| Heartbeats | Only a router connection's first frame is preferred. Behind over 16 KiB of control messages to the same router, a heartbeat waits for one turn of all waiting sessions per frame. Left as it is, because waiting requests shorten those turns |
| Pongs and owners' replies | They take turns with the other connections. Owners' requests do not wait in `RequestQueue` |
| Memory | `RequestQueue` has 32 MiB, and `Limits` bounds the unsent messages |
| Starvation | While control messages alone fill the uplink, a router answers only ten locate requests a second |

## Do the tests fail without their fixes?

One build had a switch for each rule. Each of these passed with its rule and failed without it.

| Test | Disabled |
| --- | --- |
| `requests_wait_for_the_uplink_but_do_not_stop` | The wait for the reply time |
| `control_messages_after_a_failover_do_not_sustain_an_overload` | That wait, and the pacing of control messages |
| `overdue_requests_keep_the_rendition_until_the_router_recovers` | `is_variant_held` |
| `rebuffering_sends_an_overloaded_router_no_request_for_located_segments` | `is_binding` |
| `overload_needs_many_late_requests_and_ends_without_them` | The report of an overload |
| `seeks_without_a_channel_do_not_wait_for_pushes_to_other_viewers` | Required fills after an overdue handshake |
| `requests_wait_until_paced_control_messages_are_sent`, new | The native driver's fix |

## Small pushes

My first test for declined small pushes was `crowd.toml` with a rendition of 0.55 Mbit/s, and it gave the same report with and without the rule. A new viewer's reduced start [asks for no lanes](page-start.md),
so the router has no alternative to its push. That is `small-starts-saturate-router-uplink`, and it is as bad without the reviewed rules.

| Simulated crowd of 600, one router | Over 2 s | p50, p99 in ms |
| --- | --- | --- |
| New viewers, 100 Mbit/s, no rendition | 0 | 570, 1,041 |
| With the rendition | **532** | 5,701, 6,588 |
| The same at 200 Mbit/s | 0 | 769, 1,575 |
| Connected viewers within 0.3 s, 100 Mbit/s, small pushes never declined | 0 | 832, 1,479 |
| Declined, which is the new test | 0 | 450, 1,147 |

The exception is deleted: at a busy router, every start waits for its offers and asks for lanes. Cells are simulated, before and after, and times are p50 / p99 in ms.

| Scenario | Before | After |
| --- | --- | --- |
| That crowd at 100 Mbit/s, three seeds | 5,701-5,821 / 6,588-6,615, with 532 to 544 late | 512-533 / 1,138-1,196, with none late |
| At 400 Mbit/s | 159 / 440 | 160 / 456 |
| An eighth of `premiere-30k.toml` with renditions, seed 202: new viewers | 327 / 947 | **482 / 1,113** |
| Its connected viewers | 160 / 743 | 150 / 599 |
| Its cold seeks | 310 / 863 | 298 / 842 |

So new viewers pay about 160 ms at a router that is busy but would have coped. We chose that over a collapse at a load which the same router carries without renditions. The versions also differ in
other commits. Untried: waiting only if the backlog in `Opened` is beyond a stall, which would keep the exception.

At full size with renditions, the deletion alone gave these p99s for cold, connected and new viewers, with the late seeks in brackets. Stalls fell from up to 0.62% to 0.02%.

| Seed | 9ae17141 | f7f9cfb4 |
| --- | --- | --- |
| 202 | 1,023 / 844 / 1,359 (15) | 802 / 651 / 1,063 (8) |
| 203 | 967 / 738 / 1,033 (4) | 847 / 654 / 1,060 (0) |
| 208 | 997 / 782 / 1,132 (6) | 821 / 668 / 1,056 (2) |

Without renditions, f7f9cfb4 has 1,071 / 879 / 1,465 (3) with seed 202, and its cold playback stalls for 1.7%.

## `Lanes::assign`

It is still linear in a lane's caches. The least loaded cache depends on the current time, and on the viewer's NAT and failed peers, so no single ordered index gives the same choices. `try_assign_holders` and
`assign_parents` also read every cache. Nothing was changed or timed.
