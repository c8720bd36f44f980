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
pub struct Transfers {
    by_coordinator: FxHashMap<RouterId, Counts>,
    totals: Counts,
}

impl Transfers {
    pub(crate) fn add_transfers(&mut self, coordinator: RouterId, key: TransferKey, change: i16) {
        add_count(self.by_coordinator.entry(coordinator).or_default(), key, change);
        add_count(&mut self.totals, key, change);
    }

    pub(crate) fn remove_coordinator(&mut self, coordinator: RouterId) {
        for (key, count) in self.by_coordinator.remove(&coordinator).into_iter().flatten() {
            add_count(&mut self.totals, key, -count);
        }
    }

    pub fn create_snapshot(&self, coordinator: RouterId) -> impl Iterator<Item = DirectoryUpdate> {
        let counts = self.by_coordinator.get(&coordinator).into_iter().flatten();
        counts.map(|(&key, &change)| DirectoryUpdate::AddTransfers { key, change })
    }

    fn get_count(&self, key: TransferKey) -> i16 {
        self.totals.get(&key).copied().unwrap_or(0)
    }

    fn count_expedited_sends(&self, node: PeerId) -> i16 {
        let key =
            TransferKey { node, is_inbound: false, is_expedited: true, is_for_archive: false };
        self.get_count(key) + self.get_count(TransferKey { is_for_archive: true, ..key })
    }

    pub fn is_sending_expedited(&self, node: PeerId) -> bool {
        self.count_expedited_sends(node) != 0
    }

    /// Returns the bytes per second that each expedited copy from `source` can expect.
    pub fn estimate_expedited_rate(&self, source: &Source) -> u64 {
        let count = self.count_expedited_sends(source.get_id()).max(1);
        u64::from(source.uplink_kbit_s) * BYTES_PER_KBIT / count as u64
    }

    /// Returns how many further transfers of the kind `key` the node `record` allows.
    pub fn count_free(&self, record: &TabRecord, key: TransferKey) -> usize {
        let [other_count, archive_count] = [false, true].map(|is_for_archive| {
            let get_count =
                |is_expedited| self.get_count(TransferKey { is_expedited, is_for_archive, ..key });
            get_count(true) + if key.is_expedited { 0 } else { get_count(false) }
        });
        let limit =
            i16::from(if key.is_inbound { record.receive_limit } else { record.send_limit });
        // A copy can move away from a slow tab, but not from a slow archive.
        let reserved_count = i16::from(key.is_for_archive && limit > 1);
        // The limit may have fallen since the copies to archives began.
        let archive_count = archive_count.min((limit - 1).max(1));
        (limit - archive_count - other_count.max(reserved_count)).max(0) as usize
    }
}

fn add_count(counts: &mut Counts, key: TransferKey, change: i16) {
    let count = counts.entry(key).or_default();
    *count = count.saturating_add(change);
    if *count == 0 {
        counts.remove(&key);
    }
}
