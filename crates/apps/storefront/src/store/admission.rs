//! The one check of a sale, whatever pays for it (journal/sale-admission.md).

use blindcast_format::MAX_TICKET_RENTAL_COUNT;
use blindcast_listing::{Amount, OfferId, Scope};

use super::{
    availability::DATA_LOSS_REASON, orders::Order, passes::Pass, seats::Seat,
    shares::get_paid_order_id, titles::StoredTitle, transaction::Store, viewers::ViewerId,
};
use crate::{
    error::{ApiError, ApiResult, Conflict},
    revision::RevisionId,
};

/// What pays for a sale.
#[derive(Clone, Copy)]
pub(super) enum Tender<'a> {
    Free,
    /// The payments of the viewer's chapters.
    Credit,
    Voucher,
    /// A payment that the viewer is about to make.
    Checkout,
    /// The payment of an order, whose checkout has been admitted.
    Payment(&'a Order),
}

/// One rental that a viewer is to get. A pass is one sale for each of its films.
#[derive(Clone, Copy)]
pub(super) struct Sale<'a> {
    pub(super) viewer: ViewerId,
    pub(super) offer: &'a OfferId,
    pub(super) revision_id: RevisionId,
    pub(super) pass: Option<&'a Pass>,
    pub(super) tender: Tender<'a>,
}

impl Sale<'_> {
    fn find_order(&self) -> Option<&Order> {
        if let Tender::Payment(order) = self.tender { Some(order) } else { None }
    }
}

fn require(condition: bool, conflict: Conflict) -> ApiResult<()> {
    condition.then_some(()).ok_or(conflict.into())
}

