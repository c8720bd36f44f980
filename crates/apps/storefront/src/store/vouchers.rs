//! Rentals that start without a payment: free offers and vouchers.

use blindcast_format::TitleId;
use blindcast_listing::{Amount, OfferId, Scope};
use data_encoding::BASE32_NOPAD;

use super::{
    admission::{Sale, Tender},
    credit::Credit,
    revocations::Origin,
    titles::StoredTitle,
    transaction::Store,
    values::{Arguments, Value, parse_column},
    viewers::ViewerId,
};
use crate::error::{ApiError, ApiResult, Conflict};

/// Vouchers that one statement inserts.
const INSERT_ROW_COUNT: usize = 500;

/// Ignores case and separators, and reads digits that base 32 lacks as the letters they resemble.
pub(super) fn hash_voucher_code(code: &str) -> [u8; 32] {
    let code = code.to_uppercase().replace('0', "O").replace('1', "I").replace('8', "B");
    let code: String = code.chars().filter(char::is_ascii_alphanumeric).collect();
    blake3::derive_key("blindcast v1 voucher code", code.as_bytes())
}

/// Returns the code for 80 bits, such as `K7QD-M2XA-PLR4-WZ6T`.
pub(super) fn format_voucher_code(bits: [u8; 10]) -> String {
    let text = BASE32_NOPAD.encode(&bits);
    [&text[..4], &text[4..8], &text[8..12], &text[12..]].join("-")
}

