# Pack length

## Problem

The first rule was 16 MiB, or an eighth of the median quota if that is less. The first simulation of `repair.toml` (120 tabs,
2-minute lifetimes, 150 MiB quotas) lost data. A 16 MiB copy takes 4 s at best on those links, so packs lost all replicas
several times a minute, and each reconstruction read a whole title and slowed all other repair.

The rate of such losses is the pack count times the square of the copy time, so it should be proportional to the pack length.

## Options

`sim repair.toml --set storage.pack_mib=N`, seeds 1-10, Reed-Solomon stripes of up to 128 + 5:

| MiB | Seeds with loss | Repair over departed bytes | Repair p50 | Seek p99 | Control messages/s |
| --- | --- | --- | --- | --- | --- |
| 16 | 9 | 1.33 | 13.7 s | 798 ms | 200 |
| 8 | 5 | 1.40 | 8.8 s | 753 ms | 211 |
| 4 | 0 | 1.17 | 4.5 s | 619 ms | 228 |
| **2** | 0 | 1.11 | 3.8 s | 604 ms | 320 |
| 1 | 0 | 1.08 | 3.9 s | 600 ms | 402 |

`navalia.toml` at 1/40 scale, one seed: repair p99 was 30 s with 8 MiB, 37 s with 16 MiB and 52 s with 32 MiB, and nothing was lost.

## Decision

Short packs are safer everywhere. What limits them is the number of copies per tab and lifetime, which sets the control message
rate and the number of data channels that a browser must create. That number is the quota over the pack length, so the rule
fixes it at 256 to 512: 16 MiB for 5 GB quotas, and 2 MiB for small ones. Below 2 MiB a pack is one segment, and gained nothing.

## Wrong guesses

- The loss count did not fall with the length: about 9 packs per run needed parity at 4, 2 and 1 MiB. Below 4 MiB the exposure
  is the queue behind a departed tab's other packs, not one copy's time. What falls is the cost of each reconstruction.
- Third replicas waited 400 ms, so that a reconnecting tab would cause no copies. Removing the wait changed repair p50 from 3.8
  to 3.7 s. It stayed removed because it is less code: a returning tab cancels the copies anyway.
