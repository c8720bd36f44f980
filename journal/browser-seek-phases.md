# Where the time of a small seek goes in Chromium

## Problem

With renditions a seek is about 190 KB, yet its first frame took 0.66 of a CDN's time at 200 Mbit/s, and 2.0 s at 1.5 Mbit/s, where the CDN needs 1.4. The simulator showed neither.

The comparison of `docs/performance.md` was run with hooks in the page and its worker, which record each frame on a socket, each append and each presented frame, and with a packet trace
of all links. The traces below had four cores at high priority, on a machine with a load average of 50 to 100. That adds about 20 ms of noise to a seek, so on fast links the evidence for a
single change is its packet trace, not a median.

## What the traces showed

| Finding | Evidence | Change |
| --- | --- | --- |
| **Routers had a wrong round trip for every browser.** They timed the challenge to the hello, which on a preconnected socket includes the module's download, and never pinged a busy viewer | Two routers pushed every seek, also at 30 ms and at 1.5 Mbit/s | A router pings a viewer that asks for the header. The pong precedes its first seek |
| **One holder sent most of a seek.** A router kept the rate of an earlier fetch for an idle session, and assumed slow start for the others | 130 KB from one holder of 30 Mbit/s, which is 35 ms. Afterwards the three holders had usually finished 85 to 95 ms into the seek, not 100 to 120 | A router's seek uses no earlier rates |
| **The pacing limit throttled small seeks.** BBR measures at most one burst per round trip, so the limit kept a session near its previous seek's rate | A constant 21 KB per 5 ms for 65 ms, on a link of 200 Mbit/s. Afterwards 84 KB left within 8 ms | The limit applies once a burst would queue for 30 ms |
| **A browser never got padding,** because the page reads its first segment at once | In a page's first seek the standby sent its half at 1 MB/s, and ended 70 to 90 ms after the gateway | The standby's padding follows that read |
| **A small seek was two ranges of a pack,** with four partial blocks and two pushes | Median of 197 KB for 143 KB of media. Afterwards 180 | Uploads put audio between the main video and the smallest rendition. A middle rendition now costs one block more |
| **A target in a segment's last 250 ms waited for two reads in sequence** | At 50 Mbit/s, three targets in the last 70 ms took 242, 275 and 292 ms. Afterwards 226, 196 and 285 | Both reads start together if the link carries the first within two round trips |
| **A canceled unit kept a data channel busy for seconds.** Beside BBR, SCTP sends 5 KB per retransmission timeout | 20 to 35% of 1.5 Mbit/s throughout the next seek | On a slow link a seek closes all channels |
| **The stream chose 480p on 1.5 Mbit/s,** because it counted only the media's bytes | 260 KB fetched for 223, and stalls of 0.5 to 3 s after 11 of 16 seeks | Each read counts 48 KB more |
| **A slice's last 250 bytes shared a TLS record with the next slice** | They arrived 70 to 240 ms after the rest at 1.5 Mbit/s, and with the next frame | A record ends with its slice |

Simulated, `slow-links.toml` with 60 viewers, one change at a time. The first two rows have seeds 1 and 2, and the others 1 to 3:

| Variant | p99 | Playable p99 | Over 2 s | Stalled | `quality_ratio` | Full quality p90 | Servers' bytes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Channels stay open | 1,866 | 1,493 | 3 | 0.50% | 0.84 | 2,467 | 0.63 |
| They close | 1,841 | 1,351 | 5 | 0.46% | 0.84 | 2,467 | 0.64 |
| The same on three seeds | 1,831 | 1,319 | 7 | 0.42% | 0.84 | 2,471 | 0.64 |
| **And 48 KB per read** | 1,752 | 1,145 | 0 | 0.15% | 0.83 | 2,495 | 0.62 |
| And a step up to at most 60% of the link, plus 15% per buffered segment | 1,795 | 1,202 | 2 | 0.13% | 0.83 | 3,140 | 0.61 |
| And pushes until 3 s are buffered, not 2 | 1,774 | 1,123 | 1 | 0.08% | 0.82 | 3,691 | 0.73 |

The last two were not adopted: they delay full quality on 4 and 8 Mbit/s, and the last one loads the routers.

## Not built

- **The ticket in the preconnected sockets.** It would save a page one round trip, about 5% of its start, and no seek anything. TypeScript would have to cut the ticket out of a link that also has the keys.
- **Moving a target in a segment's last frames to the next keyframe.** That would halve those seeks on slow links, but a seek is exact, and a CDN could do the same.
- **Silent audio at the target,** so that the picture precedes the 48 KB of audio. Playback would start no earlier.
