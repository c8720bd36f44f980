# What a member may add to the catalog

## Problem

A quota counts the bytes of packs. Within a few bytes of it, a member could save 256 revisions of a million one-byte chunks, which is
17 GB in memory, and every router loaded all of them while it applied that member's next reservation. One-byte packs had no limit
either, and each has an entry in every router's directory. These figures are calculated.

## Limits

| What | Limit | Why |
| --- | --- | --- |
| Manifests of one title | 256 MiB, at 64 bytes for each segment and each mention of a pack | An upload's lookup loads all of them. 256 revisions of 16,000 segments fit |
| Manifests of one member | 256 MiB and a 256th of its quota | The full catalog has a 2,500th, so a member at its quota can keep ten revisions of every title |
| Packs of one member | 65,536 and one for each 512 KiB of its quota | Packs have over 1 MiB except in small clusters |

A member's figures include deleted titles until their purge, because cycles of uploads and deletions would evade them.

## Options

These were compared on paper.

| Option | Result |
| --- | --- |
| A least length of chunks and packs | Subtitle segments and small files are legitimately tiny, and a revision can mention one chunk a million times |
| Charging manifests to the quota | Changes `used_bytes` for existing members, and at 500 GB still allows far more than a router's memory |
| Counting earlier data in a migration | Decodes every revision in one log entry, and could leave a member over its limit |
| **Counting from schema version 6 on, with a floor of zero** | Earlier titles open, and can be repaired and restored. Their purge can free more than they were charged |

## Links and revocations

They take disk and no memory, and outlast their titles. A refused revocation leaves a link working, so nobody else may use up an owner's allowance. These options were compared on paper.

| Option | Result |
| --- | --- |
| One count for all three kinds | Rejected: a thief's links, or a co-producer's invented rentals, would keep the owner from revoking that delegate |
| A count for each delegate | Rejected: a member can invent delegates |
| A rate instead of a total | Rejected: it depends on the log's wall clock, and delays a large canceled premiere by hours |
| **The limit of packs, for each of links, own revocations and delegates' revocations** | The operator's revocations are exempt, and a higher quota raises all three |

Screeners' descriptions count as manifests. A `list` ends with an error once its headers exceed a response, so it takes at most 512 MiB.
