//! Answers a reader's request with proofs and sources, and forwards its offers to those sources.

use std::time::Duration;

use blindcast_format::{BLOCK_LENGTH, BlockRange, LocatedChunk, PackRef, PeerId, SegmentIndex};
use blindcast_protocol::{
    ConnectionId, PeerAddress,
    capability::ReadGrant,
    locate::{
        ChunkPosition, Demand, Denial, Locate, LocateMessage, Located, MAX_LOCATE_CHUNK_COUNT,
        MAX_LOCATE_PEER_COUNT, PackSources, ReadMode, get_chunk_blocks, list_block_ranges,
    },
    nat::NatProfile,
    signal::{SignalBody, SignalMessage, Source},
};
use blindcast_router_membership::Sender;
use blindcast_transfer::{Forecast, MAX_SOURCE_CHANNEL_COUNT};

use crate::{
    Delivery,
    budget::MAX_PUSH_BACKLOG,
    channel_pushes::{create_first_read, plan_channel_pushes},
    chunk_trees::list_tree_requests,
    context::Context,
    holder_paths::is_mesh_cheap,
    push::{PUSH_DEADLINE, allocate_push_request},
};

/// A new channel delivers this much in three round trips, so a further one would gain little.
const MIN_CHANNEL_BYTES: u64 = 48 * 1024;

/// Share of a segment's duration that slow start may take between its holder and the router. The
/// viewer's own round trip and Chromium's slower growth about triple it.
const MAX_SLOW_START_SHARE: f64 = 0.25;

/// Segments in the reply to a large audience's playback (journal/locating-ahead.md).
const MAX_SEGMENT_COUNT: usize = 8;

impl Delivery {
    pub(crate) fn handle_locate(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        peer: PeerId,
        mut locate: Locate,
    ) {
        locate.elapsed = locate.elapsed.saturating_add(self.input_delay);
        locate.other_router.take_if(|router| context.network.routers.is_router_late(*router));
        if locate.mode == ReadMode::Seek {
            self.spillover.record_seek(self.input_delay);
        }
        self.request_waits.record_wait(context.now, self.input_delay.saturating_sub(locate.slack));
        self.relay.budget.record_request(context.now);
        self.statistics.locate_count += 1;
        let mut located = match self.locate_chunks(context, connection, peer, &locate) {
            Ok(located) => located,
            Err(denial) => {
                self.statistics.denied_count += 1;
                return context.network.send_control(
                    connection,
                    LocateMessage::LocateRefused { request: locate.request, denial },
                );
            }
        };
        self.offer_range_servers(context, connection, &locate, &mut located);
        let (orders, tree_requests) =
            if locate.mode == ReadMode::Seek && locate.urgent_percent.is_some() {
                (
                    self.plan_pushes(context, (connection, peer), &locate, &mut located),
                    list_tree_requests(&located),
                )
            } else {
                Default::default()
            };
        located.pushes = orders.iter().map(|order| order.push.clone()).collect();
        let targets = choose_offer_targets(
            &locate,
            &located,
            context.network.get_nat(connection),
            is_mesh_cheap(context),
        );
        if !located.pushes.is_empty() {
            context.network.pad_reply(connection);
        }
        located.forwarded_offers =
            locate.offers.iter().map(|offer| offer.id).zip(targets.iter().copied()).collect();
        located.channel_pushes =
            plan_channel_pushes(&locate, &located, allocate_push_request(context));
        let first_reads =
            Vec::from_iter(locate.offers.iter().map(|offer| create_first_read(&located, offer.id)));
        context.network.send_control(connection, LocateMessage::Located(Box::new(located)));
        self.chunk_trees.send_trees(context, &mut self.relay.proxy, connection, &tree_requests);
        for order in orders {
            self.dispatch_push(context, order);
        }
        let from =
            PeerAddress { id: peer, gateway: context.network.get_router_id(), standby: None };
        for ((offer, to), first_read) in locate.offers.into_iter().zip(targets).zip(first_reads) {
            let signal = SignalMessage {
                from,
                to,
                offer: offer.id,
                body: match first_read {
                    Some(read) => SignalBody::OfferWithRead(offer.description, read),
                    None => SignalBody::Offer(offer.description),
                },
            };
            self.forward_signal(context, connection, Sender::Peer(peer), signal);
        }
    }

