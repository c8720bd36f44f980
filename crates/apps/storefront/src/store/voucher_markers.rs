//! The redemption of a voucher, as an ID in its title's set of revocations.
//!
//! The routers have a copy of that set. If a restore loses the rental, only its viewer can therefore
//! redeem the voucher again. A marker's first half names the rental, and its second half the viewer.

use blindcast_format::{RentalId, TitleId};

use super::{
    revocations::{Origin, get_refund_marker, join_halves, split_halves},
    transaction::Store,
    viewers::{GROUP_SQL, ViewerId},
};
use crate::error::{ApiError, ApiResult};

impl Store<'_> {
    fn derive_redemption_prefix(&self, id: RentalId) -> u64 {
        split_halves(self.derive_public_id("blindcast v1 voucher marker", &id.0)).0
    }

    fn derive_viewer_tag(&self, id: RentalId, token: ViewerId) -> u32 {
        let message = [&id.0[..], &token.0].concat();
        split_halves(self.derive_public_id("blindcast v1 voucher marker viewer", &message)).0 as u32
    }

    /// Names both the token and its viewer, because a restore may lose their join too.
    fn create_voucher_marker(&self, id: RentalId, token: ViewerId) -> ApiResult<RentalId> {
        let [first, second] =
            [token, self.resolve_viewer(token)?].map(|each| self.derive_viewer_tag(id, each));
        Ok(join_halves(
            self.derive_redemption_prefix(id),
            u64::from(first) << 32 | u64::from(second),
        ))
    }

    /// Returns the ID for the rental of a voucher that the database has as unused, and queues its marker.
    /// That ID is revoked already if a restore has lost both the viewer's rental and its revocation.
    /// Returns `None` if a restore has lost another viewer's.
    pub(super) fn record_redemption(
        &self,
        viewer: ViewerId,
        title_id: TitleId,
        origin: Origin,
    ) -> ApiResult<Option<RentalId>> {
        if self.is_revision_unconfirmed(self.get_title(title_id)?.revision_id)? {
            return Err(ApiError::ClusterUnreachable(
                "after a restore, vouchers wait for the answer of the routers' leader".into(),
            ));
        }
        let mut index = 0;
        let id = loop {
            let id = self.derive_rental_id(origin, index);
            if self.find_rental_id(title_id, id)?.is_none()
                && !self.is_id_revoked(title_id, get_refund_marker(id))?
            {
                break id;
            }
            index += 1;
        };
        let halves = self.list_second_halves(title_id, self.derive_redemption_prefix(id))?;
        if !halves.is_empty() {
            let holder = self.resolve_viewer(viewer)?;
            let tags = self.query_rows(GROUP_SQL, [holder.0], |row| {
                Ok(self.derive_viewer_tag(id, ViewerId(row.get(0)?)))
            })?;
            let mut marked_tags =
                halves.iter().flat_map(|half| [(half >> 32) as u32, *half as u32]);
            if !marked_tags.any(|tag| tags.contains(&tag)) {
                return Ok(None);
            }
        }
        self.queue_revocation(title_id, self.create_voucher_marker(id, viewer)?).map(|()| Some(id))
    }

    /// Returns the markers of the viewer's vouchers for `title_id` that the routers are not known to have.
    pub(crate) fn list_voucher_markers(
        &self,
        viewer: ViewerId,
        title_id: TitleId,
    ) -> ApiResult<Vec<(TitleId, RentalId)>> {
        let mut markers = Vec::new();
        for rental in self.list_viewer_rentals(viewer, None)? {
            if rental.source == "voucher" && rental.title_id == title_id {
                let marker = self.create_voucher_marker(rental.public_id, viewer)?;
                let sql = "SELECT count(*) > 0 FROM revocations WHERE title_id = ? AND public_id = ? AND NOT is_confirmed";
                let is_pending: bool =
                    self.query_value(sql, (title_id.to_string(), marker.to_string()))?;
                markers.extend(is_pending.then_some((title_id, marker)));
            }
        }
        Ok(markers)
    }
}
