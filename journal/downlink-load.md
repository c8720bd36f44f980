# Seeks on slow and lossy links

Figures are simulated unless they name the kernel or Chromium. Times are ms, and percentiles are means over the seeds. Seeds 1 and 2 were used for every choice.

## Problem

`slow-links.toml` had a p99 of 2,170 and 2% late seeks. With seeks that interrupt playback (`viewer_count = 60`, "scrubbing") 7% were late, and new viewers (`cold_start`) stalled for 5.6%.
On 1.5 Mbit/s a seek has 180 to 260 KB in whole blocks, so two round trips and the link need 1,120 to 1,560. Traces of the slowest seeks showed four causes.

| Cause | Evidence |
| --- | --- |
| Both routers pushed the whole seek | Request and reply take 60 ms on this link, so the hedge of `Locate` fired in every seek. The standby sent 64 KB or more before its cancellation |
| The push ran at half of the link's rate | BBR kept the share that it had measured beside the previous playback's other connections: 105 to 120 of 187 KB/s, and 190 of 1,000 on 8 Mbit/s |
| Copies duplicated the push's first units | All units of a late push had the same wait, so the first was copied first. Seeks of 146 KB received 295 |
| A browser never knew that its link was slow | Only padding showed that, and a page reads before its first flight |

## Design

- **The hedge of a `Locate`** waits for 12 KB of the downlink, and for the bytes that are on their way. On a slow link it asks for no push.
- **A router restarts BBR** on an empty socket whose bandwidth is below 80% of its peak, by selecting Reno and then BBR. It paces the socket at 1.125 times that peak.
- **Slices show a slow link**: the mean rate of a busy second is below 8 Mbit/s, and no 128 KB have lately arrived at twice that mean.
- **Load replaces the queue of bytes.** Each path counts with the rate at which it is about to deliver, so a stuck path holds nothing back. A copy gets only the rate that is left, the last
  unit first. On a slow link it also waits until the fetch lags the link by 128 KB, because a retransmission holds back slices while the link stays busy.

Kernel TCP through `tun_link`: 200 KB on a session that has just shared the link with two others. Alone it takes 1,137 on the first two links.

| Link, queue | As it is | Restarted | Restarted and paced |
| --- | --- | --- | --- |
| 1.5 Mbit/s, 50 ms | 1,901, 2,928, 2,288, 1,252, 2,406 | 1,136, 1,139, 1,153 | 1,139, 1,136 |
| 1.5 Mbit/s, 200 ms | 1,167, 1,163, 1,229 | 1,137, 1,136, 1,136 | |
| 8 Mbit/s, 50 ms | 347, 500, 261, 332, 264 | 259, 267, 248 | 256, 248 |

## Steps

Each row adds to the one above. Cells are p99; seeks over 2 s, of 1,323; stalls.

| Step | `slow-links.toml` | Scrubbing |
| --- | --- | --- |
| Before | 2,172; 29; 0.97% | 2,589; 97; 1.8% |
| Load, and slowness from slices | 2,111; 25; 1.4% | 2,750; 105; 1.9% |
| The hedge of `Locate`, with a steadier mean | 1,750; 2; 0.36% | 2,107; 22; 0.55% |
| The restart of BBR | 1,641; 1; 0.38% | 2,188; 34; 0.94% |
| The hedge waits for canceled bytes, and the model has the driver's low-water mark | | 1,817; 2; 0.34% |
| Copies wait for a lag, and restarted sockets are paced | 1,603; 0; 0.25% | 1,792; 3; 0.19% |
| That without the low-water mark in the model | 1,632; 0; 0.19% | 1,997; 11; 0.38% |

Without padding, as in a browser, scrubbing had 2,652 and 67 late seeks if slices could not show a slow link, and 1,845 and 2 if they could.

Four further changes concern other links. `lossy.toml` has 40 tabs for 60 s, and round trips of 200 ms.

| Change, by itself | Effect |
| --- | --- |
| Padding shows a slow link only after three round trips, not two | `mobile.toml`: p99 1,970 to about 1,720, late seeks 17 to 3 or fewer. One lost packet had marked a phone as slow, which got one sender and a short push |
| A router's first read of a holder fits the session's initial window, not its uplink | `lossy.toml`: late seeks 19 to 8 of 275. None on the rows with an archive |
| The downlink explains a pause only until it could have carried the pending units | `lossy.toml`: 20 to 15 of 394. None on `internet.toml` |
| A cache gets the first request for its own units, where busy routers got and refused it | `internet.toml`, new viewers: p99 1,196 to between 1,031 and 1,102, of only 250 seeks |

## What failed

