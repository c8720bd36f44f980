//! Moves the replicas of running uploads, when only a waiting pack's own holders have space left.
//!
//! Placement prefers other gateways and free slots, so small tabs can fill before large ones, and the
//! last packs of an upload within the headroom find no third tab. A pack that lacks one of the large
//! tabs then moves there from a full one. It keeps that replica until three others have passed.

use std::time::Duration;

use blindcast_format::{PackRef, PackSerial, PeerId};
use blindcast_protocol::{
    Timestamp,
    mesh::{Exclusion, GatewayRequest, TabRecord},
    storage::REPLICA_COUNT,
};
use blindcast_router_directory::{PackState, SCAN_INTERVAL, Scope};
use rand::seq::SliceRandom;

use crate::confirmation::has_upload_space;

/// Time in which the directory learns that a move has begun, and the loads that it has ended.
const PROPAGATION_DELAY: Duration = SCAN_INTERVAL.saturating_mul(2);

struct Move {
    waiting_serial: PackSerial,
    serial: PackSerial,
    tab: PeerId,
    /// When the move was requested, or last seen in progress.
    updated_at: Timestamp,
}

#[derive(Default)]
pub(crate) struct Moves(Vec<Move>);

impl Moves {
    /// Starts one move for each of `waiting_packs` that is unsaved, has none, and needs one.
    pub(crate) fn start_moves(&mut self, scope: &mut Scope, mut waiting_packs: Vec<PackRef>) {
        self.0.retain_mut(|active| {
            if scope.directory.get_exclusion(active.tab, active.serial)
                == Some(Exclusion::OverQuota)
            {
                active.updated_at = scope.now;
            }
            scope.now - active.updated_at <= PROPAGATION_DELAY
        });
        waiting_packs.retain(|pack| {
            let entry = scope.directory.get_pack(pack.serial);
            entry.state == PackState::Unsaved
                && (1..REPLICA_COUNT).contains(&entry.get_replica_count())
                && scope
                    .directory
                    .list_excluded(pack.serial)
                    .all(|(_, reason)| reason != Exclusion::OverQuota)
                && self.0.iter().all(|active| active.waiting_serial != pack.serial)
                && !has_upload_space(scope, *pack)
        });
        if waiting_packs.is_empty() {
            return;
        }
        let serials = scope.catalog.list_booked_serials().unwrap_or_default().into_iter();
        let is_movable = |serial: &PackSerial| {
            let entry = scope.directory.get_pack(*serial);
            entry.state == PackState::Unsaved && entry.get_replica_count() >= REPLICA_COUNT
        };
        let get_pack = |serial| scope.catalog.get_pack(serial).to_pack_ref();
        let mut packs = Vec::from_iter(serials.filter(is_movable).filter_map(get_pack));
        // Other coordinators choose among the same packs.
        packs.shuffle(scope.random);
        for waiting in waiting_packs {
            let moves = (packs.iter())
                .filter(|pack| self.0.iter().all(|active| active.serial != pack.serial))
                .filter_map(|pack| Some((*pack, find_blocking_holder(scope, *pack, waiting)?)));
            let chosen = moves.min_by_key(|(pack, _)| {
                (waiting.length.saturating_sub(pack.length), !has_free_space(scope, *pack))
            });
            let Some((PackRef { serial, .. }, TabRecord { address, .. })) = chosen else {
                continue;
            };
            let (tab, waiting_serial) = (address.id, waiting.serial);
            let request = GatewayRequest::Move { tab, serial, waiting_pack: waiting };
            scope.send_request(address.gateway, request);
            self.0.push(Move { waiting_serial, serial, tab, updated_at: scope.now });
        }
    }
}

/// Returns a holder of `pack` that could take `waiting` instead, if another tab has space for `pack`.
fn find_blocking_holder(scope: &Scope, pack: PackRef, waiting: PackRef) -> Option<TabRecord> {
    let holders = scope.directory.list_counted(pack.serial).filter(|holder| {
        holder.max_refill_length >= waiting.length
            && !scope.directory.is_holder(holder.address.id, waiting.serial)
    });
    holders.copied().next().filter(|_| has_upload_space(scope, pack))
}

/// Returns whether a copy of `pack` needs no eviction.
fn has_free_space(scope: &Scope, pack: PackRef) -> bool {
    scope.list_loads().flat_map(|load| load.emptiest_tabs).flatten().any(|space| {
        space.free_bytes >= pack.length.into() && !scope.directory.is_holder(space.tab, pack.serial)
    })
}
