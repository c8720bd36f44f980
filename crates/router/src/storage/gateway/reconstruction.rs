//! Plans reconstructions, and spreads the long ones over several tabs.
//!
//! One tab needs half a minute or more to download the rows of a wide stripe. Instead, helpers each
//! add up a share of the rows, and the tab that stores the pack adds up their partial sums. That
//! fails if a helper or a row does, and cannot name a helper that lies, so later attempts use one
//! tab. See `journal/distributed-reconstruction.md`.

use std::time::Duration;

use blindcast_format::{PackId, PackRef, PackSerial, PeerId, Reconstruction, Stripe, Term};
use blindcast_protocol::{
    Timestamp,
    mesh::{Placement, PlacementOutcome},
    signal::Source,
    storage::{GatewayMessage, ReconstructionOrder, SumOrder, SumOutput},
};
use rand::RngExt;

use super::{Gateway, LocalTab, orders::compute_timeout};
use crate::storage::{Scope, directory::create_source};

/// Tabs per tab that downloads rows. After a mass closure, more would only starve ordinary repair.
const TABS_PER_READER: usize = 40;
const MIN_READER_LIMIT: usize = 3;

/// Rows per helper: as many as a tab fetches at once.
const SHARE_LENGTH: usize = 12;

/// With fewer shares the second stage takes longer than the first saves. The tab that stores the
/// pack fetches all partial sums at once.
const MIN_SHARE_COUNT: usize = 3;
const MAX_SHARE_COUNT: usize = 12;

/// Failed attempts after which one tab reconstructs the pack alone.
const MAX_SHARED_ATTEMPT_COUNT: u8 = 2;

/// Rate of the busiest tab below which a first attempt times out.
const MIN_BYTES_PER_S: u64 = 1_000_000;

/// A reconstruction outlasts many of the holders that it starts with.
const SOURCE_UPDATE_INTERVAL: Duration = Duration::from_secs(3);

/// A tab that downloads rows.
struct Reader {
    peer: PeerId,
    rows: Vec<PackSerial>,
    /// A helper's result.
    partial_sum: Option<PackId>,
}

pub(super) struct ActiveReconstruction {
    pack: PackRef,
    /// The tab that stores the pack, and that has the `Order`.
    destination: PeerId,
    /// The helpers, or else the destination alone.
    readers: Vec<Reader>,
    shard_length: u32,
    output: SumOutput,
    next_update: Timestamp,
}

impl Gateway {
    /// Returns the fastest idle tab with space, or `None` if the reconstruction has to wait.
    pub(super) fn find_reconstructor(
        &self,
        scope: &Scope,
        placement: &Placement,
    ) -> Option<PeerId> {
        if self.count_busy_readers() >= self.get_reader_limit() {
            return None;
        }
        let (pack, min_uplink_kbit_s) = (placement.pack, self.profile.get_slow_threshold_kbit_s());
        let candidates = self.tabs.iter().filter(|(peer, tab)| {
            tab.get_free_bytes() >= u64::from(pack.length)
                && tab.can_reconstruct()
                && (tab.record.is_direct || self.load.direct.quota_bytes == 0)
                && (tab.record.uplink_kbit_s >= min_uplink_kbit_s || placement.allows_any_tab)
                && !scope.directory.is_holder(**peer, pack.serial)
        });
        let get_rank = |tab: &LocalTab| (tab.record.is_direct, tab.estimate_idle_rate());
        candidates.max_by_key(|(_, tab)| get_rank(tab)).map(|(peer, _)| *peer)
    }

