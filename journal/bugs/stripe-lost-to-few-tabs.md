# A stripe is lost when half of the tabs turn dishonest (a limit for long titles)

**Found by** the model-run fault sweep. In seed 910085, 10 of 22 tabs turn dishonest at once, and a title loses chunks.

**Cause.** Three packs of a stripe with two parity packs have only such holders. Those tabs are mostly the fast ones, which placement prefers.

**Attempt.** Placement got a further cost for each pack of the same title that a tab holds or is receiving, which spreads a stripe before
routers know it. Each cell is 100 simulated runs of `dishonest-half.toml`. The first column varies only the routers' round trip. The second
varies the seed, and makes 40% of the tabs dishonest on average.

| Cost per pack | Runs with a loss, the same tabs | Other seeds | Their mean seek p99, ms |
| --- | --- | --- | --- |
| 0, as today | 94 | 18 | 353 |
| 0.3 | 52 | 15 | 361 |
| 3, which outweighs the uplinks | 22 | 15 | 418 |

It helps this seed, probably because it moves replicas to the slow tabs, which are the honest ones there. On other seeds the gain is
within the noise, so it was not kept.

**No placement removes it.** Any three packs of the stripe are on at most nine tabs, so some ten tabs always hold more than two parity packs
restore. Only more parity, more replicas or an archive would.

**Fix.** Without an archive, narrow stripes have [up to seven parity packs](../stripe-geometry.md#parity-without-an-archive). None of 61 placements
loses chunks, against 52 of 60. That entry has the bound for feature films.

**Test.** `title_survives_ten_dishonest_tabs_of_twenty_two`, which tries four placements.
