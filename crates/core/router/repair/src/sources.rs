//! A coordinator's choice of the sources of a copy, within each source's limit on transfers.

use std::time::Duration;

use blindcast_format::{PackRef, PackSerial, PeerId, Stripe};
use blindcast_protocol::{
    RouterId, Timestamp,
    mesh::{DirectoryUpdate, Exclusion, GatewayRequest, Offer, TabRecord, TransferKey},
    signal::Source,
    storage::{CopySources, REPLICA_COUNT},
};
use blindcast_router_directory::{
    Directory, MAX_SOURCE_COUNT, PackState, Scope, create_source, sample_sources,
};
use rand::RngExt;
use rustc_hash::FxHashMap;

use crate::{
    decoding_queue::StripeStatus,
    method::{Method, Supply, choose_method},
};

/// Time for which an offer or a receipt is valid unless it is repeated.
pub(crate) const OFFER_LIFETIME: Duration = Duration::from_secs(3);

pub(crate) enum SourceChoice {
    Copy(CopySources),
    /// Tabs must decode this stripe.
    Parity(StripeStatus),
    /// Tabs are decoding the pack, or nothing can restore it at present.
    None,
}

#[derive(Default)]
pub(crate) struct Sources {
    /// Each with its sender and expiry, the latest first.
    offers: FxHashMap<PackSerial, Vec<(RouterId, Offer, Timestamp)>>,
    /// Free transfers that this coordinator leaves to the others during the current tick.
    ceded_counts: FxHashMap<TransferKey, usize>,
    coordinator_count: usize,
}

impl Sources {
    /// Returns whether the offer is new.
    pub(crate) fn add_offer(
        &mut self,
        expiry: Timestamp,
        from: RouterId,
        serial: PackSerial,
        offer: Offer,
    ) -> bool {
        let offers = self.offers.entry(serial).or_default();
        let is_new = offers.iter().all(|(_, known, _)| *known != offer);
        offers.retain(|(sender, known, _)| match (known, &offer) {
            (Offer::Uploader(known), Offer::Uploader(uploader)) => {
                known.get_id() != uploader.get_id()
            }
            (Offer::Pin, Offer::Pin) | (Offer::Gap(_), Offer::Gap(_)) => false,
            (Offer::Decoding | Offer::Parts(_), Offer::Decoding | Offer::Parts(_)) => {
                *sender != from
            }
            _ => true,
        });
        offers.insert(0, (from, offer, expiry));
        offers.truncate(MAX_SOURCE_COUNT);
        is_new
    }

    /// Returns the packs whose offers expired.
    pub(crate) fn handle_tick(
        &mut self,
        now: Timestamp,
        coordinator_count: usize,
    ) -> Vec<PackSerial> {
        (self.ceded_counts, self.coordinator_count) = (FxHashMap::default(), coordinator_count);
        let mut serials = Vec::new();
        self.offers.retain(|serial, offers| {
            serials.extend(offers.extract_if(.., |(.., expiry)| *expiry <= now).map(|_| *serial));
            !offers.is_empty()
        });
        serials
    }

    pub(crate) fn has_offer(&self, serial: PackSerial) -> bool {
        self.offers.contains_key(&serial)
    }

    pub(crate) fn find_offered_gap(&self, serial: PackSerial) -> Option<PeerId> {
        self.offers.get(&serial)?.iter().find_map(|(_, offer, _)| match offer {
            Offer::Gap(tab) => Some(*tab),
            _ => None,
        })
    }

    pub(crate) fn is_pinned(&self, serial: PackSerial) -> bool {
        self.offers.get(&serial).into_iter().flatten().any(|(_, offer, _)| *offer == Offer::Pin)
    }

    pub(crate) fn discard_parts(&mut self, scope: &mut Scope, serial: PackSerial) {
        let Some(offers) = self.offers.get_mut(&serial) else { return };
        for (gateway, ..) in offers.extract_if(.., |(_, offer, _)| matches!(offer, Offer::Parts(_)))
        {
            scope.send_request(gateway, GatewayRequest::DiscardParts { serial });
        }
    }

    pub(crate) fn remove_decoding_offer(&mut self, from: RouterId, serial: PackSerial) {
        let Some(offers) = self.offers.get_mut(&serial) else { return };
        offers.retain(|(sender, offer, _)| (*sender, offer) != (from, &Offer::Decoding));
    }

