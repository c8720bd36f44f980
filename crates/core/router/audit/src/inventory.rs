//! Compares one tab's packs with the catalog and with its quota, and publishes the consequences.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use blindcast_catalog::PackStatus;
use blindcast_format::{PackRef, PackSerial};
use blindcast_protocol::{
    Timestamp,
    mesh::{DirectoryUpdate, Exclusion},
    storage::{GatewayMessage, MAX_INVENTORY_LENGTH, REPLICA_COUNT},
};
use blindcast_router_directory::{PackState, Scope, TabSession};

use crate::claim_budget::{CLAIM_BYTES, EXCLUSION_BYTES, SERIAL_BYTES};

/// Unknown serials that one scan looks up in the catalog.
const UNKNOWN_SERIALS_PER_SCAN: usize = 256;

/// Replicas that move off a tab above its quota at a time.
const MAX_MOVE_COUNT: usize = 16;

/// Time after which a replica that has not moved on request counts again. It allows for a slow copy.
const MOVE_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Inventory {
    session: TabSession,
    is_archive: bool,
    /// Stored packs that this router's catalog does not know yet.
    unknown_serials: Vec<PackSerial>,
    /// Known packs that the tab reports, and that wait for their challenge.
    claims: BTreeSet<PackSerial>,
    /// What further statements of the tab may take, and what the earlier ones do.
    pub budget_bytes: usize,
    pub charged_bytes: usize,
    /// The previous scan found the tab above its quota, or with `requested_moves`.
    has_moving_replicas: bool,
    /// Replicas that move although the tab is within its quota, each with its deadline.
    requested_moves: BTreeMap<PackSerial, Timestamp>,
    /// Moving replicas that were extra or unproved, and so become unordered if they stay.
    unproved_moves: BTreeSet<PackSerial>,
    /// The tab has asked for the number of its last replicas.
    is_count_requested: bool,
}

impl Inventory {
    pub fn new(session: TabSession, is_archive: bool) -> Self {
        Self {
            session,
            is_archive,
            unknown_serials: Vec::new(),
            claims: BTreeSet::new(),
            budget_bytes: 0,
            charged_bytes: 0,
            has_moving_replicas: false,
            requested_moves: BTreeMap::new(),
            unproved_moves: BTreeSet::new(),
            is_count_requested: false,
        }
    }

    pub fn is_due(&self) -> bool {
        self.has_moving_replicas
            || self.is_count_requested
            || !self.unknown_serials.is_empty()
            || !self.claims.is_empty()
    }

    /// Returns the memory of the tab's unproved statements. The operator runs the archives.
    pub fn measure_claims(&self, scope: &Scope) -> usize {
        let entry = scope.directory.get_tab(self.session.peer).filter(|_| !self.is_archive);
        entry.map_or(0, |entry| {
            (self.unknown_serials.len() + self.claims.len()) * SERIAL_BYTES
                + (entry.excluded_packs.len() - entry.spare_count) * EXCLUSION_BYTES
                + usize::from(!entry.record.is_trusted) * entry.packs.len() * CLAIM_BYTES
        })
    }

    fn try_spend(&mut self, byte_count: usize) -> bool {
        let remaining_bytes = self.budget_bytes.checked_sub(byte_count);
        self.budget_bytes = remaining_bytes.unwrap_or(0);
        remaining_bytes.is_some() || self.is_archive
    }

    pub fn add_claims(&mut self, serials: impl IntoIterator<Item = PackSerial>) {
        self.claims.extend(serials);
    }

    pub fn take_claim(&mut self) -> Option<PackSerial> {
        self.claims.pop_first()
    }

    pub fn withdraw_claim(&mut self, serial: PackSerial) {
        self.claims.remove(&serial);
    }

    pub fn is_unavailable(&self, scope: &Scope, serial: PackSerial) -> bool {
        scope.directory.get_exclusion(self.session.peer, serial) == Some(Exclusion::Unavailable)
    }

    pub fn request_count(&mut self) {
        self.is_count_requested = true;
    }

    pub fn answer_count_request(&mut self, scope: &mut Scope) {
        let is_requested = std::mem::take(&mut self.is_count_requested);
        let Some(tab) = scope.directory.get_tab(self.session.peer).filter(|_| is_requested) else {
            return;
        };
        let last_replicas = scope.directory.list_sole_copies(tab);
        let last_replicas = last_replicas.filter(|entry| entry.state == PackState::Saved);
        let count = last_replicas.count() as u32;
        let unknown_count = self.count_unknown_serials() as u32;
        scope.send_to_tab(self.session, GatewayMessage::LastReplicaCount { count, unknown_count });
    }

