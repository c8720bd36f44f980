//! The end of a receipt's link, as an ID in the set of revocations of a title that its viewer has rented.
//!
//! The routers have a copy of that set, so a restore revives no such link, and mails no former address.
//! A marker has the start of the sender's ID and the `version` of its new address, both encrypted.

use std::collections::BTreeSet;

use blindcast_format::{RentalId, TitleId};

use super::{
    revocations::{join_halves, split_halves},
    transaction::Store,
    viewers::{AddressHash, GROUP_SQL, ViewerId},
};
use crate::error::ApiResult;

/// Stands for the new address, of which a marker says nothing.
const UNKNOWN_ADDRESS_HASH: AddressHash = [u8::MAX; 16];

impl Store<'_> {
    fn derive_sender_pad(&self, title_id: TitleId) -> u64 {
        split_halves(self.derive_public_id("blindcast v1 address marker", &title_id.0)).0
    }

    /// Returns the first half of the sender's markers, and the pad of their second half.
    fn derive_address_marker(&self, title_id: TitleId, sender: ViewerId) -> (u64, u64) {
        let message = [&title_id.0[..], &sender.0].concat();
        let pad = self.derive_public_id("blindcast v1 address marker version", &message);
        let prefix = u64::from_be_bytes(sender.0.as_chunks().0[0]);
        (prefix ^ self.derive_sender_pad(title_id), split_halves(pad).0)
    }

    /// Returns the titles of the viewer's purchases that can have markers, oldest purchase first.
    fn list_marker_titles(&self, viewer: ViewerId) -> ApiResult<Vec<TitleId>> {
        let (mut title_ids, mut seen) = (Vec::new(), BTreeSet::new());
        for rental in self.list_viewer_rentals(viewer, None)?.iter().rev() {
            if rental.source != "free" && seen.insert(rental.title_id) {
                let revision_id = self.get_title(rental.title_id)?.revision_id;
                title_ids.extend((!self.is_denial_final(revision_id)?).then_some(rental.title_id));
            }
        }
        Ok(title_ids)
    }

    /// Returns those of them about which the routers have not answered since a restore.
    pub(crate) fn list_unconfirmed_marker_titles(
        &self,
        viewer: ViewerId,
    ) -> ApiResult<Vec<TitleId>> {
        let mut title_ids = Vec::new();
        if self.get_latest_interval_id()? > 0 {
            for id in self.list_marker_titles(viewer)? {
                let revision_id = self.get_title(id)?.revision_id;
                title_ids.extend(self.is_revision_unconfirmed(revision_id)?.then_some(id));
            }
        }
        Ok(title_ids)
    }

    /// Queues and returns a marker for each token of `holder` whose latest link has ended. Each
    /// follows a mail, which bounds their number.
    pub(super) fn queue_address_markers(
        &self,
        holder: ViewerId,
    ) -> ApiResult<Vec<(TitleId, RentalId)>> {
        let sql = format!(
            "UPDATE receipt_senders SET linked_hash = NULL
            WHERE sender IN ({GROUP_SQL}) AND linked_hash != address_hash RETURNING sender, version"
        );
        let senders: Vec<(_, u64)> =
            self.query_rows(&sql, [holder.0], |row| Ok((ViewerId(row.get(0)?), row.get(1)?)))?;
        let mut markers = Vec::new();
        for (sender, version) in senders {
            // A backup that has any of the purchases has the oldest.
            let Some(&title_id) = self.list_marker_titles(holder)?.first() else { break };
            let (prefix, pad) = self.derive_address_marker(title_id, sender);
            let marker = join_halves(prefix, version ^ pad);
            self.queue_revocation(title_id, marker)?;
            markers.push((title_id, marker));
        }
        Ok(markers)
    }

    fn repeat_marked_address(&self, title_id: TitleId, sender: ViewerId) -> ApiResult<()> {
        let (prefix, pad) = self.derive_address_marker(title_id, sender);
        let versions =
            self.list_second_halves(title_id, prefix)?.into_iter().map(|half| half ^ pad);
        let Some(version) = versions.max() else { return Ok(()) };
        let sql = "SELECT count(*) = 0 FROM receipt_senders WHERE sender = ? AND version >= ?";
        match self.query_value(sql, (sender.0, version))? {
            true => self.repeat_address(sender, UNKNOWN_ADDRESS_HASH, version),
            false => Ok(()),
        }
    }

    /// Repeats a lost change of address, also for a sender of which the backup has no row.
    pub(super) fn recover_address(&self, sender: ViewerId) -> ApiResult<()> {
        let mut title_ids = self.list_marker_titles(sender)?.into_iter();
        title_ids.try_for_each(|title_id| self.repeat_marked_address(title_id, sender))
    }

    /// Repeats the changes of address among `ids` that the database lacks.
    pub(super) fn apply_address_markers(
        &self,
        title_id: TitleId,
        ids: &[RentalId],
    ) -> ApiResult<()> {
        let pad = self.derive_sender_pad(title_id);
        for id in ids {
            let prefix = (split_halves(*id).0 ^ pad).to_be_bytes();
            let [first, last] = [0, u8::MAX].map(|byte| [&prefix[..], &[byte; 24]].concat());
            let sql = "SELECT sender FROM receipt_senders WHERE sender BETWEEN ? AND ?";
            for sender in
                self.query_rows(sql, (&first[..], &last[..]), |row| row.get(0).map(ViewerId))?
            {
                self.repeat_marked_address(title_id, sender)?;
            }
        }
        Ok(())
    }
}
