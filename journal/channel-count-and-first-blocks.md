# Channels for playback, holders' first blocks, and an ablation of the scheduler

All figures are simulated. Times are ms, and percentiles are means over the seeds. "2% loss" is `lossy.toml` with 40 tabs for 60 s and 1% loss on every link. "200 ms" is the same
with 0.3% loss and round trips of 200 ms. "Cold" is `internet.toml` without its premiere and fault, with 300 tabs and three routers of 40 Mbit/s.

## Playback had too few channels

At 2% loss playback stalled for half of the time. **I expected duplicates and wrong forecasts.** Traces showed one channel to each holder instead. Only a seek's offers opened more, and only to holders that were
not connected yet. A channel carries about 100 kB/s at that loss, so three cannot carry 4 Mbit/s. Routers cannot replace them: they read the holders' sessions, which the same loss limits, and
which all viewers share. That is why seeks were late too. The low rate also counted as a slow downlink, which withheld further requests.

| 2% loss, seeds 1 and 2 | p99 | Over 2 s, of 275 | Stalls | Servers' share |
| --- | --- | --- | --- | --- |
| Before | 3,369 | 41 | 52% | 0.45 |
| No downlink counts as slow | 2,575 | 37 | 39% | 0.52 |
| That, and all 12 offers in each seek | 2,678 | 31 | 37% | 0.50 |
| Always four channels to a holder | 1,997 | 2 | 3.3% | 0.15 |
| **As many as the last playback's rate per channel requires, up to six** (seeds 1 to 3) | 1,767 | 2 of 394 | 5.8% | 0.14 |

A fixed four would open channels that most viewers never need, and tabs accept only 96. A slow downlink keeps one. The earlier rise from 12 to 29 late seeks was not bisected.

**The cost.** At 200 ms, late seeks rose from 37 to 52 of 733, while stalls fell from 6.8 to 2.7%. Playback had probably kept the 40 tabs' sessions out of slow start: with 300 tabs, both versions had 9 late seeks of 245.

**Not adopted: echoes that refute a slow downlink** if four of five find no queue. Stalls at 2% loss fell to 2.9% in seeds 1 to 3, but only from 7.6 to 7.0% in seeds 11 to 13. Scrubbing on slow links got worse, with a playable
p99 of 1,267 against 990.

## A holder sends a first block

The slowest cold seeks of `internet.toml` get half of their bytes from a busy router. Their channels open after 280 to 440 ms, and delivered two round trips later. Holders now send a block as the channel opens, as caches did.

| Seeds 1 to 4; each row adds to the one above | Cold p99 | Connected | New viewers | Servers' share |
| --- | --- | --- | --- | --- |
| Before | 734 | 662 | 1,042 | 0.142 |
| First blocks | 701 | 697 | 1,054 | 0.142 |
| Six channels to a holder instead of four | 695 | 668 | 995 | 0.138 |

What failed:

- **Routers dropped each other's offers that carried a read.** Caches had always been local. The cold p99 rose to 802, because those channels never opened.
- **A path without a delivery had no forecast, so its units were never copied.** A seek then waited for the block of a holder on another continent, and the cold p99 of `world.toml` rose from 1,142 to 1,703.
  "Cold" had shown no effect of that rule. A holder's channel is now forecast from the start.
- **Forecasting five round trips for a channel instead of six** saved 0.004 of the servers' share, and raised the p99 of `world.toml` from 1,176 to about 1,310.
- The last blocks instead of the first, 18 offers, and pipelines that were 30% longer or shorter changed "cold" by 10 ms at most.

## Copies of a paused push

On loopback a router's pause of 50 ms made near holders repeat most of its push. A path now copies no pushed unit while it could still deliver the whole seek by the deadline. Distant paths never can, so they copy as before.
A fixed wait until three round trips before the deadline cost "cold" 18 ms at p50 and 30 at p90. With eight it cost nothing, and the rule without a constant replaced it.

## Ablation

