# Journal

Each entry records one design decision: the problem, every option with its numbers, and what failed. An entry describes
the code of its time; the [manual](../README.md#manual) describes the present. [`bugs`](bugs) has the entries of single bugs,
under the names that the [known issues](../docs/known-issues.md) use.

## Start here

- [The starting design: what was kept and what changed](starting-design.md)
- [Check of the promises under faults](promise-check.md)
- [One history checker](one-history-checker.md)
- [A review of the manual's contradictions and weakened promises](manual-review.md)
- [Values that the product assumed and the harness satisfied](harness-assumptions.md)
- [What the fixes of 0.3.0 cost a seek](cost-of-fixes.md)

## Formats and encryption

- [Chunk encryption](chunk-encryption.md)
- [Manifest and revision header](manifest-layout.md)
- [Pack length](pack-length.md)
- [The parity code](parity-code.md)
- [Stripe geometry](stripe-geometry.md)
- [Read capabilities](read-capabilities.md)
- [Containing a removed member's key](credential-registration.md)

## Media and uploads

- [Deciding what to copy, and normalizing the rest](ingest.md)
- [Segmenting and encoding](segmenting.md)
- [The layout of a video segment](segment-layout.md)
- [Packaging version 3](packaging-version-3.md)
- [Keeping 4K and HDR](uhd-and-hdr.md)
- [The segment format of `play`](hls-segment-format.md)
- [The upload protocol](upload-protocol.md)
- [Deletion, retention and fresh keys](title-lifecycle.md)
- [Studio](studio.md)
- [Track identity](track-identity.md)
- [One inventory of a file's streams](stream-inventory.md)
- [What a repeated import applies](import-records.md)

## Seeks and playback

- [Cold seeks](cold-seek.md)
- [Relaying the start of a seek](relayed-start.md)
- [Racing the relay](relay-deadline.md)
- [Planning a fetch](fetch-planner.md)
- [One cost for requests, hedges and failover](fetch-cost-model.md)
- [The length of a push, and archives in seeks](push-cost-model.md)
- [Measuring the downlink with padding](downlink-probe.md)
- [Seeks on slow and lossy links: load, hedges and BBR](downlink-load.md)
- [Channels for playback, first blocks, and an ablation of the scheduler](channel-count-and-first-blocks.md)
- [The slowest cold seeks](cold-seek-tail.md)
- [Measuring paths](path-estimator.md)
- [Limiting a viewer's bytes in flight](downlink-limit.md)
- [Playback on a 1.5 Mbit/s downlink](slow-downlink.md)
- [Popular scenes in routers](scene-cache.md)
- [The rendition in which a seek starts](start-rendition.md)
- [What delays a seek on a slow link in Chromium](slow-link-seeks.md)
- [Why slow links stalled on real processes and not in `sim`](slow-link-stalls.md)
- [Segments of one second](segment-duration.md)
- [The timeline of a seek in Chromium](browser-seek.md)
- [Where the time of a small seek goes in Chromium](browser-seek-phases.md)
- [The player on hls.js](browser-player.md)
- [The player's Media Source pipeline](media-source.md)
- [The player's controls on phones](phone-controls.md)
- [An independent test of phones, TVs, embedding and languages](screens-test.md)
- [Thumbnails from keyframes](thumbnails.md)
- [Translating the pages](translations.md)
- [Seeking from the command line](command-seek.md)
- [The download pipeline](download-pipeline.md)

## Premieres

- [Hot content](hot-content.md)
- [A premiere without an announcement](warm-audience.md)
- [A premiere beyond the routers' uplinks](premiere-overload.md)
- [Prefetching a premiere's scene](scene-prefetch.md)
- [What routers send, and in which order](egress-scheduling.md)
- [The range endpoint and edges](range-endpoint.md)
- [An independent test of edges, the page's start and seeks](edges-and-seeks-test.md)
- [WebTransport datagrams with forward error correction](webtransport.md)
- [Routers under the full control load](router-load.md)
- [Locating several segments per request](locating-ahead.md)
- [The order of work in an overloaded router](ordered-overload.md)
- [The cost of a viewer on the core thread](core-thread-cost.md)
- [The waiting room's clock and timers](waiting-room-clocks.md)

## Connections

- [The native WebRTC stack](webrtc-stack.md)
- [The native driver and its link shaper](native-driver.md)
- [Peer connections in a browser](browser-connections.md)
- [Measuring NATs](nat-pairing.md)
- [Parallel channels for copies](parallel-channels.md)
- [Congestion control on routers' sockets](router-sockets.md)
- [Router failover for peers](router-failover.md)
- [Near gateways](near-gateways.md)
- [Not multiplying requests to slow routers](slow-routers.md)
- [The round trips of a new viewer](first-seek.md)
- [The page's start](page-start.md)
- [A new viewer's round trips, and who gets a push](new-viewer-round-trips.md)
- [A new viewer in Chromium](new-viewer-in-chromium.md)
- [The failure of a region](region-failover.md)
- [The second before a silent router is declared dead](silent-routers.md)
- [Spreading viewers over the routers](viewer-balance.md)
- [Caches and pushes for a crowd](crowd-caches.md)
- [The tail of a premiere's seeks: the slowest lane, and the first scene](slowest-lane.md)
- [Playback that routers relay: attempts that changed nothing](relayed-playback.md)
- [An overload that sustains itself](overload-feedback.md)
- [What fills a router's uplink](router-uplink-bytes.md)
- [The second hop of cold blocks](second-hop.md)
- [A review of paced control messages](overload-review.md)
- [Pacing a browser's data channels](browser-pacing.md)
- [Rebalancing sessions](session-rebalancing.md)
- [Heartbeats and denials through tabs](relayed-heartbeats.md)
- [Seeks when no partition has a majority](partitions-without-a-majority.md)
- [Resolving names, and the storefront's router session](name-resolution.md)
- [Clients that misbehave](abusive-clients.md)
- [Bounds between a viewer and a disk](overload-bounds.md)

## Storage and repair

- [The store of tabs and archive nodes](volunteer-store.md)
- [Who decides what in repair](repair-coordination.md)
- [Bounded steps for repair on the core thread](core-thread-slices.md)
- [An independent test of adaptive replication](repair-black-box-test.md)
- [Evicting a replica out of the secret order](replica-eviction-order.md)
- [One repair queue with bounded sources](repair-queue.md)
- [One value for copies and evictions](replica-value.md)
- [Counting what a returning tab brings](returning-tabs.md)
- [One predicted duration for slow tabs](copy-duration.md)
- [Repair storms](repair-storms.md)
- [Repair under six times the churn](repair-overload.md)
- [Where the uplinks go in a mass closure](repair-backlog.md)
- [Concurrent copies per tab](copy-slots.md)
- [Sharing a reconstruction among tabs](distributed-reconstruction.md)
- [Damaged replicas](damaged-replicas.md)
- [Repair after a mass closure](mass-closure.md)
- [Archives as a storage tier](archive-tier.md)
- [Measuring a tab's uplink](uplink-measurement.md)
- [Pacing a tab's uplink](uplink-pacing.md)
- [Yielding to the household](household-yield.md)
- [Real browsers on a home link](home-link.md)
- [The window on relayed copies](relay-window.md)
- [Requiring an archive](required-archive.md)
- [One model of space](space-model.md)
- [No film rests on one store by default](single-store.md)

## The catalog

- [The catalog on disk](catalog-storage.md)
- [Detecting a damaged catalog, and surviving a full disk](catalog-checksums.md)
- [Routers that return with an empty or old disk](router-recovery.md)
- [The catalog on archive nodes](archived-catalog.md)
- [When a revocation returns](revocation-propagation.md)
- [One comparison decides which copy of the catalog survives](catalog-recovery.md)
- [Wall clocks in the catalog's log](log-time.md)
- [Owners' requests that arrive late](late-requests.md)
- [Tabs as witnesses of withdrawals](tabs-as-witnesses.md)
- [What a member may add to the catalog](catalog-allowances.md)

## The storefront

- [Rentals](rentals.md)
- [The storefront with 15,000 titles](storefront-scale.md)
- [Revoking rentals instead of links](rental-revocation.md)
- [Storefront instances on PostgreSQL](storefront-instances.md)
- [Where a viewer's time goes in the storefront](storefront-load.md)
- [Showings, seats and rentals that wait](showings.md)
- [What a record of the storefront under faults showed](storefront-faults.md)
- [Taking work off a viewer's path through the storefront](storefront-round-trips.md)
- [No refund rests on a restored backup](restore-and-refunds.md)
- [Outages without a leader](observed-outages.md)
- [Filters, trailers and invitations to volunteer](discovery.md)
- [Passes, and credit for chapters](passes.md)
- [Co-producers](co-producers.md)
- [An independent test of credit, shares and restores](money-black-box-test.md)
- [Receipts](receipts.md)
- [Audience reports](audience.md)
- [Territories and devices](territories-and-devices.md)
- [Importing a catalog, and the subtitles and 5.1 sound of a file in Studio](importing.md)
- [An independent test of importing, Studio's streams and films from earlier releases](moving-in-test.md)
- [Connecting a TV](televisions.md)
- [Embedding the player](embedding.md)
- [Free subtitles](free-subtitles.md)
- [Refunds only on evidence](refund-evidence.md)
- [A restore replays](restore-replay.md)
- [Only one database acts](one-acting-database.md)
- [Migrating PostgreSQL in place](postgres-migrations.md)
- [One check for every sale](sale-admission.md)
- [Deadlines for PostgreSQL](postgres-deadlines.md)
- [A queue for each address](storefront-fairness.md)
- [A cookie that no other host can set](viewer-cookie.md)
- [Links in receipts](receipt-links.md)

## Runners, tests and code

- [The simulator's engine](simulator-engine.md)
- [The simulator's network model](simulator-network-model.md)
- [The simulator's speed](simulator-speed.md)
- [Running scenarios on real processes](bench-processes.md)
- [Calibrating the harness against the kernel and Chromium](calibration.md)
- [Randomized fault simulations](fault-sweep.md)
- [Coverage-guided fuzzing](fuzzing.md)
- [Testing the packages, and a first checkout](packaging.md)
- [Running the player's code in the runners](player-in-the-runners.md)
- [Routers' CPU time in the simulator](router-cpu-model.md)
- [The CPU time of `bench`](bench-cpu.md)
- [The router's crates](router-crates.md)

## Measurements

- [The baseline](baseline.md)
- [The baseline on the Internet's network](internet-baseline.md)
- [Figures of wire version 1](first-release-figures.md)
- [Four scenarios before and after the fixes](scenarios-after-fixes.md)
- [The population on real machines](real-machines.md)
- [Where the time goes in the simulated premiere](where-the-time-goes.md)
- [Where the time goes on real machines](where-the-time-goes-on-real-machines.md)
- [The main job on 140 machines, from 0.4.0 to 0.5.0](full-size-runs.md)
- [`internet.toml` on real processes, from 0.4.0 to 0.5.0](internet-runs.md)
- [305 Chromiums on real machines](browsers-on-real-machines.md)
- [Figures before the speed work](baseline-premiere.md)
- [The baseline of seeks and repair](baseline-seek-and-repair.md)
- [`internet.toml` on real processes, after the speed work](internet-after-speed-work.md)
- [The full premiere, after the speed work](premiere-after-speed-work.md)
- [Simulations with the full catalog](full-catalog.md)
