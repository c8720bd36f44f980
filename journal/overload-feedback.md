# An overload that sustains itself

All figures are simulated, one run each.

## Problem

[On 140 machines](where-the-time-goes-on-real-machines.md#the-second-run-collapsed), an overload of the routers' uplinks grew for 30 s after the burst. The guess was that
late playback relays at the priority of seeks, and displaces the caches' fills. That was only a part of it.

The runs below are `population-internet.toml` with one title, a burst of 6 s, 16 s of playback, and new viewers that use `starts_relayed`. In all of them the viewers without UDP
need more than the uplinks leave. A trace of one router of 12 Mbit/s, which sends 2,850 kB in 2 s, with 405 viewers:

| kB in the 2 s from | 0 s | 2 s | 4 s | 6 s | 8 s | 16 s |
| --- | --- | --- | --- | --- | --- | --- |
| Control messages sent | 1,411 | 2,102 | 2,762 | 3,830 | 3,327 | 2,324 |
| `Located` among them | 887 | 1,396 | 2,021 | 3,168 | 2,832 | 1,438 |
| Fills sent | 561 | 664 | 102 | 0 | 0 | 493 |
| Viewers' reads through holders, admitted | 0 | 6,400 | 19,300 | 56,400 | 45,500 | 32,400 |

1. **A fill for playback took turns with every overdue viewer**, so 12 connections had the share of 12 among hundreds.
2. **A fetch without a slice for 1 s escalated.** It relayed from each holder, which a busy router cannot refuse, and located its read again each second. Those replies have the
   priority of control messages, so from 4 s on the router sent hardly a block. A repeated request also counted as a new seek.
3. **Late viewers multiplied the fills.** They request a late unit from other lanes, each of which then fetches it. With all fills first, two thirds of them were such copies.

## Design

- The fill of a lane's own units precedes every viewer's read if the pack is popular. A fill of another lane's units keeps the priority of its viewer.
- A starved fetch of a hot pack opens channels to the holders. It relays from them only if it is a seek and no rebuffering, and it locates again only if no path is left, or a router lacks the pack.

## Result

Cells are the stalls of connected viewers on the fastest link, and in brackets the failed seeks of all viewers. The rules were chosen on other runs, but the first six rows informed the exception for seeks.
"Fetches alone" does not have that exception.

| Routers × Mbit/s | Connected + new viewers, tabs, seed | Before | Fills alone | Fetches alone | Both |
| --- | --- | --- | --- | --- | --- |
| 1 × 4 | 100 + 50, 200, 25 | 177% (7) | 1.0% (3) | 147% (2) | 0.3% (0) |
| 1 × 7 | 160 + 80, 300, 21 | 183% (8) | 0.1% (1) | 67% (0) | 0.3% (0) |
| 1 × 10 | 200 + 200, 500, 22 | 190% (57) | 142% (27) | 186% (19) | 0 (13) |
| 2 × 7 | 400 + 200, 700, 24 | 278% (127) | 138% (45) | 283% (44) | 1.3% (36) |
| 3 × 5 | 300 + 150, 600, 23 | 186% (14) | 0 (0) | 4.1% (0) | 0 (0) |
| 4 × 8 | 800 + 400, 1,400, 26 | 327% (322) | 129% (144) | 282% (65) | 0 (3) |
| 2 × 30 | 1,667 + 833, 3,000, 41 | 295% (205) | | | 0 (17) |
| 3 × 11, with 20 s of playback and the leader paused for 6 s | 400 + 200, 700, 33 | 180% (16) | | | 0.03% (0) |

New viewers on that link stall for 0 to 6%, and for 24% in the third row, against 173 to 352% before. Viewers without UDP still stall for up to 87%, and their seeks are late or fail.

### Cost

Without an overload, new viewers' p99 was worse in one run of 3 × 14 Mbit/s: 1,730 ms against 1,457. At full size, `premiere-30k.toml` with seed 102 gave these figures for cold, connected and new viewers:

| Version | p99 in ms | Over 2 s | Stalled, % |
| --- | --- | --- | --- |
| [06bfce67](where-the-time-goes.md) | 1,105 / 888 / 1,497 | 0 / 4 / 9 | 0.23 / 0.79 / 0.86 |
| With these rules | 1,072 / 876 / 1,518 | 0 / 4 / 16 | **0.91** / 0.62 / 0.72 |
| 06bfce67, `starts_relayed` | 1,323 / 967 / 2,534 | 1 / 4 / 1,962 | 0.74 / 1.36 / 1.52 |
| With these rules | 1,165 / 939 / 2,503 | 0 / 4 / 1,716 | 0.52 / 1.24 / 1.73 |

The cold stalls of the second row are not explained, and other commits lie between the versions. A part of that scenario, with only these rules changed, had 0.12% before and 0.10% after.

## What failed

| Option | Result |
| --- | --- |
| All fills first, whatever their lane | The copies took the uplink. With 405 viewers, 19 seeks were late and 4 failed, against 10 and none |
| Fills first only from 30 viewers on | A pack's first fill kept the low priority, and later viewers joined it: 7% of stalls against 0 |
| A fill for a long buffer at the priority of seeks, with replies unchanged | It collapsed in two of three runs |
| A repeated request stays a rebuffering | No effect, alone or with the fills |
| No channels to the holders of a hot pack | New viewers stalled for 21% against 5% |
| No relay for a starved seek either | A viewer behind a symmetric NAT then read from one lane for up to 8 s. In the premiere below, 210 seeks were late against 151 |
| A starved seek also locates again | The row 2 × 7 stalled for 85% |

## Control messages

With 3 × 7 Mbit/s, 600 viewers and the leader paused for 6 s in the burst, viewers still stalled for 235%, and no block was sent for 60 s. I guessed that late pongs made peers replace their sessions.
A count of the sent bytes by message showed another loop. Control messages were not paced, so they overfilled the link. That lost the routers' heartbeats, and each change of the view sent a `Welcome`
to every session, up to four times a second.

The rule is now that **a request waits until the router has caught up with the work of earlier ones**, on the uplink as on the core thread:

1. A server paces control messages too. Another router's first frame goes first.
2. `RequestQueue` holds requests while control messages wait, and while those take over half of the uplink from waiting fills.
3. The pacer counts the 28 bytes of WebSocket and TLS framing. Without them, paced short messages still overfilled the link, and the view still changed.

Cells are the late seeks of 600 and the servers' share of the bytes, which exceeds 100% in a collapse. All rows have the third change, and runs ended 2 s after the measured period.

| | 3 × 7 Mbit/s, seed 33 | 3 × 5 Mbit/s, 30 s of playback, seed 34 |
| --- | --- | --- |
| Neither pacing nor waiting requests | 162, 4,100% | 311, 5,300% |
| Pacing alone | 111, 9% | 203, 2,300% |
| Waiting requests alone | 26, 14% | 98, 78% |
| Both, without the fills' half | 26, 12% | 33, 1,800% |
| **Both** | 26, 7% | 42, 28% |

In whole runs the first column stalls for 3 to 7% and the second for 27 to 31%. The viewers without UDP need more than those uplinks, and 13 and 32 of their seeks fail. Letting requests also wait for
seeks' blocks saved those 13, but then 11% of all playback stalled, and 7 to 16% in runs that otherwise have none. `internet.toml` did not change beyond its noise in four seeds.

The new timing made one seek of `busy-router-premiere.toml` take 2,025 ms. Its cache could not reach its parent, and a fill's reads stayed optional during an overdue handshake, so the router refused them
again and again. They now end being optional, as a seek's do. Letting other lanes take over 300 ms sooner did not help.

## Twice the audience

An 18th of `premiere-30k.toml` with renditions and twice the audience: 4 routers of 167 Mbit/s with `cpu_factor = 6`, 2,222 tabs and 3,334 viewers, seed 102. Two causes:

- **A small rendition's push was never declined.** The crowd asked for twice the uplink, so seeks waited a second for it, and sending them saturated the core thread. In a crowd it now has its price beyond 600 ms of backlog.
- **A waiting viewer asked more.** Its buffer ran out, so each segment became a seek with a request, and so did each change of rendition. `RouterLoad::is_overloaded` now makes it play the eight segments of a reply first,
  without moving up. Seeks get such replies too, unless control messages take a third of the uplink: at 7 Mbit/s the longer replies made 257 seeks late instead of 27.

These runs ended 2 s after the measured period, which understates the stalls of the worse rows.

| Variant | Over 2 s | New viewers' p99, stalls | Core thread saturated until |
| --- | --- | --- | --- |
| Before | 402 | 3,128, 21% | 35 s or later |
| Longer-lived replies alone | 362 | 2,931, 6.1% | 28 s |
| Declined pushes alone | 3 | 1,820, 11.6% | 31 s |
| Both, but viewers move up | 15 | 1,842, 12.4% | 31 s |
| Both, with short replies to seeks | 10 | 1,812, 3.1% | 24 s |
| Both | 8 | 1,807, 0.5% | 17 s |

The limits were then chosen on whole runs with titles of 150 s and the 500 ms of the next section, beside the file's own audience:

| A crowd's small push has its price beyond | Twice the audience: late, p99, stalls | The file's: p50, p99, quality |
| --- | --- | --- |
| 200 ms of backlog | 8, 1,881, 1.5% | 514, 1,116, 0.88 |
| 200 ms of seeks, or of backlog on a saturated core thread | 1, 1,657, 1.8% | 443, 1,104, 0.86 |
| **600 ms of backlog** | 3, 1,722, 0.6% | 418, 1,019, 0.87 |

In that last row no seek failed, the cold p99 is 769 ms, and the saturation ends at 22 s. **The cost** with the file's audience is the median, which was 333 ms, with a p99 of 1,059 and a quality of 0.90.

What failed:

- A limit of 200 ms on the seeks' backlog alone left 112 and 262 seeks late in two seeds.
- Reporting an overload by the requests' whole wait fired as a short burst drained, and lowered the quality to 0.74 to 0.81. Only the wait beyond a request's slack counts.
- Treating rebuffering as playback in the router raised the stalls from 0.8 to 1.7%.

## Viewers without UDP

**The surviving uplinks do not suffice.** In a third of `premiere-30k.toml` (12 routers of 333 Mbit/s), the nine routers can send 338 MB/s. In the 10 s after the burst they sent:

| MB/s | |
| --- | --- |
| To viewers without UDP, of which 50 to another region's | 233 |
| To all other peers: cold seeks, cold playback, and 12 of fills | 58 |
| To other routers, mostly cold blocks on their second hop | 30 |
| Control messages | 14 |

So every uplink is full, and those viewers get just their bitrate, 233 MB/s. In the burst they also need 88 MB/s for their first 4 s, and they never make that up. Spreading them better therefore gained nothing:

| Variant, in that third | Stalls without UDP, connected and new | Cold p99, stalls |
| --- | --- | --- |
| **Unchanged** | 15, 16% | 1,035, 0.26% |
| Any router is offered by its predicted arrival, for each segment | 18, 18% | 1,024, 0.72% |
| Playback counts 550 ms toward a push's price instead of 400 | 12, 13% | 1,520, 0.27% |
| 500 ms | 13, 14% | 1,195, 0.24% |

Rebuffering from offered servers instead of a push doubled the stalls in a smaller slice, probably by duplicates. The 500 ms would also lower the stalls of `internet.toml`'s connected viewers, from 0.69 to 0.03% with seed 402 and from 0.43 to 0.28%
with seed 404, but were not adopted because of the cold p99. What is left to free is the cold blocks' second hop. Otherwise this audience needs renditions or an edge.

The cold stalls of 0.91% above did not return in this third, which had 0.24 to 0.27% with the first rules. A smaller slice showed a rise from 0.26 to 0.56%, most of it on links without UDP.
The likely cause is that promoted fills lengthen the seeks' backlog, beyond which cold playback loses its protection. That was not traced.

## What remains

- Caches hedge late fills at an overloaded router, about 1,000 times a second, and pings and echoes take a fifth of its core thread. Tabs get no report of its load.
- `Lanes::assign` takes time in proportion to a lane's caches. On real processes, a second burst of 400 viewers a second spent 45% of a saturated core thread there.
- None of this was measured on real processes.

## The page's relayed start

In a part of `premiere-30k.toml` (4 routers, 6,000 tabs, 5,000 viewers in 5 s, seed 102), `starts_relayed` costs new viewers 0.8 s at the p99. The cause is not the uplink: a relay-only viewer sends
no [STUN probe](first-seek.md), so its gateway is random, and its NAT and its lack of UDP are unknown at its first request. Times are p50 / p99 in ms, with an earlier version of the rules above.

| New viewers | Open | First byte | Whole seek | Over 2 s, of 4,000 |
| --- | --- | --- | --- | --- |
| Peers from the start | 137 / 392 | 242 / 425 | 752 / 1,521 | 2 |
| `starts_relayed` | 262 / 512 | 382 / 852 | 1,132 / 2,542 | 211 |
| And a probe of the routers before the click | 137 / 391 | 313 / 607 | 822 / 1,611 | 3 |
| And prepared offers | 137 / 390 | 243 / 432 | 753 / 1,512 | 2 |

The probe was not adopted. It contacts no peer, but a page would use WebRTC before its viewer can choose relay-only mode, and UDP can bypass a proxy. Its cost to the first frame is not measured.
