//! How soon the tabs that the gateways advertise would receive a pack.
//!
//! A prediction uses a tab's capacity and not the durations of its copies, which mostly measure
//! their sources (journal/repair-queue.md).

use std::time::Duration;

use blindcast_format::PackRef;
use blindcast_protocol::mesh::{GatewayLoad, Receiver, TabFilter};
use blindcast_router_directory::Scope;

/// Predicted durations that differ by less are equally good. A copy also waits at most this long
/// for a faster tab.
pub(crate) const DURATION_TOLERANCE: Duration = Duration::from_secs(10);

/// What a copy must gain to justify a relay through a router, an eviction, or a new start.
pub(crate) const DETOUR_DURATION: Duration = Duration::from_secs(5);

/// Returns the duration on the fastest tab of `loads` that has space for `pack` and passes `filter`.
pub(crate) fn predict_placement<'a>(
    scope: &Scope,
    loads: impl Iterator<Item = &'a GatewayLoad>,
    pack: PackRef,
    filter: TabFilter,
) -> Option<Duration> {
    let spaces =
        loads.map(|load| if filter.is_relay_only { &load.relay_only } else { &load.direct });
    let tabs = spaces.flat_map(|space| space.fastest_tabs).flatten();
    Some(
        find_fastest(scope, pack, filter, tabs.filter(|tab| tab.free_bytes >= pack.length.into()))?
            .0,
    )
}

/// Returns the duration on the fastest tab that would have to evict for `pack`.
pub(crate) fn predict_eviction(
    scope: &Scope,
    pack: PackRef,
    filter: TabFilter,
) -> Option<Duration> {
    let spaces = scope.list_loads().flat_map(|load| [&load.direct, &load.relay_only]);
    let tabs = spaces.flat_map(|space| space.fastest_full_tabs).flatten();
    Some(
        find_fastest(scope, pack, filter, tabs.filter(|tab| tab.free_bytes < pack.length.into()))?
            .0,
    )
}

/// Returns an allowed failure domain with a tab on which a copy would end much sooner
/// than in `remaining_s`, although it starts again.
pub(crate) fn find_faster_tab(
    scope: &Scope,
    pack: PackRef,
    is_allowed: impl Fn(u32) -> bool,
    remaining_s: f64,
) -> Option<u32> {
    let spaces = scope.list_loads().flat_map(|load| [&load.direct, &load.relay_only]);
    let tabs = spaces.flat_map(|space| space.fastest_tabs).flatten().filter(|tab| {
        tab.has_free_slot && is_allowed(tab.domain) && tab.free_bytes >= pack.length.into()
    });
    let (duration, domain) = find_fastest(scope, pack, TabFilter::default(), tabs)?;
    ((duration + DETOUR_DURATION).as_secs_f64() < remaining_s).then_some(domain)
}

/// Returns the duration and the failure domain.
fn find_fastest(
    scope: &Scope,
    pack: PackRef,
    filter: TabFilter,
    tabs: impl Iterator<Item = Receiver>,
) -> Option<(Duration, u32)> {
    tabs.filter(|tab| {
        filter.allows_shared_domain || !scope.directory.has_replica_in(pack.serial, tab.domain)
    })
    .map(|tab| (tab.predict_copy_duration(pack.length), tab.domain))
    .min()
}
