//! The rows that a viewer's requests usually need, which PostgreSQL sends in one round trip.
//!
//! No result depends on these lists. A query that one lacks takes a round trip of its own.

use blindcast_format::TitleId;

use super::{orders::Order, transaction::Store, viewers::ViewerId};
use crate::error::ApiResult;

impl Store<'_> {
    fn read_purchases(&self, viewer: ViewerId, title_id: TitleId) {
        _ = self.list_viewer_rentals(viewer, Some(title_id));
        _ = self.list_pending_orders(viewer, title_id);
    }

    pub(crate) fn prefetch_access(
        &self,
        viewer: ViewerId,
        title_id: TitleId,
        has_link: bool,
    ) -> ApiResult<()> {
        self.prefetch_rows(|| {
            self.read_purchases(viewer, title_id);
            _ = self.has_due_refund(viewer, title_id);
            _ = self.find_upcoming_pass_start(viewer, title_id);
            _ = has_link.then(|| self.count_aliases(viewer));
        })
    }

    pub(crate) fn prefetch_checkout(&self, viewer: ViewerId, title_id: TitleId) -> ApiResult<()> {
        self.prefetch_rows(|| {
            self.read_purchases(viewer, title_id);
            _ = self.refuse_television(viewer);
        })
    }

    pub(super) fn prefetch_settlement(
        &self,
        Order { viewer, offer, payment, .. }: &Order,
    ) -> ApiResult<()> {
        self.prefetch_rows(|| {
            self.read_purchases(*viewer, offer.title_id);
            _ = self.list_refund_events(&payment.order_id);
            _ = self.find_order_rental_id(offer.title_id, &payment.order_id);
            _ = self.get_next_loss_sequence();
        })
    }
}
