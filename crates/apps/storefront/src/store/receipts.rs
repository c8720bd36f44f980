//! Viewers' email addresses, the receipts that are due to them, and their playback positions.

use std::collections::BTreeSet;

use blindcast_format::{RentalId, TitleId};
use blindcast_listing::Scope;
use serde::{Deserialize, Serialize};

use super::{
    receipt_links::ReceiptLink, rentals::Rental, separation::BUYER_SQL, shares::get_paid_order_id,
    transaction::Store, viewers::ViewerId,
};
use crate::{
    error::{ApiError, ApiResult},
    language::Texts,
};

/// Seconds for which an address is kept. A bank debit can take this long.
pub(super) const ADDRESS_LIFETIME_S: u64 = 14 * 24 * 3600;

/// Anyone can give an address, so beyond this count, the oldest without a purchase are deleted.
pub(super) const MAX_ADDRESS_COUNT: u64 = 100_000;

/// Beyond this many addresses, a viewer's further one gets only the receipts of later purchases. One
/// purchase could otherwise send mail to any number of strangers.
const MAX_CORRECTED_ADDRESS_COUNT: u64 = 5;

/// Attempts for each address. Further purchases wait, and then share one receipt.
pub(super) const MAX_DAILY_MAIL_COUNT: u64 = 10;
const DAY_S: u64 = 24 * 3600;

/// Seconds after which a receipt is sent again if its delivery was not confirmed.
pub(super) const RETRY_DELAY_S: u64 = 300;

/// Is true for a row of `rentals` that no receipt has named.
const UNMAILED_CONDITION: &str = "source != 'free' AND NOT is_revoked AND NOT has_receipt";

/// Selects the rentals of which the viewer in the SQL expression `viewer` has a share that no receipt has named.
fn format_unmailed_shares_sql(viewer: &str) -> String {
    format!(
        "SELECT rental_id FROM rental_shares AS share WHERE share.viewer = {viewer} AND NOT share.has_receipt
        AND (SELECT rentals.viewer != share.viewer AND NOT is_revoked FROM rentals WHERE id = rental_id)"
    )
}

/// A payment or a voucher.
pub(crate) struct Purchase {
    pub(crate) name: String,
    pub(crate) created_at: u64,
    /// The order's ID and its price, or `None` for a voucher.
    pub(crate) payment: Option<(String, String)>,
}

pub(crate) struct Receipt {
    pub(crate) viewer: ViewerId,
    pub(crate) address: String,
    pub(crate) language: String,
    pub(crate) link: ReceiptLink,
    pub(crate) purchases: Vec<Purchase>,
    pub(crate) rental_ids: Vec<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Position {
    position_s: u32,
    /// Tells the film's cuts apart.
    duration_s: u32,
    /// By the clock of the viewer's device.
    saved_at: u32,
}

impl Store<'_> {
    /// Another address ends the links that were mailed to earlier ones, and gets the running rentals' receipt.
    /// Returns the markers of their end.
    pub(crate) fn set_receipt_address(
        &self,
        viewer: ViewerId,
        address: &str,
        language: &str,
    ) -> ApiResult<Vec<(TitleId, RentalId)>> {
        self.refuse_television(viewer)?;
        let has_changed =
            self.apply_address(viewer, self.hash_link_address(address), self.now_ms.max(1))?;
        let holder = self.resolve_viewer(viewer)?;
        let is_correction =
            has_changed && self.add_address_correction(viewer)? <= MAX_CORRECTED_ADDRESS_COUNT;
        if is_correction {
            let sql = "UPDATE rentals SET has_receipt = FALSE WHERE viewer = ? AND has_receipt AND expires_at + 0 > ?";
            self.execute(sql, (holder.0, self.now_s))?;
            let sql = "UPDATE rental_shares SET has_receipt = FALSE
                WHERE viewer = ? AND (SELECT expires_at FROM rentals WHERE id = rental_id) > ?";
            self.execute(sql, (holder.0, self.now_s))?;
        }
        let sql =
            "INSERT INTO receipt_addresses VALUES (?1, ?2, ?3, ?4, 0, ?5) ON CONFLICT (viewer)
            DO UPDATE SET address = ?2, language = ?3, given_at = ?4, sender = ?5,
                retry_at = iif(?6, 0, receipt_addresses.retry_at)";
        self.execute(sql, (holder.0, address, language, self.now_s, viewer.0, is_correction))?;
        self.queue_address_markers(holder)
    }

