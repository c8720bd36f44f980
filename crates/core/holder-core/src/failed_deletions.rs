//! Repeats the discards that the store refused, because no router knows those records any more.

use std::{collections::VecDeque, time::Duration};

use blindcast_format::PackRef;
use blindcast_protocol::Timestamp;

use crate::{Tab, TabEvent};

const RETRY_INTERVAL: Duration = Duration::from_secs(60);

/// Deletions per interval. Writes wait for them, and the store may still refuse each.
const MAX_RETRY_COUNT: usize = 16;

#[derive(Default)]
pub(crate) struct FailedDeletions {
    packs: VecDeque<PackRef>,
    pub(crate) retry_at: Option<Timestamp>,
}

impl FailedDeletions {
    pub(crate) fn add_pack(&mut self, now: Timestamp, pack: PackRef) {
        self.packs.push_back(pack);
        self.retry_at = Some(now + RETRY_INTERVAL);
    }
}

impl Tab {
    pub(crate) fn retry_deletions(&mut self, now: Timestamp) {
        let FailedDeletions { packs, retry_at } = &mut self.failed_deletions;
        if retry_at.is_none_or(|time| time > now) {
            return;
        }
        for pack in packs.drain(..packs.len().min(MAX_RETRY_COUNT)) {
            // A later copy of the pack uses the same record.
            if self.inventory.get(pack.serial).is_none() && !self.copies.contains_key(&pack.serial)
            {
                self.events.push_back(TabEvent::DeletePack { pack });
            }
        }
        *retry_at = (!packs.is_empty()).then_some(now + RETRY_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use blindcast_format::{PackId, PackSerial, SigningKey};
    use blindcast_protocol::Node;

    use super::*;
    use crate::TabConfig;

    #[test]
    fn repeats_failed_deletions_unless_the_pack_is_stored_again() {
        let (start, identity) = (Timestamp::default(), SigningKey::from_seed(&[1; 32]));
        let mut tab = Tab::new(TabConfig::new(Vec::new(), identity, 1, 1 << 30), start);
        let create_pack =
            |serial| PackRef { serial: PackSerial(serial), id: PackId([0; 32]), length: 1 };
        (0..40).for_each(|serial| tab.fail_deletion(start, create_pack(serial)));
        tab.inventory.insert(create_pack(0));
        (1..10).for_each(|index| tab.handle_timeout(start + RETRY_INTERVAL * index));
        let serials = tab.events.iter().filter_map(|event| match event {
            TabEvent::DeletePack { pack } => Some(pack.serial.0),
            _ => None,
        });
        assert_eq!(Vec::from_iter(serials), Vec::from_iter(1..40));
    }
}
