//! Plans reconstructions, and spreads the long ones over several tabs.
//!
//! One tab needs half a minute or more to download the rows of a wide stripe. Instead, helpers each
//! add up a share of the rows, and the tab that stores the pack adds up their partial sums. That
//! fails if a row is lost, and cannot name a helper that lies, so later attempts use one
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

use super::{
    Gateway, LocalTab,
    orders::{compute_timeout, demote_slow_sources},
};
use crate::storage::{Scope, directory::create_source};

/// Tabs per tab that downloads rows. After a mass closure, more would only starve ordinary repair.
const TABS_PER_READER: usize = 12;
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

struct Share {
    helper: PeerId,
    terms: Vec<Term>,
    partial_sum: Option<PackId>,
}

impl Share {
    fn list_sources(&self, scope: &Scope) -> Vec<Vec<Source>> {
        list_sources(scope, self.terms.iter().map(|term| &term.pack))
    }
}

pub(super) struct ActiveReconstruction {
    pack: PackRef,
    stripe: Stripe,
    /// The tab that stores the pack, and that has the `Order`.
    destination: PeerId,
    /// Empty if the destination downloads all rows itself.
    shares: Vec<Share>,
    planned_rows: Vec<PackSerial>,
    output: SumOutput,
    next_update: Timestamp,
}

impl ActiveReconstruction {
    /// Returns the sources of every row, for a destination that chooses among them itself.
    fn list_sources(&self, scope: &Scope) -> Vec<Vec<Source>> {
        let mut sources = list_sources(scope, self.stripe.list_packs());
        for (row, sources) in self.stripe.list_packs().zip(&mut sources) {
            // Holders on probation may stall, which only a long timeout would show.
            let is_untrusted =
                scope.directory.list_holders(row.serial).all(|holder| !holder.is_trusted);
            if is_untrusted && !self.planned_rows.contains(&row.serial) {
                sources.clear();
            }
        }
        sources
    }

    /// Counts the tabs that are downloading rows.
    fn count_busy_readers(&self) -> usize {
        let pending = self.shares.iter().filter(|share| share.partial_sum.is_none());
        pending.count() + usize::from(self.shares.is_empty())
    }
}

impl Gateway {
    /// Returns the fastest idle tab with space, or the reason why the reconstruction has to wait.
    pub(super) fn find_reconstructor(
        &self,
        scope: &Scope,
        placement: &Placement,
    ) -> Result<PeerId, PlacementOutcome> {
        if self.count_busy_readers() >= self.get_reader_limit() {
            return Err(PlacementOutcome::Busy);
        }
        let (pack, min_uplink_kbit_s) = (placement.pack, self.profile.get_slow_threshold_kbit_s());
        let tabs_with_space = self.tabs.iter().filter(|(peer, tab)| {
            tab.get_free_bytes() >= u64::from(pack.length)
                && tab.record.is_counted()
                && (tab.record.is_direct || self.load.direct.quota_bytes == 0)
                && !scope.directory.is_holder(**peer, pack.serial)
        });
        // Only this outcome makes the coordinator evict a third replica.
        tabs_with_space.clone().next().ok_or(PlacementOutcome::NoSpace)?;
        let candidates = tabs_with_space.filter(|(_, tab)| {
            tab.can_reconstruct()
                && (tab.record.uplink_kbit_s >= min_uplink_kbit_s || placement.allows_any_tab)
        });
        let get_rank = |tab: &LocalTab| (tab.record.is_direct, tab.estimate_idle_rate());
        let best = candidates.max_by_key(|(_, tab)| get_rank(tab));
        best.map(|(peer, _)| *peer).ok_or(PlacementOutcome::Busy)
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
        self.tabs.get_mut(&destination)?.reconstruction = Some(pack.serial);
        let mut helpers = self.rank_helpers(scope);
        let max_share_count = MAX_SHARE_COUNT.min(self.get_reader_limit());
        helpers.truncate(terms.len().div_ceil(SHARE_LENGTH).min(max_share_count));
        if helpers.len() < MIN_SHARE_COUNT || attempt_count >= MAX_SHARED_ATTEMPT_COUNT {
            helpers.clear();
        }
        let create_share = |(index, &helper)| Share {
            helper,
            terms: terms.iter().copied().skip(index).step_by(helpers.len()).collect(),
            partial_sum: None,
        };
        let is_parity = stripe.parity.contains(&pack);
        let active = ActiveReconstruction {
            pack,
            destination,
            shares: helpers.iter().enumerate().map(create_share).collect(),
            planned_rows: terms.iter().map(|term| term.pack.serial).collect(),
            output: if is_parity { SumOutput::ParityPack } else { SumOutput::DataPack },
            stripe,
            next_update: scope.now + SOURCE_UPDATE_INTERVAL,
        };
        if helpers.is_empty() {
            let (stripe, sources) = (active.stripe.clone(), active.list_sources(scope));
            let order = ReconstructionOrder { pack, stripe, sources };
            self.send_to_tab(scope, destination, GatewayMessage::Reconstruct(Box::new(order)));
        }
        active.shares.iter().for_each(|share| self.assign_share(scope, &active, share));
        let read_count = terms.len().div_ceil(helpers.len().max(1)) + helpers.len();
        let read_bytes = read_count as u64 * u64::from(active.stripe.get_shard_length());
        self.reconstructions.insert(pack.serial, active);
        Some(compute_timeout(read_bytes, MIN_BYTES_PER_S, attempt_count))
    }

