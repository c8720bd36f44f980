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

## What remains

**Control messages alone can still sustain an overload.** With 3 × 7 Mbit/s, 600 viewers and the leader paused for 6 s in the burst, viewers stall for over 230% both before and after. Signals, new
sessions and replies then exceed the uplinks for the whole run, and no block is sent. Late pongs probably make peers replace their sessions. Ordering the control messages is the next step.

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
