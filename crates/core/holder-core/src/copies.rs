//! Copies, from the gateway's order to the store's acknowledgement.

use blindcast_format::{MAX_PACK_LENGTH, PackRef, PackSerial};
use blindcast_protocol::{
    Timestamp, capability,
    storage::{CopyFailure, CopyOrder, CopySources, MAX_SLOT_COUNT, TabMessage},
};
use blindcast_transfer::FetchId;

use crate::{
    ReadError, Tab, TabEvent, WriteError,
    download::{Download, FetchResult},
    event::ReadPurpose,
    receipts::BLOCK_COUNT_PER_READ,
};

pub(crate) struct PendingCopy {
    pack: PackRef,
    stage: Stage,
}

enum Stage {
    Fetching { download: Download, expiry: Timestamp },
    Writing { is_reconstructed: bool },
    WritingPartialPack,
}

impl Tab {
    /// Returns every pack of which the store may have a record, the copies in progress included.
    pub fn list_known_packs(&self) -> impl Iterator<Item = PackRef> {
        self.inventory.iterate_packs().chain(self.copies.values().map(|copy| copy.pack))
    }

    pub(crate) fn handle_copy_order(&mut self, now: Timestamp, order: CopyOrder) {
        let CopyOrder { pack, mut sources, allows_missing_blocks, priority, capability } = order;
        let (serial, new_expiry) = (pack.serial, now + capability::LIFETIME);
        self.endpoint.add_capability(now, capability);
        // Among damaged replicas, this tab's own may have the only copy of a block.
        if let CopySources::Holders(holders) = &mut sources
            && holders.iter().any(|holder| !holder.is_fallback)
        {
            holders.retain(|holder| holder.get_id() != self.get_peer_id());
        }
        if let Some(PendingCopy { stage: Stage::Fetching { download, expiry }, .. }) =
            self.copies.get_mut(&serial)
            && download.can_resume(pack, &sources)
        {
            *expiry = new_expiry;
            let byte_count = download.measure_progress(&self.endpoint);
            download.update_order(now, sources, priority, &mut self.endpoint);
            self.send_to_gateway(TabMessage::CopyProgress { serial, byte_count });
        } else {
            self.cancel_copy(serial);
            if !self.admit_order(pack) {
                return;
            }
            let find_local_part =
                |part: &PackRef| Some(self.find_decoded_part(part)?.get_content().clone());
            let download =
                Download::new(pack, sources, priority, allows_missing_blocks, find_local_part);
            self.copies.insert(
                serial,
                PendingCopy { pack, stage: Stage::Fetching { download, expiry: new_expiry } },
            );
        }
        self.advance_copy(now, serial);
    }

    pub(crate) fn poll_order_timeout(&self) -> Option<Timestamp> {
        (!self.copies.is_empty() || self.decoding.is_some())
            .then_some(self.receive_limit.next_update)
    }

    /// Ends the orders that were not repeated in time, and adapts the number of concurrent copies.
    pub(crate) fn check_orders(&mut self, now: Timestamp) {
        if self.poll_order_timeout().is_none_or(|deadline| deadline > now) {
            return;
        }
        if self.decoding.as_ref().is_some_and(|decoding| decoding.expiry <= now) {
            self.cancel_decoding();
        }
        self.advance_decoding(now);
        let mut expired = Vec::new();
        for (&serial, copy) in &mut self.copies {
            if let Stage::Fetching { download, expiry } = &mut copy.stage {
                self.statistics.repair_received_bytes +=
                    download.take_repair_bytes(&self.endpoint, 0);
                expired.extend((*expiry <= now).then_some(serial));
            }
        }
        self.refuse_copies(expired);
        let status = self.endpoint.get_download_status();
        // A rate below that of the uplink is almost always due to the sources.
        let uplink_bytes_per_s = self.endpoint.get_uplink_bytes_per_s();
        let rate = uplink_bytes_per_s
            .filter(|_| status.is_saturated)
            .map(|rate| rate.max(status.bytes_per_s));
        let is_rate_changed = self.receive_limit.record_rate(rate);
        // At a low limit, replies are so rare that the measured rate is often below it.
        let is_saturated = status.is_saturated || self.endpoint.is_repair_rate_limited(now);
        if self.receive_limit.update_count(now, self.copies.len(), is_saturated) || is_rate_changed
        {
            self.report_status();
        }
    }

    /// Returns false if there is no such copy, or if the store is already writing it.
    pub(crate) fn cancel_copy(&mut self, serial: PackSerial) -> bool {
        let Some(PendingCopy { stage: Stage::Fetching { download, .. }, .. }) =
            self.copies.get_mut(&serial)
        else {
            return false;
        };
        self.statistics.repair_received_bytes += download.take_repair_bytes(&self.endpoint, 0);
        download.cancel_fetches(&mut self.endpoint);
        self.copies.remove(&serial).is_some()
    }

    pub(crate) fn refuse_all_copies(&mut self) {
        self.cancel_decoding();
        self.refuse_copies(self.copies.keys().copied().collect());
    }

    fn refuse_copies(&mut self, serials: Vec<PackSerial>) {
        for serial in serials {
            if self.cancel_copy(serial) {
                self.report_failure(serial, CopyFailure::Refused);
            }
        }
    }