impl Store<'_> {
    /// Rents an offer that is free or wholly credited, or any other with a voucher. Repeating a claim has no further effect.
    /// Nor has a claim of free subtitles, which every rental includes.
    pub(crate) fn claim_offer(
        &self,
        viewer: ViewerId,
        offer: &OfferId,
        voucher: Option<&str>,
    ) -> ApiResult<()> {
        let title = self.get_title(offer.title_id)?;
        let (price, credit) = self.get_price_and_credit(viewer, &title, &offer.scope)?;
        if let Some(code) = voucher.filter(|_| price.is_some()) {
            return self.redeem_voucher(viewer, offer, code, &title);
        } else if credit.reduce_price(price, &title.listing.currency).is_some() {
            return Err(ApiError::PaymentRequired);
        }
        self.add_claimed_rental(viewer, offer, &title, (price, credit))
    }

    /// Like `claim_offer`, if no more than `remainder` is left of the price. The payment provider has
    /// refused that as too small.
    pub(crate) fn waive_remainder(
        &self,
        viewer: ViewerId,
        offer: &OfferId,
        remainder: Amount,
    ) -> ApiResult<()> {
        let title = self.get_title(offer.title_id)?;
        let (price, credit) = self.get_price_and_credit(viewer, &title, &offer.scope)?;
        if credit.amount.0 == 0
            || credit.reduce_price(price, &title.listing.currency) > Some(remainder)
        {
            return Err(Conflict::TermsChanged.into());
        }
        self.add_claimed_rental(viewer, offer, &title, (price, credit))
    }

    fn add_claimed_rental(
        &self,
        viewer: ViewerId,
        offer: &OfferId,
        title: &StoredTitle,
        (price, credit): (Option<Amount>, Credit),
    ) -> ApiResult<()> {
        let (revision_id, period_s) = (title.revision_id, title.listing.rental_period_s);
        if !offer.scope.is_playable()
            || self.find_active_rental(viewer, offer, revision_id)?.is_some()
        {
            return Ok(());
        }
        let (tender, source) =
            if price.is_some() { (Tender::Credit, "payment") } else { (Tender::Free, "free") };
        let seat = self.admit_sale(Sale { viewer, offer, revision_id, pass: None, tender })?;
        let origin = Origin::FreeOffer(self.resolve_viewer(viewer)?, offer);
        let id = self.find_unused_rental_id(offer.title_id, origin)?;
        let rental_id = self.add_rental(viewer, offer, revision_id, source, period_s, id)?;
        if price.is_some() {
            let (payment, _) = self.add_order(viewer, title, &offer.scope, Amount(0), credit)?;
            let sql = "UPDATE orders SET paid_at = ?, rental_id = ? WHERE id = ?";
            self.execute(sql, (self.now_s, rental_id, payment.order_id))?;
        }
        self.sell_seat(seat, rental_id)
    }

    fn redeem_voucher(
        &self,
        viewer: ViewerId,
        offer: &OfferId,
        code: &str,
        title: &StoredTitle,
    ) -> ApiResult<()> {
        let (code_hash, holder) = (hash_voucher_code(code), self.resolve_viewer(viewer)?);
        let sql = "SELECT vouchers.title_id, vouchers.scope,
                rental_id IS NOT NULL AND NOT (is_returned AND (is_revoked OR expires_at <= ?3)) AS is_used,
                coalesce(viewer = ?2 AND expires_at > ?3 AND NOT is_revoked, FALSE) AS is_repeated
            FROM vouchers LEFT JOIN rentals ON id = rental_id WHERE code_hash = ?1";
        let mut vouchers = self.query_rows(sql, (code_hash, holder.0, self.now_s), |row| {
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
                let (revision_id, period_s) = (title.revision_id, title.listing.rental_period_s);
                let (pass, tender) = (None, Tender::Voucher);
                let id = match self.record_redemption(
                    viewer,
                    offer.title_id,
                    Origin::Voucher(&code_hash),
                )? {
                    Some(id) if !self.is_id_revoked(offer.title_id, id)? => id,
                    _ => return refuse("has already been used"),
                };
                self.release_lost_seat(id)?;
                let seat = self.admit_sale(Sale { viewer, offer, revision_id, pass, tender })?;
                if let Some((showing_id, _)) = seat {
                    self.queue_seat_marker(offer.title_id, showing_id, id)?;
                }
                let rental_id =
                    self.add_rental(viewer, offer, revision_id, "voucher", period_s, id)?;
                self.sell_seat(seat, rental_id)?;
                let sql =
                    "UPDATE vouchers SET rental_id = ?, is_returned = FALSE WHERE code_hash = ?";
                self.execute(sql, (rental_id, code_hash)).map(drop)
            }
        }
    }

    /// Counts the vouchers whose rentals were cut short by the title's unavailability.
    pub(crate) fn count_returned_vouchers(&self, title_id: TitleId) -> ApiResult<u64> {
        let sql = "SELECT count(*) FROM rentals JOIN vouchers ON id = rental_id
            WHERE rentals.title_id = ? AND is_returned";
        self.query_value(sql, [title_id.to_string()])
    }

    pub(crate) fn create_vouchers(&self, offer: &OfferId, count: u32) -> ApiResult<Vec<String>> {
        let values = [offer.title_id.to_string(), offer.scope.to_string()].map(Value::Text);
        let vouchers = (0..count).map(|_| (format_voucher_code(rand::random()), values.clone()));
        self.insert_voucher_codes("vouchers (code_hash, title_id, scope)", vouchers.collect())
    }

    /// Gives each code of `vouchers` a row of `table` with its hash and its values, and returns the codes.
    pub(super) fn insert_voucher_codes<const N: usize>(
        &self,
        table: &str,
        vouchers: Vec<(String, [Value; N])>,
    ) -> ApiResult<Vec<String>> {
        let placeholders = format!("(?{})", ", ?".repeat(N));
        for batch in vouchers.chunks(INSERT_ROW_COUNT) {
            let sql = format!(
                "INSERT INTO {table} VALUES {}",
                vec![&*placeholders; batch.len()].join(", ")
            );
            let rows = batch.iter().flat_map(|(code, values)| {
                [Value::Bytes(hash_voucher_code(code).into())].into_iter().chain(values.clone())
            });
            self.execute(&sql, Arguments { values: rows.collect(), types: Vec::new() })?;
        }
        Ok(vouchers.into_iter().map(|(code, _)| code).collect())
    }
}
