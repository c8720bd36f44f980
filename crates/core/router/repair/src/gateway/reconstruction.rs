//! Has tabs decode the lost packs of a stripe, and offers the results to the packs' coordinators.
//!
//! Each helper decodes one block range of all lost packs and keeps its parts in memory, so the stripe
//! is read once and a helper needs no space. Ordinary copies then assemble the packs. See
//! `journal/repair-queue.md`.

use std::time::Duration;

use blindcast_format::{BlockRange, PackRef, PackSerial, PeerId, Stripe};
use blindcast_protocol::{
    Priority, RequestId, Timestamp,
    capability::RENEWAL_INTERVAL,
    mesh::{Offer, RouterRequest, TabRecord},
    nat::NatBehavior,
    signal::Source,
    storage::{DecodingOrder, DecodingStatus, GatewayMessage, REPLICA_COUNT},
};
use blindcast_router_directory::{
    MAX_SOURCE_COUNT, PackState, SCAN_INTERVAL, Scope, TabSession, create_source,
};
use rand::RngExt;
use rustc_hash::FxHashSet;

use super::{
    lease::{LEASE_STEP_COUNT, LEASE_STEP_TIMEOUT, Lease, MAX_SLOWDOWN_FACTOR},
    tab::Tabs,
};
use crate::sources::{is_lost, list_recoverable, may_repair_blocks};

/// Allows for the error in a share's remaining bytes: local parity needs only half of the rows.
const MIN_RESTART_SPEEDUP: f64 = 2.0;

/// One in this many tabs may decode. After a mass closure, more helpers would only starve ordinary
/// repair.
const TABS_PER_HELPER: usize = 12;

/// Rows of a stripe that justify a further helper, which opens a channel for every row.
const ROWS_PER_HELPER: usize = 12;

/// Helpers of one stripe. A gateway with few tabs may also have this many.
const MAX_HELPER_COUNT: usize = 8;

/// Time for which decoded parts wait for a tab with space.
const PART_LIFETIME: Duration = Duration::from_secs(600);

struct Share {
    blocks: BlockRange,
    helper: TabSession,
    request: RequestId,
    lease: Lease,
    status: DecodingStatus,
    started: Timestamp,
    /// The time from `started` to the report of `status`.
    reported_duration: Duration,
    /// The share has left a slow helper. It moves only once, because the sources may be the cause.
    has_moved: bool,
}

/// The replicas that a decoding reads. Each kind includes the previous one.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Inputs {
    Trusted,
    Untrusted,
    /// See `DecodingOrder::is_block_repair`.
    Damaged,
}

struct Reconstruction {
    stripe: Stripe,
    targets: Vec<PackSerial>,
    inputs: Inputs,
    /// Of the first target at the start.
    corrupt_holders: Vec<PeerId>,
    shares: Vec<Share>,
    /// Of each row, at the previous tick.
    replica_counts: Vec<usize>,
    /// Further helpers that may replace failed ones.
    replacement_count: usize,
    started: Timestamp,
    next_offer: Timestamp,
    finished_at: Option<Timestamp>,
}

#[derive(Default)]
pub(super) struct Reconstructions(Vec<Reconstruction>);

impl Reconstructions {
    pub(super) fn is_helper(&self, peer: PeerId) -> bool {
        self.list_helpers().any(|helper| helper == peer)
    }

    /// Returns how many further helpers a gateway with `tab_count` tabs may have.
    pub(super) fn count_free_helpers(&self, tab_count: usize) -> usize {
        let limit = (tab_count / TABS_PER_HELPER).max(MAX_HELPER_COUNT).min(tab_count);
        limit.saturating_sub(self.list_helpers().count())
    }