    /// `received_bytes` includes duplicates.
    pub(crate) fn complete_fetch(
        &mut self,
        now: Timestamp,
        fetch: FetchId,
        result: FetchResult,
        received_bytes: u64,
    ) {
        let found = self.copies.iter_mut().find_map(|(serial, copy)| match &mut copy.stage {
            Stage::Fetching { download, .. } => {
                Some((*serial, download.find_range(fetch)?, download))
            }
            Stage::Writing { .. } | Stage::WritingPartialPack => None,
        });
        let Some((serial, index, download)) = found else {
            self.statistics.repair_received_bytes += received_bytes;
            if self.evictions.has_fetch(fetch) {
                return self.complete_eviction_fetch(now, fetch, result);
            }
            return self.complete_row(now, fetch, result);
        };
        let is_failed = !download.record_result(index, result);
        self.statistics.repair_received_bytes +=
            download.take_repair_bytes(&self.endpoint, received_bytes);
        if is_failed {
            self.cancel_copy(serial);
            return self.report_failure(serial, CopyFailure::Sources);
        }
        self.advance_copy(now, serial);
    }

    /// Returns the length of the pack that is being copied, or 0 if its order was cancelled.
    pub(crate) fn get_copy_length(&self, serial: PackSerial) -> u32 {
        self.copies.get(&serial).map_or(0, |copy| copy.pack.length)
    }

    pub(crate) fn finish_write(
        &mut self,
        now: Timestamp,
        serial: PackSerial,
        result: Result<(), WriteError>,
    ) {
        let Some(&PendingCopy { pack, ref stage }) = self.copies.get(&serial) else { return };
        match (stage, result) {
            (Stage::Fetching { .. }, _) => {}
            (Stage::WritingPartialPack, Ok(())) => {
                self.inventory.insert(pack);
                self.report_fault(now, serial, ReadError::Corrupt);
                self.report_failure(serial, CopyFailure::Sources);
            }
            (Stage::Writing { .. }, Ok(())) => {
                // A bucket may accept a write to a key that it still refuses to read.
                let fault = self.inventory.get_fault(serial).filter(|_| self.archive.is_some());
                match fault.and_then(|fault| fault.blocks.split(BLOCK_COUNT_PER_READ).next()) {
                    Some(blocks) => self.events.push_back(TabEvent::read_slice(
                        ReadPurpose::Rewrite,
                        pack,
                        blocks,
                    )),
                    None => self.finish_copy(now, serial, true),
                }
            }
            (_, Err(WriteError::Full)) => self.report_failure(serial, CopyFailure::Refused),
            (_, Err(WriteError::Invalid(_))) => {
                self.report_failure(serial, CopyFailure::InvalidPack)
            }
            (_, Err(WriteError::Io(_))) => self.report_failure(serial, CopyFailure::Store),
        }
    }

    /// Ends a copy whose pack the store has written.
    pub(crate) fn finish_copy(&mut self, now: Timestamp, serial: PackSerial, is_readable: bool) {
        let Some(&PendingCopy { pack, stage: Stage::Writing { is_reconstructed } }) =
            self.copies.get(&serial)
        else {
            return;
        };
        if !is_readable {
            return self.report_failure(serial, CopyFailure::Unreadable);
        }
        self.copies.remove(&serial);
        self.inventory.insert(pack);
        self.deletion_nonces.invalidate_nonces(now, serial);
        self.statistics.reconstructed_pack_count += u64::from(is_reconstructed);
        self.statistics.copied_pack_count += u64::from(!is_reconstructed);
        self.send_to_gateway(TabMessage::Stored { serial, capacity: self.get_capacity() });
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
        // A copy that replaces an unreadable record takes no further space.
        let packs = self.copies.values().map(|copy| &copy.pack).chain([&pack]);
        let new_packs = packs.filter(|pack| !self.inventory.contains(pack));
        let required_bytes: u64 = new_packs.map(|pack| u64::from(pack.length)).sum();
        let is_admitted = self.is_serving()
            && self.inventory.get(serial).is_none_or(|damaged| damaged == pack)
            && self.copies.len() < 2 * usize::from(MAX_SLOT_COUNT)
            && (1..=MAX_PACK_LENGTH).contains(&pack.length)
            && required_bytes <= capacity.free_bytes;
        if !is_admitted {
            self.report_failure(serial, CopyFailure::Refused);
        }
        is_admitted
    }

    fn advance_copy(&mut self, now: Timestamp, serial: PackSerial) {
        let Some(PendingCopy { pack, stage }) = self.copies.get_mut(&serial) else { return };
        let Stage::Fetching { download, .. } = stage else { return };
        if !download.start_fetches(now, &mut self.endpoint) {
            return;
        }
        if download.list_missing_blocks().next().is_some() {
            let slices = download.take_slices();
            // An existing record may have blocks that this copy lacks.
            if slices.is_empty() || self.inventory.contains(pack) {
                return self.report_failure(serial, CopyFailure::Sources);
            }
            *stage = Stage::WritingPartialPack;
            return self.events.push_back(TabEvent::WritePartialPack { pack: *pack, slices });
        }
        let is_reconstructed = matches!(download.get_sources(), CopySources::Parts(_));
        let Some(payload) = download.join_ranges(pack) else {
            return self.report_failure(serial, CopyFailure::Sources);
        };
        *stage = Stage::Writing { is_reconstructed };
        self.events.push_back(TabEvent::WritePack { pack: *pack, payload, is_reconstructed });
    }

    fn report_failure(&mut self, serial: PackSerial, reason: CopyFailure) {
        self.copies.remove(&serial);
        self.statistics.failed_copy_count += 1;
        self.send_to_gateway(TabMessage::CopyFailed {
            serial,
            reason,
            capacity: self.get_capacity(),
        });
    }
}
