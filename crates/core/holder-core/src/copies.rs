//! Copies and reconstructions, from the gateway's order to the store's acknowledgement.

use std::collections::BTreeMap;

use blindcast_format::{MAX_PACK_LENGTH, PackRef, PackSerial, PartialSum, Payload};
use blindcast_protocol::{
    Timestamp,
    signal::{BYTES_PER_KBIT, Source},
    storage::{CopyFailure, CopyOrder, MAX_SLOT_COUNT, TabMessage},
};
use blindcast_transfer::{FetchError, FetchId, FetchRequest};

use crate::{
    Tab, TabEvent, WriteError,
    reconstruction::{Decoded, RowFetches},
    salvage::Salvage,
    slots::{are_sources_slow, sum_uplinks_kbit_s},
};

pub(crate) struct PendingCopy {
    pack: PackRef,
    stage: Stage,
}

enum Stage {
    Fetching {
        fetch: FetchId,
        started: Timestamp,
        source_bytes_per_s: u64,
        is_slow: bool,
        is_upload: bool,
    },
    /// No source is counted, so each may be damaged.
    Salvaging(Box<Salvage>),
    Reconstructing(Box<RowFetches>),
    /// Another tab reads the sum.
    Serving(Box<PartialSum>),
    Writing {
        is_reconstructed: bool,
    },
}

impl Stage {
    fn is_partial_sum(&self) -> bool {
        matches!(self, Self::Reconstructing(rows) if rows.is_partial())
            || matches!(self, Self::Serving(_))
    }

    fn get_copy_fetch(&self) -> Option<FetchId> {
        match self {
            Self::Fetching { fetch, .. } => Some(*fetch),
            Self::Salvaging(salvage) => Some(salvage.get_fetch()),
            Self::Reconstructing(_) | Self::Serving(_) | Self::Writing { .. } => None,
        }
    }
}

impl Tab {
    pub(crate) fn is_reconstructing(&self) -> bool {
        self.copies.values().any(|copy| matches!(copy.stage, Stage::Reconstructing(_)))
    }

    /// Returns the copies whose sources are so slow that they occupy no slot.
    pub(crate) fn count_slow_copies(&self) -> usize {
        let is_slow = |copy: &&PendingCopy| {
            matches!(copy.stage, Stage::Fetching { is_slow: true, .. } | Stage::Salvaging(_))
        };
        self.copies.values().filter(is_slow).count()
    }

    pub(crate) fn start_copy(&mut self, now: Timestamp, order: CopyOrder) {
        let CopyOrder { pack, mut sources, priority, is_upload } = order;
        sources.retain(|source| source.get_id() != self.get_peer_id());
        if let Some(copy) = self.copies.get_mut(&pack.serial)
            && let Some(fetch) = copy.stage.get_copy_fetch()
        {
            if let Stage::Salvaging(salvage) = &mut copy.stage {
                salvage.set_sources(sources.clone(), priority);
            }
            self.endpoint.set_fetch_priority(fetch, priority);
            return self.endpoint.replace_sources(now, fetch, sources);
        }
        if !self.admit_order(pack) {
            return;
        }
        if sources.iter().all(|source| source.is_fallback) {
            let salvage = Salvage::start(now, pack, sources, priority, &mut self.endpoint);
            let stage = Stage::Salvaging(Box::new(salvage));
            self.copies.insert(pack.serial, PendingCopy { pack, stage });
            self.report_status();
        } else {
            let source_bytes_per_s = sum_uplinks_kbit_s(&sources) * BYTES_PER_KBIT;
            let is_slow = !is_upload && are_sources_slow(&sources);
            let request = FetchRequest { pack, blocks: pack.get_all_blocks(), sources, priority };
            let stage = Stage::Fetching {
                fetch: self.endpoint.start_fetch(now, request),
                started: now,
                is_slow,
                source_bytes_per_s,
                is_upload,
            };
            self.copies.insert(pack.serial, PendingCopy { pack, stage });
            if is_slow {
                self.report_status();
            }
        }
    }

    pub(crate) fn find_partial_sum(&self, pack: &PackRef) -> Option<&PartialSum> {
        match &self.copies.get(&pack.serial)?.stage {
            Stage::Serving(sum) if sum.get_pack() == *pack => Some(sum),
            _ => None,
        }
    }