    fn locate_chunks(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        peer: PeerId,
        locate: &Locate,
    ) -> Result<Located, Denial> {
        check_limits(locate)?;
        let title = self.access.authorize(context, connection, locate.root)?;
        let revision = context.catalog.get_revision(locate.root).ok_or(Denial::Unavailable)?;
        let mut locate_chunk = |(track, segment)| {
            let is_allowed = title.ticket.allows(track, segment);
            let chunk = is_allowed.then(|| self.proofs.locate_chunk(&revision, (track, segment)));
            chunk.flatten().ok_or(Denial::NotGranted { track, segment })
        };
        let chunks = locate.chunks.iter().copied().map(&mut locate_chunk);
        let chunks = chunks.collect::<Result<Vec<_>, _>>()?;
        // Every viewer of an overloaded router runs out of buffer, and then requests its segments as seeks.
        let is_rebuffering = locate.mode == ReadMode::Seek
            && title.playhead.is_next(&chunks)
            && self.relay.budget.uplink.get_backlog(context.now) > MAX_PUSH_BACKLOG;
        let mode = if is_rebuffering { ReadMode::Playback } else { locate.mode };
        let (priority, buffer) = title.playhead.record_request(context.now, mode, &chunks);
        // A longer reply spares an overloaded core thread the next requests, but not if replies fill the uplink.
        let is_seek_located_ahead = locate.mode == ReadMode::Seek
            && self.request_waits.is_overloaded(context.now)
            && !self.relay.budget.is_control_heavy(context.now);
        let is_located_ahead = (locate.mode == ReadMode::Playback || is_seek_located_ahead)
            && chunks
                .iter()
                .all(|chunk| self.demand.has_large_audience(context.now, chunk.pack.serial));
        let mut later_chunks = match is_located_ahead {
            true => list_later_chunks(locate, |position| locate_chunk(position).ok()),
            false => Vec::new(),
        };
        revision.get_header().omit_proofs(&chunks, &mut later_chunks);
        if let Some(last_segment) = later_chunks.rchunks(chunks.len()).next() {
            title.playhead.record_later_segment(last_segment);
        }
        if locate.mode != ReadMode::Download {
            title.record_viewing(context.now);
        }
        let is_warming = locate.mode == ReadMode::Prepare && context.now < title.warm_until;
        let previous_pack = title.last_pack.replace(chunks[0].pack.serial);

        // The viewers of a hot scene play on into the next pack, so it is hot from its first request.
        let is_following = locate.mode == ReadMode::Playback
            && previous_pack.is_some_and(|serial| {
                serial != chunks[0].pack.serial && self.demand.is_popular(context.now, serial)
            });
        let is_announced =
            self.announcements.contains(locate.root) && locate.mode != ReadMode::Download;
        let spans = list_spans(&chunks);
        let mut packs = Vec::new();
        for ((pack, blocks), segment_count) in count_segments_by_pack(&chunks, &later_chunks) {
            let mut holders =
                context.network.routers.add_distances(context.directory.get_sources(pack.serial));
            if matches!(locate.mode, ReadMode::Seek | ReadMode::Playback) {
                let byte_count = blocks.to_byte_range(pack.length).len() as u64;
                context.directory.record_demand(pack.serial, u64::from(segment_count) * byte_count);
                let is_seek = locate.mode == ReadMode::Seek;
                let demand = Demand {
                    serial: pack.serial,
                    viewer: peer,
                    blocks,
                    is_seek,
                    is_hot: is_following || packs.len() >= spans.len(),
                    request_count: segment_count,
                };
                if let Some(demand) = self.demand.record_local(context.now, demand, &holders) {
                    context.broadcast(&LocateMessage::Demand(demand));
                }
            }
            let is_hot = is_announced
                || is_warming
                || (locate.mode != ReadMode::Download
                    && self.demand.is_hot(context.now, pack.serial));
            if locate.mode == ReadMode::Seek && !is_hot {
                let (archives, byte_count) = (&mut self.relay.archives, count_bytes(&chunks));
                if let Some(archive) =
                    archives.add_archive(context, pack.serial, &mut holders, byte_count)
                {
                    archives.record_seek(context, &archive, byte_count);
                }
            }
            packs.push(PackSources { serial: pack.serial, holders, is_hot });
        }
        let seek_deadline = self.relay.budget.get_hedge_deadline(context.now);
        if locate.mode != ReadMode::Prepare {
            self.relay.budget.record_demand(count_bytes(&chunks) + count_bytes(&later_chunks));
        }
        let ranges = list_block_ranges(chunks.iter().chain(&later_chunks)).into_iter();
        let grant = ReadGrant {
            peer,
            ranges: ranges.map(|(pack, blocks)| (pack.serial, blocks)).collect(),
            priority,
            is_forwardable: packs.iter().any(|pack| pack.is_hot),
        };
        let mut located = Located {
            request: locate.request,
            chunks,
            later_chunks,
            packs,
            capability: context.network.issuer.issue_capability(context.now, grant),
            lanes: Vec::new(),
            complete_lanes: Default::default(),
            forwarded_offers: Vec::new(),
            pushes: Vec::new(),
            channel_pushes: Vec::new(),
            range_offers: Vec::new(),
            seek_deadline: seek_deadline.max(buffer / 2),
            load: self.get_load(context.now),
        };
        if !locate.lanes.is_empty() {
            self.assign_lanes(context, (connection, peer), locate, &revision, &spans, &mut located);
        }
        if locate.mode == ReadMode::Seek {
            self.statistics.seek_count += 1;
            self.statistics.hot_seek_count +=
                u64::from(located.packs.iter().any(|pack| pack.is_hot));
        }
        Ok(located)
    }
}