    /// Returns every source of the best method, whether or not it has a free transfer.
    pub(crate) fn choose_sources(
        &self,
        scope: &Scope,
        serial: PackSerial,
        has_failed: bool,
        allows_block_repair: bool,
    ) -> SourceChoice {
        let (mut uploaders, mut parts, mut is_decoding) = (Vec::new(), Vec::new(), false);
        for (_, offer, _) in self.offers.get(&serial).into_iter().flatten() {
            match offer {
                Offer::Uploader(source) => uploaders.push(*source),
                Offer::Pin | Offer::Gap(_) => {}
                Offer::Decoding => is_decoding = true,
                Offer::Parts(offered) => parts.clone_from(offered),
            }
        }
        let directory = &*scope.directory;
        let is_usable =
            |holder: &&TabRecord| holder.is_responsive && scope.is_reachable(holder.address);
        let (reliable, untrusted): (Vec<_>, Vec<_>) =
            directory.list_holders(serial).filter(is_usable).partition(|holder| holder.is_trusted);
        let excluded = directory.list_excluded(serial);
        let uncounted: Vec<_> = untrusted
            .into_iter()
            .chain(excluded.map(|(holder, _)| holder).filter(is_usable))
            .collect();
        let supply = Supply {
            has_replica: reliable.iter().any(|holder| !holder.is_archive),
            has_archive: reliable.iter().any(|holder| holder.is_archive),
            has_uploader: !uploaders.is_empty(),
            has_parts: !parts.is_empty(),
            has_uncounted_holder: !(uncounted.is_empty() || (is_decoding && has_failed)),
            has_failed,
        };
        let mut status = StripeStatus { first_serial: serial, spare_count: 0 };
        let is_recoverable = || {
            // A pack whose holders are merely behind another router is not lost.
            let is_needed =
                directory.get_pack(serial).state == PackState::Saved && is_lost(directory, serial);
            let stripe =
                (is_needed && !is_decoding).then(|| scope.catalog.get_stripe(serial)).flatten();
            stripe.is_some_and(|stripe| {
                let rows = stripe.list_packs().map(|pack| pack.serial);
                status.first_serial = rows.clone().next().unwrap_or(serial);
                let lost_count = rows.filter(|row| is_lost(directory, *row)).count();
                status.spare_count = stripe.parity.len().saturating_sub(lost_count);
                !list_recoverable(directory, &stripe, |row| row == serial).is_empty()
                    || (allows_block_repair && may_repair_blocks(directory, &stripe, serial))
            })
        };
        let list_sources = |holders: &[&TabRecord], allows_archives: bool, is_fallback| {
            let holders = holders.iter().filter(|holder| allows_archives || !holder.is_archive);
            let mut holders: Vec<_> = holders.copied().collect();
            if holders.len() > MAX_SOURCE_COUNT {
                let sample = sample_sources(&holders, &[], scope.now.0);
                holders.retain(|holder| sample.contains(&holder.address.id));
            }
            let sources =
                holders.iter().map(|holder| Source { is_fallback, ..create_source(holder) });
            CopySources::Holders(sources.collect())
        };
        SourceChoice::Copy(match choose_method(supply, is_recoverable) {
            None => return SourceChoice::None,
            Some(Method::Parity) if has_queued_row(scope, serial) => return SourceChoice::None,
            Some(Method::Parity) => return SourceChoice::Parity(status),
            Some(Method::Parts) => CopySources::Parts(parts),
            Some(Method::Uploaders) => CopySources::Uploaders(uploaders),
            Some(Method::Replicas) => list_sources(&reliable, false, false),
            Some(Method::ReplicasAndArchives) => list_sources(&reliable, true, false),
            Some(Method::UncountedHolders) => list_sources(&uncounted, true, true),
        })
    }

    /// Returns whether this coordinator may start a transfer of the kind `key` now.
    ///
    /// All coordinators see the same free transfers before they learn of each other's use of them,
    /// so each takes only its share per tick, rounded at random.
    pub(crate) fn is_transfer_free(&mut self, scope: &mut Scope, key: TransferKey) -> bool {
        let draw_count = || scope.random.random_range(0..self.coordinator_count.max(1));
        *self.ceded_counts.entry(key).or_insert_with(draw_count)
            < scope.directory.count_free_transfers(key)
    }

