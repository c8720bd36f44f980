# The baseline of seeks and repair

These are the figures of release 0.3.0's policies, before any speed work. **All are simulated.** Each cell has seeds 4101 / 4102 / 4103,
which nothing was tuned on. No run was repeated or left out.

## Seeks

The commit is 16fa30a9, which has [the player's code](player-in-the-runners.md) and [routers' CPU time](router-cpu-model.md) in the
simulator. It also has the first bug fixes after 0.3.0. With free CPU, its p50 and p99 on `mobile.toml` were within 1% of the release's.

```sh
blindcast sim scenarios/FILE --seed SEED --report report.json --set 'SETTING' --set 'SETTING' ...
```

| Row | File | Settings |
| --- | --- | --- |
| `internet` | `internet.toml` |  |
| `internet-archive` | `internet.toml` | `storage.archive_mbit_s=1000` |
| `internet-renditions` | `internet.toml` | `catalog.rendition_mbit_s=[0.55,1.0,2.2]` `tabs.quota_mib=32` `loads.0.viewer_count=400` `loads.0.play_s=20` |
| `world` | `world.toml` |  |
| `world-archive` | `world.toml` | `storage.archive_mbit_s=1000` |
| `world-renditions` | `world.toml` | `catalog.rendition_mbit_s=[0.55,1.0,2.2]` `tabs.quota_mib=32` |
| `mobile` | `mobile.toml` |  |
| `mobile-renditions` | `mobile.toml` | `catalog.rendition_mbit_s=[0.55,1.0,2.2]` `tabs.quota_mib=96` `loads.0.buffer_s=30` |
| `slow-links` | `slow-links.toml` |  |
| `feature-4k` | `feature-4k.toml` |  |
| `feature-4k-single` | `feature-4k.toml` | `catalog.rendition_mbit_s=[]` |

Times are ms. "Cold" is `loads[0].seek`, and the last two columns cover every load.

| Row | Cold p50 | Cold p99 | Cold playable p99 | Slowest | Over 2 s |
| --- | --- | --- | --- | --- | --- |
| `internet` | 357 / 353 / 372 | 723 / 728 / 718 | 533 / 550 / 554 | 1,378 / 1,388 / 1,406 | 0 / 0 / 0 of 5,170 |
| `internet-archive` | 356 / 354 / 373 | 701 / 721 / 722 | 527 / 545 / 559 | 1,395 / 1,489 / 1,437 | 0 / 0 / 0 of 5,170 |
| `internet-renditions` | 290 / 307 / 367 | 734 / 752 / 845 | 556 / 564 / 592 | 1,130 / 1,130 / 1,244 | 0 / 0 / 0 of 5,170 |
| `world` | 463 / 417 / 480 | 1,313 / 1,184 / 1,306 | 984 / 827 / 927 | 1,767 / 1,459 / 1,553 | 0 / 0 / 0 of 5,170 |
| `world-archive` | 467 / 408 / 470 | 1,254 / 1,168 / 1,232 | 834 / 847 / 885 | 1,545 / 1,567 / 1,574 | 0 / 0 / 0 of 5,170 |
| `world-renditions` | 394 / 354 / 420 | 1,294 / 1,149 / 1,335 | 964 / 898 / 1,105 | 1,656 / 1,340 / 1,971 | 0 / 0 / 0 of 5,170 |
| `mobile` | 1,031 / 1,080 / 998 | 2,136 / 2,264 / 2,415 | 1,397 / 1,479 / 1,566 | 2,971 / 2,858 / 2,766 | 21 / 28 / 33 of 2,684 |
| `mobile-renditions` | 568 / 577 / 586 | 1,396 / 1,406 / 1,852 | 1,054 / 1,035 / 1,599 | 2,059 / 3,220 / 2,606 | 1 / 2 / 4 of 2,684 |
| `slow-links` | 913 / 877 / 944 | 4,366 / 4,492 / 4,243 | 4,337 / 4,389 / 4,081 | 5,216 / 4,927 / 5,471 | 79 / 61 / 83 of 1,804 |
| `feature-4k` | 249 / 257 / 334 | 629 / 820 / 1,471 | 444 / 641 / 1,124 | 836 / 1,651 / 1,603 | 0 / 0 / 0 of 697 |
| `feature-4k-single` | 398 / 438 / 426 | 1,663 / 1,500 / 1,609 | 1,362 / 1,199 / 1,259 | 2,089 / 1,623 / 1,824 | 1 / 0 / 0 of 697 |

