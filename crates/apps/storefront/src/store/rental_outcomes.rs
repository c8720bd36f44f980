//! What a viewer gets for a rental that does not play.

use serde::Serialize;

use super::{credit::format_due_refund_sql, rentals::Rental, transaction::Store};
use crate::{error::ApiResult, revision::RevisionId};

#[derive(Clone, Copy, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum RentalRefund {
    Due,
    Sent,
    /// Its voucher works once more.
    Voucher,
}

impl Store<'_> {
    pub(crate) fn find_rental_refund(&self, rental: &Rental) -> ApiResult<Option<RentalRefund>> {
        if rental.source == "voucher" {
            let sql = "SELECT count(*) > 0 FROM vouchers WHERE rental_id = ? AND is_returned";
            let is_returned =
                !rental.is_active(self.now_s) && self.query_value(sql, [rental.id])?;
            return Ok(is_returned.then_some(RentalRefund::Voucher));
        }
        let sql = format!(
            "SELECT count(*) > 0 FROM orders WHERE rental_id = ?1 AND {}",
            format_due_refund_sql("?2")
        );
        if self.query_value(&sql, (rental.id, self.now_s))? {
            return Ok(Some(RentalRefund::Due));
        }
        Ok(self.is_rental_refunded(rental.id)?.then_some(RentalRefund::Sent))
    }

    /// Returns whether the routers have deleted `revision_id` or ended its delegation.
    pub(crate) fn is_denial_final(&self, revision_id: RevisionId) -> ApiResult<bool> {
        let sql = "SELECT is_denial_final OR is_deleted FROM revisions WHERE id = ?";
        self.query_value(sql, [revision_id])
    }
}