    pub(super) fn start_stripe(
        &mut self,
        scope: &mut Scope,
        tabs: &Tabs,
        serial: PackSerial,
        allows_sharing: bool,
    ) {
        let free_count = self.count_free_helpers(tabs.len());
        if free_count == 0 || self.0.iter().any(|active| active.targets.contains(&serial)) {
            return;
        }
        let Some(stripe) = scope.catalog.get_stripe(serial) else { return };
        let directory = &*scope.directory;
        let is_unreadable = |row| {
            is_lost(directory, row)
                && directory.list_holders(row).all(|holder| !holder.is_responsive)
        };
        let mut targets =
            list_recoverable(directory, &stripe, |row| row == serial || is_lost(directory, row));
        // Holders on probation may never answer, so their rows are read only if the others do not suffice.
        let mut inputs = Inputs::Trusted;
        if !targets.contains(&serial) {
            inputs = Inputs::Untrusted;
            targets =
                list_recoverable(directory, &stripe, |row| row == serial || is_unreadable(row));
        }
        if !targets.contains(&serial) && may_repair_blocks(directory, &stripe, serial) {
            (inputs, targets) = (Inputs::Damaged, vec![serial]);
        }
        // Such a decoding may hold its helpers until its lease ends, so it leaves most to others.
        if inputs != Inputs::Trusted && self.0.iter().any(|active| active.inputs == inputs) {
            return;
        }
        // While many packs are lost, the helpers are better spent on separate stripes.
        let totals = directory.get_packs().get_totals(PackState::Saved);
        let lost_count = (totals.counts_by_replica_count[0] - totals.archived_counts[0]) as usize;
        let stripe_count =
            lost_count.div_ceil(targets.len().max(1) * scope.list_loads().count().max(1));
        let max_count = if allows_sharing && inputs == Inputs::Trusted {
            stripe.data.len().div_ceil(ROWS_PER_HELPER).clamp(1, MAX_HELPER_COUNT)
        } else {
            1
        };
        let mut helpers = rank_helpers(scope, tabs, self.list_helpers().collect());
        helpers.truncate((free_count / stripe_count.max(1)).clamp(1, max_count));
        if helpers.is_empty() || !targets.contains(&serial) {
            return;
        }
        // A block repair usually fails because of its inputs, so its coordinator delays the next one.
        let replacement_count = if inputs == Inputs::Damaged { 0 } else { helpers.len() };
        let mut active = Reconstruction {
            stripe,
            targets,
            shares: Vec::new(),
            replacement_count,
            replica_counts: Vec::new(),
            inputs,
            corrupt_holders: scope.directory.list_corrupt_holders(serial).collect(),
            started: scope.now,
            next_offer: scope.now,
            finished_at: None,
        };
        active.start_shares(scope, helpers);
        self.0.push(active);
    }

    pub(super) fn record_status(
        &mut self,
        now: Timestamp,
        peer: PeerId,
        request: RequestId,
        status: DecodingStatus,
    ) {
        for Reconstruction { stripe, targets, shares, .. } in &mut self.0 {
            let is_pending = |share: &&mut Share| {
                (share.helper.peer, share.request) == (peer, request)
                    && matches!(share.status, DecodingStatus::Reading { .. })
            };
            let Some(share) = shares.iter_mut().find(is_pending) else { continue };
            let length = share.blocks.to_byte_range(stripe.get_shard_length()).len() as u32;
            let expected = targets.iter().map(|serial| (*serial, length));
            if let DecodingStatus::Reading { byte_count } = status {
                share.lease.record_progress(now, byte_count);
            }
            share.reported_duration = now - share.started;
            share.status = match status {
                DecodingStatus::Finished(parts)
                    if parts.iter().map(|part| (part.serial, part.length)).ne(expected) =>
                {
                    DecodingStatus::Failed
                }
                status => status,
            };
            return;
        }
    }

    pub(super) fn discard_parts(&mut self, scope: &mut Scope, serial: PackSerial) {
        for active in self.0.extract_if(.., |active| {
            active.finished_at.is_some() && active.targets.contains(&serial)
        }) {
            scope.statistics.failed_reconstruction_count += 1;
            active.release_helpers(scope);
        }
    }

    pub(super) fn handle_tick(&mut self, scope: &mut Scope, tabs: &Tabs) {
        for index in (0..self.0.len()).rev() {
            let mut active = self.0.swap_remove(index);
            if active.list_lost_targets(scope).is_empty() {
                tracing::debug!(targets = ?active.targets, helper_count = active.shares.len(), "reconstruction ended");
            } else if active.supervise_helpers(scope, tabs, self) {
                active.send_offers(scope, tabs);
                self.0.push(active);
                continue;
            } else {
                scope.statistics.failed_reconstruction_count += 1;
                let serial = active.targets[0];
                if active.inputs == Inputs::Damaged
                    && let Some(coordinator) = scope.partitions.get_coordinator(serial)
                {
                    let holders = std::mem::take(&mut active.corrupt_holders);
                    scope.send_request(
                        coordinator,
                        RouterRequest::BlockRepairFailed { serial, holders },
                    );
                }
            }
            active.release_helpers(scope);
        }
    }

