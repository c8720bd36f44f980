//! Fetches the other packs of a stripe, a few at a time, to reconstruct one that has no replica.

use std::collections::BTreeMap;

use blindcast_format::{PackRef, PackSerial, Payload, Reconstruction};
use blindcast_peer::{Endpoint, FetchId, FetchRequest};
use blindcast_protocol::{Priority, Timestamp, signal::Source, storage::ReconstructionOrder};

/// Rows in progress. Each occupies a pack's length of memory and a data channel per source.
const MAX_FETCH_COUNT: usize = 10;

pub(crate) struct RowFetches {
    reconstruction: Reconstruction,
    /// Rows that have not been tried, the next one last.
    waiting: Vec<(PackRef, Vec<Source>)>,
    fetches: BTreeMap<FetchId, PackSerial>,
}

impl RowFetches {
    /// Returns `None` for a malformed order.
    pub(crate) fn new(order: ReconstructionOrder) -> Option<Self> {
        let ReconstructionOrder { pack, stripe, sources } = order;
        stripe.list_packs().find(|row| **row == pack)?;
        let reconstruction = Reconstruction::new(&stripe, pack.serial).ok()?;
        let rows = stripe.list_packs().copied().zip(sources);
        let mut waiting: Vec<_> =
            rows.filter(|(row, sources)| *row != pack && !sources.is_empty()).collect();
        // The slowest rows are the spares. The others start slowest first, so that none trails.
        waiting.sort_by_key(|(_, sources)| {
            let counted = sources.iter().filter(|source| !source.is_fallback && source.is_direct);
            counted.map(|source| u64::from(source.uplink_kbit_s)).sum::<u64>()
        });
        let spare_count = waiting.len().saturating_sub(reconstruction.get_required_count());
        waiting[spare_count..].reverse();
        Some(Self { reconstruction, waiting, fetches: BTreeMap::new() })
    }

    pub(crate) fn has_fetch(&self, fetch: FetchId) -> bool {
        self.fetches.contains_key(&fetch)
    }

    pub(crate) fn has_spare_row(&self) -> bool {
        self.waiting.len() + self.fetches.len() > self.reconstruction.get_required_count()
    }

    /// Returns false once the reconstruction is complete or has too few rows left.
    pub(crate) fn start_fetches(&mut self, now: Timestamp, endpoint: &mut Endpoint) -> bool {
        let required_count = self.reconstruction.get_required_count();
        if required_count == 0 || self.waiting.len() + self.fetches.len() < required_count {
            return false;
        }
        while self.fetches.len() < required_count.min(MAX_FETCH_COUNT)
            && let Some((pack, sources)) = self.waiting.pop()
        {
            let request = FetchRequest {
                pack,
                blocks: pack.get_all_blocks(),
                sources,
                priority: Priority::Playback,
            };
            self.fetches.insert(endpoint.start_fetch(now, request), pack.serial);
        }
        true
    }

    pub(crate) fn add_row(&mut self, fetch: FetchId, payload: &Payload) {
        if let Some(serial) = self.fetches.remove(&fetch) {
            self.reconstruction
                .add_pack(serial, payload)
                .expect("each row is fetched once and whole");
        }
    }

    pub(crate) fn remove_row(&mut self, fetch: FetchId) {
        self.fetches.remove(&fetch);
    }

    pub(crate) fn cancel(&self, endpoint: &mut Endpoint) {
        self.fetches.keys().for_each(|fetch| endpoint.cancel_fetch(*fetch));
    }

    /// Returns the pack, verified against its ID.
    pub(crate) fn finish(self) -> Option<Payload> {
        self.reconstruction.finish().ok()
    }
}
