# 305 Chromiums on real machines

## Problem

No test had more than 30 browsers, and the premiere's figures rest on the runners' tabs and viewers. `npm run benchmark:audience` ran
`browser-audience.toml` with the real pages and a real film: 120 volunteers on 6 machines, 200 viewers on 14, and three routers of 40 Mbit/s.
Each browser had its own emulated link and NAT. `bench` ran the same scenario on the same machines, which are virtual, have 8 cores (the routers 4) and differ
in speed. One viewers' machine was too slow to be ready, so 185 viewers took part.

## The comparison

At fbe9389e, one run per row. In the second pair, the leader lost power 2 s into the burst, and a machine with 20 volunteers 2 s later. Cells are
p50 / p90 / p99 in ms. For a new Chromium, the first figure begins with the navigation, and the second when the title is open.

| | Connected | New | Routers' share of the seeks, connected and new | Stalled | Over 2 s |
| --- | --- | --- | --- | --- | --- |
| `bench` | 253 / 354 / 571 | 438 / 518 / 748 | 41%, 99% | 0 | 0 |
| Chromium | 591 / 956 / 1,479 | 1,251 / 2,174 / 4,140; 547 / 917 / 1,934 | 72%, 100% | 0.4% | 9 |
| `bench`, power cuts | 325 / 639 / 1,114 | 656 / 909 / 1,239 | 29%, 81% | 0.1% | 0 |
| Chromium, power cuts | 1,099 / 1,584 / 1,924 | 1,350 / 2,452 / 3,532; 800 / 1,432 / 1,981 | 39%, 100% | 3% | 13 |

No seek failed and no page had an error. Afterwards both films were downloaded from the remaining volunteers, and their video equaled the
source's. All 100 remaining volunteers had classified their NAT correctly. In both runs together, 71 of 184 sharing viewers served others, 12% of all bytes.

**The browsers took two to three times as long.** Three causes showed, and these runs cannot separate them:

- The machines were 75 to 85% busy, with about 4.5 cores for 14 viewers or 20 volunteers, and a timer was up to 65 ms late at p90.
- A new page needs 0.5 to 0.6 s until its title is open, against 128 ms. The runners load no page, start no worker and compile no module.
- **No new viewer received a byte of its first segment from a peer**, however long it waited.

## The page's first seek was all routers' bytes

A page contacts no peer before the first play or seek, so that the viewer can choose relay-only mode. It read its first segment at once, from the
routers, and allowed peers only after the first frame or 500 ms. A running seek then never got lanes. The runners' new viewers use peers from their
first packet, as only a page with a seat does. The 24,000 new viewers of `premiere-30k.toml` would have needed 24 s of all routers' uplinks.

The key `starts_relayed` now models the page, with a click as soon as the title is open. Simulated, on `crates/dev/sim/tests/crowd.toml`, whose 600 new
viewers need twice the router's uplink:

| Viewers | p50 / p99 in ms | Over 2 s |
| --- | --- | --- |
| The runners' default | 360 / 855 | 0 |
| The page as it was | 6,200 / 6,982 | 539 |
| Peers at once if a router is busy, alone | 6,201 / 7,125 | 539 |
| A running seek gets lanes, alone | 910 / 2,337 | 10 |
| Both | 429 / 952 | 0 |
| **And the early header carries the router's load** | 384 / 923 | 0 |

Without the last step the first request still asked for a push of the whole segment, which kept the uplink busy for 97% of the seeks instead of 5%.
A person clicks later than the model does, so a page that has not been started now reads nothing while the routers are busy. It then shows no
picture behind its button. Allowing peers at every click was rejected without a measurement: [their creation delays the first frame](media-source.md).

The page's start still costs time where segments are small. In a simulated third of `population-internet.toml`, new viewers take 634 / 1,140 ms with the key, and
496 / 844 without. The 305 Chromiums were not run again, so the page's use of these calls in a crowd is not measured. No model was changed for the first two causes.

## The second run

At f1166f62, which has the page's fix and [the fix of its probe](new-viewer-in-chromium.md), but neither the delayed replacement of offers nor the [new DTLS roles](new-viewer-round-trips.md). The same scenario ran once without a fault, with 10 browsers
per machine instead of 14 to 20: 120 volunteers on 12 machines, and 200 viewers on 20. So the machines changed as well as the code, and the run cannot divide the gain between them. Cells are p50 / p90 / the slowest, in ms.

| Viewers | Count | From the navigation or the seek | From the open title | Over 2 s |
| --- | --- | --- | --- | --- |
| Connected | 130 | 632 / 928 / 1,379 | | 0 |
| New | 70 | 1,149 / 1,692 / 3,529 | 703 / 1,066 / 2,195 | 4 |
| New, on the 16 machines that lost under 20% of their CPU to the hypervisor | 56 | 1,084 / 1,382 / 1,587 | 678 / 949 / 1,178 | 0 |
| New, on the other four | 14 | 1,832 / 3,022 / 3,529 | 1,052 / 1,987 / 2,195 | 4 |

No seek failed, and 0.3 to 0.5% of the playback stalled. Routers sent 71% of the connected viewers' bytes and 82% of the new ones'. Peers served 26 of the 70 new viewers, against none before.

**The four late viewers waited for their machines.** They ran on two, of which the hypervisor took 28 to 35% during those seeks, and which were 4 to 10% idle. Their titles opened after 1.0 to 1.4 s, against a median of 0.4. The routers' replies took 0.3 to
0.9 s, against 0.2, and 0.3 to 0.8 s more passed between the reader's last byte and the page's measure. All four got the whole segment from routers. The page has no finer trace, so a slow computer may be as late.

## What went wrong in the procedure

- With host names from `/etc/hosts`, every volunteer had an unknown NAT, no data channel opened, and an upload of 200 MB took over 150 s. IP addresses
  fixed it. Probably Chromium resolves a STUN server's name only as an absolute one.
- The `bench` run without a fault was still settling when the next run's power cuts hit its machines. All three replicas of one pack were on the failed
  machine, because all machines are in one failure domain. The checker reported 16 lost chunks. Parity restored them 35 s after the cut, and the final read succeeded.
