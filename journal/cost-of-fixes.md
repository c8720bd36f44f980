# What the fixes of 0.3.0 cost a seek

`blindcast bench scenarios/internet.toml` (real processes, emulated links, seed 2) ran on an otherwise idle 32-core AMD
EPYC, alternately at a385bc8 (0.2.0) and at 26137b9, three times each. Times are in milliseconds, in the order of the runs.

| | 0.2.0 | 26137b9 |
| --- | --- | --- |
| All 1,825 seeks, p50 | 387, 376, 382 | 393, 382, 386 |
| All seeks, p99 | 914, 892, 885 | 863, 871, 880 |
| Cold seeks, p99 | 850, 786, 821 | 805, 797, 810 |
| Premiere, connected viewers, p99 | 624, 686, 750 | 628, 668, 677 |
| Premiere, new viewers, p99 | 1,193, 1,075, 1,124 | 1,123, 1,124, 1,024 |
| Slowest | 1,292, 1,250, 1,302 | 1,174, 1,178, 1,225 |
| Stalled share of the load that stalled most | 1.64%, 0.96%, 1.10% | 1.26%, 0.88%, 0.91% |
| CPU seconds of the machine | 2,316, 2,304, 2,307 | 2,337, 2,312, 2,315 |

No seek failed or took over 2 s, and no chunk was lost or wrong. The median is 1% higher and the p99 2% lower, which three
runs do not separate from noise. The machine's CPU peaked at 93 to 97% in every run. The checker reported a load's stalls
above 1% in two runs of 0.2.0 and in one of 26137b9.

## After the later seek fixes

The same comparison of 0.2.0 with 7bb6668, alternately, with the seeds 1, 2 and 3 in that order.

| | 0.2.0 | 7bb6668 |
| --- | --- | --- |
| All seeks, p50 | 370, 379, 348 | 362, 373, 343 |
| All seeks, p99 | 789, 956, 834 | 994, 1,126, 978 |
| Cold seeks, p99 | 781, 863, 840 | 775, 917, 806 |
| Premiere, connected viewers, p99 | 675, 599, 538 | 544, 726, 479 |
| Premiere, new viewers, p50 | 601, 727, 534 | 740, 873, 601 |
| Premiere, new viewers, p99 | 910, 1,166, 889 | 1,273, 1,477, 1,128 |
| Slowest | 1,195, 1,295, 1,212 | 1,328, 1,537, 1,154 |
| Stalled share of all playback | 0.80%, 0.87%, 0.26% | 0.01%, 0.05%, 0.01% |
| CPU seconds of the machine | 2,267, 2,306, 2,299 | 2,247, 2,387, 2,309 |
| Seconds that its CPUs waited for their host | 58, 25, 12 | 25, 87, 198 |

No seek failed or took over 2 s, and no chunk was lost or wrong. The p99 is 19% higher, and all of the rise is in the
premiere's new viewers. The simulator shows the same (806 to 961), so the busier host does not explain it. The likely
cause is that a busy router no longer pushes to viewers whose data channels are in time; that change was not measured
alone. The checker reported a load's stalls above 1% in two runs of 0.2.0, and nothing in 7bb6668.

## After the cancellation of duplicates

The same comparison of 0.2.0 with b1bf216.

| | 0.2.0 | b1bf216 |
| --- | --- | --- |
| All seeks, p50 | 384, 387, 353 | 356, 358, 344 |
| All seeks, p99 | 778, 878, 801 | 982, 1,055, 936 |
| Cold seeks, p99 | 770, 783, 801 | 781, 800, 801 |
| Premiere, connected viewers, p99 | 556, 651, 449 | 522, 545, 469 |
| Premiere, new viewers, p50 | 582, 713, 534 | 747, 771, 685 |
| Premiere, new viewers, p99 | 819, 1,173, 1,028 | 1,116, 1,226, 1,073 |
| Slowest | 1,130, 1,194, 1,314 | 1,502, 1,230, 1,253 |
| Stalled share of all playback | 0.66%, 1.21%, 0.43% | 0.01%, 0.04%, 0.02% |
| CPU seconds of the machine | 2,186, 2,192, 2,206 | 2,278, 2,253, 2,232 |
| Seconds that its CPUs waited for their host | 106, 43, 50 | 80, 37, 12 |

No seek failed or took over 2 s, and no chunk was lost or wrong. The median p99 is 23% above 0.2.0's, and no higher than that of
7bb6668. The checker reported stalls above 1% in one run of 0.2.0, and nothing in b1bf216.

## After the fixes of hot seeks and slow destinations

The same comparison of 0.2.0 with 57e6101. These runs recorded each load's figures, and none over all seeks.

| | 0.2.0 | 57e6101 |
| --- | --- | --- |
| Cold seeks, p50 | 380, 381, 366 | 364, 370, 355 |
| Cold seeks, p99 | 775, 821, 799 | 776, 854, 805 |
| Premiere, connected viewers, p99 | 574, 659, 546 | 517, 686, 496 |
| Premiere, new viewers, p50 | 579, 719, 531 | 733, 798, 674 |
| Premiere, new viewers, p99 | 933, 1,323, 1,251 | 1,118, 1,257, 1,240 |
| Slowest | 1,326, 1,498, 1,604 | 1,142, 1,274, 1,366 |
| Stalled share of all playback | 0.65%, 1.01%, 0.34% | 0.00%, 0.04%, 0.02% |
| CPU seconds of the machine | 2,294, 2,238, 2,251 | 2,276, 2,327, 2,292 |

No seek failed or took over 2 s, and no chunk was lost or wrong. Five of the six runs warned that the machine ran out of CPU.

## The release

Two more comparisons with 0.2.0, by the same method.

| | 0.2.0 | a49fecaa | 0.2.0 again | 5f047d32 |
| --- | --- | --- | --- | --- |
| Cold seeks, p50 | 384, 376, 365 | 365, 373, 354 | 388, 396, 371 | 360, 361, 363 |
| Cold seeks, p99 | 801, 798, 810 | 747, 834, 780 | 790, 905, 767 | 821, 849, 878 |
| Premiere, connected viewers, p99 | 556, 638, 536 | 711, 754, 431 | 694, 664, 558 | 502, 669, 452 |
| Premiere, new viewers, p50 | 570, 695, 550 | 759, 879, 613 | 579, 736, 531 | 751, 785, 723 |
| Premiere, new viewers, p99 | 909, 1,188, 983 | 1,148, 1,473, 1,149 | 1,009, 1,322, 959 | 1,160, 1,189, 1,246 |
| Slowest | 1,194, 1,309, 1,251 | 1,241, 1,862, 1,361 | 1,140, 1,373, 1,144 | 1,429, 1,215, 1,246 |
| Stalled share of all playback | 0.18%, 0.54%, 0.27% | 0.01%, 0.07%, 0.02% | 0.86%, 0.97%, 0.32% | 0.01%, 0.05%, 0.05% |

No seek failed or took over 2 s, and no chunk was lost or wrong. At least ten of the twelve runs warned that the machine ran out of
CPU. The second run of a49fecaa waited 417 s for its host's CPUs, against 9 to 127 s in the others.