    fn list_helpers(&self) -> impl Iterator<Item = PeerId> {
        self.0.iter().flat_map(|active| &active.shares).map(|share| share.helper.peer)
    }
}

impl Reconstruction {
    /// Returns the indices of the targets that still have no copy.
    fn list_lost_targets(&self, scope: &Scope) -> Vec<usize> {
        let is_needed = |serial| {
            is_lost(scope.directory, serial)
                && scope.directory.get_pack(serial).state == PackState::Saved
        };
        (0..self.targets.len()).filter(|index| is_needed(self.targets[*index])).collect()
    }

    /// Divides all blocks among `helpers`.
    fn start_shares(&mut self, scope: &mut Scope, helpers: Vec<TabSession>) {
        let blocks = self.stripe.get_shard_blocks();
        let ranges = blocks.split(blocks.len().div_ceil(helpers.len() as u32));
        let start_share = |(blocks, helper)| self.start_share(scope, blocks, helper);
        self.shares = ranges.zip(helpers).map(start_share).collect();
    }

    /// Starts again with only the helpers that have finished, if they would decode all blocks much
    /// sooner than each other its share. A tab keeps one share's parts, so it cannot take a second.
    fn drop_slow_helpers(&mut self, scope: &mut Scope) {
        let finished =
            self.shares.iter().filter(|share| matches!(share.status, DecodingStatus::Finished(_)));
        let Some(duration) = finished.clone().map(|share| share.reported_duration).max() else {
            return;
        };
        let finished_bytes: u64 = finished.clone().map(|share| self.measure_input(share)).sum();
        let total_bytes: u64 = self.stripe.data.iter().map(|row| u64::from(row.length)).sum();
        let restart_s = duration.as_secs_f64() * total_bytes as f64 / finished_bytes.max(1) as f64;
        let get_report_time = |share: &Share| share.started + share.reported_duration;
        let first_finish = finished.clone().map(get_report_time).min();
        // An earlier report may show a delay that all helpers had.
        let is_slow = |share: &Share| {
            let DecodingStatus::Reading { byte_count } = share.status else { return false };
            let remaining_bytes = self.measure_input(share).saturating_sub(byte_count);
            let ratio = remaining_bytes as f64 / byte_count.max(1) as f64;
            share.reported_duration >= RENEWAL_INTERVAL
                && Some(get_report_time(share)) > first_finish
                && share.reported_duration.as_secs_f64() * ratio > MIN_RESTART_SPEEDUP * restart_s
        };
        let slow_count = self.shares.iter().filter(|share| is_slow(share)).count();
        if slow_count > 0 && slow_count + finished.clone().count() == self.shares.len() {
            let helpers = finished.map(|share| share.helper).collect();
            self.release_helpers(scope);
            self.start_shares(scope, helpers);
            self.shares.iter_mut().for_each(|share| share.has_moved = true);
        }
    }

    /// Returns the bytes of all data packs in the blocks of `share`.
    fn measure_input(&self, share: &Share) -> u64 {
        self.stripe.data.iter().map(|row| share.blocks.to_byte_range(row.length).len() as u64).sum()
    }

    fn start_share(&self, scope: &mut Scope, blocks: BlockRange, helper: TabSession) -> Share {
        let row_count = self.stripe.list_packs().count() as u64;
        let row_bytes = blocks.to_byte_range(self.stripe.get_shard_length()).len() as u64;
        // A block repair reads one pack at a time, as a copy does.
        let steps_per_row = if self.inputs == Inputs::Damaged { LEASE_STEP_COUNT } else { 1 };
        let lease = Lease::new(
            scope.now,
            LEASE_STEP_TIMEOUT,
            row_count * row_bytes,
            row_count * steps_per_row,
        );
        let (request, status) =
            (scope.network.allocate_request(), DecodingStatus::Reading { byte_count: 0 });
        let share = Share {
            blocks,
            helper,
            request,
            lease,
            status,
            started: scope.now,
            reported_duration: Duration::ZERO,
            has_moved: false,
        };
        self.send_order(scope, &share);
        share
    }