| Row | Stalls of the worst load, % | Cold full quality p50 | p90 | Cold `quality_ratio` | `server.viewer_bytes_ratio` |
| --- | --- | --- | --- | --- | --- |
| `internet` | 0.0 / 0.0 / 0.0 | 181 / 179 / 183 | 348 / 372 / 394 | 1.00 / 1.00 / 1.00 | 0.13 / 0.12 / 0.13 |
| `internet-archive` | 0.0 / 0.0 / 0.0 | 184 / 179 / 182 | 360 / 368 / 389 | 1.00 / 1.00 / 1.00 | 0.13 / 0.13 / 0.13 |
| `internet-renditions` | 0.0 / 0.0 / 0.0 | 284 / 316 / 388 | 4,173 / 4,178 / 4,187 | 0.94 / 0.93 / 0.94 | 0.08 / 0.09 / 0.09 |
| `world` | 0.6 / 0.2 / 0.4 | 288 / 242 / 306 | 573 / 528 / 599 | 1.00 / 1.00 / 1.00 | 0.17 / 0.16 / 0.19 |
| `world-archive` | 0.3 / 0.1 / 0.4 | 284 / 241 / 293 | 568 / 546 / 595 | 1.00 / 1.00 / 1.00 | 0.17 / 0.16 / 0.19 |
| `world-renditions` | 0.1 / 0.0 / 0.0 | 483 / 397 / 462 | ∞ / ∞ / ∞ | 0.74 / 0.75 / 0.76 | 0.15 / 0.16 / 0.18 |
| `mobile` | 14.2 / 15.2 / 14.4 | 532 / 549 / 512 | 953 / 911 / 944 | 1.00 / 1.00 / 1.00 | 0.94 / 0.95 / 0.93 |
| `mobile-renditions` | 0.6 / 0.6 / 0.7 | ∞ / ∞ / ∞ | ∞ / ∞ / ∞ | 0.34 / 0.35 / 0.42 | 1.01 / 1.04 / 1.08 |
| `slow-links` | 0.6 / 0.5 / 0.7 | 10,407 / 16,363 / 7,725 | ∞ / ∞ / ∞ | 0.59 / 0.57 / 0.61 | 0.33 / 0.29 / 0.35 |
| `feature-4k` | 0.0 / 0.0 / 0.0 | 4,180 / 4,211 / 4,154 | ∞ / ∞ / ∞ | 0.66 / 0.62 / 0.70 | 0.10 / 0.11 / 0.14 |
| `feature-4k-single` | 0.1 / 0.1 / 0.1 | 271 / 274 / 292 | 660 / 683 / 727 | 1.00 / 1.00 / 1.00 | 0.21 / 0.23 / 0.24 |

No seek failed, and no promise other than P4 was broken.

- **An archive gains almost nothing**, because 0.3.0 does not use it for a seek that a tab can serve.
- **Renditions do not shorten the p99 on good links.** Only a viewer's first seek starts small, on an assumed 3 Mbit/s.
- **Moving up takes two segments**, 4.2 s, even on 200 Mbit/s. With `play_s = 4` it then never happens, which makes the p90 infinite.
- **On phones, renditions trade stalls for quality**, and servers send as many bytes as the viewers use.
- **An infinite p90 on slow links and in 4K is partly by definition.** The player compares a rendition's densest segment with its downlink,
  and the fitting rendition is chosen by the mean.
- `internet-renditions` has 400 viewers in the cold load. They connect before the measured period, as in `internet`.

## Repair

The program is release 0.3.0 itself, 49d35aa1, with this repository's scenario files. Their viewers have no `buffer_s`, so the player's
code does not affect them. Routers' CPU is free there. A run with `"full"` takes 17 to 20 minutes of one core, and one with `"demand"` 5.

```sh
blindcast sim scenarios/returning-fans.toml --large-units --seed SEED --report report.json \
  --set 'storage.replication="full"' --set storage.archive_mbit_s=100 --set storage.archive_count=2
```

