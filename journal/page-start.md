# The page's start

## Problem

The runners' new viewers probed the routers by STUN from their first packet. The player's page must not: its viewer has had no chance to choose relay-only mode, and UDP can bypass a proxy.
Its gateway was therefore random, and its first request had neither offers nor a NAT class. With the page's start, the simulated `premiere-30k.toml` had a p99 of 2,534 ms and 1,967 late seeks, against the 1,497 that
was reported. The runners' new viewers now always start as the page does on a first visit, with a click as soon as the title is open.

## Design

| Step | Why |
| --- | --- |
| The storefront lists the live routers by site, and the page connects to one of each, and to at least two | The nearest answers after three round trips. STUN needs four, unless the random first router is near |
| The probe and the offers start together at the click, also if a session exists | Offers used to wait for the probe. A page with a session did not probe at all, so it found blocked UDP only when its handshakes timed out |
| At a busy router the request waits for both: one round trip, or two without UDP | No handshake can start sooner, and the lanes then fit the NAT |
| A reduced rendition does not wait, and asks for no lanes | Routers always push it. This rule was [deleted](overload-review.md#small-pushes) |
| A router names its near edges with the header | Their two round trips of setup overlap the STUN request and the seek's request |
| In a crowd, the price of a push falls with the eighth power of the seek's duration over the mean | See below |

A site is a run of routers at about the same distance from the storefront's gateway. Two sites at one distance count as one, and their viewers then race seven more routers after 195 ms, as before.
The runners take the scenario's regions as the sites, with the dead routers.

## Measurements

Simulated, one run each, seed 102. The third is `premiere-30k.toml` with 8 routers of 500 Mbit/s, 6,000 tabs, 6,000 viewers in 6 s and segments of the mean length. Cells are new viewers' p50 / p99 in ms.

| The third | Plain | Four edges | Renditions |
| --- | --- | --- | --- |
| STUN from the first packet, which the page cannot do | 753 / 1,532 | | |
| Sites, the wait for offers, and one edge with the header | 759 / 1,536 | 590 / 1,166 | 359 / 917 |
| Both near edges | | 582 / 1,070 | |
| A reduced rendition does not wait | | | 299 / 845 |

The failed region's own edge still runs, but the neighbor's routers take it for the second best, because they cannot measure the viewer's distance. With both connected, the nearer one simply delivers more.

`internet.toml`, ended after its premiere, 375 new viewers of seeds 101 to 103 together:

| | p50 / p99 |
| --- | --- |
| STUN from the first packet | 616 / 1,050 |
| The page, with its second router after 100 ms | 675 / 1,094 |
| The page, with two routers at once | 647 / 992 |

In Chromium, a test shows that the page opens one socket per site and no peer connection before the click, and that a worker's request uses the socket that `<link rel="preconnect">` has opened. No latency was measured there.

## Pushes for the slowest

A twelfth of `navalia-short.toml` (2 routers of 458 Mbit/s, with full repair and no fault) had p99s of 592, 452 and 902 ms. A sixth of its premiere without repair had 386, 444 and 882, so **repair is not what makes new viewers late**.
The slowest were mobile viewers that got no push or half of one, while a third of those on fiber got a whole one. A mobile viewer gains about twice as much, but the price doubles within one seek's length of backlog, so the
order of arrival decided.

| The sixth, new viewers' p99 | Seed 102 | 103 | 104 |
| --- | --- | --- | --- |
| Before | 882 | 914 | 894 |
| The fourth power of the predicted duration | 845 | | |
| **The eighth** | 812 | 879 | 834 |
| The eighth power of the round trip to the router | 810 | | |

The round trip alone misses the viewers behind a symmetric NAT, whose caches are slower. The costs: the median rises by 13 to 30 ms, and in `crowd.toml` viewers on fiber can play after 277 ms instead of 207.
The third above does not change, because the playback of its viewers without UDP leaves nothing to push.

## What failed or was rejected

| Option | Result |
| --- | --- |
| No wait for offers beside an edge | 1,065 against 1,077 ms, and stalls rose from 0.04 to 0.32%. The edge's handshakes end no sooner, and a fifth of the viewers get lanes that they cannot reach |
| A reduced start asks for lanes before its NAT is known | `quality_ratio` fell from 0.84 to 0.80. It had no late seek, whereas without lanes 2 of 4,800 were late, whose router failed during their push |
| The wait ends when a router reports that it is idle | Its load changes within a round trip. A viewer without UDP then asked for lanes, and took 981 ms instead of 590 |
| Racing all routers, which needs no list | Not built. Every router would take a TLS handshake from every viewer, and Chromium delays its twelfth pending WebSocket by up to 160 ms. The simulator has neither cost |
| A probe before the click for a remembered choice | Not built. It would save returning viewers one round trip, and needs a third state between relay-only and direct |
| Offers without candidates, which follow later | Not built. It would save the same round trip, but the lanes would not fit the NAT |

## Full size

31595bb4, simulated, on 32 idle cores. It precedes 1d937201 and 1b6a507b, which change an overloaded router's queues. The seeds are the first from 201 whose `segment_size_ratio` is 0.85 to 1.15. Cells are cold / connected / new viewers.
No seek failed, and no completed run lost a chunk.

| Scenario | Seed, size ratio | p99 | Over 2 s | Stalled, % |
| --- | --- | --- | --- | --- |
| `premiere-30k.toml` | 202, 1.06 | 1,081 / 869 / 1,456 | 0 / 2 / 0 | 1.27 / 0.60 / 0.59 |
| | 203, 0.89 | 1,111 / 868 / 1,441 | 0 / 0 / 3 | 1.89 / 0.45 / 0.50 |
| | 208, 1.14 | 1,068 / 864 / 1,506 | 0 / 1 / 0 | 0.74 / 0.19 / 0.16 |
| `--set 'faults=[]'` | 202 | 926 / 597 / 1,204 | 0 | 0.11 / 0 / 0 |
| `--set 'edges={count=4,uplink_mbit_s=10000}'` | 202 | 1,039 / 766 / 1,100 | 0 | 0.35 / 0.03 / 0.02 |
| `--set 'catalog.rendition_mbit_s=[0.55,1.0,2.2]'` | 202 | 1,066 / 774 / 1,334 | 0 / 0 / 17 | 0.15 / 0.15 / 0.58 |
| `premiere-full.toml`, 30,000 and 15,000 viewers | 202, 1.06 | 718 / 513 / 1,052 | 0 | 0 / 0.01 / 0.01 |
| `navalia-short.toml` | 201, 1.12 | 678 / 506 / 932 | 0 | |

With edges, servers carry 8.1% of the bytes. `navalia-short.toml` was stopped after its measured period, so its figures come from the log of seeks, and its stalls and durability are unknown.
Twice the audience and real processes were not measured.

- **Renditions are far worse than the third predicted**: 1,334 ms against 815 to 845, and against 1,063 with STUN from the first packet and seed 102. It is not traced. The reduced start without lanes is the first suspect,
  because the second segment then needs new channels, and its late units compete with the pushes. That rule has since been [deleted](overload-review.md#small-pushes).
- **Cold playback stalls for 0.7 to 1.9%**, against 0.2% at 06bfce67 and 0.9% with the [rules for an overload](overload-feedback.md). The seeds differ, and the cause is not known.
- **In Navalia, mobile viewers without a whole push are last.** By link, new viewers' p99s are 659, 772, 1,016 on mobile links, and 733 without UDP. Routers send 70% of mobile viewers' bytes, and still 25% and 57% of those of
  the two faster links. A mobile viewer's median is 642 ms and its first channel opens after 561, so 750 needs a whole push for nearly all of them.
- **With edges, the failed region's mobile viewers are last** in the third: 250 ms for the header, 190 for the offers and the reply, 110 for the first slice, and 520 for the rest. A larger initial window on edges is the untried remedy.

## Cold quality with renditions

`quality_ratio` is 0.64 for the cold load because that plays only three segments, and the first is the smallest rendition: (0.55 / 6 + 1 + 1) / 3 = 0.70 at most. Its median viewer has full quality after 2.2 s, which is the
second segment. A ratio of 0.85 needs 12 s of playback, or a first segment that is replaced while it plays.
