//! Rentals, the vouchers that start them, and the tickets that cover them.

use blindcast_format::{TicketId, TitleId};
use data_encoding::BASE32_NOPAD;
use rusqlite::Row;
use serde::Serialize;

use super::{Store, parse_column};
use crate::{
    error::{ApiError, ApiResult},
    listing::{OfferId, Scope},
};

/// Rentals in one listing for an owner or a viewer.
const MAX_LISTED_RENTAL_COUNT: u32 = 10_000;

/// Hash of a viewer's session token.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ViewerId(pub(crate) [u8; 32]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub(crate) struct Rental {
    pub(crate) id: u64,
    pub(crate) title_id: TitleId,
    #[serde(serialize_with = "serialize_as_text")]
    pub(crate) scope: Scope,
    /// `free`, `voucher` or `payment`.
    pub(crate) source: String,
    pub(crate) created_at: u64,
    pub(crate) expires_at: u64,
    pub(crate) is_revoked: bool,
}

fn serialize_as_text<S: serde::Serializer>(
    scope: &Scope,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_str(scope)
}

impl Rental {
    fn from_row(row: &Row) -> ApiResult<Self> {
        Ok(Self {
            id: row.get("id")?,
            title_id: parse_column(row, "title_id")?,
            scope: parse_column(row, "scope")?,
            source: row.get("source")?,
            created_at: row.get("created_at")?,
            expires_at: row.get("expires_at")?,
            is_revoked: row.get("is_revoked")?,
        })
    }

    pub(crate) fn is_active(&self, now_s: u64) -> bool {
        !self.is_revoked && now_s < self.expires_at
    }
}

/// Ignores case and separators, and reads digits that base 32 lacks as the letters they resemble.
fn hash_voucher_code(code: &str) -> [u8; 32] {
    let code = code.to_uppercase().replace('0', "O").replace('1', "I").replace('8', "B");
    let code: String = code.chars().filter(char::is_ascii_alphanumeric).collect();
    blake3::derive_key("blindcast v1 voucher code", code.as_bytes())
}

