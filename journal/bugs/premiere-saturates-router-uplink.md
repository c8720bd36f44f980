# premiere-saturates-router-uplink (open for stalls)

**Found by** an independent model-run stress test, which scaled `population-internet.toml` to one router of 10 Mbit/s with the load of the busiest one.

**Symptom.** Without a fault, viewers that have no data channel waited up to 3.1 s for a seek, and 5 to 6% of playback stalled. The simulator shows the same
(`busy-router-premiere.toml`).

**Causes.** The router's forecast of its backlog assumed that blocks get the whole uplink. In the simulated burst they got 58 to 79%, because control
messages precede them and the pacer leaves 6%. So the forecast showed 0.5 s while seeks waited 2 to 3 s, and the router went on pushing whole segments to
viewers whose channels were about to open. Caches' fills for buffers of 30 s, at several times the title's rate, also had the priority of seeks.

**Fix.**

- The driver passes the bytes of control messages to the router, which adds them to its backlog, and counts 90% of the uplink as payload.
- Beyond 100 ms of backlog, a viewer whose peers are forecast within 1.4 s gets no push.
- Beyond 500 ms of backlog that includes due playback, optional reads of seeks are refused too.
- A fill that is due after more than 2.5 s takes turns with due playback.

| Simulated, seeds 1 to 24 | Over 2 s, of 4,447 | Slowest, ms | Stalled | Duplicates | Routers' share |
| --- | --- | --- | --- | --- | --- |
| Before | 16 | 3,678 | 3.7% | 4.9% | 10.5% |
| The first change | 1 | 2,275 | 2.7% | 4.1% | 8.7% |
| The first two | 0 | 1,863 | 2.5% | 4.0% | 8.6% |
| **All four** | 0 | 1,823 | 1.5% | 5.7% | 10.4% |

On real processes, in two runs at a load average of 65 to 90 on 32 cores, the script had no late seek among 184, and 2.4 and 3.5% stalled. The run on many machines was
not repeated.

**Cost.** In `internet.toml` (simulated, seeds 1 to 6) the mean p99 rose from 806 to 961 ms, because fewer seeks get a push. Its median fell from 376 to
358 ms, and its stalls from 0.34 to 0.01%.

**Without effect on the late seeks.** Declining pushes only while a seek without a channel waits: 12 against 14 in seeds 1 to 18. Sending those seeks at
the priority of fills gave 6, and more stalls.

**Undetected symmetric NATs.** A trace of the router's egress in seed 5 showed about 15 viewers that read everything through it, although only 8 of the
premiere's lacked UDP. One router has one STUN server, so a symmetric NAT looks restricted. Such a viewer's reachability test usually had two restricted
targets and failed, or it passed and the viewer got restricted caches. A sole router now includes an open tab in a viewer's test, and prefers open caches
for a viewer that reports a failed peer.

| Simulated, seeds 1 to 24 | Over 2 s, of 4,447 | Stalled | Routers' share |
| --- | --- | --- | --- |
| Before | 0 | 1.37% | 10.3% |
| An open target in the test | 1 | 0.73% | 8.6% |
| That, and open caches for every restricted viewer | 3 | 0.96% | 9.4% |
| **That, and open caches after a failure** | 0 | 0.54% | 7.8% |

All four rows include [the cancellation of duplicates](duplicates-delay-sole-holder.md).

**Still open.** Two to four of the 24 seeds stall for over 1%, the worst for 3.2%. Of the 1,175 kB/s that the pacer allows, control messages took 240 to 360 during the burst, and
one copy of the title for the lanes needs 57. A viewer without UDP needs about 65 kB/s in whole blocks, so 12 or 13 of them fit. Seed 1 has 13 in the premiere
and up to 2 others, and is at that bound. Seed 8 has only 9, so it is not: tabs behind undetected symmetric NATs still become caches and parents, and their
readers use the router until the handshakes time out after 4 s. Starving viewers also request blocks twice on one session; sending those last gained under
0.1 points.

**Open caches were only preferred.** Once no open cache had room, such a viewer got restricted ones again. In seed 8, one lost about ten handshakes every 4 to 6 s, four
times in a row. After six failed peers, a sole router now treats a restricted viewer as symmetric.

| Simulated, before and after | Seeds over 1% | Mean stall | Worst stall | Over 2 s, of about 17,840 |
| --- | --- | --- | --- | --- |
| Seeds 1 to 96 | 15, 7 | 0.56, 0.35% | 5.1, 4.3% | 1, 3 |
| Seeds 101 to 196 | 18, 14 | 0.50, 0.41% | 3.5, 2.9% | 2, 2 |

Seed 47 has 14 viewers without UDP, who need 910 kB/s, so it is beyond the bound above. The other seeds were not shown to be. Reporting a handshake as failed
1.2 s after its answer left 3 of those 7 seeds. It was not adopted, because slow handshakes then cause more handshakes: with 300 ms, one seed stalled for 66%.

Retiring a cache that two restricted viewers name among at most two failed peers left 15 of these 192 seeds over 1% instead of 21, and 2 late seeks
instead of 5. With up to five failed peers it left 16 and 7. It was not adopted: the bug remains, and handshakes that time out under load would
retire healthy caches, which was not measured.

**With the player's own code**, the simulated viewers stall more than in all figures above, and one seed can collapse
([figures](../player-in-the-runners.md)).

**[The range endpoint](../range-endpoint.md)** adds no uplink to a router. With it and without edges, 5 of 12 seeds (1, 5, 8, 47 and 100 to 107) still stall for over 1%, the worst for 3.2%.

**[Playing relayed segments while they arrive](../relayed-playback.md)**, with true deadlines, did not help either. Fills and hedges are a small part of the uplink.

**[Fewer control bytes](../router-uplink-bytes.md)** lowered those viewers' stalls from 7-11% to 0.2-2% in a simulated quarter of `population-silent-faults.toml`. At real rates control messages are only an eighth of
the bytes, and a sixth of `premiere-30k.toml` still stalls for about 20%. Pricing the [second hop of cold blocks](../second-hop.md) freed 2% of the uplinks, and was not adopted.

**Tests.** `viewer_with_many_failed_peers_gets_only_open_caches_from_a_sole_router` covers that. The earlier changes have
`seeks_without_a_channel_do_not_wait_for_pushes_to_other_viewers` (simulated; 11 late seeks without the fix), and a unit test in `budget.rs`.
`viewers_behind_symmetric_nats_use_channels_with_one_router` covers the reachability test.
`premiere_on_a_busy_router_plays_without_stalls` is expected to fail. The script passed in both runs on real processes, with 0.3 and 0.8% stalled.
