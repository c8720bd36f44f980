# The second before a silent router is declared dead

## Problem

A router with 9,000 sessions declares another dead after 1.3 s, and its peers wait 0.9 s for a pong before they try others. Both delays [prevent storms](router-load.md), and the simulated scenarios are too small to have them.
On 140 machines, half of the slowest 2% of the connected viewers' seeks began one to three seconds after a router fell silent. With three of twelve silent, 4.5% of the connected viewers lose both routers, and so set the p99.

## Design

The timeouts stay. What is cheap and reversible happens earlier:

1. A router that has missed two heartbeats is *late*. The others leave it out of the holders' addresses, in their own fills and in their replies, and offer it neither as a range server nor as the second sender of a push.
   Its last reported backlog had made it look the idlest.
2. A seek that both routers leave unanswered starts one further connection, unless both have answered their pings within two round trips and twice their reported delay. The five parallel attempts still wait for the margin.
3. An attempt at a standby is hedged after 1 s also if it has had its challenge. It used to last 4 s.
4. An offer takes its second route when that is due. It was checked every 250 ms, so any reported delay, even of a microsecond, postponed it from 500 to 750 ms.
5. A death lengthens the timeout only of routers that were heard until 400 ms before it. Otherwise, of three routers that fall silent 50 ms apart, the last would be declared dead up to 1.8 s after the first. The simulator's heartbeats are in phase,
   so only a unit test shows this.

## Measurements

Simulated: 12 routers of 25 Mbit/s with `cpu_factor = 4`, 3,000 tabs, and the rate of `population-three-silent.toml`'s burst per Mbit/s for 6 s. A temporary patch counted each session seven times in the timeouts. Cells are the p99 in ms of three seeds
together. The first two pairs ran on different commits, with seeds 21 to 23.

| Three routers fall silent | Cold | Connected | New | Over 2 s |
| --- | --- | --- | --- | --- |
| Before | 1,141 | 1,066 | 1,207 | 1 |
| Rule 1 | 1,122 | 1,059 | 1,186 | 0 |
| Rule 1, on the later commit | 1,166 | 1,015 | 1,235 | 1 |
| With rule 2, 250 ms after the hedge | 1,029 | 922 | 1,198 | 1 |
| New seeds 31 to 33, before | 1,129 (968-1,176) | 970 (900-1,050) | 1,071 (1,012-1,091) | 0 |
| The same with rules 1 to 4 | 876 (841-888) | 810 (651-882) | 1,069 (1,021-1,097) | 0 |

Rule 1 shows only in the second after the failure, in which the cold median fell from 627 to 521 ms, and that of viewers without UDP from 758 to 527. Rule 4 alone cut the late seeks of `router-pauses.toml` at 5.5 Mbit/s from 4 to 0 in the eight
seeds in which it was found. Rule 3 was not measured alone.

**Costs.** With `cpu_factor = 20` the failure saturates the core threads, and a variant of these rules changed little: 788 late seeks before and 816 after, in two seeds. In one seed of a slice of `premiere-30k.toml`, p99s were 1,111 / 1,056 / 1,769
before and 1,125 / 1,015 / 1,826 after, with 10 and 17 late seeks. The traced ones waited for one cache that sent nothing.

## What failed

| Option | Result |
| --- | --- |
| Rule 2 only if the other router has answered its ping | No gain beside a slow router (p99s of 846 / 833 / 1,433 against 840 / 829 / 1,444), and none for viewers with two silent ones |
| The same at every check of the routers, also for playback | 839 / 816 / 1,449 |
| Rule 3 after four round trips and 300 ms | Not kept. It was measured only together with the other rules, and would add connections in an overload |

## Limits

A viewer whose one attempt picks another silent router still waits for the margin. A viewer without UDP whose gateway falls silent during its push takes up to 1.9 s.