    fn send_order(&self, scope: &mut Scope, share: &Share) {
        let (directory, rows) =
            (&*scope.directory, self.stripe.list_packs().map(|pack| pack.serial));
        let list_sources = |row: PackSerial| {
            let is_usable = |holder: &&TabRecord| {
                holder.is_responsive
                    && (holder.is_trusted || self.inputs != Inputs::Trusted)
                    && scope.is_reachable(holder.address)
            };
            let mut holders: Vec<_> = directory.list_holders(row).filter(is_usable).collect();
            holders.sort_by_key(|holder| !holder.is_counted());
            let excluded = directory.list_excluded(row).map(|(holder, _)| holder);
            let damaged = (excluded
                .filter(|holder| self.inputs == Inputs::Damaged && is_usable(holder)))
            .map(|holder| Source { is_fallback: true, ..create_source(holder) });
            let whole = holders.into_iter().take(REPLICA_COUNT).map(create_source);
            whole.chain(damaged).take(MAX_SOURCE_COUNT).collect()
        };
        // Rows first yield to the last replicas of the same departure. They go on yielding in a
        // cluster so small that every source has many rows to send.
        let is_urgent = (scope.now - self.started >= RENEWAL_INTERVAL
            && directory.get_tab_count() >= self.stripe.data.len())
            || directory.list_archives().any(TabRecord::is_refill_spent);
        let priority = if is_urgent { Priority::UrgentRepair } else { Priority::Bulk };
        let order = DecodingOrder {
            request: share.request,
            stripe: self.stripe.clone(),
            targets: self.targets.clone(),
            blocks: share.blocks,
            sources: rows.clone().map(list_sources).collect(),
            is_block_repair: self.inputs == Inputs::Damaged,
            priority,
            capability: scope.network.issuer.issue_copy_capability(
                scope.now,
                share.helper.peer,
                priority,
                rows,
            ),
        };
        scope.send_to_tab(share.helper, GatewayMessage::Decode(Box::new(order)));
    }

    /// Returns a tab other than `busy` that could read `share` many times faster than its helper.
    /// Call it when the order is due, so that the latest report answered the previous renewal.
    fn find_faster_helper(
        &self,
        scope: &mut Scope,
        tabs: &Tabs,
        share: &Share,
        busy: impl Iterator<Item = PeerId>,
    ) -> Option<TabSession> {
        let DecodingStatus::Reading { byte_count } = share.status else { return None };
        let elapsed = (scope.now - share.started).saturating_sub(RENEWAL_INTERVAL);
        let row_bytes = share.blocks.to_byte_range(self.stripe.get_shard_length()).len() as u64;
        let min_bytes = byte_count.saturating_mul(MAX_SLOWDOWN_FACTOR.into());
        if share.has_moved
            || self.inputs == Inputs::Damaged
            || elapsed < RENEWAL_INTERVAL
            || min_bytes >= row_bytes * self.stripe.data.len() as u64
        {
            return None;
        }
        let (min_bytes_per_s, directory) = (min_bytes / elapsed.as_secs(), &*scope.directory);
        let is_fast = |holder: &TabRecord| {
            let bytes_per_s = directory.transfers.estimate_expedited_rate(&create_source(holder));
            holder.is_reliable() && bytes_per_s / self.shares.len() as u64 > min_bytes_per_s
        };
        let is_slow_row = |row: &PackRef| {
            !is_lost(directory, row.serial) && !directory.list_holders(row.serial).any(is_fast)
        };
        if self.stripe.list_packs().any(is_slow_row) {
            return None;
        }
        rank_helpers(scope, tabs, busy.collect())
            .first()
            .copied()
            .filter(|helper| tabs[&helper.peer].estimate_downlink(scope.now) > min_bytes_per_s)
    }

