//! Sends the start of a seek, or all of it, behind the reply to its request.
//!
//! A new data channel needs about nine round trips for a segment, while the viewer and the holders
//! already have sessions. A push divides its units between the viewer's two routers, and `push_cost`
//! decides its length.

use std::time::Duration;

use blindcast_format::{BLOCK_LENGTH, BlockRange, PeerId};
use blindcast_protocol::{
    ConnectionId, RequestId, RouterId, Timestamp,
    locate::{Locate, LocateMessage, Located, PackSources, Push, PushOrder, list_block_ranges},
    nat::NatProfile,
    signal::Source,
    transfer::{MAX_READ_BLOCK_COUNT, MAX_READ_DEADLINE, Read, ReadOrigin, TransferMessage},
};
use blindcast_transfer::{Forecast, SendOrder, UNIT_BLOCK_COUNT, list_seek_units};

use crate::{
    Delivery,
    budget::{PAYLOAD_SHARE, STALL_BACKLOG, Uplink},
    context::Context,
    holder_paths::REMOTE_PATH_DIVISOR,
    hot::{estimate_bytes_per_s, has_connected_lanes},
    peer_forecast::{ViewerPath, forecast_holders, forecast_lanes},
    push_cost::{Prefix, SeekCost},
    range_servers::forecast_server,
};

/// Time from a seek's request at which the start of its push is due.
pub(crate) const START_DEADLINE: Duration = Duration::from_millis(150);

/// The same for the remainder.
pub(crate) const PUSH_DEADLINE: Duration = Duration::from_millis(400);

/// Added to that if data channels could take over, less the time that the viewer has waited.
const PUSH_SLACK: Duration = Duration::from_millis(300);

/// The least share of a seek that its first frame needs: the audio and a key frame.
const FIRST_FRAME_SHARE: f64 = 0.2;

/// Initial windows that a push starts with, because several holders send on a warmed-up session.
const WARM_WINDOW_COUNT: usize = 3;

/// Share of the bytes of all of a title's tracks up to which a seek is in a small rendition.
const MAX_SMALL_SHARE: f64 = 0.2;

/// A seek of at most this many bytes is all start.
const MIN_START_BYTES: f64 = 288.0 * 1024.0;

/// Downlink rate from which two routers share a push. One session fills a slower link within three
/// round trips, so a second would only add packet loss.
const MIN_SPLIT_BYTES_PER_S: f64 = 1e6;

/// One of the viewer's routers, and its part of a push.
#[derive(Clone, Copy, Debug)]
struct PushSender {
    router: RouterId,
    /// Has the reads to which the push yields.
    uplink: Uplink,
    /// Also has the playback that is due, which the push delays.
    total_backlog: Duration,
    /// Of its blocks on an idle uplink, from the reply.
    forecast: Forecast,
    assigned_bytes: f64,
}

impl PushSender {
    /// `holders` are empty if the router has the blocks in memory.
    fn new(
        context: &Context,
        (router, [total, uplink]): (RouterId, [Uplink; 2]),
        viewer: ViewerPath,
        holders: &[Source],
    ) -> Self {
        let local = (holders.iter())
            .filter(|holder| !holder.is_fallback && holder.address.uses_router(router));
        let supply = local.map(Source::get_payload_bytes_per_s).sum::<u64>()
            + uplink.bytes_per_s.div_ceil(if holders.is_empty() { 1 } else { REMOTE_PATH_DIVISOR });
        let fill_delay = holders.iter().map(Source::get_rtt).min().unwrap_or_default();
        let distance = context.network.routers.get_router_rtt(router);
        // The slower of the sessions of the holders and of the viewer sets the pace.
        let rtt = fill_delay.max(viewer.rtt + distance);
        let bytes_per_s = (PAYLOAD_SHARE * uplink.bytes_per_s as f64).min(supply as f64);
        let forecast = Forecast::for_new_connections(
            distance + fill_delay,
            rtt,
            (WARM_WINDOW_COUNT, false),
            bytes_per_s,
        );
        Self {
            router,
            uplink,
            total_backlog: total.get_backlog(context.now),
            forecast,
            assigned_bytes: 0.0,
        }
    }

    /// Returns when `added_bytes` after the assigned ones would reach the viewer, after the reply.
    fn predict_arrival_s(&self, now: Timestamp, added_bytes: f64) -> f64 {
        self.uplink.get_backlog(now).as_secs_f64()
            + self.forecast.predict_arrival_s(self.assigned_bytes + added_bytes)
    }
}