    /// Only the gateway that ordered a partial sum knows of it.
    pub(crate) fn cancel_partial_sums(&mut self) {
        let partial = self.copies.iter().filter(|(_, copy)| copy.stage.is_partial_sum());
        for serial in partial.map(|(serial, _)| *serial).collect::<Vec<_>>() {
            self.cancel_copy(serial);
        }
    }

    /// `rows` is `None` for a malformed order.
    pub(crate) fn start_reconstruction(
        &mut self,
        now: Timestamp,
        pack: PackRef,
        rows: Option<RowFetches>,
    ) {
        if rows.as_ref().is_some_and(RowFetches::is_partial) {
            // It takes no space in the store.
            self.cancel_partial_sums();
            if !self.is_serving() || self.copies.contains_key(&pack.serial) {
                return self.send_failure(pack.serial, CopyFailure::Refused);
            }
        } else if !self.admit_order(pack) {
            return;
        }
        let Some(rows) = rows.filter(|_| !self.is_reconstructing()) else {
            return self.report_failure(pack.serial, CopyFailure::Refused);
        };
        self.copies.insert(
            pack.serial,
            PendingCopy { pack, stage: Stage::Reconstructing(Box::new(rows)) },
        );
        self.report_status();
        self.advance_reconstruction(now, pack.serial);
    }

    pub(crate) fn update_sources(
        &mut self,
        now: Timestamp,
        serial: PackSerial,
        sources: Vec<Vec<Source>>,
    ) {
        if let Some(PendingCopy { stage: Stage::Reconstructing(rows), .. }) =
            self.copies.get_mut(&serial)
        {
            rows.update_sources(now, sources, &mut self.endpoint);
            self.advance_reconstruction(now, serial);
        }
    }

    /// Returns false if there is no such copy, or if the store is already writing it.
    pub(crate) fn cancel_copy(&mut self, serial: PackSerial) -> bool {
        match self.copies.get_mut(&serial).map(|copy| &mut copy.stage) {
            Some(Stage::Fetching { fetch, .. }) => self.endpoint.cancel_fetch(*fetch),
            Some(Stage::Salvaging(salvage)) => self.endpoint.cancel_fetch(salvage.get_fetch()),
            Some(Stage::Reconstructing(rows)) => rows.cancel(&mut self.endpoint),
            Some(Stage::Serving(_)) => {}
            Some(Stage::Writing { .. }) | None => return false,
        }
        self.copies.remove(&serial).is_some()
    }

    pub(crate) fn refuse_all_copies(&mut self) {
        for serial in self.copies.keys().copied().collect::<Vec<_>>() {
            if self.cancel_copy(serial) {
                self.report_failure(serial, CopyFailure::Refused);
            }
        }
    }

    pub(crate) fn handle_fetched(
        &mut self,
        now: Timestamp,
        fetch: FetchId,
        payload: Payload,
        received_bytes: u64,
    ) {
        let active_count = self.copies.len() - self.count_slow_copies();
        let Some(copy) = find_copy(&mut self.copies, fetch) else { return };
        let pack = copy.pack;
        match &mut copy.stage {
            Stage::Fetching { is_upload: true, .. } => self.start_write(pack, payload, false),
            &mut Stage::Fetching { started, source_bytes_per_s, is_slow, .. } => {
                self.statistics.repair_received_bytes += received_bytes;
                if !is_slow {
                    self.slots.record_copy(
                        pack.length,
                        source_bytes_per_s,
                        now - started,
                        active_count,
                    );
                }
                self.start_write(pack, payload, false);
            }
            Stage::Salvaging(salvage) => {
                self.statistics.repair_received_bytes += received_bytes;
                if let Some(payload) = salvage.add_part(now, payload, &mut self.endpoint) {
                    self.start_write(pack, payload, false);
                }
            }
            Stage::Reconstructing(rows) => {
                rows.add_row(fetch, &payload);
                self.statistics.repair_received_bytes += received_bytes;
                self.advance_reconstruction(now, pack.serial);
            }
            Stage::Serving(_) | Stage::Writing { .. } => {}
        }
    }

    pub(crate) fn handle_fetch_failure(
        &mut self,
        now: Timestamp,
        fetch: FetchId,
        error: FetchError,
    ) {
        let Some(copy) = find_copy(&mut self.copies, fetch) else { return };
        let serial = copy.pack.serial;
        let is_continued = match (&mut copy.stage, error) {
            (Stage::Reconstructing(rows), _) => {
                rows.replace_row(fetch, &mut self.endpoint);
                return self.advance_reconstruction(now, serial);
            }
            (Stage::Salvaging(salvage), FetchError::SourcesExhausted { .. }) => {
                salvage.split_range(now, &mut self.endpoint)
            }
            _ => false,
        };
        if !is_continued {
            self.report_failure(serial, CopyFailure::Sources);
        }
    }