    /// Replaces the transfers `previous` of one copy by `next`, here and on every other router.
    pub(crate) fn replace_transfers(
        &mut self,
        scope: &mut Scope,
        previous: &[TransferKey],
        next: &[TransferKey],
    ) {
        for &key in previous.iter().filter(|key| !next.contains(key)) {
            scope.publish_update(DirectoryUpdate::AddTransfers { key, change: -1 });
        }
        for &key in next.iter().filter(|key| !previous.contains(key)) {
            *self.ceded_counts.entry(key).or_default() += self.coordinator_count.saturating_sub(1);
            scope.publish_update(DirectoryUpdate::AddTransfers { key, change: 1 });
        }
    }
}

/// Returns whether the pack's stripe has a row whose only holder is busy with last replicas. A decoding
/// would delay those copies to read the same row, and would be in vain if that holder departed.
fn has_queued_row(scope: &Scope, serial: PackSerial) -> bool {
    let directory = &*scope.directory;
    let is_queued = |row: &PackRef| {
        let health = directory.get_pack(row.serial).health;
        (health.replica_count, health.archive_count) == (1, 0)
            && (directory.list_counted(row.serial))
                .all(|holder| directory.transfers.is_sending_expedited(holder.address.id))
    };
    scope.catalog.get_stripe(serial).is_some_and(|stripe| stripe.list_packs().any(is_queued))
}

/// Returns whether all `sources` are holders that do not count.
pub(crate) fn is_fallback_only(sources: &CopySources) -> bool {
    matches!(sources, CopySources::Holders(holders) if holders.iter().all(|holder| holder.is_fallback))
}

/// Returns whether no copy of the pack counts.
pub(crate) fn is_lost(directory: &Directory, serial: PackSerial) -> bool {
    let health = directory.get_pack(serial).health;
    health.replica_count == 0 && health.archive_count == 0
}

/// Returns the number of responsive holders with a corrupt replica, up to `REPLICA_COUNT`.
pub(crate) fn count_corrupt_replicas(directory: &Directory, serial: PackSerial) -> u8 {
    directory.list_corrupt_holders(serial).take(REPLICA_COUNT).count() as u8
}

/// Returns whether the intact blocks of a pack exist only in damaged replicas, and in too few.
pub(crate) fn needs_partial_copy(scope: &Scope, serial: PackSerial) -> bool {
    let directory = &*scope.directory;
    let is_damaged = |(_, reason)| matches!(reason, Exclusion::Corrupt | Exclusion::Unavailable);
    is_lost(directory, serial)
        && directory.get_pack(serial).state == PackState::Saved
        && directory.list_excluded(serial).any(is_damaged)
        && usize::from(count_corrupt_replicas(directory, serial)) < REPLICA_COUNT
        && (scope.catalog.get_stripe(serial)).is_none_or(|stripe| {
            list_recoverable(directory, &stripe, |row| row == serial).is_empty()
        })
}

/// Returns whether the pack has an excluded replica, and is recoverable if the excluded replicas of
/// the other rows have the blocks that it lacks.
pub(crate) fn may_repair_blocks(
    directory: &Directory,
    stripe: &Stripe,
    serial: PackSerial,
) -> bool {
    let has_excluded = |row| directory.list_excluded(row).any(|(holder, _)| holder.is_responsive);
    has_excluded(serial)
        && !list_determined(directory, stripe, |row| row == serial, has_excluded).is_empty()
}

/// Returns the packs that `is_target` accepts and that the stripe's other readable rows determine.
pub(crate) fn list_recoverable(
    directory: &Directory,
    stripe: &Stripe,
    is_target: impl Fn(PackSerial) -> bool,
) -> Vec<PackSerial> {
    list_determined(directory, stripe, is_target, |_| false)
}

/// Like `list_recoverable`, but the rows that `has_other_source` accepts are readable too.
pub(crate) fn list_determined(
    directory: &Directory,
    stripe: &Stripe,
    is_target: impl Fn(PackSerial) -> bool,
    has_other_source: impl Fn(PackSerial) -> bool,
) -> Vec<PackSerial> {
    let serials = stripe.list_packs().map(|pack| pack.serial);
    let is_readable = |serial| {
        !is_lost(directory, serial)
            || directory.list_holders(serial).any(|holder| holder.is_responsive)
            || has_other_source(serial)
    };
    let is_known: Vec<_> =
        serials.clone().map(|serial| !is_target(serial) && is_readable(serial)).collect();
    let rows = serials.enumerate().filter(|(row, serial)| {
        is_target(*serial) && stripe.get_code().is_recoverable(*row, |row| is_known[row])
    });
    rows.map(|(_, serial)| serial).collect()
}