    /// Sends the first orders, and returns the timeout of the attempt. Returns `None` if the
    /// stripe has too few packs.
    pub(super) fn start_reconstruction(
        &mut self,
        scope: &mut Scope,
        destination: PeerId,
        placement: &Placement,
    ) -> Option<Duration> {
        let (pack, attempt_count) = (placement.pack, placement.attempt_count);
        let stripe = scope.catalog.get_stripe(pack.serial)?;
        let terms = self.plan_terms(scope, &stripe, pack.serial)?;
        let helpers = if attempt_count < MAX_SHARED_ATTEMPT_COUNT {
            self.select_helpers(scope, destination, terms.len().div_ceil(SHARE_LENGTH))
        } else {
            Vec::new()
        };
        let shard_length = stripe.get_shard_length();
        let mut readers = Vec::new();
        for (index, &peer) in helpers.iter().enumerate() {
            let terms: Vec<_> = terms.iter().copied().skip(index).step_by(helpers.len()).collect();
            let rows: Vec<_> = terms.iter().map(|term| term.pack.serial).collect();
            let (sources, output) = (list_row_sources(scope, &rows), SumOutput::PartialSum);
            let order = SumOrder { pack, shard_length, terms, sources, output };
            self.send_to_tab(scope, peer, GatewayMessage::SumRows(Box::new(order)));
            readers.push(Reader { peer, rows, partial_sum: None });
        }
        let is_parity = stripe.parity.contains(&pack);
        if helpers.is_empty() {
            let rows: Vec<_> = stripe.list_packs().map(|row| row.serial).collect();
            let order =
                ReconstructionOrder { pack, stripe, sources: list_row_sources(scope, &rows) };
            self.send_to_tab(scope, destination, GatewayMessage::Reconstruct(Box::new(order)));
            readers.push(Reader { peer: destination, rows, partial_sum: None });
        }
        for peer in helpers.iter().chain([&destination]) {
            self.tabs.get_mut(peer)?.reconstruction = Some(pack.serial);
        }
        let read_bytes =
            (terms.len().div_ceil(readers.len()) + helpers.len()) as u64 * u64::from(shard_length);
        let reconstruction = ActiveReconstruction {
            pack,
            destination,
            readers,
            shard_length,
            output: if is_parity { SumOutput::ParityPack } else { SumOutput::DataPack },
            next_update: scope.now + SOURCE_UPDATE_INTERVAL,
        };
        self.reconstructions.insert(pack.serial, reconstruction);
        Some(compute_timeout(read_bytes, MIN_BYTES_PER_S, attempt_count))
    }

    /// Once every helper has its partial sum, orders their total.
    pub(super) fn handle_partial_sum(
        &mut self,
        scope: &mut Scope,
        peer: PeerId,
        serial: PackSerial,
        id: PackId,
    ) {
        let Some(active) = self.reconstructions.get_mut(&serial) else { return };
        let is_pending = |reader: &&mut Reader| reader.peer == peer && reader.partial_sum.is_none();
        match active.readers.iter_mut().find(is_pending) {
            Some(helper) if peer != active.destination => helper.partial_sum = Some(id),
            _ => return,
        }
        let ActiveReconstruction { pack, destination, shard_length, output, .. } = *active;
        let describe_input = |helper: &Reader| {
            let pack = PackRef { serial, id: helper.partial_sum?, length: shard_length };
            let source = create_source(&self.tabs.get(&helper.peer)?.record);
            Some((Term { pack, factor: 1, is_parity: false }, vec![source]))
        };
        if let Some((terms, sources)) = active.readers.iter().map(describe_input).collect() {
            let order = SumOrder { pack, shard_length, terms, sources, output };
            self.send_to_tab(scope, destination, GatewayMessage::SumRows(Box::new(order)));
        }
    }

    /// Ends the reconstruction that `peer` helps with, if there is one.
    pub(super) fn remove_helper(
        &mut self,
        scope: &mut Scope,
        peer: PeerId,
        outcome: PlacementOutcome,
    ) {
        let serial = self.tabs.get(&peer).and_then(|tab| tab.reconstruction);
        let active = serial.and_then(|serial| self.reconstructions.get(&serial));
        if let Some(active) = active.filter(|active| active.destination != peer) {
            self.abort_order(scope, active.destination, active.pack.serial, outcome);
        }
    }

    /// Releases the tabs of a reconstruction whose order has ended.
    pub(super) fn end_reconstruction(&mut self, scope: &mut Scope, serial: PackSerial) {
        let Some(active) = self.reconstructions.remove(&serial) else { return };
        for peer in active.readers.iter().map(|reader| reader.peer).chain([active.destination]) {
            let Some(tab) = self.tabs.get_mut(&peer) else { continue };
            tab.reconstruction = None;
            if peer != active.destination {
                scope.network.send_control(tab.link, GatewayMessage::CancelCopy { serial });
            }
        }
    }