fn count_unit_bytes(unit: &BlockRange) -> f64 {
    f64::from(unit.len() * BLOCK_LENGTH)
}

/// Returns `None` if the viewer depends on the routers for the pack of `sources`.
fn forecast_peers(
    viewer: ViewerPath,
    nat: NatProfile,
    locate: &Locate,
    located: &Located,
    sources: &PackSources,
) -> Option<Forecast> {
    if sources.is_hot {
        return forecast_lanes(viewer, &Vec::from_iter(located.lanes.iter().flatten().copied()));
    }
    let holders = sources.holders.iter().filter(|holder| locate.can_connect(nat, holder));
    forecast_holders(viewer, &Vec::from_iter(holders.copied()))
}

impl Delivery {
    /// Returns the pushes to start once `located` has been sent with them.
    pub(crate) fn plan_pushes(
        &mut self,
        context: &mut Context,
        (connection, viewer): (ConnectionId, PeerId),
        locate: &Locate,
        located: &mut Located,
    ) -> Vec<PushOrder> {
        let mut ranges = list_block_ranges(&located.chunks);
        ranges.sort_by_key(|(_, blocks)| blocks.len());
        let find_sources = |serial| located.packs.iter().find(|sources| sources.serial == serial);
        // The longest range decides. Open lanes are as fast as routers, whose uplinks the fills need.
        let Some(sources) = ranges
            .last()
            .and_then(|(pack, _)| find_sources(pack.serial))
            .filter(|sources| !(sources.is_hot && has_connected_lanes(locate, located)))
        else {
            return Vec::new();
        };
        let unit_lists: Vec<_> = ranges
            .iter()
            .map(|&(pack, blocks)| {
                // A holder's idle session needs two or three round trips for a whole unit.
                let unit_length = if sources.is_hot { UNIT_BLOCK_COUNT } else { 1 };
                let units = list_seek_units(&located.chunks, locate.layout, pack, blocks);
                (pack, Vec::from_iter(units.iter().flat_map(|unit| unit.split(unit_length))))
            })
            .collect();
        let lengths =
            Vec::from_iter(unit_lists.iter().flat_map(|(_, units)| units).map(count_unit_bytes));
        let total_bytes: f64 = lengths.iter().sum();
        self.relay.budget.record_seek(total_bytes);
        let path = ViewerPath {
            rtt: context.network.get_session_rtt(connection),
            has_offers: !locate.offers.is_empty(),
            downlink_bytes_per_s: locate
                .downlink_bytes_per_s
                .filter(|_| locate.is_downlink_slow)
                .map_or(f64::MAX, |rate| rate.max(1).into()),
        };
        let is_cached =
            unit_lists.iter().all(|(pack, units)| self.relay.proxy.has_cached(*pack, units));
        let senders = self.list_senders(context, locate, path, sources, is_cached, total_bytes);
        let is_in_crowd = self.crowds.has_crowd(located);
        let (routers, mut prefixes) =
            self.assign_units(context.now, locate, path, &senders, &lengths, is_in_crowd);

        let share = (f64::from(locate.urgent_percent.unwrap_or(0)) / 100.0).max(FIRST_FRAME_SHARE);
        let start_bytes =
            if total_bytes <= MIN_START_BYTES { total_bytes } else { share * total_bytes };
        let start_count =
            prefixes.partition_point(|prefix| prefix.byte_count < start_bytes).min(routers.len());
        let duration_ms = located.chunks.iter().map(|chunk| chunk.leaf.duration_ms).max();
        let media_duration = Duration::from_millis(duration_ms.unwrap_or(0).into());
        let nat = context.network.get_nat(connection);
        // Another router's uplink is as scarce as this one's.
        let server = (located.range_offers.iter().find(|offer| offer.is_edge))
            .map(|offer| forecast_server(offer, path.rtt, path.downlink_bytes_per_s));
        let alternatives =
            forecast_peers(path, nat, locate, located, sources).into_iter().chain(server);
        let peers = alternatives.min_by(|left, right| {
            left.predict_arrival_s(total_bytes).total_cmp(&right.predict_arrival_s(total_bytes))
        });
        let mut pushed_count = routers.len();
        // A small rendition costs a fraction of what its viewer reads next, so it is declined only once a crowd's
        // seeks exceed the uplink even at that size.
        let title_bytes_per_s = context
            .catalog
            .get_revision(locate.root)
            .map_or(0, |revision| estimate_bytes_per_s(&revision));
        let is_small = total_bytes
            <= MAX_SMALL_SHARE * title_bytes_per_s as f64 * media_duration.as_secs_f64();
        let is_stalling = self.relay.budget.uplink.get_backlog(context.now) > STALL_BACKLOG;
        let is_declinable = !is_small || (is_in_crowd && is_stalling);
        if let Some(peers) = peers.filter(|_| is_declinable) {
            let factor = self.crowds.rank_seek(located, peers.predict_arrival_s(total_bytes));
            prefixes.iter_mut().for_each(|prefix| prefix.price *= factor);
            let (elapsed, start) = (locate.elapsed.min(MAX_READ_DEADLINE), prefixes[start_count]);
            let cost = SeekCost { peers, elapsed, total_bytes, start, media_duration };
            pushed_count = cost.choose_prefix(&prefixes);
            if pushed_count < lengths.len() {
                // The viewer must not relay what the router has just declined to push.
                let completion_s = cost.predict_completion_s(prefixes[pushed_count]);
                located.seek_deadline =
                    located.seek_deadline.max(Duration::from_secs_f64(completion_s));
            }
        }
        tracing::debug!(
            now = context.now.0,
            ?viewer,
            total_bytes,
            start_count,
            pushed_count,
            ?peers,
            ?senders,
            "planned a push"
        );
        let routers = &routers[..pushed_count];
        // The units that play before the remainder is due.
        let bridge_bytes =
            total_bytes * (PUSH_DEADLINE - START_DEADLINE).div_duration_f64(media_duration);
        let urgent_count = prefixes[1..].partition_point(|prefix| {
            prefix.byte_count <= prefixes[start_count].byte_count + bridge_bytes
        });
        let slack = peers.map_or(Duration::ZERO, |_| PUSH_SLACK.saturating_sub(locate.elapsed));
        let priority = located.capability.get_unverified().grant.priority;
        let mut orders = Vec::new();
        let mut first_index = 0;
        for (pack, units) in unit_lists {
            let is_hot = find_sources(pack.serial).is_some_and(|sources| sources.is_hot);
            for sender in &senders {
                let (indices, units): (Vec<usize>, Vec<BlockRange>) = (first_index..)
                    .zip(units.iter().copied())
                    .filter(|(index, _)| routers.get(*index) == Some(&sender.router))
                    .unzip();
                if units.is_empty() {
                    continue;
                }
                let byte_count = units.iter().map(count_unit_bytes).sum();
                let expected_s = sender.predict_arrival_s(context.now, byte_count);
                let push = Push {
                    router: sender.router,
                    request: allocate_push_request(context),
                    pack,
                    units,
                    origin: if is_hot { ReadOrigin::Upstream } else { ReadOrigin::Holders },
                    expected_duration: Duration::from_secs_f64(expected_s),
                };
                let urgent_count = indices.partition_point(|index| *index < urgent_count) as u32;
                orders.push(PushOrder { viewer, push, priority, urgent_count, slack });
            }
            first_index += units.len();
        }
        orders
    }