    fn assign_share(&mut self, scope: &mut Scope, active: &ActiveReconstruction, share: &Share) {
        let Some(tab) = self.tabs.get_mut(&share.helper) else { return };
        tab.reconstruction = Some(active.pack.serial);
        super::authorization::authorize_order(scope, share.helper, active.pack.serial, true);
        let order = SumOrder {
            pack: active.pack,
            shard_length: active.stripe.get_shard_length(),
            terms: share.terms.clone(),
            sources: share.list_sources(scope),
            output: SumOutput::PartialSum,
        };
        scope.network.send_control(tab.link, GatewayMessage::SumRows(Box::new(order)));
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
        let is_pending = |share: &&mut Share| share.helper == peer && share.partial_sum.is_none();
        let Some(share) = active.shares.iter_mut().find(is_pending) else { return };
        share.partial_sum = Some(id);
        let ActiveReconstruction { pack, destination, output, .. } = *active;
        let shard_length = active.stripe.get_shard_length();
        let describe_input = |share: &Share| {
            let pack = PackRef { serial, id: share.partial_sum?, length: shard_length };
            let source = create_source(&self.tabs.get(&share.helper)?.record);
            Some((Term { pack, factor: 1, is_parity: false }, vec![source]))
        };
        if let Some((terms, sources)) = active.shares.iter().map(describe_input).collect() {
            let order = SumOrder { pack, shard_length, terms, sources, output };
            self.send_to_tab(scope, destination, GatewayMessage::SumRows(Box::new(order)));
        }
    }

    /// Gives the share of a helper that is leaving to another tab, if `peer` is a helper.
    pub(super) fn replace_helper(&mut self, scope: &mut Scope, peer: PeerId) {
        let serial = self.tabs.get(&peer).and_then(|tab| tab.reconstruction);
        let Some(mut active) = serial.and_then(|serial| self.reconstructions.remove(&serial))
        else {
            return;
        };
        let (serial, destination) = (active.pack.serial, active.destination);
        let index = active.shares.iter().position(|share| share.helper == peer);
        let successor = index.zip(self.rank_helpers(scope).first().copied());
        if let Some((index, helper)) = successor {
            if active.count_busy_readers() == 0 {
                self.send_to_tab(scope, destination, GatewayMessage::CancelCopy { serial });
            }
            self.release_helper(scope, peer, serial);
            (active.shares[index].helper, active.shares[index].partial_sum) = (helper, None);
            self.assign_share(scope, &active, &active.shares[index]);
        }
        self.reconstructions.insert(serial, active);
        if index.is_some() && successor.is_none() {
            self.abort_reconstruction(scope, serial, PlacementOutcome::Busy);
        }
    }