Each rule was switched off alone on scrubbing, 2% loss, "cold" and `router-pauses.toml` (seeds 11 to 13), and in groups on `mobile.toml`, `slow-links.toml`, 200 ms, `crowd.toml` and `internet.toml`.
At 2% loss, variants without an effect differ by about 3 late seeks and 2 points of stalls.

| Rule | Without it | Result |
| --- | --- | --- |
| A relayed path resumes the rate of an earlier fetch | Duplicates under router pauses fall from 23 to 20% | Can go |
| Canceled bytes count as progress | No effect | Can go |
| A holder's channel times out sooner after a tail loss | No effect | Can go |
| A copy of a unit beyond a path's first 128 KB is free | No effect on latency. With the row above, and without the next rule, the crowd's duplicates fall from 3.3 to 1.9% | Can go |
| A priced request saves a fifth of its time | Duplicates at 200 ms rise from 6.8 to 7.4%, and in a unit test an idle router takes a cache's own unit | Needed |
| The least weight of earlier deliveries, and the most growth of a latency | No effect | An exponential weight, and an idle path's sample |
| The pacer's own allowance of 20 ms for late timers | Not measured | The pipeline's 25 ms |
| An overdue unit is expected three times as late | The crowd's p99 rises from 813 to 882. No other scenario showed it | Needed |
| A warm session's first request follows its advertised rate | Stalls of `mobile.toml` rise from about 4.2 to 6.8%, although lossy tabs gain | Needed |
| A unit's wait at the downlink is not silence | Duplicates rise from 4.2 to 6.1% when scrubbing, and from 12 to 16% at 2% loss | Needed |
| On a slow link, copies wait for a lag | Duplicates rise from 4.2 to 5.1% | Needed |
| The earliest arrivals take the first units | The playable p99 at 2% loss rises from 1,644 to 1,886 | Needed |

**The deletions were reverted.** The commit "Delete the scheduler's rules that gain nothing" has them. With it, `fetch` had 2,523 lines and 26 constants without tests, against 2,600 and 30 without it, and 2,526 and 27 in 0.3.0.
Three saved wide-area seeds (910461, 910845 and 25001437) first broke P4 narrowly, and passed once copies no longer had to save a fifth of their time. But rules that show no effect alone cost a little together:

| Seeds that no choice used | Without the deletions | With them |
| --- | --- | --- |
| 2% loss: late seeks of 346; stalls | 5; 8.3% | 8; 10.2% |
| `mobile.toml`: late seeks of 1,810; stalls | 5; 3.4% | 3; 4.2% |
| `crowd.toml`: p99; duplicates | 886; 4.9% | 912; 2.1% |
| Scrubbing: p99 | 1,746 | 1,708 |
| `router-pauses.toml`: p99; duplicates | 1,472; 22% | 1,483; 24% |
| A restarted sole holder: late seeks of 3,344 | 60 | 57 |
| Wide-area sweep: seeds of 171 that break P4 | 0 | 1 |

Most differences are within the noise, but the stalls of `mobile.toml` rose in every comparison. The likely cause is a relayed path that no longer resumes its rate. Keep that rule in the next attempt.
The count of channels adds about 40 lines and 2 constants outside `fetch`.

## What remains

- **Tabs on lossy links pace playback far below their uplinks.** With the player's own read-ahead (`buffer_s = 30`) at 2% loss, 32 of 255 seeks were late and playback stalled for 7.1%. Traced tabs had estimated 4 to 14 Mbit/s, and the
  slowest link has 10. Pacing at twice the estimate left 12 late seeks and 0.9%. Keeping the estimate from decaying left 27 and 7.0%, and letting playback start the upward probe 26 and 5.2%. An echo behind a
  retransmission probably looks like a queue, and stops the growth. A higher pace is no fix, because it would fill the queues of correctly measured links.
- **At 200 ms, the holders' six sessions start from their initial windows**, and channels deliver after 1.4 s. Two silent pushes also request each other's units at the deadline. Charging a path for its own silence, a deadline that
  follows the push's forecast, and two initial windows instead of three each left 54 to 70 late seeks of 733, against 57.
- **Keeping the forecast of a silent router in hot playback**, so that its copies stay optional, gained nothing on `internet.toml`.