Rows without an archive omit the last two settings. "Night" is `returning-fans-night.toml`. "Strangers" adds
`--set 'tabs.lifetime={distribution="exponential",mean_s=300}' --set tabs.return_ratio=0 --set duration_s=3600`. That is a sixth of the
file's duration, to save time: without returns or heavy tails, the measured half starts after six mean sessions.

| Population | Archives | Replication | `tab.late_upload_gb_per_hour` | Seek p99, ms | Over 2 s | Unreachable | Lost chunks | `archive.viewer_bytes_ratio` | Both archives' egress, Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| fans | 0 | full | 4.70 / 4.23 / 4.20 | 405 / 408 / 405 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |  |  |
| fans | 2 | full | 4.78 / 4.25 / 4.30 | 375 / 377 / 372 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0.000 / 0.000 / 0.000 | 0.9 / 0.5 / 1.1 |
| fans | 2 | demand | 0.80 / 1.06 / 0.89 | 331 / 340 / 327 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0.125 / 0.105 / 0.118 | 7.3 / 6.9 / 7.3 |
| night | 0 | full | 4.28 / 4.46 / 4.08 | 597 / 483 / 578 | 0 / 0 / 0 | 141 / 79 / 181 | 0 / 0 / 0 |  |  |
| night | 2 | full | 4.08 / 4.12 / 4.02 | 377 / 378 / 373 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0.002 / 0.002 / 0.002 | 16.5 / 15.7 / 17.4 |
| night | 2 | demand | 0.76 / 0.93 / 0.82 | 341 / 329 / 333 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0.164 / 0.147 / 0.157 | 9.4 / 9.3 / 9.2 |
| strangers | 0 | full | 6.59 / 7.39 / 6.56 | 446 / 444 / 429 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |  |  |
| strangers | 0 | demand | 6.61 / 7.42 / 6.58 | 442 / 427 / 427 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 |  |  |
| strangers | 2 | full | 6.56 / 7.31 / 6.59 | 421 / 419 / 407 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0.000 / 0.000 / 0.000 | 0.7 / 1.5 / 1.1 |
| strangers | 2 | demand | 1.55 / 1.70 / 1.47 | 386 / 351 / 362 | 0 / 0 / 0 | 0 / 0 / 0 | 0 / 0 / 0 | 0.210 / 0.201 / 0.188 | 23.2 / 26.7 / 22.2 |

No seek failed, and no chunk was lost or wrong.

- **`"demand"` needs two archives.** Without any, its traffic for strangers is within 0.5% of `"full"`, so that pair was not run for fans and night.
- **Seeds differ by up to a third**, so compare a change on the same seeds. Fans with `"full"` sent more here than the 3.7 GB per hour that
  was first reported for this file, and night with `"demand"` less than its 1.1.
- **Seven runs end with a P7 violation**: 2,663 to 7,659 packs still lack a replica for which a tab has room after the 60 s of settling.
  They are seed 4103 of fans, 4101 of night and 4102 of strangers, in every row that keeps three replicas. These are exactly the seeds
  that end with too few tabs for three replicas: their plans have 123, 110 and 120 tabs at the end, and the replicas without parity need 1.01,
  1.13 and 1.04 times their quota. The other six have 136 to 170 tabs, and need 0.73 to 0.92. Above 1, P7 counts every short pack as long as
  any tab has room for it, so the count does not measure the backlog.
  The seven runs were not repeated. A smaller one (40 tabs, 16 titles, two archives, 300 s sessions, arrivals at 0.7, 500 s, seeds 1 to 3)
  ends the same way at ratios of 1.11 to 1.32, with 2 to 3% of the quota free and still shrinking. Seed 1 ran no copy from 8 to 25 s into the
  settling period, with 10% free; why is not known. If the tabs instead leave in the first minute of 400 s, at a ratio of 1.19, repair fills
  every tab and P7 holds on all three seeds. So repair converges there, but takes longer than 60 s after churn.
- **Without an archive, 79 to 181 seeks at night are unreachable**, although nothing is lost at the end.
- **With strangers, `"demand"` already leans on the archives** for a fifth of the viewers' bytes and 22 to 27 Mbit/s.

**Not run:** fans with four times the tabs, titles, viewers and uplinks, which would take over an hour of one core for each seed.
