# Sharing a reconstruction among tabs

[repair-queue.md](repair-queue.md) describes the design that replaced this one.

## Problem

One tab read 76 packs (1.2 GB) per lost pack, or 229 if the group had lost two. At 500 Mbit/s that is at least 22 and 66 s. After
a mass closure three packs per second lose their last replica for many minutes, and each is unreadable until it is reconstructed.

## Options

| Design | Objection |
| --- | --- |
| 8 MiB packs | Halves every duration, but doubles the control messages (to about 11,000 per second), the index and the simulation time. Not run |
| Four local groups instead of three | 57 reads instead of 76, for a parity pack more; two losses in a group stay as slow. Not run |
| Each helper restores a byte range from all rows | Every helper opens channels to all rows: 7 times the signaling. Not built |
| **Each helper adds up some of the rows** | The same channels as before, and 9% more bytes for the partial sums |

A partial sum is served like a pack under its own hash, so the fetcher and its verification are unchanged. A wrong sum shows only
in the final hash and names nobody, so the third attempt uses one tab.

## Measurements

`navalia.toml` at 1/40 scale with 3 routers, closure at 200 s, 700 s, seed 1 unless stated. "Lost" counts chunks still waiting for
reconstruction 60 s after the end; none was ever unrecoverable.

| Variant | Result |
| --- | --- |
| One tab | A reconstruction takes a median of 36 s |
| Shared, before the [source queue](mass-closure.md#one-slow-holder) | 22 to 26 s, but the slowest tenth still over 50 s |
| Shared, one reading tab per 40, 20, 10, 5 tabs (the last two also spare slow uplinks) | 1,996, 496, 192, 944 lost; one tab per 40 alone lost 628 |
| With the source queue, shared against one tab | 0 against 32 lost; on seed 3, 0 and 0. Repair bytes 2 to 3% higher |
| Rows above playback priority, with the source queue | No gain, and seek p99 rose from 630 to 701 ms (612 to 717 on seed 3). Not kept |

I expected sharing to cut the duration fivefold and to be the fix. It cut it by a third, because the sources are the limit: a third
of the rows have no holder above 30 Mbit/s, and those uplinks are saturated. What remains is that no tab needs a fast downlink,
and that a whole stripe takes about as long as one group.

Eight tabs for 40 s lose one to churn 13% of the time, so a departed helper's share goes to another tab instead of failing the
attempt. While there is spare capacity, a row whose only holder is slow is left out, at the price of reading the whole stripe.

## Priority of rows

In `repair.toml`, with lifetimes of two minutes, rows at playback priority delayed the copies of last replicas enough to lose
further packs. Seeds 11 to 42:

| Rows | Packs that lost their last replica | Worst repair over departed bytes | Seeds with loss |
| --- | --- | --- | --- |
| Playback priority, shared | 337 | 1.31 | 1 |
| Playback priority, one tab | 304 | 1.42 | 1 |
| The same, one reconstruction per gateway | 229 | 1.43 | 1 |
| Bulk priority, one tab | 133 | 1.10 | 0, but one pack was absent for 86 s |
| **Bulk for 10 s, then playback, shared** | 156 | 1.27 | 0 |
| The same with 20 s | 140 | 1.11 | 0 |

Yielding costs throughput where rows are long. In the 1/40-scale runs (seed 3) the median time without a replica was 91, 135 and 177 s
for 0, 10 and 20 s, while the packs that lost their last replica fell from 195 to 182 and 184. With 20 s, seed 1 ended with 504 chunks
still waiting. The choice is 10 s, with one reading tab per 12 instead of 20 to make up for it. Seeds 11 to 58 of `repair.toml`
then lose nothing, with a mean of 1.03 repair bytes per departed byte.

That excess is reconstruction: about 1 of 10,000 copies is canceled as a duplicate, and each reconstruction reads 63 packs or more.

## Real processes

`crates/apps/cli/tests/repair.rs` deletes the three records of one of 30 packs, and requires three helpers and identical records. Its
first runs found two faults that no simulated test had:

- The upload came in the cluster's first second, before any gateway had reported quotas, and got the default pack length. The stripe was
  then too narrow to share. Uploads now wait for the quotas.
- The uploader's offer outlived its process, so repair waited 15 s for a copy from it. Parity now takes over when the offer expires.

## A full cluster

Of 375 seeds of `blindcast sweep --theme space-exhaustion --first-seed 30000`, four ended with a recoverable pack still absent. The space
of each evicted third replica went to another third replica within a second, so the gateway now keeps it for urgent packs for 10 s.
That left 2 failures in 1,500: only relay-only tabs had space, which do not reconstruct, and the gateway answered "busy", so nothing was
evicted. With "no space" as that answer, none of 3,000 seeds fails.
