# `internet.toml` on real processes, from 0.4.0 to 0.5.0

Release builds ran alternately on a virtual machine of 32 cores that did nothing else, but whose host had other tenants. The scenario needs over 80% of those cores at its peak, so each row gives the
seconds for which the host kept its cores waiting. Cells are p50 / p99 in ms.

## The bug fixes

| Seed | Commit | Waited, s | Cold | Connected | New | Over 2 s | Stalled |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 9101 | 0.4.0 | 1,517 | 482 / 1,265 | 477 / 1,440 | 1,052 / 2,618 | 6 | 2.4% |
| | 31b6f433 | 3,631 | 1,999 / failed | 1,512 / failed | 5,043 / failed | 837, and 108 of them failed | 130% |
| 9102 | 0.4.0 | 744 | 424 / 911 | 285 / 813 | 742 / 1,192 | 0 | 0.47% |
| | 31b6f433 | 219 | 389 / 776 | 258 / 670 | 676 / 1,098 | 0 | 0.42% |
| 9103 | 0.4.0 | 20 | 365 / 730 | 252 / 614 | 731 / 1,108 | 0 | 0.08% |
| | 31b6f433 | 4 | 357 / 706 | 256 / 751 | 729 / 1,049 | 0 | 0.09% |

Only the last pair had its cores, and shows no clear difference. In the second run the host took about half of the CPU time that the processes asked for. The routers then sent 98% of the viewers' bytes,
so the starved peers' channels delivered almost nothing. Nothing was lost or wrong. These runs cannot tell whether 0.4.0 would have failed in the same way.
