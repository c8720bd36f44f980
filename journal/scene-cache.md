# Popular scenes in routers

## Problem

A relayed seek waits for a holder's round trip and uplink. A router that has the scene needs neither. At f7a573d a router kept two
seconds of its egress, by the second-chance policy, in the slices in which it had arrived. A hit in a download's 1 MiB slice hashed that
whole slice again for each 32 KiB unit, and with block proofs a hit still waited for a holder's chunk tree.

## Hit ratios

These come from a trace model of one router, not from `sim`, whose 600 s would fill no large cache. It has the seeks of
`navalia-internet.toml`: 16,150 titles with a Zipf exponent of 1, 3,600 equally likely segments each, and 4.2 seeks a second. 5% of the viewers
then relay 90 s of playback. The figures are the second half of one day, with one seed. The right columns send 30% of the seeks to a title's
opening, which is an assumption.

| Policy | 256 MiB | 4 GiB | 1 TB | With openings: 256 MiB | 4 GiB | 1 TB |
| --- | --- | --- | --- | --- | --- | --- |
| LRU | 0.1% | 1.7% | 42% | 6% | 15% | 55% |
| Segmented LRU, every seek protected | 0.1% | 1.9% | 42% | 9% | 18% | 55% |
| **Segmented LRU, protected by a hit** | 0.5% | 7.1% | 42% | 13% | 22% | 55% |
| The same, only the first 30% of each segment | 1.7% | 15% | 42% | 16% | 30% | 55% |

I expected protecting seeks from playback to matter most. It gains almost nothing: most seeks are never repeated, and they evict those that are.

## Choice

- **Whole segments.** First blocks alone add 1 to 8 points of hits, but such a hit shortens only the first frame, and a frame late in its segment
  needs most of the bytes. The cache keeps what was relayed, in units, so a busy router that pushes only starts keeps only starts.
- **Memory.** A disk would answer four in ten of these seeks within a day, which no memory budget approaches. It was not built: it needs
  asynchronous reads in the router's core, and erasure of deleted titles from routers' disks. It is the next step for the median. It cannot move the p99.
- **`lru`**, whose eviction order does not depend on hashing. `quick_cache` was not tried. Its queue for new entries is a few percent of the
  capacity by default, and the same code caches a premiere's stream in tabs, where every block is new.

## Latency

Simulated, one seed: the links of `internet.toml`, four 1 Gbit/s routers, 60 tabs and 32 scenes, so that nearly every scene has been relayed before. One router
pushes each seek. The figures are the last 400 of about 800 seeks, as p50 / p99 in ms.

| Cached | Whole segment | Playable |
| --- | --- | --- |
| Nothing | 188 / 486 | 134 / 305 |
| The start, about 40% | 158 / 427 | 44 / 155 |
| Whole segments | 78 / 433 | 44 / 154 |

A cached start is playable as soon as a whole segment, but saves 30 ms of the whole time instead of 110. Weighted by the hit ratios for 4 GiB with openings, whole segments
save 24 ms of a mean seek and starts 9; of the playable time they save 20 and 27. The exact frame needs half of a segment on average, so whole segments stay.

A direct read of 1 MiB from a busy machine's virtual disk took 0.5 ms at the median and 8 ms at p99, in 200 reads that its host may have cached. A hit on such a disk would
be about as fast as one in memory, and a terabyte would save 46-61 ms of a mean seek. That is an estimate: no disk tier was built.