    pub fn count_unknown_serials(&self) -> usize {
        self.unknown_serials.len()
    }

    pub fn take_unknown_serials(&mut self) -> Vec<PackSerial> {
        let count = self.unknown_serials.len().min(UNKNOWN_SERIALS_PER_SCAN);
        self.budget_bytes += count * SERIAL_BYTES;
        self.unknown_serials.drain(..count).collect()
    }

    /// Returns the live or retained packs of `serials`. Keeps the unknown ones for a later scan, and
    /// has the tab delete the removed ones.
    pub fn select_known(
        &mut self,
        scope: &mut Scope,
        mut serials: Vec<PackSerial>,
    ) -> Vec<PackSerial> {
        serials.retain(|&serial| {
            if scope.directory.get_pack(serial).state != PackState::Absent {
                return true;
            }
            match scope.catalog.get_pack(serial) {
                PackStatus::Live(_) | PackStatus::Retained(_) => return true,
                PackStatus::Removed if self.collect_replica(scope, serial) => {}
                _ if self.try_spend(SERIAL_BYTES) => self.unknown_serials.push(serial),
                _ => {}
            }
            false
        });
        self.unknown_serials.truncate(MAX_INVENTORY_LENGTH);
        serials
    }

    /// Stops counting a replica. Its pack's coordinator decides whether it is deleted.
    ///
    /// A pack that the catalog does not know is challenged once it does.
    pub fn exclude_replica(&mut self, scope: &mut Scope, serial: PackSerial, reason: Exclusion) {
        let tab = self.session.peer;
        let Some(entry) = scope.directory.get_tab(tab) else { return };
        let is_proved = reason == Exclusion::Spare
            || (entry.record.is_trusted && entry.packs.contains(&serial));
        let is_listed = is_proved || entry.excluded_packs.contains_key(&serial);
        let is_within_limit = entry.excluded_packs.len() < MAX_INVENTORY_LENGTH;
        if self.collect_replica(scope, serial) {
            return;
        }
        if is_listed
            || (!self.select_known(scope, vec![serial]).is_empty()
                && is_within_limit
                && self.try_spend(EXCLUSION_BYTES))
        {
            scope.publish_update(DirectoryUpdate::Exclude { tab, serial, reason });
        } else {
            self.remove_replica(scope, serial);
        }
    }

    /// Returns whether the pack has enough replicas without this tab's. A replica that a tab brings
    /// then stays outside the holders' order, where it could displace a counted one.
    pub fn is_extra(&self, scope: &Scope, serial: PackSerial) -> bool {
        let directory = &*scope.directory;
        let mut holders = directory.list_counted(serial).map(|holder| holder.address.id);
        !self.is_archive
            && directory.get_pack(serial).get_replica_count()
                >= directory.get_sufficient_count(serial)
            && holders.all(|holder| holder != self.session.peer)
    }

    /// Call it before the replicas that the tab registered with start to count. A router has placed
    /// those of `placed_serials`, which ascend.
    pub fn exclude_extra_replicas(&mut self, scope: &mut Scope, placed_serials: &[PackSerial]) {
        let Some(entry) = scope.directory.get_tab(self.session.peer) else { return };
        let serials = entry.packs.iter().filter(|serial| self.is_extra(scope, *serial));
        for serial in Vec::from_iter(serials) {
            let reason = match placed_serials.binary_search(&serial) {
                Ok(_) => Exclusion::Spare,
                Err(_) => Exclusion::Unordered,
            };
            self.exclude_replica(scope, serial, reason);
        }
    }

    /// Returns whether the directory has the tab's replica, counted or excluded.
    pub fn is_listed(&self, scope: &Scope, serial: PackSerial) -> bool {
        let (tab, directory) = (self.session.peer, &scope.directory);
        directory.is_holder(tab, serial) || directory.get_exclusion(tab, serial).is_some()
    }

    pub fn remove_replica(&self, scope: &mut Scope, serial: PackSerial) {
        if self.is_listed(scope, serial) {
            scope.publish_update(DirectoryUpdate::Remove { tab: self.session.peer, serial });
        }
    }

