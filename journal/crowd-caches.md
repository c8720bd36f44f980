# Caches and pushes for a crowd

All figures are simulated, one run each, with seed 102.

## Problem

In `premiere-30k.toml`, new viewers had a p99 of 1,500 ms even before the fault and with idle core threads. The steps of their seeks showed that the time from the
first slice to the last was 480 ms on fiber, where slow start explains 120. Three causes:

1. **Every viewer got a new cache.** A router takes 250 to 550 viewers a second, and each goes to every lane. A lane recruited a cache only when the others had 60 to 160 ms of seeks
   queued, and filled it with 48 viewers in about half a second. So all seeks ran on full uplinks of caches that were still being filled, while 30,000 tabs were idle.
2. **A seek ended with its slowest lane.** At 0.1% loss most mobile viewers lose a packet, which ends one channel's slow start. No other cache had that lane's units.
3. **The crowd's pushes kept a standing queue at the routers.** Their demand has no limit, so the backlog rose until its price equaled their gain, at about 500 ms. That served no more of them, and
   cold seeks and viewers without UDP waited behind it.

## Method

A third of the scenario: one router per region at its full rate, a third of the tabs, titles and viewers, and a `cpu_factor` of 0.4. Runs ended at 18 s, and measured uplinks ten times as fast during their warm-up.

## Options

Cells are p50/p99 in ms.

| Variant | Cold | Connected | New |
| --- | --- | --- | --- |
| Before | 666/1,602 | 293/1,299 | 1,101/1,980 |
| Spare caches for 2.5 s of viewers, alone | 670/1,648 | 290/1,152 | 892/2,081 |
| Caches copy the whole scene and take over late units, alone | 661/1,627 | 284/1,183 | 1,084/2,016 |
| Both | 663/1,590 | 283/989 | 797/1,611 |
| Both, and a complete cache has no units of its own | 664/1,674 | 279/945 | 741/1,545 |
| Both, and a crowd's pushes end at 60 ms of backlog | 567/1,484 | 278/1,418 | 799/1,747 |
| The last two, and playback counts at most 400 ms toward a push's price | 504/1,009 | 271/1,419 | 744/1,761 |
| Like that with own units, and spare caches for 4 s | 498/1,078 | 280/1,419 | 794/1,762 |
| **The row before, and another router is no alternative to a push** | 497/1,073 | 269/920 | 745/1,544 |

- Neither of the first two changes helps the tail alone: a copy needs a second before its viewers come, and a spare cache still leaves a lossy lane alone.
- The limit on pushes at first made viewers without UDP the slowest. The router declined their push because another router's range endpoint was offered, and they then waited for the
  deadline. Only an edge now counts as an alternative.
- **The cost:** fewer of a crowd's starts are pushed. In `crowd.toml` (three seeds) its median time to playable rose from about 250 ms to 300 to 390, while the p99 of the whole segment fell from
  about 990 to 860. Each cache also downloads the scene once, which adds a quarter to the bytes of its seeks.

## Later steps

The same third, each row on top of the previous one. Stalls are of the cold load, in seconds of about 1,800 played until 22 s.

| Change | New viewers: p50, p99, over 1.5 s | Cold stalls |
| --- | --- | --- |
| None | 741, 1,533, 92 | 69 |
| Cold playback precedes hot playback on an overloaded uplink | 741, 1,525, 94 | 11 |
| A crowd's pushes end at 20 ms instead of 60; not adopted | 744, 1,531, 106 | 11 |
| A new cache sends a block as its channel opens | 736, 1,683, 204 | |
| A moved tab's round trip is measured again, and [a new viewer probes again](region-failover.md#new-viewers-during-the-failure) | 701, 1,434, 54 | |

- **Protecting cold playback** moved its stalls to the premiere's viewers without UDP, whose own rose from 180 to 286 s. The routers' uplinks are full either way. A first version took any read from holders for
  a cold one, so the premiere's starved reads used up the protected share.
- **The block at the opening** saved 70 ms in the failed region, where a round trip to a cache is about 90 ms. The read travels with the offer, so the router sends no further message. A whole unit would delay the
  channel's first echo by a round trip. Padding would need no router, but costs a slow link 9% of the segment for nothing.
- **The worse p99 in that row was another bug**, which the first full run also had. A tab that moved to another gateway kept its former round trip. The failed region's tabs then looked like the nearest idle ones to routers 200 ms away,
  and became every new cache there for over a second.
- **Copies went to the routers.** One late handshake with a parent moved a whole copy to a router, where it waited for seconds behind other playback. A tab's fill that is due after 2 s now waits for its parent. That ended
  those waits, but the p99 changed only from 1,585 to 1,566 ms, and it has no test of its own.

## Not built

- **Caches near the viewer.** After the fault, the failed region's viewers get tabs of the router's region for about 3 s, which adds 30 ms to each of nine round trips. A router cannot tell a distant viewer
  from one with a slow last mile. Mixing the regions' tabs evens that out, but the failed region's tabs register too late for it.
- **More lanes** save 1.4 round trips of slow start for twice the signaling.