    fn list_senders(
        &self,
        context: &Context,
        locate: &Locate,
        viewer: ViewerPath,
        sources: &PackSources,
        is_cached: bool,
        total_bytes: f64,
    ) -> Vec<PushSender> {
        let budget = &self.relay.budget;
        let get_holders = |is_cached| if is_cached { &[][..] } else { &sources.holders };
        // A viewer with lanes has near caches, so its push also yields to the playback that fills them.
        let has_lanes = sources.is_hot && !locate.lanes.is_empty();
        let select_queues =
            |[total, seeks]: [Uplink; 2]| [total, if has_lanes { total } else { seeks }];
        let own =
            (context.network.get_router_id(), select_queues([budget.uplink, budget.seek_uplink]));
        let own = PushSender::new(context, own, viewer, get_holders(is_cached || sources.is_hot));
        // A second sender competes for the holders' uplinks, which delays the first units. It gains if
        // this router's uplink or the viewer's session is slower than they are (journal/push-cost-model.md).
        let egress_s = budget.uplink.get_backlog(context.now).as_secs_f64()
            + total_bytes / budget.uplink.bytes_per_s as f64;
        let holder_rtt = sources.holders.iter().map(Source::get_rtt).min().unwrap_or_default();
        let is_shared =
            egress_s >= viewer.rtt.as_secs_f64() / 2.0 || 2 * viewer.rtt > 3 * holder_rtt;
        let other = (locate.other_router)
            .filter(|_| is_shared && viewer.downlink_bytes_per_s >= MIN_SPLIT_BYTES_PER_S)
            .filter(|router| context.network.routers.get_router_connection(*router).is_some())
            .and_then(|router| Some((router, select_queues(*budget.remote_uplinks.get(&router)?))))
            .map(|other| PushSender::new(context, other, viewer, get_holders(sources.is_hot)));
        [own].into_iter().chain(other).collect()
    }