    pub(super) fn abort_reconstruction(
        &mut self,
        scope: &mut Scope,
        serial: PackSerial,
        outcome: PlacementOutcome,
    ) {
        if let Some(active) = self.reconstructions.get(&serial) {
            self.abort_order(scope, active.destination, serial, outcome);
        }
    }

    /// Releases the tabs of a reconstruction whose order has ended.
    pub(super) fn end_reconstruction(
        &mut self,
        scope: &mut Scope,
        serial: PackSerial,
        outcome: PlacementOutcome,
    ) {
        let Some(active) = self.reconstructions.remove(&serial) else { return };
        if outcome == PlacementOutcome::Stored {
            let helper_count = active.shares.len();
            tracing::debug!(serial = serial.0, helper_count, "reconstructed a pack");
        }
        active.shares.iter().for_each(|share| self.release_helper(scope, share.helper, serial));
        if let Some(tab) = self.tabs.get_mut(&active.destination) {
            tab.reconstruction = None;
        }
    }

    fn release_helper(&mut self, scope: &mut Scope, peer: PeerId, serial: PackSerial) {
        if let Some(tab) = self.tabs.get_mut(&peer) {
            tab.reconstruction = None;
            scope.network.send_control(tab.link, GatewayMessage::CancelCopy { serial });
        }
    }

    pub(super) fn update_row_sources(&mut self, scope: &mut Scope) {
        for (&serial, active) in &mut self.reconstructions {
            if active.next_update > scope.now {
                continue;
            }
            active.next_update = scope.now + SOURCE_UPDATE_INTERVAL;
            let pending = active.shares.iter().filter(|share| share.partial_sum.is_none());
            let mut updates: Vec<_> =
                pending.map(|share| (share.helper, share.list_sources(scope))).collect();
            if active.shares.is_empty() {
                updates.push((active.destination, active.list_sources(scope)));
            }
            for (peer, sources) in updates {
                let Some(tab) = self.tabs.get(&peer) else { continue };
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
        self.reconstructions.values().map(ActiveReconstruction::count_busy_readers).sum()
    }

    fn plan_terms(&self, scope: &Scope, stripe: &Stripe, target: PackSerial) -> Option<Vec<Term>> {
        let reconstruction = Reconstruction::new(stripe, target).ok()?;
        let get_best_rank = |row: &PackRef| {
            let holders =
                scope.directory.list_holders(row.serial).filter(|holder| holder.is_responsive);
            holders
                .map(|holder| {
                    (holder.is_trusted, u32::from(holder.is_direct) * holder.uplink_kbit_s)
                })
                .max()
        };
        let ranks: Vec<_> = stripe.list_packs().map(get_best_rank).collect();
        let list_terms = |min_rank| reconstruction.list_terms(|row| ranks[row] >= Some(min_rank));
        // The slowest row decides the duration, but leaving one out takes the whole stripe.
        let has_spare_capacity = 2 * self.count_busy_readers() < self.get_reader_limit();
        let min_kbit_s = u32::from(has_spare_capacity) * self.profile.get_slow_threshold_kbit_s();
        [(true, min_kbit_s), (true, 0), (false, 0)].into_iter().find_map(list_terms)
    }

    /// Returns the fast tabs that could take a share, the best first.
    fn rank_helpers(&self, scope: &mut Scope) -> Vec<PeerId> {
        let candidates = self.tabs.iter().filter(|(_, tab)| {
            tab.can_reconstruct()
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
        ranked.into_iter().map(|(_, peer)| peer).collect()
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
fn list_sources<'a>(scope: &Scope, rows: impl Iterator<Item = &'a PackRef>) -> Vec<Vec<Source>> {
    let get_sources = |&PackRef { serial: row, .. }: &PackRef| {
        if scope.directory.list_holders(row).all(|holder| !holder.is_responsive) {
            return Vec::new();
        }
        // Many rows run at once, so slow holders add little.
        let mut sources = scope.directory.get_sources(row);
        demote_slow_sources(&mut sources, 0);
        sources
    };
    rows.map(get_sources).collect()
}