    /// Has the tab delete a pack, and returns true, if a current catalog has removed the pack.
    pub fn collect_replica(&self, scope: &mut Scope, serial: PackSerial) -> bool {
        let is_permitted = scope.directory.get_pack(serial).state == PackState::Absent
            && scope.is_catalog_current()
            && matches!(scope.catalog.get_pack(serial), PackStatus::Removed)
            && scope.allows_erasure();
        if is_permitted {
            scope.statistics.collected_replica_count += 1;
            scope.send_to_tab(self.session, GatewayMessage::Discard { serial });
            self.remove_replica(scope, serial);
        }
        is_permitted
    }

    /// Treats a counted replica as an excess, unless its pack lacks one already.
    pub fn start_move(&mut self, scope: &mut Scope, serial: PackSerial) {
        let (tab, reason) = (self.session.peer, Exclusion::OverQuota);
        let holders = Vec::from_iter(scope.directory.list_counted(serial));
        if holders.len() >= REPLICA_COUNT
            && holders.iter().any(|holder| holder.address.id == tab)
            && self.requested_moves.len() < MAX_MOVE_COUNT
        {
            self.requested_moves.insert(serial, scope.now + MOVE_TIMEOUT);
            self.has_moving_replicas = true;
            scope.publish_update(DirectoryUpdate::Exclude { tab, serial, reason });
        }
    }

    /// Returns the bytes that the moves of `start_move` will free.
    pub fn measure_requested_moves(&self, scope: &Scope) -> u64 {
        let lengths = self
            .requested_moves
            .keys()
            .map(|serial| scope.directory.get_pack(*serial).get_length());
        lengths.flatten().map(u64::from).sum()
    }

    /// Stops counting some replicas of a tab above its quota, so that repair replaces and then deletes
    /// them. Such a replica counts again if its pack needs it, or if the quota suffices again.
    pub fn move_excess_replicas(&mut self, scope: &mut Scope, mut excess_bytes: u64) {
        let (tab, reason) = (self.session.peer, Exclusion::OverQuota);
        self.requested_moves.retain(|serial, deadline| {
            *deadline > scope.now && scope.directory.get_exclusion(tab, *serial) == Some(reason)
        });
        let is_moving = excess_bytes > 0 || !self.requested_moves.is_empty();
        let was_moving = std::mem::replace(&mut self.has_moving_replicas, is_moving);
        let Some(entry) = scope.directory.get_tab(tab).filter(|_| was_moving) else { return };
        let has_copies = |serial, missing_count| {
            let entry = scope.directory.get_pack(serial);
            entry.get_replica_count() + missing_count >= entry.health.get_required_count().into()
                || (entry.state == PackState::Saved && entry.health.archive_count > 0)
        };
        let moving = entry.excluded_packs.iter().filter(|(_, exclusion)| **exclusion == reason);
        let extra = entry.excluded_packs.iter().filter(|(_, exclusion)| exclusion.is_extra());
        let movable = (extra.map(|(serial, _)| *serial).chain(entry.packs.iter()))
            .filter(|serial| has_copies(*serial, 0));
        self.unproved_moves.retain(|serial| entry.excluded_packs.get(serial) == Some(&reason));
        let candidates =
            moving.map(|(serial, _)| (*serial, true)).chain(movable.map(|serial| (serial, false)));
        // Repair copies the pack of a deleted title only while it awaits an archive.
        let awaits_archive = |serial| {
            scope.directory.get_pack(serial).health.archive_count == 0
                && scope.is_retention_required(serial)
        };
        let candidates =
            candidates.filter_map(|(serial, is_moving)| match scope.catalog.get_pack(serial) {
                PackStatus::Retained(_) if !awaits_archive(serial) => None,
                status => Some((status.to_pack_ref()?, is_moving)),
            });
        let mut updates = Vec::new();
        for (PackRef { serial, length, .. }, is_moving) in candidates.take(MAX_MOVE_COUNT) {
            let is_requested = self.requested_moves.contains_key(&serial);
            if (excess_bytes > 0 || is_requested) && has_copies(serial, 1) {
                excess_bytes = excess_bytes.saturating_sub(length.into());
                if !(is_moving || (entry.record.is_trusted && entry.packs.contains(&serial))) {
                    self.unproved_moves.insert(serial);
                }
                updates.extend((!is_moving).then_some(DirectoryUpdate::Exclude {
                    tab,
                    serial,
                    reason,
                }));
            } else if self.unproved_moves.remove(&serial) {
                updates.push(DirectoryUpdate::Exclude {
                    tab,
                    serial,
                    reason: Exclusion::Unordered,
                });
            } else if is_moving {
                updates.push(DirectoryUpdate::Add { tab, serial });
            }
        }
        updates.into_iter().for_each(|update| scope.publish_update(update));
    }
}