impl Store<'_> {
    /// Returns the seat that the sale takes, or why it is refused. Writes nothing.
    pub(super) fn admit_sale(&self, sale: Sale) -> ApiResult<Seat> {
        if matches!(sale.tender, Tender::Checkout | Tender::Credit) {
            self.refuse_television(sale.viewer)?;
        }
        let title = self.get_title(sale.offer.title_id)?;
        match sale.pass {
            Some(pass) => self.check_pass_terms(sale, pass)?,
            None => self.check_offer_terms(sale, &title)?,
        }
        self.check_showing(sale, &title)?;
        self.check_delivery(sale, &title)?;
        // A pass has one price, whichever of its films the viewer has.
        if sale.pass.is_none() {
            self.check_coverage(sale, &title)?;
        }
        match sale.find_order() {
            Some(order) => require(self.is_credit_covered(order)?, Conflict::TermsChanged)?,
            // The checkout has counted the order toward these limits.
            None => self.check_link_limits(sale)?,
        }
        let order_id = sale.find_order().map(|order| order.payment.order_id.as_str());
        self.find_offer_seat(&title, &sale.offer.scope, order_id)
    }

    /// Like `admit_sale`, for a paid order or share. A refusal is the reason for its refund.
    pub(super) fn admit_payment(&self, order: &Order) -> ApiResult<Result<Seat, &'static str>> {
        let Order { viewer, ref offer, revision_id, .. } = *order;
        let pass = order.pass_id.as_deref().map(|id| self.get_pass(id)).transpose()?;
        let (pass, tender) = (pass.as_ref(), Tender::Payment(order));
        match self.admit_sale(Sale { viewer, offer, revision_id, pass, tender }) {
            Err(ApiError::Conflict(Conflict::AlreadyRented)) => Ok(Err("duplicate")),
            Err(ApiError::Conflict(_) | ApiError::Withdrawn(_) | ApiError::NotFound("offer")) => {
                Ok(Err("unavailable"))
            }
            result => result.map(Ok),
        }
    }

    /// Like `admit_sale`, for the revision on sale of each film of `pass`.
    pub(super) fn admit_pass(
        &self,
        viewer: ViewerId,
        pass: &Pass,
        tender: Tender,
    ) -> ApiResult<()> {
        self.list_pass_films(&pass.id)?.into_iter().try_for_each(|film| {
            let offer = &OfferId { title_id: film.title_id, scope: Scope::Film };
            let revision_id = self.get_title(film.title_id)?.revision_id;
            self.admit_sale(Sale { viewer, offer, revision_id, pass: Some(pass), tender }).map(drop)
        })
    }

    /// Returns whether the sale outlasts its offer. An order that was canceled or had timed out
    /// before its payment does not.
    fn has_binding_order(&self, sale: Sale) -> ApiResult<bool> {
        let Some(order) = sale.find_order() else { return Ok(false) };
        Ok(self.get_order(get_paid_order_id(&order.payment.order_id))?.was_pending)
    }

    fn check_offer_terms(&self, sale: Sale, title: &StoredTitle) -> ApiResult<()> {
        if self.has_binding_order(sale)? {
            return Ok(());
        }
        let price = self.get_open_offer(title, &sale.offer.scope)?.price;
        let has_same_price = |Order { payment, chapter_credit, .. }: &Order| {
            price == Some(Amount(payment.amount.0 + chapter_credit.0))
                && title.listing.currency == payment.currency
        };
        require(sale.find_order().is_none_or(has_same_price), Conflict::TermsChanged)
    }

    fn check_pass_terms(&self, sale: Sale, pass: &Pass) -> ApiResult<()> {
        let order_id = sale.find_order().and_then(|share| share.parent_id.as_deref());
        // The rentals of a payment's earlier shares are no duplicates.
        let sql = "SELECT count(*) = 0 FROM rentals
            WHERE viewer = ? AND pass_id = ? AND NOT is_revoked AND expires_at + 0 > ?
            AND id NOT IN (SELECT rental_id FROM orders WHERE parent_id = ? AND rental_id IS NOT NULL)";
        let parameters = (self.resolve_viewer(sale.viewer)?.0, &pass.id, self.now_s, order_id);
        require(self.query_value(sql, parameters)?, Conflict::AlreadyRented)?;
        if order_id.is_none() {
            require(!self.is_pass_held(sale.viewer, &pass.id)?, Conflict::AlreadyRented)?;
            let pending = self.list_pending_pass_orders(sale.viewer, &pass.id)?;
            require(pending.is_empty(), Conflict::PaymentPending)?;
        }
        let is_offered = pass.is_on_sale || self.has_binding_order(sale)?;
        require(is_offered && self.now_s < pass.terms.ends_at, Conflict::NotOnSale)
    }

    /// While a title has a showing, it sells only tickets and subtitles of the revision on sale.
    /// A ticket that is paid after its showing has ended is like any other order.
    fn check_showing(&self, sale: Sale, title: &StoredTitle) -> ApiResult<()> {
        if let Some(id) = sale.find_order().and_then(|order| order.showing_id) {
            require(self.find_showing_by_id(id)?.is_some(), Conflict::NotOnSale)?;
        }
        let is_ticket = sale.pass.is_none()
            && !matches!(sale.offer.scope, Scope::Chapter(_))
            && sale.revision_id == title.revision_id;
        require(title.showing.is_none() || is_ticket, Conflict::NotOnSale)
    }

    fn check_delivery(&self, sale: Sale, title: &StoredTitle) -> ApiResult<()> {
        let is_deliverable = self.is_revision_deliverable(title.id, sale.revision_id)?;
        if is_deliverable && !self.is_scope_lost(sale.revision_id, &sale.offer.scope)? {
            return Ok(());
        }
        Err(ApiError::Withdrawn(title.denial.clone().unwrap_or_else(|| DATA_LOSS_REASON.into())))
    }

    /// Takes nothing for what the viewer has, or is paying for.
    fn check_coverage(&self, sale: Sale, title: &StoredTitle) -> ApiResult<()> {
        let Sale { viewer, offer, revision_id, tender, .. } = sale;
        if matches!(tender, Tender::Free) {
            return Ok(());
        }
        // A voucher extends a rental of the same offer, but would add nothing to a wider one or to a ticket.
        let can_extend = matches!(tender, Tender::Voucher) && title.showing.is_none();
        let rentals = self.list_covering_rentals(viewer, offer, revision_id)?;
        let is_new = rentals.iter().all(|rental| can_extend && rental.scope == offer.scope);
        require(is_new, Conflict::AlreadyRented)?;
        let is_pending = sale.find_order().is_none()
            && (self.list_pending_orders(viewer, offer.title_id)?.iter())
                .any(|order| order.offer.scope.includes(&offer.scope));
        require(!is_pending, Conflict::PaymentPending)
    }

    fn check_link_limits(&self, Sale { viewer, offer, revision_id, .. }: Sale) -> ApiResult<()> {
        let rentals = self.list_active_rentals(viewer, offer.title_id)?;
        require(rentals.len() < MAX_TICKET_RENTAL_COUNT, Conflict::TooManyRentals)?;
        self.check_playability(viewer, offer, revision_id, rentals)
    }
}