    pub(super) fn update_row_sources(&mut self, scope: &mut Scope) {
        for (&serial, active) in &mut self.reconstructions {
            if active.next_update > scope.now {
                continue;
            }
            active.next_update = scope.now + SOURCE_UPDATE_INTERVAL;
            for reader in active.readers.iter().filter(|reader| reader.partial_sum.is_none()) {
                let Some(tab) = self.tabs.get(&reader.peer) else { continue };
                let sources = list_row_sources(scope, &reader.rows);
                scope
                    .network
                    .send_control(tab.link, GatewayMessage::UpdateSources { serial, sources });
            }
        }
    }

    fn get_reader_limit(&self) -> usize {
        (self.tabs.len() / TABS_PER_READER).max(MIN_READER_LIMIT)
    }

    fn count_busy_readers(&self) -> usize {
        let readers = self.reconstructions.values().flat_map(|active| &active.readers);
        readers.filter(|reader| reader.partial_sum.is_none()).count()
    }

    fn plan_terms(&self, scope: &Scope, stripe: &Stripe, target: PackSerial) -> Option<Vec<Term>> {
        let reconstruction = Reconstruction::new(stripe, target).ok()?;
        let get_best_uplink = |row: &PackRef| {
            let holders = scope.directory.list_holders(row.serial);
            let responsive = holders.filter(|holder| holder.is_responsive);
            responsive
                .map(|holder| {
                    u32::from(holder.is_direct && holder.is_trusted) * holder.uplink_kbit_s
                })
                .max()
        };
        let uplinks: Vec<_> = stripe.list_packs().map(get_best_uplink).collect();
        let list_terms =
            |min_kbit_s| reconstruction.list_terms(|row| uplinks[row] >= Some(min_kbit_s));
        // The slowest row decides the duration, but leaving one out takes the whole stripe.
        let has_spare_capacity = 2 * self.count_busy_readers() < self.get_reader_limit();
        let fast_terms =
            has_spare_capacity.then(|| list_terms(self.profile.get_slow_threshold_kbit_s()));
        fast_terms.flatten().or_else(|| list_terms(0))
    }

    /// Returns up to `count` fast idle tabs, or none if sharing would gain nothing.
    fn select_helpers(&self, scope: &mut Scope, destination: PeerId, count: usize) -> Vec<PeerId> {
        let candidates = self.tabs.iter().filter(|(peer, tab)| {
            **peer != destination
                && tab.can_reconstruct()
                && tab.get_cache_source().is_some()
                && tab.record.uplink_kbit_s >= self.profile.get_slow_threshold_kbit_s()
        });
        // The random factor spreads the work over the tabs of about the same speed.
        let mut ranked: Vec<_> = candidates
            .map(|(peer, tab)| {
                (tab.estimate_idle_rate() * scope.random.random_range(64..128), *peer)
            })
            .collect();
        ranked.sort_unstable_by(|left, right| right.cmp(left));
        let count = count.min(MAX_SHARE_COUNT).min(ranked.len());
        let count = if count < MIN_SHARE_COUNT { 0 } else { count };
        ranked[..count].iter().map(|(_, peer)| *peer).collect()
    }
}

impl LocalTab {
    fn can_reconstruct(&self) -> bool {
        self.accepts_orders() && self.reconstruction.is_none()
    }

    /// Ranks tabs by free downlink, with the uplink as the estimate of the downlink.
    fn estimate_idle_rate(&self) -> u64 {
        u64::from(self.record.uplink_kbit_s) * 4 / (4 + self.orders.len() as u64)
    }
}

/// Returns an empty list for a row with no responsive holder.
fn list_row_sources(scope: &Scope, rows: &[PackSerial]) -> Vec<Vec<Source>> {
    let get_sources = |&row: &PackSerial| {
        if scope.directory.list_holders(row).all(|holder| !holder.is_responsive) {
            return Vec::new();
        }
        // Many rows run at once, so slow holders add little, and other packs need their uplinks.
        let mut sources = scope.directory.get_sources(row);
        let min_uplink_kbit_s = sources
            .iter()
            .find(|source| source.is_direct)
            .map_or(0, |fastest| fastest.uplink_kbit_s / 2);
        sources
            .iter_mut()
            .for_each(|source| source.is_fallback |= source.uplink_kbit_s < min_uplink_kbit_s);
        sources
    };
    rows.iter().map(get_sources).collect()
}