    pub(crate) fn finish_write(
        &mut self,
        now: Timestamp,
        serial: PackSerial,
        result: Result<(), WriteError>,
    ) {
        let Some(&PendingCopy { pack, stage: Stage::Writing { is_reconstructed } }) =
            self.copies.get(&serial)
        else {
            return;
        };
        match result {
            Ok(()) => {
                self.copies.remove(&serial);
                self.inventory.insert(pack);
                self.deletion_nonces.record_replica(now, serial);
                self.statistics.reconstructed_pack_count += u64::from(is_reconstructed);
                self.statistics.copied_pack_count += u64::from(!is_reconstructed);
                self.send_to_gateway(TabMessage::Stored { serial, capacity: self.get_capacity() });
            }
            Err(WriteError::Full) => self.report_failure(serial, CopyFailure::Refused),
            Err(WriteError::Invalid(_)) => self.report_failure(serial, CopyFailure::InvalidPack),
            Err(WriteError::Io(_)) => self.report_failure(serial, CopyFailure::Store),
        }
    }

    /// Returns whether a copy of `pack` may start. Otherwise the order has been or will be answered.
    fn admit_order(&mut self, pack: PackRef) -> bool {
        let (serial, capacity) = (pack.serial, self.get_capacity());
        if self.inventory.is_intact(&pack) {
            self.send_to_gateway(TabMessage::Stored { serial, capacity });
            return false;
        }
        if self.copies.contains_key(&serial) {
            return false;
        }
        let stored_copies = self.copies.values().filter(|copy| !copy.stage.is_partial_sum());
        let reserved_bytes: u64 = stored_copies.map(|copy| u64::from(copy.pack.length)).sum();
        let is_admitted = self.is_serving()
            && self.inventory.get(serial).is_none_or(|damaged| damaged == pack)
            && self.copies.len() < 2 * usize::from(MAX_SLOT_COUNT)
            && (1..=MAX_PACK_LENGTH).contains(&pack.length)
            && reserved_bytes + u64::from(pack.length) <= capacity.free_bytes;
        if !is_admitted {
            self.report_failure(serial, CopyFailure::Refused);
        }
        is_admitted
    }

    fn advance_reconstruction(&mut self, now: Timestamp, serial: PackSerial) {
        let Some(PendingCopy { pack, stage: Stage::Reconstructing(mut rows) }) =
            self.copies.remove(&serial)
        else {
            return;
        };
        if rows.start_fetches(now, &mut self.endpoint) {
            self.copies.insert(serial, PendingCopy { pack, stage: Stage::Reconstructing(rows) });
            return;
        }
        match rows.finish() {
            Some(Decoded::Pack(payload)) => self.start_write(pack, payload, true),
            Some(Decoded::PartialSum(sum)) => {
                self.send_to_gateway(TabMessage::PartialSum { serial, id: sum.get_pack().id });
                self.copies
                    .insert(serial, PendingCopy { pack, stage: Stage::Serving(Box::new(sum)) });
                self.report_status();
            }
            None => self.report_failure(serial, CopyFailure::Sources),
        }
    }

    fn start_write(&mut self, pack: PackRef, payload: Payload, is_reconstructed: bool) {
        self.copies
            .insert(pack.serial, PendingCopy { pack, stage: Stage::Writing { is_reconstructed } });
        self.events.push_back(TabEvent::WritePack { pack, payload, is_reconstructed });
    }

    fn report_failure(&mut self, serial: PackSerial, reason: CopyFailure) {
        self.copies.remove(&serial);
        self.send_failure(serial, reason);
    }

    fn send_failure(&mut self, serial: PackSerial, reason: CopyFailure) {
        self.statistics.failed_copy_count += 1;
        self.send_to_gateway(TabMessage::CopyFailed {
            serial,
            reason,
            capacity: self.get_capacity(),
        });
    }
}

fn find_copy(
    copies: &mut BTreeMap<PackSerial, PendingCopy>,
    fetch: FetchId,
) -> Option<&mut PendingCopy> {
    copies.values_mut().find(|copy| match &copy.stage {
        Stage::Reconstructing(rows) => rows.has_fetch(fetch),
        stage => stage.get_copy_fetch() == Some(fetch),
    })
}
