//! Sends the viewer of a hot pack to its lanes, and starts the fills that a seek will wait for.

use std::time::Duration;

use blindcast_format::{BLOCK_LENGTH, BlockRange, PackRef, PeerId, Revision};
use blindcast_protocol::{
    ConnectionId, Priority, Timestamp,
    locate::{LANE_COUNT, Locate, LocateMessage, Located, ReadMode, SceneCopy, list_block_ranges},
    signal::Source,
    transfer::{MAX_READ_BLOCK_COUNT, Read, ReadOrigin, TransferMessage, UNREPORTED_PREFETCH},
};
use blindcast_transfer::{Affinity, Forecast, UNIT_BLOCK_COUNT};

use crate::{
    Delivery,
    budget::Uplink,
    context::Context,
    lane::{LaneRequest, MAX_CHILD_COUNT},
    peer_forecast::MAX_PEER_DURATION,
};

/// Lanes may take this fraction of a segment's duration for its playback. The forecast of a fill omits the seeks that
/// will overtake it (journal/bugs/announced-playback-stalls-on-router-uplink.md).
const PLAYBACK_DEADLINE_DIVISOR: u32 = 2;

impl Delivery {
    /// Fills `located.lanes` if a pack is hot. The holders serve it instead if the lanes would be late.
    pub(crate) fn assign_lanes(
        &mut self,
        context: &mut Context,
        (connection, viewer): (ConnectionId, PeerId),
        locate: &Locate,
        revision: &Revision,
        spans: &[(PackRef, BlockRange)],
        located: &mut Located,
    ) {
        let Some(hot_index) = located.packs.iter().position(|pack| pack.is_hot) else { return };
        let (pack, blocks) = spans[hot_index];
        let mut lane_units: [Vec<BlockRange>; LANE_COUNT] = Default::default();
        let is_reading = locate.mode != ReadMode::Prepare;
        let capability = located.capability.clone();
        let units: Vec<_> = (list_block_ranges(&located.chunks).into_iter())
            .filter(|(other, _)| is_reading && *other == pack)
            .flat_map(|(_, blocks)| blocks.split_aligned(UNIT_BLOCK_COUNT))
            .collect();
        for &unit in &units {
            lane_units[Affinity::get_residue(unit, LANE_COUNT as u32) as usize].push(unit);
        }
        let count_lane_bytes = |units: &Vec<BlockRange>| {
            units.iter().map(|unit| u64::from(unit.len() * BLOCK_LENGTH)).sum()
        };
        let (holders, nat) =
            (&located.packs[hot_index].holders, context.network.get_nat(connection));
        let reachable = Vec::from_iter(
            holders.iter().copied().filter(|holder| locate.can_connect(nat, holder)),
        );
        let holder_bytes_per_s = reachable.iter().map(Source::get_payload_bytes_per_s).sum::<u64>()
            as f64
            / context.network.routers.list_live_routers().count().max(1) as f64;
        let is_in_demand = self.demand.is_hot(context.now, pack.serial);
        let request = LaneRequest {
            title_id: revision.get_header().get_title_id(),
            root: locate.root,
            connection,
            viewer,
            is_sharing: self.lanes.is_sharer(viewer),
            access: &self.access,
            nat,
            current_lanes: &locate.lanes,
            failed_peers: &locate.failed_peers,
            holders,
            reachable_holders: &reachable,
            holder_bytes_per_s,
            deadline: match locate.mode {
                ReadMode::Seek => MAX_PEER_DURATION,
                _ => {
                    Duration::from_millis(located.chunks[0].leaf.duration_ms.into())
                        / PLAYBACK_DEADLINE_DIVISOR
                }
            },
            pack,
            units: &units,
            lane_bytes: lane_units.each_ref().map(count_lane_bytes),
            segment_count: 1 + (located.later_chunks.len() / located.chunks.len()) as u32,
            is_seek: locate.mode == ReadMode::Seek,
            is_in_demand,
            is_reading,
            playback_bytes_per_s: estimate_bytes_per_s(revision),
        };
        let fill_backlog = self.lanes.get_fill_backlog(context.now);
        let Some(new_caches) = self.lanes.assign(context, &request) else {
            located.later_chunks.clear();
            located.packs.truncate(spans.len());
            // An audience that prepares must not connect to the holders.
            return located.packs.iter_mut().for_each(|pack| pack.is_hot &= !is_reading);
        };
        located.lanes = new_caches.to_vec();
        if !request.is_seek {
            return;
        }
        located.seek_deadline += fill_backlog;
        if has_connected_lanes(locate, located) {
            // Handshakes are half of a seek's time.
            located.seek_deadline /= 2;
        }
        let mut caches: Vec<_> = new_caches
            .iter()
            .enumerate()
            .filter_map(|(lane, cache)| Some((lane, (*cache)?)))
            .collect();
        // The caches of a waiting audience have their viewers already, so they all need its scene.
        let mut direct_count = 0;
        if is_in_demand
            && let Some(all) = self.lanes.start_scene(context.now, locate.root, pack.serial, blocks)
        {
            caches = all;
            let roots = self.lanes.list_roots(locate.root);
            direct_count =
                count_direct_fills(context.now, self.relay.budget.seek_uplink, &request, &roots);
        }
        caches.retain(|(lane, cache)| {
            !lane_units[*lane].is_empty()
                && self.lanes.try_prefetch(context.now, cache.get_id(), (pack.serial, blocks))
        });
        if !caches.is_empty() {
            self.relay.prefetch(context, create_prefetch(pack, &units));
        }
        let lanes = caches.chunk_by(|left, right| left.0 == right.0);
        for (index, &(lane, cache)) in lanes.flat_map(|caches| caches.iter().enumerate()) {
            let capability = Some(capability.clone());
            let read = Read { capability, ..create_prefetch(pack, &lane_units[lane]) };
            if (1..direct_count).contains(&index) {
                send_copy(context, cache.get_id(), SceneCopy { read, lanes: [None; LANE_COUNT] });
            } else {
                send_prefetch(context, cache.get_id(), read);
            }
        }
        located.complete_lanes =
            self.crowds.prepare_caches(context, &mut self.lanes, &request, blocks, located);
    }
}

