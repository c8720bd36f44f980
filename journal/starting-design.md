# The starting design: what was kept and what changed

The project began from a written design with fixed promises (P1-P7) and a fixed command line. These
decisions were made before any code ran, so they rest on arithmetic. Later entries hold the
measurements.

## Kept

| Decision | Reason |
| --- | --- |
| Packs, not chunks, are the unit of placement and repair | 116 million chunks would need over 75,000 repair decisions per second; 4 million packs need 5,000 |
| Three replicas plus wide parity stripes | Three replicas alone lose about 7 GB per hour at 40-minute lifetimes |
| Raft only on the upload and delete paths; a soft, fully replicated directory | Any router answers a seek from memory, with or without a leader |
| Key tree with one step from a range key to a chunk key; deterministic encryption | Chapter rentals and deduplication across devices |
| Sans-IO cores with native, browser and simulator drivers | One implementation of each policy |
| Prepared offers in the seek request | Saves one router round trip on every cold seek |

## Changed

| Starting design | Built | Reason |
| --- | --- | --- |
| A pack's ID hashes its chunk list, and block proofs are per chunk | A pack is one blob, and its ID is the blob's BLAKE3 hash | Seek, relay, cache fill, repair, upload, audit and reconstruction become one operation: read a block range and verify it from the pack ID. A router audits without the chunk list, and the simulator needs no chunk list to repair. A seek's video and audio are one contiguous range. The cost is one extra 16 KiB block per seek on average (1.6%) and a second hash of each byte |
| Collection drops chunks from a saved pack | Packs are collected whole | Revisions of a title are deleted together and deduplicate only against committed revisions, so a chunk never becomes unreferenced alone |
| A per-pack generation number | A catalog-wide serial that is never reused | It is also an 8-byte key for the directory and for every message |
| The uploader sends; repair copies | Tabs always pull, from an uploader as from a holder | One transfer implementation. Pulling from both remaining holders balances load with no load reports |
| A tab keeps one WebSocket | Every peer keeps two | With one, a paused router makes 1/N of all holders unreachable until they time out and reconnect, which is longer than a seek |
| Hot chunks double from tab to tab | A router stripes a hot title over six lanes of pull-through caches | Doubling costs a WebRTC handshake and a slow start per round, about 400 ms. With lanes, one copy from a router supplies six uplinks over connections that are already open (hot-content.md) |
| A library such as `bao-tree` for block proofs | A small module on `blake3::hazmat` | A cache must re-prove a part of a slice that it received, without the pack's tree, and must forward it without copying. No comparison with `bao-tree` was built |
| Crates `client` and `harness` | `peer`, `reader`, `owner`, `title`, `harness`, `sim`, `bench` | The volunteer page must not link key code, and the router shares the fetcher with tabs and viewers |
