# The parity code

## Problem

A stripe of 128 packs of 16 MiB is 2 GiB. The uploader must encode it within 256 MiB of memory, and a browser tab must
reconstruct from it while the rows arrive in any order and some of them fail.

The figures here are for that first geometry. [stripe-geometry.md](stripe-geometry.md) has the later one, with local groups.

## Options

| Code | Memory for 128 + 5 | Native MB/s of data | wasm MB/s |
| --- | --- | --- | --- |
| `reed-solomon-simd`'s FFT encoder | all rows at once: 2 GiB | 1,028-1,107 (1 MiB shards) | |
| **Cauchy matrix, one row at a time, on the same crate's multiplication kernel** | 5 packs: 80 MiB | 821-901 | 157-185 |

One core of a busy AMD EPYC, three runs; wasm with simd128 in Node.js 20. The FFT could work on columns of the stripe, but
then the uploader would encrypt its source twice and a tab would hold 128 connections at once. The matrix costs one pass per
parity row, which at 5 rows is within a quarter of the FFT's rate. A browser spends about 13 s of CPU time on a download
of several minutes.

GF(2^16) was chosen over GF(2^8) because the library has safe SIMD kernels for it, and because 256 + 8 does not fit in 256 elements.

## Reconstruction

The first version fixed the input rows in advance, inverted the matrix, and kept one accumulator: 16 MiB and a fifth of the
arithmetic. It had to start again whenever one of its inputs became unavailable, which is likeliest in a mass closure, when
reconstruction matters. The version kept has one syndrome per parity row and solves for the missing rows at the end, so any
`k` rows do.

## Packs of equal length

Parity packs are as long as the stripe's longest pack. `plan_packs` keeps the pack count of a greedy fill and minimizes the
longest pack by binary search. Parity bytes over data bytes, for 50 titles at 4 Mbit/s with a size variation of 0.3, a 16 MiB
target, stripes of 128 and at least 2 parity packs:

| Title | Greedy | Balanced |
| --- | --- | --- |
| 1 min | 106.3% | 99.6% |
| 10 min | 10.8% | 10.5% |
| 2 h | 4.52% | 4.51% |

We expected several percent for feature films and got almost nothing: with 1 MB segments, some pack of a wide stripe is always
nearly full. Balancing matters only for titles of a few packs, and their overhead is set by the minimum parity count.
