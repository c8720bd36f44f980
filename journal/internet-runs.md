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

## The work on speed

| Seed | Commit | Waited, s | Cold | Connected | New | Stalls of the premiere's viewers without UDP |
| --- | --- | --- | --- | --- | --- | --- |
| 9201 | 31b6f433 | 73 | 346 / 716 | 241 / 642 | 670 / 989 | 1.8 and 2.0% |
| | 408e8e26 | 24 | 346 / 673 | 235 / 513 | 605 / 903 | 3.6 and 4.0% |
| 9202 | 31b6f433 | 6 | 388 / 744 | 233 / 487 | 639 / 1,080 | 10.5 and 11.1% |
| | 408e8e26 | 2 | 375 / 706 | 211 / 506 | 586 / 954 | 7.4 and 9.1% |
| 9203 | 31b6f433 | 20 | 367 / 723 | 304 / 693 | 790 / 1,326 | 1.6 and 1.3% |
| | 408e8e26 | 2 | 350 / 688 | 277 / 743 | 700 / 1,092 | 10.6 and 7.4% |

No seek was late or failed, and nothing was lost. Cold and new viewers gain with every seed, and connected ones with one. Viewers without UDP stall more with two seeds. The host delayed the older commit more in each pair.
Every target (650, 470 and 850) is missed.