impl Store<'_> {
    /// Returns the viewer's rentals of one title or of all, newest first.
    pub(crate) fn list_viewer_rentals(
        &self,
        viewer: ViewerId,
        title_id: Option<TitleId>,
    ) -> ApiResult<Vec<Rental>> {
        let sql = "SELECT * FROM rentals WHERE viewer = ?1 AND (?2 IS NULL OR title_id = ?2)
            ORDER BY id DESC LIMIT ?3";
        let parameters = (viewer.0, title_id.map(|id| id.to_string()), MAX_LISTED_RENTAL_COUNT);
        self.query_rows(sql, parameters, Rental::from_row)
    }

    pub(crate) fn list_title_rentals(&self, title_id: TitleId) -> ApiResult<Vec<Rental>> {
        let sql = "SELECT * FROM rentals WHERE title_id = ? ORDER BY id DESC LIMIT ?";
        self.query_rows(sql, (title_id.to_string(), MAX_LISTED_RENTAL_COUNT), Rental::from_row)
    }

    /// Counts the active rentals that a payment or a voucher started.
    pub(crate) fn count_paid_rentals(&self, title_id: TitleId) -> ApiResult<u64> {
        let sql = "SELECT count(*) FROM rentals
            WHERE title_id = ? AND source != 'free' AND NOT is_revoked AND expires_at > ?";
        Ok(self.transaction.query_row(sql, (title_id.to_string(), self.now_s), |row| row.get(0))?)
    }

    /// Returns the viewer's active rentals of `offer`, each of which extends the next one.
    fn list_active_rentals(&self, viewer: ViewerId, offer: &OfferId) -> ApiResult<Vec<Rental>> {
        let mut rentals = self.list_viewer_rentals(viewer, Some(offer.title_id))?;
        rentals.retain(|rental| rental.scope == offer.scope && rental.is_active(self.now_s));
        Ok(rentals)
    }

    /// Returns when the viewer's access to `offer` ends, if the viewer has it.
    fn find_active_expiry(&self, viewer: ViewerId, offer: &OfferId) -> ApiResult<Option<u64>> {
        Ok(self.list_active_rentals(viewer, offer)?.iter().map(|rental| rental.expires_at).max())
    }

    /// Subtracts the unused period of `revoked` from the rentals that extend it.
    fn shorten_extensions(&self, viewer: ViewerId, revoked: &Rental) -> ApiResult<()> {
        let offer = OfferId { title_id: revoked.title_id, scope: revoked.scope.clone() };
        let rentals = self.list_active_rentals(viewer, &offer)?;
        let previous = rentals.iter().find(|rental| rental.id < revoked.id);
        let start_s = previous.map_or(self.now_s + 1, |rental| rental.expires_at);
        for extension in rentals.iter().filter(|rental| rental.id > revoked.id) {
            let sql = "UPDATE rentals SET expires_at = expires_at - ? WHERE id = ?";
            self.execute(sql, (revoked.expires_at.saturating_sub(start_s), extension.id))?;
        }
        Ok(())
    }

    /// Starts a rental. If the viewer has one of the same offer, the period is added to it.
    pub(super) fn add_rental(
        &self,
        viewer: ViewerId,
        offer: &OfferId,
        source: &str,
        period_s: u64,
    ) -> ApiResult<i64> {
        // The current second has partly passed, so the period counts from the next one.
        let expires_at =
            self.find_active_expiry(viewer, offer)?.unwrap_or(self.now_s + 1) + period_s;
        let (title_id, scope) = (offer.title_id.to_string(), offer.scope.to_string());
        self.execute(
            "INSERT INTO rentals (viewer, title_id, scope, source, created_at, expires_at)
                VALUES (?, ?, ?, ?, ?, ?)",
            (viewer.0, title_id, scope, source, self.now_s, expires_at),
        )?;
        Ok(self.transaction.last_insert_rowid())
    }

    /// Rents a free offer, or any offer with a voucher. Repeating a claim has no further effect.
    pub(crate) fn claim_offer(
        &self,
        viewer: ViewerId,
        offer: &OfferId,
        voucher: Option<&str>,
    ) -> ApiResult<()> {
        let title = self.get_title(offer.title_id)?;
        let period_s = title.listing.rental_period_s;
        match (title.get_offer(&offer.scope)?.price, voucher) {
            (None, _) if self.find_active_expiry(viewer, offer)?.is_some() => Ok(()),
            (None, _) => self.add_rental(viewer, offer, "free", period_s).map(drop),
            (Some(_), Some(code)) => self.redeem_voucher(viewer, offer, code, period_s),
            (Some(_), None) => Err(ApiError::PaymentRequired),
        }
    }

    fn redeem_voucher(
        &self,
        viewer: ViewerId,
        offer: &OfferId,
        code: &str,
        period_s: u64,
    ) -> ApiResult<()> {
        let code_hash = hash_voucher_code(code);
        let sql = "SELECT vouchers.title_id, vouchers.scope, rental_id IS NOT NULL AS is_used,
                coalesce(viewer = ?2 AND expires_at > ?3 AND NOT is_revoked, 0) AS is_repeated
            FROM vouchers LEFT JOIN rentals ON id = rental_id WHERE code_hash = ?1";
        let mut vouchers = self.query_rows(sql, (code_hash, viewer.0, self.now_s), |row| {
            let (title_id, scope) = (parse_column(row, "title_id")?, parse_column(row, "scope")?);
            Ok((OfferId { title_id, scope }, row.get("is_used")?, row.get("is_repeated")?))
        })?;
        let refuse = |cause: &str| Err(ApiError::Forbidden(format!("This voucher code {cause}.")));
        match vouchers.pop() {
            None => refuse("is not valid"),
            Some((own_offer, _, _)) if own_offer.title_id != offer.title_id => {
                refuse("is for a different film")
            }
            Some((OfferId { scope, .. }, _, _)) if scope != offer.scope => refuse(&match scope {
                Scope::Film => "is for the whole film".into(),
                Scope::Chapter(number) => format!("is for chapter {number}"),
                Scope::Subtitle(track) => format!("is for the track {track}"),
            }),
            Some((_, _, true)) => Ok(()),
            Some((_, true, _)) => refuse("has already been used"),
            Some((_, false, _)) => {
                let rental_id = self.add_rental(viewer, offer, "voucher", period_s)?;
                let sql = "UPDATE vouchers SET rental_id = ? WHERE code_hash = ?";
                self.execute(sql, (rental_id, code_hash)).map(drop)
            }
        }
    }

    /// Returns a new code of 80 random bits, such as `K7QD-M2XA-PLR4-WZ6T`.
    pub(crate) fn create_voucher(&self, offer: &OfferId) -> ApiResult<String> {
        let text = BASE32_NOPAD.encode(&rand::random::<[u8; 10]>());
        let code = [&text[..4], &text[4..8], &text[8..12], &text[12..]].join("-");
        self.execute(
            "INSERT INTO vouchers VALUES (?, ?, ?, NULL)",
            (hash_voucher_code(&code), offer.title_id.to_string(), offer.scope.to_string()),
        )?;
        Ok(code)
    }

    /// Returns the ID of the ticket that covers exactly `rentals`, and records it.
    ///
    /// Equal sets share an ID, so repeated requests add no rows and revocation stays one entry.
    pub(crate) fn record_ticket(
        &self,
        viewer: ViewerId,
        rentals: &[Rental],
    ) -> ApiResult<TicketId> {
        let ids: Vec<_> = rentals.iter().map(|rental| rental.id.to_le_bytes()).collect();
        let hash = blake3::keyed_hash(&viewer.0, ids.as_flattened());
        let prefix = hash.as_bytes().first_chunk().expect("a hash is longer than a ticket ID");
        let ticket_id = TicketId(u64::from_le_bytes(*prefix));
        for rental in rentals {
            let sql = "INSERT OR IGNORE INTO tickets VALUES (?, ?)";
            self.execute(sql, (rental.id, ticket_id.to_string()))?;
        }
        Ok(ticket_id)
    }

    /// Ends a rental and queues the revocation of every ticket that covered it.
    pub(crate) fn revoke_rental(&self, title_id: TitleId, rental_id: u64) -> ApiResult<()> {
        let parameters = (rental_id.min(i64::MAX as u64), title_id.to_string());
        let sql = "SELECT * FROM rentals WHERE id = ? AND title_id = ?";
        let mut rows = self.query_rows(sql, parameters.clone(), |row| {
            Ok((ViewerId(row.get("viewer")?), Rental::from_row(row)?))
        })?;
        let (viewer, rental) = rows.pop().ok_or(ApiError::NotFound("rental"))?;
        if rental.is_active(self.now_s) {
            self.shorten_extensions(viewer, &rental)?;
        }
        self.execute("UPDATE rentals SET is_revoked = 1 WHERE id = ?", [rental.id])?;
        let sql = "INSERT OR IGNORE INTO pending_revocations
            SELECT ticket_id, ?2 FROM tickets WHERE rental_id = ?1";
        self.execute(sql, parameters).map(drop)
    }

    pub(crate) fn list_pending_revocations(&self) -> ApiResult<Vec<(TitleId, TicketId)>> {
        self.query_rows("SELECT * FROM pending_revocations", [], |row| {
            Ok((parse_column(row, "title_id")?, parse_column(row, "ticket_id")?))
        })
    }

    pub(crate) fn complete_revocation(&self, ticket_id: TicketId) -> ApiResult<()> {
        let sql = "DELETE FROM pending_revocations WHERE ticket_id = ?";
        self.execute(sql, [ticket_id.to_string()]).map(drop)
    }
}
