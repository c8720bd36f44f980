//! Nonces that keep a tab from acting on a deletion order whose evidence is out of date.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use blindcast_format::PackSerial;
use blindcast_protocol::{Timestamp, storage::DeletionNonce};

use crate::inventory::Fault;

/// Age up to which a nonce is honored.
const NONCE_LIFETIME: Duration = Duration::from_secs(5);

/// No nonce is issued for this long after the store has failed to delete a replica, or none for that
/// pack if it was unreadable. An order to delete is remembered for as long.
pub(crate) const FAILURE_DELAY: Duration = Duration::from_secs(600);

pub(crate) struct DeletionNonces {
    /// Added to the time, so that the nonce of an earlier process is invalid.
    offset: u64,
    /// The packs whose nonces were invalidated within a nonce's lifetime, oldest first.
    invalidations: VecDeque<(Timestamp, PackSerial)>,
    /// The replicas that were recently deleted on evidence of others, oldest first.
    deletions: VecDeque<(Timestamp, PackSerial, Option<Fault>)>,
    suspended_until: Option<Timestamp>,
    /// The same per unreadable replica. Routers order its deletion again as soon as they can, so one
    /// undeletable record would otherwise suspend the tab forever.
    suspended_packs: BTreeMap<PackSerial, Timestamp>,
}

impl DeletionNonces {
    pub(crate) fn new(seed: u64) -> Self {
        Self {
            offset: seed.reverse_bits(),
            invalidations: VecDeque::new(),
            deletions: VecDeque::new(),
            suspended_until: None,
            suspended_packs: BTreeMap::new(),
        }
    }

    pub(crate) fn is_suspended(&self, now: Timestamp, serial: PackSerial) -> bool {
        self.suspended_until.is_some()
            || self.suspended_packs.get(&serial).is_some_and(|end| now < *end)
    }

    /// Returns the end of the suspension for all packs.
    pub(crate) fn poll_timeout(&self) -> Option<Timestamp> {
        self.suspended_until
    }

    /// Returns whether that suspension has just ended.
    pub(crate) fn expire_suspension(&mut self, now: Timestamp) -> bool {
        self.suspended_until.take_if(|end| *end <= now).is_some()
    }

    pub(crate) fn record_deletion(
        &mut self,
        now: Timestamp,
        serial: PackSerial,
        fault: Option<Fault>,
    ) {
        while self.deletions.pop_front_if(|(time, ..)| now - *time > FAILURE_DELAY).is_some() {}
        self.deletions.push_back((now, serial, fault));
    }

    /// Returns the `fault` of `record_deletion`, or `None` if it has not recorded `serial`.
    pub(crate) fn record_failure(
        &mut self,
        now: Timestamp,
        serial: PackSerial,
    ) -> Option<Option<Fault>> {
        let index = self.deletions.iter().rposition(|(_, other, _)| *other == serial)?;
        let (.., fault) = self.deletions.remove(index)?;
        self.suspended_packs.retain(|_, end| now < *end);
        match fault {
            Some(_) => _ = self.suspended_packs.insert(serial, now + FAILURE_DELAY),
            None => self.suspended_until = Some(now + FAILURE_DELAY),
        }
        Some(fault)
    }

    pub(crate) fn issue_nonce(&self, now: Timestamp) -> DeletionNonce {
        DeletionNonce(now.0.wrapping_add(self.offset))
    }

    /// Invalidates the earlier nonces for `serial`: they were meant for its unreadable record, or
    /// another replica's deletion now relies on this one.
    pub(crate) fn invalidate_nonces(&mut self, now: Timestamp, serial: PackSerial) {
        while self.invalidations.pop_front_if(|(time, _)| now - *time > NONCE_LIFETIME).is_some() {}
        self.invalidations.push_back((now, serial));
    }

    pub(crate) fn is_valid(
        &self,
        now: Timestamp,
        serial: PackSerial,
        nonce: DeletionNonce,
    ) -> bool {
        let issued_at = Timestamp(nonce.0.wrapping_sub(self.offset));
        issued_at <= now
            && now - issued_at <= NONCE_LIFETIME
            && self.invalidations.iter().all(|(time, other)| *other != serial || *time < issued_at)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rejects_a_nonce_that_is_old_foreign_or_older_than_the_replica() {
        let (mut nonces, start, serial) = (DeletionNonces::new(1), Timestamp(1000), PackSerial(7));
        let (nonce, later) = (nonces.issue_nonce(start), start + Duration::from_secs(1));
        assert!(nonces.is_valid(later, serial, nonce));
        assert!(!nonces.is_valid(later + NONCE_LIFETIME, serial, nonce));
        assert!(!DeletionNonces::new(2).is_valid(later, serial, nonce));
        nonces.invalidate_nonces(later, serial);
        assert!(!nonces.is_valid(later, serial, nonce));
        assert!(nonces.is_valid(later, PackSerial(8), nonce));
    }
}
