//! The log of a title's co-producers, as IDs in its set of revocations.
//!
//! The routers have a copy of that set, so a restore neither returns a removed member's rights nor
//! changes a share. They can neither read nor alter the member of a change.

use std::collections::BTreeSet;

use blindcast_format::{PublicKey, RentalId, TitleId};
use blindcast_listing::Share;

use super::{co_producers::CoProducerChange, transaction::Store};
use crate::error::ApiResult;

/// A change's header is its `starts_at`, followed by 16 bits for its share or for this value.
const REMOVAL: u16 = u16::MAX;

/// The member's key and a MAC of the change, in parts of 8 bytes.
const PART_COUNT: u8 = 5;

/// A marker is a tag of 8 bytes, followed by 8 bytes of payload.
fn get_payload(id: RentalId) -> u64 {
    (u128::from_be_bytes(id.0) & u128::from(u64::MAX)) as u64
}

fn set_payload(id: RentalId, payload: u64) -> RentalId {
    RentalId((u128::from_be_bytes(id.0) >> 64 << 64 | u128::from(payload)).to_be_bytes())
}

impl Store<'_> {
    /// Returns the tag of a change's part `index`, and as payload its one-time pad. The header's marker
    /// has the index `PART_COUNT`, and is not encrypted.
    fn derive_marker(&self, title_id: TitleId, header: u64, index: u8) -> RentalId {
        let message = [&title_id.0[..], &header.to_le_bytes(), &[index]].concat();
        self.derive_public_id("blindcast v1 co-producer marker", &message)
    }

    /// The header's marker is last.
    pub(super) fn create_change_markers(
        &self,
        title_id: TitleId,
        change: &CoProducerChange,
    ) -> Vec<RentalId> {
        let header =
            change.starts_at << 16 | u64::from(change.share.map_or(REMOVAL, |share| share.0));
        let message = [&title_id.0[..], &header.to_le_bytes(), &change.member.0].concat();
        let mac = self.compute_mac("blindcast v1 co-producer change", &message);
        let plaintext = [&change.member.0, &mac.as_bytes()[..8]].concat();
        let parts = (0..).zip(plaintext.as_chunks().0).map(|(index, part)| {
            let marker = self.derive_marker(title_id, header, index);
            set_payload(marker, get_payload(marker) ^ u64::from_le_bytes(*part))
        });
        parts
            .chain([set_payload(self.derive_marker(title_id, header, PART_COUNT), header)])
            .collect()
    }

    /// Returns the change whose header `id` is, if `ids` has all of its markers.
    fn decode_change(
        &self,
        title_id: TitleId,
        id: RentalId,
        ids: &BTreeSet<RentalId>,
    ) -> Option<CoProducerChange> {
        // A time has at most 40 bits, which spares most IDs a MAC.
        let header = Some(get_payload(id)).filter(|header| header >> 56 == 0)?;
        let read_part = |index| {
            let marker = self.derive_marker(title_id, header, index);
            let found = ids.range(set_payload(marker, 0)..=set_payload(marker, u64::MAX)).next()?;
            Some((get_payload(*found) ^ get_payload(marker)).to_le_bytes())
        };
        let parts: Vec<_> = (0..PART_COUNT).map(read_part).collect::<Option<_>>()?;
        let change = CoProducerChange {
            starts_at: header >> 16,
            member: PublicKey(*parts.as_flattened().first_chunk()?),
            name: String::new(),
            share: Some(header as u16).filter(|share| *share != REMOVAL).map(Share),
        };
        self.create_change_markers(title_id, &change)
            .iter()
            .all(|id| ids.contains(id))
            .then_some(change)
    }

    /// Adds the changes in the routers' `ids` that the log lacks.
    pub(super) fn apply_co_producer_markers(
        &self,
        title_id: TitleId,
        ids: &BTreeSet<RentalId>,
    ) -> ApiResult<()> {
        let mut changes =
            Vec::from_iter(ids.iter().filter_map(|id| self.decode_change(title_id, *id, ids)));
        if changes.is_empty() {
            return Ok(());
        }
        let known = self.list_co_producer_changes(title_id)?;
        changes.retain(|change| known.iter().all(|other| other.starts_at != change.starts_at));
        changes.sort_by_key(|change| change.starts_at);
        changes.into_iter().try_for_each(|change| {
            let previous = known.iter().rfind(|other| other.member == change.member);
            let name = previous.map(|other| other.name.clone()).unwrap_or_default();
            self.save_co_producer_change(title_id, &CoProducerChange { name, ..change }).map(drop)
        })
    }
}