/// Returns how many caches of each lane get the scene of `request` from the router and not from their parents.
///
/// That saves them a level of the tree, which takes as long as the slowest of `lane_roots` needs for its children. It
/// delays the other caches and all seeks, so the backlog of `uplink` may reach only half of that time
/// (journal/slowest-lane.md).
fn count_direct_fills(
    now: Timestamp,
    uplink: Uplink,
    request: &LaneRequest,
    lane_roots: &[Option<Source>],
) -> usize {
    let level_durations_s =
        lane_roots.iter().zip(request.lane_bytes).filter_map(|(root, byte_count)| {
            let root = root.filter(|_| byte_count > 0)?;
            let bytes_per_s = root.get_payload_bytes_per_s() as f64 / MAX_CHILD_COUNT as f64;
            let forecast = Forecast::for_new_connections(
                root.get_rtt(),
                2 * root.get_rtt(),
                (1, true),
                bytes_per_s,
            );
            Some(forecast.predict_arrival_s(byte_count as f64))
        });
    let spare_s =
        level_durations_s.fold(0.0, f64::max) / 2.0 - uplink.get_backlog(now).as_secs_f64();
    (spare_s / uplink.get_send_duration(request.lane_bytes.iter().sum()).as_secs_f64()) as usize
}

/// Returns whether the viewer of a hot pack has channels to most of its lanes already.
pub(crate) fn has_connected_lanes(locate: &Locate, located: &Located) -> bool {
    3 * located.lanes.iter().flatten().count() < locate.lanes.iter().flatten().count()
}

/// Returns the mean rate of all tracks together, which bounds what one viewer plays.
pub(crate) fn estimate_bytes_per_s(revision: &Revision) -> u64 {
    let (track, _) = revision.get_header().get_position(0);
    let end_ms = (revision.manifest.get_track_segments(track).last())
        .map_or(0, |segment| u64::from(segment.start_ms) + u64::from(segment.duration_ms));
    let byte_count: u64 = revision.packs.iter().map(|pack| u64::from(pack.length)).sum();
    (byte_count * 1000).checked_div(end_ms).unwrap_or(0)
}

/// Has a cache fill its lane before the viewer's handshake ends.
pub(crate) fn send_prefetch(context: &mut Context, cache: PeerId, read: Read) {
    let Some(connection) = context.network.get_peer_connection(cache) else { return };
    context.network.send_control(connection, TransferMessage::Prefetch(Box::new(read)));
}

/// Has a cache fetch blocks from other sources than its parent.
pub(crate) fn send_copy(context: &mut Context, cache: PeerId, copy: SceneCopy) {
    let Some(connection) = context.network.get_peer_connection(cache) else { return };
    context.network.send_control(connection, LocateMessage::CopyScene(Box::new(copy)));
}

pub(crate) fn create_prefetch(pack: PackRef, units: &[BlockRange]) -> Read {
    let slices =
        units.iter().copied().take((MAX_READ_BLOCK_COUNT / UNIT_BLOCK_COUNT) as usize).collect();
    Read {
        request: UNREPORTED_PREFETCH,
        pack,
        slices,
        priority: Priority::Seek,
        deadline: Some(Duration::ZERO),
        origin: ReadOrigin::Upstream,
        capability: None,
    }
}
