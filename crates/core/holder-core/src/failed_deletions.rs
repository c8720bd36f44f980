//! Repeats the discards that the store refused, because no router knows those records any more.

use std::{collections::VecDeque, time::Duration};

use blindcast_format::{PackRef, PackSerial};
use blindcast_protocol::Timestamp;

use crate::{Tab, TabEvent, deletion_nonces::FAILURE_DELAY};

const RETRY_INTERVAL: Duration = Duration::from_secs(60);

/// Deletions per interval. Writes wait for them, and the store may still refuse each.
const MAX_RETRY_COUNT: usize = 16;

#[derive(Default)]
pub(crate) struct FailedDeletions {
    /// The recent discards, whose failure the store may still report, oldest first.
    discards: VecDeque<(Timestamp, PackSerial)>,
    packs: VecDeque<PackRef>,
    pub(crate) retry_at: Option<Timestamp>,
}

impl FailedDeletions {
    pub(crate) fn record_discard(&mut self, now: Timestamp, serial: PackSerial) {
        self.forget_old_discards(now);
        self.discards.push_back((now, serial));
    }

    /// Returns whether the pack was recently discarded.
    pub(crate) fn take_discard(&mut self, now: Timestamp, serial: PackSerial) -> bool {
        self.forget_old_discards(now);
        let index = self.discards.iter().position(|(_, other)| *other == serial);
        index.and_then(|index| self.discards.remove(index)).is_some()
    }

    fn forget_old_discards(&mut self, now: Timestamp) {
        while self.discards.pop_front_if(|(time, _)| now - *time > FAILURE_DELAY).is_some() {}
    }

    pub(crate) fn add_pack(&mut self, now: Timestamp, pack: PackRef) {
        self.packs.push_back(pack);
        self.retry_at = Some(now + RETRY_INTERVAL);
    }
}

impl Tab {
    pub(crate) fn retry_deletions(&mut self, now: Timestamp) {
        let FailedDeletions { discards, packs, retry_at } = &mut self.failed_deletions;
        if retry_at.is_none_or(|time| time > now) {
            return;
        }
        for pack in packs.drain(..packs.len().min(MAX_RETRY_COUNT)) {
            // A later copy of the pack uses the same record.
            if self.inventory.get(pack.serial).is_none() && !self.copies.contains_key(&pack.serial)
            {
                discards.push_back((now, pack.serial));
                self.events.push_back(TabEvent::DeletePack { pack });
            }
        }
        *retry_at = (!packs.is_empty()).then_some(now + RETRY_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use blindcast_format::{PackId, SigningKey};
    use blindcast_protocol::Node;

    use super::*;
    use crate::TabConfig;

    #[test]
    fn repeats_failed_deletions_unless_the_pack_is_stored_again() {
        let (start, identity) = (Timestamp::default(), SigningKey::from_seed(&[1; 32]));
        let mut tab = Tab::new(TabConfig::new(Vec::new(), identity, 1, 1 << 30), start);
        let create_pack =
            |serial| PackRef { serial: PackSerial(serial), id: PackId([0; 32]), length: 1 };
        (0..40).for_each(|serial| tab.failed_deletions.record_discard(start, PackSerial(serial)));
        (0..40).for_each(|serial| tab.fail_deletion(start, create_pack(serial)));
        tab.inventory.insert(create_pack(0));
        (1..10).for_each(|index| tab.handle_timeout(start + RETRY_INTERVAL * index));
        let serials = tab.events.iter().filter_map(|event| match event {
            TabEvent::DeletePack { pack } => Some(pack.serial.0),
            _ => None,
        });
        assert_eq!(Vec::from_iter(serials), Vec::from_iter(1..40));
    }

    #[test]
    fn eviction_whose_failure_is_reported_late_is_not_repeated() {
        let (start, identity) = (Timestamp::default(), SigningKey::from_seed(&[1; 32]));
        let mut tab = Tab::new(TabConfig::new(Vec::new(), identity, 1, 1 << 30), start);
        let packs = [0, 1].map(|serial| PackRef {
            serial: PackSerial(serial),
            id: PackId([0; 32]),
            length: 1,
        });
        packs.iter().for_each(|pack| tab.inventory.insert(*pack));
        let later = start + 2 * FAILURE_DELAY;
        tab.delete_redundant_replica(start, packs[0].serial);
        tab.delete_redundant_replica(later, packs[1].serial);
        tab.events.clear();
        tab.fail_deletion(later, packs[0]);
        tab.handle_timeout(later + RETRY_INTERVAL);
        assert!(!tab.events.iter().any(|event| matches!(event, TabEvent::DeletePack { .. })));
        assert!(tab.inventory.contains(&packs[0]));
    }
}
