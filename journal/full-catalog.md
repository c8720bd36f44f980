# Simulations with the full catalog

The premiere's scenario has a small catalog, which leaves out most repair. These runs add Navalia's 60 TB, without an archive. Each ran once with `--large-units`, on a busy machine.

## `premiere-30k.toml`

At 5980c466, with the file's seed, whose `segment_size_ratio` is 0.80, and the catalog that its comment describes. It took 16 minutes on 12 cores, and 34 GiB.

| | Cold | Connected | New |
| --- | --- | --- | --- |
| p50 / p99 in ms | 663 / 1,541 | 265 / 963 | 708 / 1,464 |
| Over 2 s | 4 | 3 | 0 |
| Stalled, % | 2.38 | 0.86 | 0.69 |

No seek failed. With the [small catalog](page-start.md#full-size) and other seeds, the cold p99 is about 1,100. The busiest core thread reached 100%. Whether it, the tabs' uplinks or the
different commit causes the difference is not traced.

Repair copied 3.3 TB, with a p99 of 74 s. Nine packs lost their last replica, eight of them by the time that the failed region's routers were back. Each was alone in its stripe, and parity restored
one after a median of 54 s. When the 60 s of settling ended, two were still waiting and 1,606 packs lacked a replica, both falling. The checker reports that as P2 and P7. No chunk was unrecoverable.

### Before and after the work on speed

| p50 / p99 in ms | Cold | Connected | New | Over 2 s | Stalled, % | Without UDP, % | Packs that lost their last replica |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 31b6f433 | 646 / 1,464 | 256 / 916 | 696 / 1,447 | 8 | 1.82, 0.42, 0.43 | 7, 13, 15 | 13 |
| 408e8e26 | 629 / 1,475 | 243 / 878 | 708 / 1,395 | 4 | 1.61, 0.42, 0.44 | 6, 14, 16 | 12 |

The second run has a [longer handshake](new-viewer-round-trips.md) in its model, and the pushes behind playback that were later undone. Both charge routers the CPU costs of 0.4.0. The target of 1,200 is missed for two loads:

- All nine remaining uplinks are 92 to 94% busy. Cold seeks get 93% of their bytes from routers, and their slowest 1% wait 1,335 ms for the bytes after the first. Half of those are in the most distant region.
- 86% of the slowest new viewers are in the failed region, and 92% have mobile links. They wait about 910 ms for their first byte.

Some packs, with 108 chunks, were still waiting for parity when the 60 s of settling ended, which the checker reports as P2. No chunk was unrecoverable.

## `navalia-internet.toml`

This run did not finish. At 89b4a689, ten cores took 6 minutes to start, and about 85 s for each 10 simulated seconds, so the whole would have taken over 90 minutes. It was stopped after 120 of its 600 s, before
the premiere. By then it had copied 513,000 packs with 6 failed copies, and reconstructed 18 packs, while 11 had no replica.
