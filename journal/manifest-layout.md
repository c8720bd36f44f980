# Manifest and revision header

## Problem

A premiere sends the header to 15,000 viewers and asks for a proof per seek. The full-scale simulation holds 116 million
leaves, and one raw file can have a million.

## Decisions

- **The root is the hash of the header, and the header holds the root of the leaf tree.** Making metadata and
  initialization data leaves would need a proof for each. This way one hash covers them, and the segment counts bind the
  tree's shape.
- **Range lengths are public.** A holder of a track key needs them to derive range keys. In the encrypted metadata they
  would make the key crate depend on the metadata format, and tickets show chapter boundaries to routers anyway.
- **Leaves are stored without their position**, in 44 bytes, with times in milliseconds.
- **The tree is stored from groups of 8 leaves up.**

| Stored levels | Tree bytes per leaf | For 116 million leaves | Hashes per proof |
| --- | --- | --- | --- |
| all | 64 | 7.4 GB | 0 |
| **from 8 leaves** | 8 | 0.9 GB | 15 |
| none | 0 | 0 | 14,400 for a feature film |

That table is arithmetic. Measured on one core of a busy AMD EPYC:

| Leaves | Encoded manifest | Decode and verify | Proof | Verify a leaf | Proof length |
| --- | --- | --- | --- | --- | --- |
| 7,200 | 294 kB | 2.1 ms | 1.9 µs | 1.9 µs | 416 bytes |
| 1,048,576 | 43.9 MB | 329 ms | 2.8 µs | 2.8 µs | 640 bytes |

Decoding always verifies the signature and rebuilds the tree, so no unverified `Manifest` exists, and a damaged catalog
row cannot yield a wrong proof. It costs a router 2 ms on the first seek to an uncached film. The weak point is a
terabyte-sized revision, whose decoding occupies a router for a third of a second.