    /// Repeats the orders that are due or name a departed source, and replaces failed helpers. Returns false if it cannot.
    fn supervise_helpers(
        &mut self,
        scope: &mut Scope,
        tabs: &Tabs,
        others: &Reconstructions,
    ) -> bool {
        let get_count = |row: &PackRef| scope.directory.get_pack(row.serial).get_replica_count();
        let counts: Vec<_> = self.stripe.list_packs().map(get_count).collect();
        let has_lost_source =
            counts.iter().zip(&self.replica_counts).any(|(count, previous)| count < previous);
        self.replica_counts = counts;
        for index in 0..self.shares.len() {
            let share = &mut self.shares[index];
            let (is_due, blocks) = (share.lease.is_due(scope.now), share.blocks);
            let is_expired = is_due && !share.lease.try_renew(scope.now);
            let is_present = tabs
                .get(&share.helper.peer)
                .is_some_and(|tab| tab.session == share.helper && tab.record.is_counted());
            let is_failed = match share.status {
                DecodingStatus::Reading { .. } => is_expired,
                DecodingStatus::Finished(_) => false,
                DecodingStatus::Failed => true,
            };
            let share = &self.shares[index];
            let busy =
                others.list_helpers().chain(self.shares.iter().map(|share| share.helper.peer));
            if is_failed || !is_present {
                scope.send_to_tab(share.helper, GatewayMessage::CancelDecoding);
                let successor = rank_helpers(scope, tabs, busy.collect()).first().copied();
                let Some(helper) = successor.filter(|_| self.replacement_count > 0) else {
                    return false;
                };
                (self.replacement_count, self.finished_at) = (self.replacement_count - 1, None);
                self.shares[index] = self.start_share(scope, blocks, helper);
            } else if is_due && let Some(helper) = self.find_faster_helper(scope, tabs, share, busy)
            {
                scope.send_to_tab(share.helper, GatewayMessage::CancelDecoding);
                self.shares[index] =
                    Share { has_moved: true, ..self.start_share(scope, blocks, helper) };
            } else if is_due || has_lost_source {
                self.send_order(scope, &self.shares[index]);
            }
        }
        self.drop_slow_helpers(scope);
        self.finished_at.is_none_or(|time| scope.now - time < PART_LIFETIME)
    }

    fn send_offers(&mut self, scope: &mut Scope, tabs: &Tabs) {
        let is_finished =
            self.shares.iter().all(|share| matches!(share.status, DecodingStatus::Finished(_)));
        if is_finished && self.finished_at.is_none() {
            self.finished_at = Some(scope.now);
        } else if scope.now < self.next_offer {
            return;
        }
        self.next_offer = scope.now + SCAN_INTERVAL;
        for index in self.list_lost_targets(scope) {
            let get_part = |share: &Share| match &share.status {
                DecodingStatus::Finished(parts) => {
                    Some((parts[index], create_source(&tabs.get(&share.helper.peer)?.record)))
                }
                _ => None,
            };
            let parts: Option<Vec<(PackRef, _)>> = self.shares.iter().map(get_part).collect();
            scope.send_offer(self.targets[index], parts.map_or(Offer::Decoding, Offer::Parts));
        }
    }

    fn release_helpers(&self, scope: &mut Scope) {
        self.shares
            .iter()
            .for_each(|share| scope.send_to_tab(share.helper, GatewayMessage::CancelDecoding));
    }
}

/// Returns the tabs other than `busy` that could decode, those with the most idle downlink first.
fn rank_helpers(scope: &mut Scope, tabs: &Tabs, busy: FxHashSet<PeerId>) -> Vec<TabSession> {
    let has_direct_tab = scope.list_loads().any(|load| load.direct.quota_bytes > 0);
    let mut candidates: Vec<_> = (tabs.iter())
        .filter(|(peer, tab)| {
            tab.accepts_orders()
                && !busy.contains(peer)
                && (tab.record.is_direct || !has_direct_tab)
        })
        .collect();
    // The random factor spreads the work over similar tabs.
    candidates.sort_by_cached_key(|(_, tab)| {
        let rate = tab.estimate_downlink(scope.now) / (4 + tab.orders.get_count() as u64);
        std::cmp::Reverse((
            tab.auditor.is_clean(),
            tab.record.nat.ipv4 != NatBehavior::Symmetric,
            rate * scope.random.random_range(64..128),
        ))
    });
    candidates.into_iter().map(|(_, tab)| tab.session).collect()
}
