# The main job on 140 machines, from 0.4.0 to 0.5.0

## Questions

One machine of 32 cores cannot answer these, because 40,000 tabs and 18,000 viewers fill it before the routers are busy.

1. The bug fixes since 0.4.0 changed every queue on a seek's path. Where does a seek's time go now in `population-silent-faults.toml`?
2. Where does it go after the work on speed, and what stands in the way of twice the limit?
3. What happens when three of the twelve routers fall silent at once?

The cluster has the size of 0.4.0's run, so that the figures compare: 12 machines for routers, 80 for tabs and 48 for clients, with 8 cores each. At that size the tabs' and clients' machines were
35 to 50% busy, and [smaller clusters](real-machines.md#too-few-machines) distorted the results.
