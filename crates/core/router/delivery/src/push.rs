//! Sends the start of a seek, or all of it, behind the reply to its request.
//!
//! A new data channel needs about nine round trips for a segment, while the viewer and the holders
//! already have sessions. A push divides its units between the viewer's two routers. It covers what
//! plays until channels deliver, or the whole seek if peers would be late: a length between those
//! gains little, because the handshakes dominate (journal/egress-scheduling.md).

use std::time::Duration;

use blindcast_format::{BLOCK_LENGTH, BlockRange, PeerId};
use blindcast_protocol::{
    ConnectionId, RequestId, RouterId,
    locate::{Locate, LocateMessage, Located, PackSources, Push, PushOrder, list_block_ranges},
    signal::Source,
    transfer::{MAX_READ_BLOCK_COUNT, Read, ReadOrigin, TransferMessage},
};
use blindcast_transfer::{SendOrder, UNIT_BLOCK_COUNT, list_seek_units};

use crate::{
    Delivery,
    budget::{MAX_IDLE_BACKLOG, Uplink},
    context::Context,
    holder_paths::REMOTE_PATH_DIVISOR,
    hot::has_connected_lanes,
    peer_forecast::{MAX_PEER_DURATION, PeerForecast, ViewerPath, predict_slow_start},
};

const UNIT_LENGTH: f64 = (UNIT_BLOCK_COUNT * BLOCK_LENGTH) as f64;

/// Time from a seek's request at which the start of its push is due.
pub(crate) const START_DEADLINE: Duration = Duration::from_millis(150);

/// The same for the remainder.
pub(crate) const PUSH_DEADLINE: Duration = Duration::from_millis(400);

/// Added to both if data channels could take over, less the time that the viewer has waited.
const PUSH_SLACK: Duration = Duration::from_millis(300);

/// The least share of a seek that its first frame needs: the audio and a key frame.
const FIRST_FRAME_SHARE: f64 = 0.2;

/// One of the viewer's routers, and its part of a push.
#[derive(Clone, Copy, Debug)]
struct PushSender {
    router: RouterId,
    backlog: Duration,
    /// From the router that plans the push.
    distance: Duration,
    /// Until it has the first blocks.
    fill_delay: Duration,
    /// The lower of its uplink and the rate at which it obtains the blocks.
    bytes_per_s: f64,
    assigned_bytes: f64,
}

impl PushSender {
    fn new(context: &Context, router: RouterId, uplink: Uplink, sources: &PackSources) -> Self {
        let holders = sources
            .holders
            .iter()
            .filter(|holder| !holder.is_fallback && holder.address.uses_router(router));
        let supply = holders.map(Source::get_payload_bytes_per_s).sum::<u64>()
            + uplink.bytes_per_s.div_ceil(REMOTE_PATH_DIVISOR);
        let mut sender = Self {
            router,
            fill_delay: sources.holders.iter().map(Source::get_rtt).min().unwrap_or_default(),
            backlog: uplink.get_backlog(context.now),
            distance: context.network.routers.get_router_rtt(router),
            bytes_per_s: uplink.bytes_per_s.min(supply) as f64,
            assigned_bytes: 0.0,
        };
        if sources.is_hot {
            sender.set_cached(uplink);
        }
        sender
    }

    fn set_cached(&mut self, uplink: Uplink) {
        (self.fill_delay, self.bytes_per_s) = (Duration::ZERO, uplink.bytes_per_s as f64);
    }

    /// Returns when `added_bytes` after the assigned ones would reach the viewer, after the reply.
    fn predict_arrival(&self, viewer_rtt: Duration, added_bytes: f64) -> Duration {
        let byte_count = self.assigned_bytes + added_bytes;
        let transfer = self.backlog + Duration::from_secs_f64(byte_count / self.bytes_per_s);
        // The slower of the sessions of the holders and of the viewer sets the pace.
        let slow_start =
            predict_slow_start(self.fill_delay.max(viewer_rtt + self.distance), byte_count);
        self.distance + self.fill_delay + transfer.max(slow_start)
    }
}

/// Gives `unit` to the sender that would deliver it first, and returns that router.
fn assign_unit(senders: &mut [PushSender], viewer_rtt: Duration, unit: BlockRange) -> RouterId {
    let byte_count = f64::from(unit.len() * BLOCK_LENGTH);
    let sender =
        senders.iter_mut().min_by_key(|sender| sender.predict_arrival(viewer_rtt, byte_count));
    let sender = sender.expect("the planning router is a sender");
    sender.assigned_bytes += byte_count;
    sender.router
}