    /// Returns viewers with an address and a purchase that no receipt has named. Repetitions come last.
    pub(crate) fn list_receipt_viewers(&self, limit: usize) -> ApiResult<Vec<ViewerId>> {
        let sql = format!(
            "SELECT viewer FROM receipt_addresses WHERE retry_at <= ? AND ((SELECT 1 FROM rentals
                WHERE rentals.viewer = receipt_addresses.viewer AND {UNMAILED_CONDITION} LIMIT 1) = 1
                OR ({} LIMIT 1) IS NOT NULL)
            ORDER BY retry_at, given_at LIMIT ?",
            format_unmailed_shares_sql("receipt_addresses.viewer")
        );
        self.query_rows(&sql, (self.now_s, limit), |row| row.get(0).map(ViewerId))
    }

    fn hash_address(&self, address: &str) -> [u8; 32] {
        // Most providers deliver `name+anything` to `name`.
        let (name, domain) = address.rsplit_once('@').unwrap_or_default();
        let mailbox = format!("{}@{domain}", name.split('+').next().unwrap_or(name)).to_lowercase();
        *self.compute_mac("blindcast v1 receipt address", mailbox.as_bytes()).as_bytes()
    }

    fn describe_purchase(&self, rental: &Rental, texts: &Texts) -> ApiResult<Purchase> {
        let name = match &rental.pass_id {
            Some(id) => self.get_pass(id)?.terms.collection,
            None => {
                let name = self.get_title(rental.title_id)?.listing.name;
                let label = texts
                    .create_label(&rental.scope, &self.get_revision(rental.revision_id)?.metadata);
                if rental.scope == Scope::Film { name } else { format!("{name} ({label})") }
            }
        };
        let sql = "SELECT id FROM orders WHERE rental_id = ?";
        let order_id = self.query_rows(sql, [rental.id], |row| row.get::<String>(0))?.pop();
        let order = order_id.map(|id| self.get_order(get_paid_order_id(&id))).transpose()?;
        let payment = order
            .map(|order| order.payment)
            .map(|payment| (payment.order_id, payment.amount.format_price(&payment.currency)));
        Ok(Purchase { name, created_at: rental.created_at, payment })
    }

    /// Returns the viewer's due receipt, unless another instance is sending it or its address has
    /// had too many.
    pub(crate) fn start_receipt(&self, viewer: ViewerId) -> ApiResult<Option<Receipt>> {
        if self.get_latest_interval_id()? > 0 {
            let sql = "SELECT sender FROM receipt_addresses WHERE viewer = ?";
            for sender in self.query_rows(sql, [viewer.0], |row| row.get(0).map(ViewerId))? {
                self.recover_address(sender)?;
            }
        }
        let sql =
            "UPDATE receipt_addresses SET retry_at = ?2 + ?3 WHERE viewer = ?1 AND retry_at <= ?2
            RETURNING address, language, sender, given_at";
        let mut rows: Vec<(String, String, ViewerId, u64)> =
            self.query_rows(sql, (viewer.0, self.now_s, RETRY_DELAY_S), |row| {
                Ok((row.get(0)?, row.get(1)?, ViewerId(row.get(2)?), row.get(3)?))
            })?;
        let Some((address, language, sender, given_at)) = rows.pop() else { return Ok(None) };
        let sql = "SELECT count(*) FROM sent_mails WHERE address_hash = ? AND sent_at + ? > ?";
        let mail_count: u64 =
            self.query_value(sql, (self.hash_address(&address), DAY_S, self.now_s))?;
        let address_hash = self.hash_link_address(&address);
        let sql = format!(
            "SELECT *, coalesce({BUYER_SQL}, viewer) AS token FROM rentals
            WHERE viewer = ? AND {UNMAILED_CONDITION} ORDER BY id"
        );
        let rows = self.query_rows(&sql, [viewer.0], |row| {
            Ok((ViewerId(row.get("token")?), Rental::from_row(row)?))
        })?;
        let (mut buyers, mut rentals): (Vec<_>, Vec<_>) = rows.into_iter().unzip();
        let shared_ids: Vec<u64> =
            self.query_rows(&format_unmailed_shares_sql("?"), [viewer.0], |row| row.get(0))?;
        let shared = self.list_shared_rentals(viewer)?.into_iter();
        rentals.extend(shared.filter(|rental| shared_ids.contains(&rental.id)));
        if mail_count >= MAX_DAILY_MAIL_COUNT || rentals.is_empty() {
            return Ok(None);
        }
        let own_tokens = self.list_own_tokens(sender, address_hash)?;
        buyers.retain(|buyer| *buyer != sender && own_tokens.contains(buyer));
        let buyer = buyers.pop().filter(|buyer| self.refuse_television(*buyer).is_ok());
        // No address has this hash, so these tokens have joined without a receipt.
        let peers = self.list_own_tokens(sender, [0; 16])?;
        let buyer = buyer.map(|buyer| (buyer, !peers.contains(&buyer)));
        let rental_ids = rentals.iter().map(|rental| rental.id).collect();
        let mut pass_ids = BTreeSet::new();
        rentals.retain(|rental| rental.pass_id.clone().is_none_or(|id| pass_ids.insert(id)));
        let purchases = rentals
            .iter()
            .map(|rental| self.describe_purchase(rental, Texts::from_tags([&*language])))
            .collect::<ApiResult<_>>()?;
        let link = self.create_receipt_link(sender, address_hash, given_at, buyer)?;
        let sql = "INSERT INTO sent_mails VALUES (?, ?, ?)";
        self.execute(sql, (rand::random::<[u8; 32]>(), self.hash_address(&address), self.now_s))?;
        Ok(Some(Receipt { viewer, address, language, link, purchases, rental_ids }))
    }

    /// Records that the mail server has accepted `receipt`.
    pub(crate) fn finish_receipt(&self, receipt: &Receipt) -> ApiResult<()> {
        // The address has been corrected meanwhile.
        if self.is_receipt_link_revoked(receipt.link)? {
            return Ok(());
        }
        let viewer = self.resolve_viewer(receipt.viewer)?;
        for id in &receipt.rental_ids {
            for sql in [
                "UPDATE rentals SET has_receipt = TRUE WHERE id = ? AND viewer = ?",
                "UPDATE rental_shares SET has_receipt = TRUE WHERE rental_id = ? AND viewer = ?",
            ] {
                self.send_write(sql, (id, viewer.0))?;
            }
        }
        self.execute("UPDATE receipt_addresses SET retry_at = 0 WHERE viewer = ?", [viewer.0])
            .map(drop)
    }

    pub(crate) fn prune_addresses(&self) -> ApiResult<()> {
        self.execute("DELETE FROM sent_mails WHERE sent_at + ? <= ?", (DAY_S, self.now_s))?;
        let sql = "DELETE FROM receipt_addresses WHERE given_at + ? <= ?
            OR given_at <= (SELECT given_at FROM receipt_addresses ORDER BY given_at DESC LIMIT 1 OFFSET ?)
                AND NOT EXISTS (SELECT 1 FROM orders WHERE viewer = receipt_addresses.viewer)
                AND NOT EXISTS (SELECT 1 FROM rentals WHERE viewer = receipt_addresses.viewer AND source != 'free')";
        self.execute(sql, (ADDRESS_LIFETIME_S, self.now_s, MAX_ADDRESS_COUNT)).map(drop)
    }

    /// Only a viewer who has had a receipt, or to whom one is due, has asked for rentals that follow
    /// them between devices.
    pub(crate) fn keeps_position(&self, viewer: ViewerId, title_id: TitleId) -> ApiResult<bool> {
        let rentals = self.list_viewer_rentals(viewer, Some(title_id))?;
        let has_receipt = rentals.iter().any(|rental| rental.has_receipt);
        if has_receipt || rentals.iter().all(|rental| rental.source == "free" || rental.is_revoked)
        {
            return Ok(has_receipt);
        }
        let sql = "SELECT count(*) FROM receipt_addresses WHERE viewer = ?";
        Ok(self.query_value::<u64>(sql, [self.resolve_viewer(viewer)?.0])? > 0)
    }

    pub(crate) fn find_position(
        &self,
        viewer: ViewerId,
        title_id: TitleId,
    ) -> ApiResult<Option<Position>> {
        let sql = "SELECT position_s, duration_s, saved_at FROM positions WHERE viewer = ? AND title_id = ?";
        let mut rows =
            self.query_rows(sql, (self.resolve_viewer(viewer)?.0, title_id.to_string()), |row| {
                Ok(Position {
                    position_s: row.get(0)?,
                    duration_s: row.get(1)?,
                    saved_at: row.get(2)?,
                })
            })?;
        Ok(rows.pop())
    }

    pub(crate) fn save_position(
        &self,
        viewer: ViewerId,
        title_id: TitleId,
        position: Position,
    ) -> ApiResult<()> {
        if !self.keeps_position(viewer, title_id)? {
            return Err(ApiError::NotFound("rental with a receipt"));
        }
        let Position { position_s, duration_s, saved_at } = position;
        let sql = "INSERT INTO positions VALUES (?1, ?2, ?3, ?4, ?5) ON CONFLICT (viewer, title_id)
            DO UPDATE SET position_s = ?3, duration_s = ?4, saved_at = ?5";
        let viewer = self.resolve_viewer(viewer)?;
        self.execute(sql, (viewer.0, title_id.to_string(), position_s, duration_s, saved_at))
            .map(drop)
    }
}
