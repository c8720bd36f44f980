# The slowest cold seeks

All figures are simulated. Times are ms, and percentiles are means over the seeds. Seeds 11 to 18 and 21 to 26 were used for the choices.

| Name | Scenario |
| --- | --- |
| Small | The links and bitrate of `population-silent-faults.toml`, with 400 tabs, three routers of 4 Mbit/s and 15 seeks a second without playback. The routers are always full, so it shows the regime of a peak's tail, with more duplicates than a real peak |
| Distant | `lossy.toml` with 40 tabs for 60 s, and round trips of 200 ms |
| Pauses | The simulator's `router-pauses.toml` |

## Problem

The cold p99 was twice to three times its limit. **I expected departed holders and repair on their uplinks.** Neither explained any of about 80 traced seeks, from slices of
`internet.toml` and of the population. Their channels opened after 300 to 500 ms, and then waited:

| Cause | Evidence |
| --- | --- |
| Channels never copied each other's units | All first blocks of a seek share one request ID, by which the planner compared paths. Ten channels idled from 430 to 754 ms for the block of a distant one |
| Channels idled beside a stalled push | A path waited while it could still replace the push by the deadline. But a busy router moves that deadline to 900 ms as the price of its own bytes. Channels were open at 272 and got their first request at 789 |
| A silent push was never overdue | A session that starts on a busy router measures a round trip of 400 to 500 ms, and the push's forecast followed from that |
| Pushed units were too long | 32 KiB take three round trips on an idle session or a new channel, and 300 ms on an uplink of 1 Mbit/s |
| Copies went to routers | They read the same holders, arrived after the channels' own, and hid the unit from idle channels meanwhile |

## Each change by itself

Seeds 31 to 33. The first two rows add up. Each of the next four is added alone to the second.

| Change | Small: p50 / p90 / p99 | Distant: p90; late of 354 |
| --- | --- | --- |
| Before | 569 / 836 / 1,208 | 1,904; 25 |
| Paths are compared by identity | 550 / 833 / 1,184 | The same |
| A channel waits for a push for at most 400 ms | 530 / 813 / 1,148 | The same |
| Cold pushes are single blocks | 510 / 747 / 1,041 | 1,848; 18 |
| Routers get no copy beside a holder's channel, until the seek is late | 532 / 815 / 1,157 | 1,884; 19 |
| First blocks on slow downlinks too | 533 / 814 / 1,199 | |
| The first 128 KB ignore a slow downlink | 529 / 818 / 1,182 | |
| All | 510 / 735 / 1,039 | 1,833; 14 |

- **Fewer copies spare the routers.** In "pauses" they send 1.42 bytes per byte instead of 1.73, and duplicates fall from 23 to 12%. Late seeks were 1 and 2 of 1,968.
- **That rule first covered playback too**, as in the table. `mobile.toml` then stalled for 4.4% instead of 3.3 (seeds 31 to 34). For seeks alone it stalls for 3.2%, and routers send 1.25 instead of 1.40. Ending the rule at playback's deadline left 4.0%.
- **The last two changes show no gain here.** First blocks lowered the p90 from 813 to 784 on the seeds of the choice. The window removes traced seeks of 1.8 and 2.1 s, in which slow sources had caused an estimate of under a fifth of the link, and five units were requested one after another.
- **A push that misses its own forecast counts as late.** In a quarter of the population, two seeks after the leader's failure had waited with open channels until 805 and 835 ms. With this rule and others' changes none of the eight slowest did. "Small" with six pauses showed no difference, because its tail has no open channel.
- **Single blocks double the messages of a cold push**, and add one proof per 32 KiB. The routers' share of the bytes did not rise. Their CPU time was not measured on real processes.

| Before, after | Cold p50 | Cold p99 by seed | Routers' share | Stalls |
| --- | --- | --- | --- | --- |
| `internet.toml`, seeds 31 to 33 | 325, 313 | 679 / 617 / 674, 669 / 620 / 650 | 0.140, 0.138 | 0.05, 0.02% |
| "Small" with six routers and six pauses, seeds 11 to 13 | 550, 484 | 1,305 / 1,237 / 1,091, 1,090 / 1,129 / 1,089 | 1.03, 1.03 | |

The premiere's two loads in `internet.toml` had a p99 of 751 and 1,081 before, and 714 and 1,096 after.

## What failed

| Attempt | Result |
| --- | --- |
| Splitting only the router's fill into blocks | As good on "small", but 19 late seeks against 13 on "distant", because the viewer's copies stay long |
| Moving a unit to a channel, by canceling it at the router at once | Duplicates fell by 2 points, but late seeks on "distant" doubled |
| Forecasting a router that has not delivered yet | No gain, and routers sent a tenth more in "pauses" |
| Delaying a router's path by its reported backlog of seeks | No gain |
| Giving offers to holders by their forecast instead of their uplink; a channel per 16 KiB instead of 48 | Within the noise |
| Expecting the first block again when an overdue channel opens | Within the noise |
| Copies that ignore a downlink that is not slow | Within the noise |
| No copies between two pushes before their forecasts | Without UDP at 2% loss, duplicates fell from 21 to 15%, and late seeks from 131 to 121 of 373. Not adopted, because it also delays the replacement of a slow gateway |

## What stands in the way

- **The handshake.** A channel delivers from six to eight round trips on, and then starts slowly. The slowest seeks of `internet.toml` get half of their bytes from a busy router by 300 ms, and the rest between 480 and 690.
- **One reachable holder.** The four slowest of a traced run were behind symmetric NATs, and three of them read up to 640 KB from one uplink of 10 or 30 Mbit/s. Only a longer push helps them.
- **A downlink of 5 Mbit/s** that gets no push idles until 450 ms, and then needs 330 ms for a large segment.
- **A router without a local holder underestimates its push**, with 560 to 660 ms for 240, and so pushes half of a seek while it is idle.
- **Lanes that wait for fills look like a slow downlink.** In a slice of the population, 30 to 60% of the premiere's playback on links of 20 and 50 Mbit/s assumed about 300 kB/s.
- **Across regions the holders are distant.** A sixth of `premiere-30k.toml` had a cold p99 of 1,377 in one run of 191 seeks, with these changes. The six slowest had 1.3 to 2.6 MB, and four of them a holder
  over 200 ms away. Two of them ended with 2 and 9 blocks that an idle router had left to channels, which opened 130 to 280 ms after the viewer's forecast. Pushing such a remainder was not tried.