    /// Gives each unit to the sender that would deliver it first. Returns those routers, and the push
    /// of each length from zero units on.
    fn assign_units(
        &self,
        now: Timestamp,
        locate: &Locate,
        viewer: ViewerPath,
        senders: &[PushSender],
        lengths: &[f64],
        is_in_crowd: bool,
    ) -> (Vec<RouterId>, Vec<Prefix>) {
        let mut senders = senders.to_vec();
        let reply_s = (locate.elapsed.min(MAX_READ_DEADLINE) + viewer.rtt).as_secs_f64();
        let (mut routers, mut prefixes, mut prefix) =
            (Vec::new(), vec![Prefix::default()], Prefix::default());
        for &length in lengths {
            if prefix.byte_count + length > f64::from(MAX_READ_BLOCK_COUNT * BLOCK_LENGTH) {
                break;
            }
            let arrivals =
                senders.iter_mut().map(|sender| (sender.predict_arrival_s(now, length), sender));
            let (arrival_s, sender) = (arrivals.min_by(|left, right| left.0.total_cmp(&right.0)))
                .expect("the planning router is a sender");
            sender.assigned_bytes += length;
            let backlog = sender.uplink.get_backlog(now);
            // Deadlines put a start ahead of about half of the backlog.
            let transfer_s = arrival_s - backlog.as_secs_f64() / 2.0;
            prefix.byte_count += length;
            prefix.arrival_s =
                reply_s + transfer_s.max(prefix.byte_count / viewer.downlink_bytes_per_s);
            let own_duration = sender.uplink.get_send_duration(sender.assigned_bytes as u64);
            let backlogs = [sender.total_backlog, backlog];
            prefix.price +=
                length * self.relay.budget.get_push_price(backlogs, own_duration, is_in_crowd);
            routers.push(sender.router);
            prefixes.push(prefix);
        }
        (routers, prefixes)
    }

    /// Serves `order`, or passes it to the router that it names.
    pub(crate) fn dispatch_push(&mut self, context: &mut Context, order: PushOrder) {
        let router = order.push.router;
        if router == context.network.get_router_id() {
            self.serve_push(context, order);
        } else if let Some(connection) = context.network.routers.get_router_connection(router)
            && let Some(uplinks) = self.relay.budget.remote_uplinks.get_mut(&router)
        {
            let block_count: u32 = order.push.units.iter().map(|unit| unit.len()).sum();
            for uplink in uplinks {
                uplink.reserve_bytes(context.now, block_count * BLOCK_LENGTH);
            }
            context.network.send_control(connection, LocateMessage::PushOrder(Box::new(order)));
        }
    }

    pub(crate) fn serve_push(&mut self, context: &mut Context, order: PushOrder) {
        let Some(connection) = context.network.get_peer_connection(order.viewer) else { return };
        let Push { request, pack, units: slices, origin, .. } = order.push;
        let urgent_count = order.urgent_count as usize;
        let remainder_delay = if urgent_count < slices.len() {
            PUSH_DEADLINE.saturating_sub(START_DEADLINE)
        } else {
            Duration::ZERO
        };
        let (priority, deadline) = (order.priority, Some(START_DEADLINE + remainder_delay));
        let mut read = Read { request, pack, slices, priority, deadline, origin, capability: None };
        match self.admit_session_read(context, connection, &mut read) {
            Ok(()) => {
                self.reserve_egress(context, &read);
                let deadline = (read.deadline)
                    .map(|deadline| context.now + deadline.saturating_sub(remainder_delay));
                let remainder_delay = remainder_delay + order.slack;
                self.relay.push_blocks(
                    context,
                    connection,
                    read,
                    SendOrder { deadline, urgent_count, remainder_delay },
                );
            }
            Err(reason) => context
                .network
                .send_control(connection, TransferMessage::Refuse { request, reason }),
        }
    }
}

/// Both of a viewer's routers may order pushes on one session, so the ID includes the router's.
pub(crate) fn allocate_push_request(context: &mut Context) -> RequestId {
    let router = u64::from(context.network.get_router_id().0);
    RequestId(context.network.allocate_request().0 ^ (router << 46))
}