/// Returns `Located::later_chunks`.
fn list_later_chunks(
    locate: &Locate,
    mut locate_chunk: impl FnMut(ChunkPosition) -> Option<LocatedChunk>,
) -> Vec<LocatedChunk> {
    let locate_segment = |offset: usize| {
        let later_chunks = locate.chunks.iter().map(|&(track, segment)| {
            locate_chunk((track, SegmentIndex(segment.0.checked_add(offset as u32)?)))
        });
        later_chunks.collect::<Option<Vec<_>>>()
    };
    let segment_count = MAX_SEGMENT_COUNT.min(MAX_LOCATE_CHUNK_COUNT / locate.chunks.len());
    (1..segment_count).map_while(locate_segment).flatten().collect()
}

/// Returns the addressee of each offer: every new source once, and for a seek or a prepared one,
/// further channels to the holders whose uplinks are furthest from full.
fn choose_offer_targets(
    locate: &Locate,
    located: &Located,
    nat: NatProfile,
    is_router_fast: bool,
) -> Vec<PeerAddress> {
    let is_useful = |source: &&Source| {
        locate.can_connect(nat, source) && !locate.connected_peers.contains(&source.get_id())
    };
    let mut targets: Vec<PeerAddress> =
        located.lanes.iter().flatten().filter(is_useful).map(|source| source.address).collect();
    let cold_packs = located.packs.iter().filter(|pack| !pack.is_hot);
    let mut holders: Vec<(&Source, u64)> = Vec::new();
    for source in cold_packs.flat_map(|pack| &pack.holders).filter(is_useful) {
        if !targets.contains(&source.address) {
            targets.push(source.address);
            holders.push((source, 1));
        }
    }
    let pushed_bytes: u32 = located
        .pushes
        .iter()
        .flat_map(|push| &push.units)
        .map(|unit| unit.len() * BLOCK_LENGTH)
        .sum();
    let segment_bytes = count_bytes(&located.chunks);
    // One channel per holder may deliver the next segment late, over a long or lossy path. Only a fast
    // router can then relay it.
    let duration = Duration::from_millis(located.chunks[0].leaf.duration_ms.into());
    let is_distant = holders.iter().all(|(source, _)| {
        let forecast =
            Forecast::for_new_connections(Duration::ZERO, source.get_rtt(), (1, false), f64::MAX);
        forecast.predict_arrival_s(segment_bytes as f64)
            > MAX_SLOW_START_SHARE * duration.as_secs_f64()
    });
    let byte_count = if is_distant || !is_router_fast {
        segment_bytes
    } else {
        segment_bytes.saturating_sub(pushed_bytes.into())
    };
    let is_seek = matches!(locate.mode, ReadMode::Seek | ReadMode::Prepare);
    let channel_count = if is_seek {
        // The first flights of more channels than the downlink carries in time would overflow its queue. An
        // unmeasured one may be slow.
        let link_bytes = match locate.downlink_bytes_per_s {
            Some(_) if !locate.is_downlink_slow => f64::MAX,
            rate => f64::from(rate.unwrap_or(0)) * PUSH_DEADLINE.as_secs_f64(),
        };
        locate.offers.len().min((byte_count.min(link_bytes as u64) / MIN_CHANNEL_BYTES) as usize)
    } else {
        0
    };
    while targets.len() < channel_count {
        let available =
            holders.iter_mut().filter(|(_, count)| *count < MAX_SOURCE_CHANNEL_COUNT as u64);
        let Some((source, count)) =
            available.max_by_key(|(source, count)| source.get_payload_bytes_per_s() / *count)
        else {
            break;
        };
        *count += 1;
        targets.push(source.address);
    }
    targets
}

