//! Sends the start of a seek behind the reply to its request.
//!
//! A new data channel needs about nine round trips for a segment, while the viewer and the holders
//! already have sessions. A router spends its spare uplink on these starts, and shortens them as its
//! queue grows, so overload costs latency gradually (journal/relayed-start.md).

use blindcast_format::BLOCK_LENGTH;
use blindcast_protocol::{
    ConnectionId, Priority,
    locate::{Located, Push, list_block_ranges},
    transfer::{MAX_READ_BLOCK_COUNT, Read, ReadOrigin},
};
use blindcast_transfer::{UNIT_BLOCK_COUNT, list_seek_units};

use super::{Delivery, hot::has_connected_lanes};
use crate::context::Context;

/// The least share of a seek that is urgent: a key frame, the audio, and what plays until the
/// viewer's channels deliver.
const MIN_URGENT_PERCENT: u8 = 45;

const UNIT_LENGTH: usize = (UNIT_BLOCK_COUNT * BLOCK_LENGTH) as usize;

/// An admitted read, and how many of its first slices are urgent.
pub(super) type PlannedPush = (Read, usize);

impl Delivery {
    /// Fills `located.pushes`, and returns the reads to serve once `located` has been sent.
    pub(super) fn plan_pushes(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        urgent_percent: u8,
        located: &mut Located,
    ) -> Vec<PlannedPush> {
        let mut ranges = list_block_ranges(&located.chunks);
        ranges.sort_by_key(|(_, blocks)| blocks.len());
        let unit_lists: Vec<_> = ranges
            .iter()
            .map(|&(pack, blocks)| list_seek_units(&located.chunks, pack, blocks))
            .collect();
        let total_count: usize = unit_lists.iter().map(Vec::len).sum();
        let mut urgent_count = (total_count
            * usize::from(urgent_percent.clamp(MIN_URGENT_PERCENT, 100)))
        .div_ceil(100);
        let is_yielding = located.lanes.is_empty() && context.now < self.lanes.burst_until;
        let allowed_count = (self.relay.budget.get_push_length(context.now, is_yielding)
            / UNIT_LENGTH)
            .min((MAX_READ_BLOCK_COUNT / UNIT_BLOCK_COUNT) as usize)
            .min(total_count);
        let spare_bytes = allowed_count.saturating_sub(urgent_count) * UNIT_LENGTH;
        let mut remaining_count = if !located.lanes.is_empty() {
            // Open channels are as fast as the router, whose uplink the caches' fills need.
            if has_connected_lanes(located) { 0 } else { urgent_count.min(allowed_count) }
        } else if self.relay.budget.try_spend_spare(context.now, spare_bytes) {
            allowed_count
        } else {
            urgent_count.min(allowed_count)
        };
        let mut reads = Vec::new();
        for ((pack, _), mut slices) in ranges.into_iter().zip(unit_lists) {
            slices.truncate(remaining_count);
            let is_hot =
                located.packs.iter().any(|sources| sources.serial == pack.serial && sources.is_hot);
            let origin = if is_hot { ReadOrigin::Upstream } else { ReadOrigin::Holders };
            let (request, unit_count) = (context.network.allocate_request(), slices.len());
            let mut read = Read {
                request,
                pack,
                slices,
                priority: Priority::Seek,
                deadline: None,
                origin,
                capability: None,
            };
            if unit_count == 0 || self.admit_session_read(context, connection, &mut read).is_err() {
                break;
            }
            self.relay.budget.reserve_egress(context.now, read.get_block_count() * BLOCK_LENGTH);
            located.pushes.push(Push {
                request,
                pack,
                router: context.network.get_router_id(),
                units: read.slices.clone(),
                expected_duration: located.seek_deadline,
                origin,
            });
            reads.push((read, urgent_count));
            remaining_count -= unit_count;
            urgent_count = urgent_count.saturating_sub(unit_count);
        }
        reads
    }
}