/// Returns `None` if the viewer depends on the routers for the pack of `sources`.
fn forecast_peers(
    context: &Context,
    connection: ConnectionId,
    locate: &Locate,
    located: &Located,
    sources: &PackSources,
) -> Option<PeerForecast> {
    let (rtt, nat) =
        (context.network.get_session_rtt(connection), context.network.get_nat(connection));
    let viewer = ViewerPath { rtt, has_offers: !locate.offers.is_empty() };
    if sources.is_hot {
        return PeerForecast::for_lanes(
            viewer,
            &Vec::from_iter(located.lanes.iter().flatten().copied()),
        );
    }
    let holders = sources.holders.iter().filter(|holder| locate.can_connect(nat, holder));
    PeerForecast::for_holders(viewer, &Vec::from_iter(holders.copied()))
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
                (pack, list_seek_units(&located.chunks, locate.layout, pack, blocks))
            })
            .collect();
        let total_count: usize = unit_lists.iter().map(|(_, units)| units.len()).sum();

        let peers = forecast_peers(context, connection, locate, located, sources);
        let viewer_rtt = context.network.get_session_rtt(connection);
        let mut senders = self.list_senders(context, locate, sources);
        // A second sender competes for the holders' uplinks and the viewer's downlink, which delays
        // the first units. It gains only if this router's own uplink is slow (journal/browser-seek.md).
        let egress_s =
            total_count as f64 * UNIT_LENGTH / self.relay.budget.uplink.bytes_per_s as f64;
        if senders[0].backlog.as_secs_f64() + egress_s < viewer_rtt.as_secs_f64() / 2.0 {
            senders.truncate(1);
        }
        if unit_lists.iter().all(|(pack, units)| self.relay.proxy.has_cached(*pack, units)) {
            senders[0].set_cached(self.relay.budget.uplink);
        }
        let urgent_count =
            (self.get_urgent_share(locate, located, peers) * total_count as f64).ceil() as usize;
        let backlog =
            senders.iter().map(|sender| sender.backlog).sum::<Duration>() / senders.len() as u32;
        let remaining_bytes = (total_count - urgent_count) as f64 * UNIT_LENGTH;
        let completion = peers
            .map(|peers| locate.elapsed.saturating_add(peers.predict_completion(remaining_bytes)));
        let excess = completion.unwrap_or_default().saturating_sub(MAX_PEER_DURATION);
        let lateness = locate.elapsed.max(excess);
        let pushed_count = match peers {
            None => total_count,
            // Peers are in time, so the push would only delay the viewers that have no other path.
            Some(_) if excess.is_zero() && backlog > MAX_IDLE_BACKLOG => 0,
            // Playback that has no other path would stall.
            Some(peers)
                if backlog > self.relay.budget.get_push_limit(lateness, peers.first_byte) =>
            {
                0
            }
            Some(_) if completion > Some(self.relay.budget.get_relay_deadline(backlog)) => {
                total_count
            }
            Some(_) => urgent_count,
        };
        if pushed_count < total_count {
            // The viewer must not relay what the router has just declined to push.
            located.seek_deadline = located.seek_deadline.max(completion.unwrap_or_default());
        }
        let routers: Vec<_> = (unit_lists.iter().flat_map(|(_, units)| units))
            .take(pushed_count.min((MAX_READ_BLOCK_COUNT / UNIT_BLOCK_COUNT) as usize))
            .map(|unit| assign_unit(&mut senders, viewer_rtt, *unit))
            .collect();
        tracing::debug!(
            now = context.now.0,
            ?viewer,
            total_count,
            urgent_count,
            pushed_count,
            ?completion,
            ?peers,
            ?senders,
            "planned a push"
        );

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
                let push = Push {
                    router: sender.router,
                    request: allocate_push_request(context),
                    pack,
                    units,
                    origin: if is_hot { ReadOrigin::Upstream } else { ReadOrigin::Holders },
                    expected_duration: sender.predict_arrival(viewer_rtt, 0.0),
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
        sources: &PackSources,
    ) -> Vec<PushSender> {
        let budget = &self.relay.budget;
        let other = (locate.other_router)
            .filter(|router| context.network.routers.get_router_connection(*router).is_some())
            .and_then(|router| Some((router, *budget.remote_uplinks.get(&router)?)));
        let uplinks = [(context.network.get_router_id(), budget.uplink)].into_iter().chain(other);
        uplinks.map(|(router, uplink)| PushSender::new(context, router, uplink, sources)).collect()
    }

    /// Returns the share of a seek that has its first frame and plays until `peers` deliver.
    fn get_urgent_share(
        &self,
        locate: &Locate,
        located: &Located,
        peers: Option<PeerForecast>,
    ) -> f64 {
        let first_frame_share =
            (f64::from(locate.urgent_percent.unwrap_or(0)) / 100.0).max(FIRST_FRAME_SHARE);
        let duration_ms = located.chunks.iter().map(|chunk| chunk.leaf.duration_ms).max();
        let duration = Duration::from_millis(duration_ms.unwrap_or(0).max(1).into());
        let wait = peers.map_or(PUSH_DEADLINE, |peers| peers.first_byte);
        (first_frame_share + wait.div_duration_f64(duration)).min(1.0)
    }

    /// Serves `order`, or passes it to the router that it names.
    pub(crate) fn dispatch_push(&mut self, context: &mut Context, order: PushOrder) {
        let router = order.push.router;
        if router == context.network.get_router_id() {
            self.serve_push(context, order);
        } else if let Some(connection) = context.network.routers.get_router_connection(router)
            && let Some(uplink) = self.relay.budget.remote_uplinks.get_mut(&router)
        {
            let block_count: u32 = order.push.units.iter().map(|unit| unit.len()).sum();
            uplink.reserve_bytes(context.now, block_count * BLOCK_LENGTH);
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
                let deadline = read.deadline.map(|deadline| {
                    context.now + order.slack + deadline.saturating_sub(remainder_delay)
                });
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
fn allocate_push_request(context: &mut Context) -> RequestId {
    let router = u64::from(context.network.get_router_id().0);
    RequestId(context.network.allocate_request().0 ^ (router << 46))
}