- **No offers in the `Locate` of a slow link.** It saved 35 ms before the reply and nothing at the end, and servers sent a fifth more.
- **Bounding every request's arrival by the downlink**, so that routers never seem faster on a full link. No gain.
- **Counting canceled slices in the mean.** They have no request time, so means reached 1.6 times the link's rate.
- **Judging steadiness by the maxima of the last two seconds.** Lossy links and slow holders then looked like slow links: stalls at 2% loss rose from 34 to 55%. Hence the peak that decays.
- **A restart without pacing.** In the model its burst sometimes collapsed the estimate to 28 KB/s. The kernel did not show that.
- **Pricing a push by the fourth power of the completion time.** `internet.toml`'s cold p99 fell from 732 to 681, but new viewers' rose by 36, stalls doubled and one seek was late.
  Half the price gave 719, and capping the channels' forecast by the viewer's best rate 736.
- **Reading holders through other routers from the start**, and **forecasting channels with 70% of the relayed round trip**: within the noise on `lossy.toml`.

## Where the slowest 1% spend their time

Seeds 4101 to 4103, which no choice used. The commit also has others' changes, such as audio next to the smallest rendition and caches that send a block as their channel opens.
Steps are medians of the slowest 1%. The ideal is the p99 of `cargo run --example roofline`, for the smallest rendition where there are several.

| Load | p99 by seed | Target | Ideal | Open + locate + first slice + rest | Who, and why |
| --- | --- | --- | --- | --- | --- |
| `slow-links.toml` | 1,633 / 1,616 / 1,580 | 1,700 | 1,269 | 0 + 113 + 230 + 1,343 | All on 1.5 Mbit/s with a dense segment. The ideal has no rounding to blocks, which adds about 150 |
| `mobile.toml` with renditions | 832 / 721 / 774 | 1,000 | 868 with cold sessions | 0 + 300 + 71 + 384 | 71% at 200 ms. A lost packet delays the reply |
| `internet.toml`, cold | **697 / 713 / 739** | 700 | 468 | 0 + 53 + 51 + 650 | 67% on 50 Mbit/s, 64% behind a busy router, which pushes half |
| The same, connected | 473 / **645 / 621** | 550 | 344 | 0 + 53 + 68 + 516 | 78% on 50 Mbit/s. One lane loses its last packets, and routers refuse the copy |
| The same, new viewers | 888 / **963 / 1,219** | 900 | 491 | 133 + 50 + 145 + 647 | All behind a busy router, often just after another has paused |
| `lossy.toml` at 200 ms | 2,441 / 2,226 / 2,362 | 2,000 | 1,511 without loss | 0 + 202 + 420 + 1,466 | [The holders' six sessions](bugs/late-seeks-on-lossy-paths.md) |

`slow-links.toml` had no late seek, 0.11% stalls, a `quality_ratio` of 0.91 and a servers' share of 0.38. A variant that no choice used has links of 2, 3 and 12 Mbit/s, queues of 50 and 500 ms,
up to 1% loss, and scrubbing. Its p99 fell from 2,189 to 1,574, its late seeks from 37 to 2 of 1,804, and its stalls from 1.2 to 0.3%.

Seeds 4101 and 4102 gave a cold p99 of 580 for `internet.toml` with an archive (target 600), 1,004 for `world.toml` with one (1,100), and 1,624 for `mobile.toml` without renditions. Scrubbing and new
viewers on slow links both had 1,732. None of these had a late seek.

On real processes, `slow-links.toml` with 24 tabs and 36 viewers ran on four cores. Every run warned of CPU saturation, and in seed 302 both versions ran at once. Cells are before, and after.

| Seed, seeks | Slowest | Over 2 s | Stalls | Servers' share |
| --- | --- | --- | --- | --- |
| 302, 90 | 5,327, 3,965 | 6, 1 | 8.0, 2.3% | 1.05, 0.83 |
| 303, 83 | 4,005, 1,506 | 6, 0 | 8.2, 1.03% | 0.85, 0.54 |

## What stands in the way

- **`internet.toml` lacks router egress.** Its three running routers send 93% of the time during the premiere. A slow seek's push ends after 250 ms, its channels deliver from 500 ms on, and its
  link is then full until the end. Pricing moved time between the loads and removed none. Only earlier channels would: a holder could send a first block as its channel opens, as caches now do.
- **New viewers on 1.5 Mbit/s** need a second of slices before the link counts as slow.
- **A link that falls from 100 to 0.7 Mbit/s** needs about six periods to count as slow. In Chromium, the worse of two direct runs then played 38.6 s of 40 once and 31.7 s once, against 30.7 before the peak's
  faster decay, and 39.9 in relay-only mode. Counting the link as slow after its first period below 1.2 Mbit/s gave 33.6 and 35.2 s, so
  the delay is not the whole cause. The stalls were not traced. Duplicates of the first second may explain them, because channels cannot take them back.
- **BBR's detection of policers** may hold a busy session at half of the link's rate for 3 s, as one trace in Chromium suggests. Only idle sessions are restarted.
- **The code is not smaller.** Without tests, `fetch` went from 2,541 lines and 32 constants to 2,587 and 30. About 50 of those lines are the caches' first blocks. The baseline had 2,526 and 27.
  One of `Endpoint`'s methods went, and one came.
