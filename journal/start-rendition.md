# The rendition in which a seek starts

## Problem

Release 0.3.0 started a seek in the rendition that its estimate of the downlink allowed, so renditions shortened no p99 on good links. A first seek assumed
3 Mbit/s, and moving up took two segments, 4.2 s, even at 200 Mbit/s. Phones had a `quality_ratio` of 0.35 ([baseline](baseline-seek-and-repair.md)).

## Design

[The architecture](../docs/contributor/architecture.md#choosing-a-rendition) has the rules.