fn count_bytes(chunks: &[LocatedChunk]) -> u64 {
    chunks.iter().map(|chunk| u64::from(chunk.leaf.length)).sum()
}

fn check_limits(locate: &Locate) -> Result<(), Denial> {
    let chunk_count = locate.chunks.len();
    if !(1..=MAX_LOCATE_CHUNK_COUNT).contains(&chunk_count) {
        return Err(Denial::LimitExceeded(format!(
            "{chunk_count} chunks, expected 1 to {MAX_LOCATE_CHUNK_COUNT}"
        )));
    }
    let peer_count = locate.connected_peers.len().max(locate.failed_peers.len());
    match locate.offers.len().max(peer_count).max(locate.lanes.len()) {
        count if count > MAX_LOCATE_PEER_COUNT => Err(Denial::LimitExceeded(format!(
            "{count} peers, expected at most {MAX_LOCATE_PEER_COUNT}"
        ))),
        _ => Ok(()),
    }
}

/// Returns each pack with its span in the first segment that needs it, and the number of segments that do.
fn count_segments_by_pack(
    chunks: &[LocatedChunk],
    later_chunks: &[LocatedChunk],
) -> Vec<((PackRef, BlockRange), u32)> {
    let mut counts: Vec<((PackRef, BlockRange), u32)> = Vec::new();
    for span in [chunks].into_iter().chain(later_chunks.chunks(chunks.len())).flat_map(list_spans) {
        match counts.iter_mut().find(|((pack, _), _)| *pack == span.0) {
            Some((_, count)) => *count += 1,
            None => counts.push((span, 1)),
        }
    }
    counts
}

/// Returns each pack of `chunks` with the blocks from its first requested chunk to its last.
pub(crate) fn list_spans(chunks: &[LocatedChunk]) -> Vec<(PackRef, BlockRange)> {
    let mut spans: Vec<(PackRef, BlockRange)> = Vec::new();
    for chunk in chunks {
        let blocks = get_chunk_blocks(chunk);
        match spans.iter_mut().find(|(pack, _)| *pack == chunk.pack) {
            Some((_, span)) => {
                *span = BlockRange {
                    start: span.start.min(blocks.start),
                    end: span.end.max(blocks.end),
                }
            }
            None => spans.push((chunk.pack, blocks)),
        }
    }
    spans
}
