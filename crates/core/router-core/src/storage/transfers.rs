//! The copies in progress from each node and to each archive, as all coordinators report them.

use blindcast_format::PeerId;
use blindcast_protocol::{
    RouterId,
    mesh::{DirectoryUpdate, TabRecord, TransferKey},
    signal::{BYTES_PER_KBIT, Source},
};
use rustc_hash::FxHashMap;

type Counts = FxHashMap<TransferKey, i16>;

#[derive(Default)]
pub(super) struct Transfers {
    by_coordinator: FxHashMap<RouterId, Counts>,
    totals: Counts,
}

impl Transfers {
    pub(super) fn add_transfers(&mut self, coordinator: RouterId, key: TransferKey, change: i16) {
        add_count(self.by_coordinator.entry(coordinator).or_default(), key, change);
        add_count(&mut self.totals, key, change);
    }

    pub(super) fn remove_coordinator(&mut self, coordinator: RouterId) {
        for (key, count) in self.by_coordinator.remove(&coordinator).into_iter().flatten() {
            add_count(&mut self.totals, key, -count);
        }
    }

    pub(super) fn create_snapshot(
        &self,
        coordinator: RouterId,
    ) -> impl Iterator<Item = DirectoryUpdate> {
        let counts = self.by_coordinator.get(&coordinator).into_iter().flatten();
        counts.map(|(&key, &change)| DirectoryUpdate::AddTransfers { key, change })
    }

    pub(super) fn is_sending_expedited(&self, node: PeerId) -> bool {
        self.totals.contains_key(&TransferKey { node, is_inbound: false, is_expedited: true })
    }

    /// Returns the bytes per second that each expedited copy from `source` can expect.
    pub(super) fn estimate_expedited_rate(&self, source: &Source) -> u64 {
        let key = TransferKey { node: source.get_id(), is_inbound: false, is_expedited: true };
        let count = self.totals.get(&key).copied().unwrap_or(0).max(1);
        u64::from(source.uplink_kbit_s) * BYTES_PER_KBIT / count as u64
    }

    /// Returns how many further transfers of the kind `key` the node `record` allows.
    pub(super) fn count_free(&self, record: &TabRecord, key: TransferKey) -> usize {
        let get_count = |is_expedited| {
            self.totals.get(&TransferKey { is_expedited, ..key }).copied().unwrap_or(0)
        };
        let active_count = get_count(true) + if key.is_expedited { 0 } else { get_count(false) };
        let limit = if key.is_inbound { record.receive_limit } else { record.send_limit };
        (i16::from(limit) - active_count).max(0) as usize
    }
}

fn add_count(counts: &mut Counts, key: TransferKey, change: i16) {
    let count = counts.entry(key).or_default();
    *count = count.saturating_add(change);
    if *count == 0 {
        counts.remove(&key);
    }
}
