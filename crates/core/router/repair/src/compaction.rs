//! Joins the gaps of full tabs, when each is too short for an endangered pack.
//!
//! A shorter pack with two replicas gets a third in one gap. It is chosen so that its last holder in
//! the secret order has another gap, which the ordinary eviction of that replica then widens enough.

use blindcast_format::{PackRef, PackSerial, PeerId};
use blindcast_protocol::{
    mesh::{Offer, TabRecord},
    storage::REPLICA_COUNT,
};
use blindcast_router_audit::Deletions;
use blindcast_router_directory::{PackState, Scope};
use rand::seq::IteratorRandom;

/// Replicas that one call examines. Each may take a lookup in the catalog.
const SAMPLE_COUNT: usize = 256;

/// Starts one such copy for `waiting`, unless a pack has a third replica, which gives way first.
pub(crate) fn join_gaps(scope: &mut Scope, deletions: &Deletions, waiting: PackRef) {
    let totals = scope.directory.get_packs().get_totals(PackState::Saved);
    if totals.counts_by_replica_count[REPLICA_COUNT..].iter().all(|count| *count == 0)
        && let Some((serial, tab)) = choose_copy(scope, deletions, waiting)
    {
        scope.send_offer(serial, Offer::Gap(tab));
    }
}

fn choose_copy(
    scope: &mut Scope,
    deletions: &Deletions,
    waiting: PackRef,
) -> Option<(PackSerial, PeerId)> {
    let spaces = Vec::from_iter(scope.list_loads().flat_map(|load| load.emptiest_tabs).flatten());
    let directory = &*scope.directory;
    let gaps = Vec::from_iter(
        spaces.iter().filter_map(|space| Some((directory.get_tab(space.tab)?, space.free_bytes))),
    );
    let replicas = gaps.iter().filter(|(tab, free_bytes)| {
        *free_bytes < waiting.length.into()
            && tab.record.max_refill_length >= waiting.length
            && !directory.has_replica_in(waiting.serial, tab.record.domain)
    });
    let replicas = replicas.flat_map(|(tab, free_bytes)| {
        tab.packs.iter().map(move |serial| (tab, free_bytes, serial))
    });
    replicas.sample(scope.random, SAMPLE_COUNT).into_iter().find_map(
        |(holder, free_bytes, serial)| {
            let entry = directory.get_pack(serial);
            let length = u64::from(scope.catalog.get_pack(serial).to_pack_ref()?.length);
            let is_movable = entry.state == PackState::Saved
                && usize::from(entry.health.domain_count) == REPLICA_COUNT - 1
                && directory.get_target_count(serial) == REPLICA_COUNT
                && free_bytes + length >= waiting.length.into();
            let is_holder_last = |destination: &TabRecord| {
                let holders = directory.list_counted(serial).chain([destination]).collect();
                let last = deletions.order_tabs(serial, holders).pop();
                last.is_some_and(|last| last.address.id == holder.record.address.id)
            };
            let (destination, _) =
                gaps.iter().filter(|_| is_movable).find(|(tab, free_bytes)| {
                    *free_bytes >= length
                        && !directory.has_replica_in(serial, tab.record.domain)
                        && is_holder_last(&tab.record)
                })?;
            Some((serial, destination.record.address.id))
        },
    )
}
