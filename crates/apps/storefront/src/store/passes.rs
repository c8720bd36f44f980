//! Passes: their terms, their owners' consent, their vouchers and their rentals (journal/passes.md).

use blindcast_format::{PublicKey, RentalId, TitleId};
use blindcast_listing::{Amount, OfferId, PassTerms, Scope};

use super::{
    admission::Tender,
    revocations::Origin,
    shares::divide_amount,
    transaction::Store,
    values::{Row, Value, parse_column},
    viewers::ViewerId,
    vouchers::{format_voucher_code, hash_voucher_code},
};
use crate::{
    error::{ApiError, ApiResult},
    revision::RevisionId,
};

/// Each film costs a sale one order and one rental.
const MAX_FILM_COUNT: usize = 100;

/// Passes that have not ended, and that were proposed with the same title.
const MAX_PROPOSAL_COUNT: u64 = 20;

/// Its parameter `?1` is the current time.
const SELECT_PASSES_SQL: &str = "SELECT *, ends_at > ?1 AND NOT EXISTS (
        SELECT 1 FROM pass_films JOIN titles ON titles.id = pass_films.title_id
        WHERE pass_id = passes.id AND (NOT has_consent OR NOT is_listed OR denial IS NOT NULL
            OR EXISTS (SELECT 1 FROM scope_losses
                WHERE scope_losses.revision_id = titles.revision_id AND scope = 'film')
            OR EXISTS (SELECT 1 FROM showings WHERE showings.title_id = titles.id
                AND NOT is_canceled AND showings.starts_at + duration_s > ?1))
    ) AS is_on_sale FROM passes";

pub(crate) struct Pass {
    pub(crate) id: String,
    pub(crate) terms: PassTerms,
    /// It has not ended, and each film has its owner's consent, is published, plays and has no showing.
    pub(crate) is_on_sale: bool,
}

pub(crate) struct PassFilm {
    pub(crate) title_id: TitleId,
    /// Its part of the price.
    pub(crate) share: Amount,
    pub(crate) has_consent: bool,
}

impl Pass {
    fn from_row(row: &Row) -> ApiResult<Self> {
        let terms = PassTerms {
            collection: row.get("collection")?,
            price: Amount(row.get("price")?),
            currency: row.get("currency")?,
            starts_at: row.get("starts_at")?,
            ends_at: row.get("ends_at")?,
            voucher_count: row.get("voucher_count")?,
        };
        Ok(Self { id: row.get("id")?, terms, is_on_sale: row.get("is_on_sale")? })
    }
}

impl Store<'_> {
    pub(crate) fn find_pass(&self, id: &str) -> ApiResult<Option<Pass>> {
        let sql = format!("{SELECT_PASSES_SQL} WHERE id = ?2");
        Ok(self.query_rows(&sql, (self.now_s, id), Pass::from_row)?.pop())
    }

    pub(crate) fn get_pass(&self, id: &str) -> ApiResult<Pass> {
        self.find_pass(id)?.ok_or(ApiError::NotFound("pass"))
    }

    /// Returns the passes that have not ended, of one title or of all, earliest first.
    pub(crate) fn list_passes(&self, title_id: Option<TitleId>) -> ApiResult<Vec<Pass>> {
        let sql = format!(
            "{SELECT_PASSES_SQL} WHERE ends_at > ?1
            AND (?2 IS NULL OR id IN (SELECT pass_id FROM pass_films WHERE title_id = ?2))
            ORDER BY starts_at, id"
        );
        self.query_rows(&sql, (self.now_s, title_id.map(|id| id.to_string())), Pass::from_row)
    }

    /// The first is the one with which the pass was proposed.
    pub(crate) fn list_pass_films(&self, pass_id: &str) -> ApiResult<Vec<PassFilm>> {
        let sql = "SELECT * FROM pass_films WHERE pass_id = ? ORDER BY position";
        self.query_rows(sql, [pass_id], |row| {
            Ok(PassFilm {
                title_id: parse_column(row, "title_id")?,
                share: Amount(row.get("share")?),
                has_consent: row.get("has_consent")?,
            })
        })
    }

    /// Returns the IDs of the passes of which the viewer has a rental that has not ended.
    pub(crate) fn list_held_passes(&self, viewer: ViewerId) -> ApiResult<Vec<String>> {
        let sql = "SELECT DISTINCT pass_id FROM rentals
            WHERE viewer = ? AND pass_id IS NOT NULL AND NOT is_revoked AND expires_at + 0 > ?";
        let mut ids = self.list_shared_passes(viewer)?;
        ids.extend(self.query_rows(sql, (self.resolve_viewer(viewer)?.0, self.now_s), |row| {
            row.get::<String>(0)
        })?);
        Ok(ids.into_iter().collect())
    }

    /// Returns the start of the viewer's earliest pass that includes the title and has not opened.
    pub(crate) fn find_upcoming_pass_start(
        &self,
        viewer: ViewerId,
        title_id: TitleId,
    ) -> ApiResult<Option<u64>> {
        let sql = "SELECT starts_at FROM rentals WHERE viewer = ? AND title_id || '' = ?
            AND pass_id IS NOT NULL AND NOT is_revoked AND starts_at > ? ORDER BY starts_at LIMIT 1";
        let parameters = (self.resolve_viewer(viewer)?.0, title_id.to_string(), self.now_s);
        Ok(self.query_rows(sql, parameters, |row| row.get(0))?.pop())
    }

    pub(crate) fn is_pass_held(&self, viewer: ViewerId, pass_id: &str) -> ApiResult<bool> {
        Ok(self.list_held_passes(viewer)?.iter().any(|id| id == pass_id))
    }

    pub(crate) fn get_title_owner(&self, id: TitleId) -> ApiResult<PublicKey> {
        Ok(self.read_delegated_title(self.get_title(id)?.revision_id)?.header.get_signer())
    }

    /// Adds a pass with the consent of the owner of `title_id`, and returns its ID. Any member can
    /// join a collection, so the pass has only that title and `selected_ids` unless those are empty.
    pub(crate) fn propose_pass(
        &self,
        title_id: TitleId,
        terms: &PassTerms,
        selected_ids: &[TitleId],
    ) -> ApiResult<String> {
        terms.validate(self.now_s).map_err(ApiError::Invalid)?;
        let PassTerms { collection, price, currency, .. } = terms;
        let sql = "SELECT id FROM title_facets JOIN titles ON id = title_id
            WHERE facet = ?1 AND is_listed AND denial IS NULL AND trailer_of IS NULL
            ORDER BY id != ?2, id";
        let parameters = (format!("collection:{collection}"), title_id.to_string());
        let mut title_ids: Vec<TitleId> =
            self.query_rows(sql, parameters, |row| parse_column(row, "id"))?;
        let refuse = |cause: String| Err(ApiError::Invalid(cause));
        if selected_ids.len() > MAX_FILM_COUNT {
            return refuse(format!("a pass has at most {MAX_FILM_COUNT} films"));
        } else if let Some(id) = selected_ids.iter().find(|id| !title_ids.contains(id)) {
            return refuse(format!("film {id} is not published in the collection {collection:?}"));
        }
        title_ids
            .retain(|id| selected_ids.is_empty() || *id == title_id || selected_ids.contains(id));
        let shares = divide_amount(*price, currency, &vec![1; title_ids.len()]);
        let sql = "SELECT count(*) FROM pass_films JOIN passes ON id = pass_id
            WHERE title_id = ? AND position = 0 AND ends_at > ?";
        let proposal_count: u64 = self.query_value(sql, (title_id.to_string(), self.now_s))?;
        if title_ids.first() != Some(&title_id) {
            return refuse(format!("this film is not published in the collection {collection:?}"));
        } else if title_ids.len() > MAX_FILM_COUNT {
            return refuse(format!(
                "a pass has at most {MAX_FILM_COUNT} films, and {collection:?} has more"
            ));
        } else if shares.contains(&Amount(0)) {
            let (price, count) = (price.format_price(currency), title_ids.len());
            return refuse(format!("the price {price} is too low to divide among {count} films"));
        } else if proposal_count >= MAX_PROPOSAL_COUNT {
            return refuse(format!(
                "this film has reached the limit of {MAX_PROPOSAL_COUNT} proposed passes"
            ));
        }
        let id = hex::encode(rand::random::<[u8; 16]>());
        self.insert_pass(&id, terms, &title_ids)?;
        self.set_pass_consent(title_id, &id, true, 0).map(|()| id)
    }

    /// Adds a pass with equal shares and without any consent.
    pub(super) fn insert_pass(
        &self,
        id: &str,
        terms: &PassTerms,
        title_ids: &[TitleId],
    ) -> ApiResult<()> {
        let PassTerms { collection, price, currency, starts_at, ends_at, voucher_count } = terms;
        let sql = "INSERT INTO passes VALUES (?, ?, ?, ?, ?, ?, ?)";
        self.execute(sql, (id, collection, price.0, currency, starts_at, ends_at, voucher_count))?;
        let shares = divide_amount(*price, currency, &vec![1; title_ids.len()]);
        for (position, (film_id, share)) in title_ids.iter().zip(shares).enumerate() {
            let sql = "INSERT INTO pass_films (pass_id, position, title_id, share, has_consent)
                VALUES (?, ?, ?, ?, FALSE)";
            self.execute(sql, (id, position, film_id.to_string(), share.0))?;
        }
        Ok(())
    }

    /// Applies to all films in the pass that have the owner of `title_id`, and no change after `time_ms`.
    pub(crate) fn set_pass_consent(
        &self,
        title_id: TitleId,
        pass_id: &str,
        is_given: bool,
        time_ms: u64,
    ) -> ApiResult<()> {
        let (owner, films) = (self.get_title_owner(title_id)?, self.list_pass_films(pass_id)?);
        if films.iter().all(|film| film.title_id != title_id) {
            return Err(ApiError::NotFound("pass for this film"));
        }
        for film in films {
            if self.get_title_owner(film.title_id)? == owner {
                let sql = "UPDATE pass_films SET has_consent = ?1, consent_changed_ms = ?4
                    WHERE pass_id = ?2 AND title_id = ?3 AND consent_changed_ms <= ?4";
                self.execute(sql, (is_given, pass_id, film.title_id.to_string(), time_ms))?;
            }
        }
        Ok(())
    }

    pub(crate) fn count_pass_vouchers(&self, pass_id: &str) -> ApiResult<u32> {
        self.query_value("SELECT count(*) FROM pass_vouchers WHERE pass_id = ?", [pass_id])
    }

    /// `title_id` is one of the signer's titles.
    fn check_proposer(&self, title_id: TitleId, pass_id: &str) -> ApiResult<()> {
        let films = self.list_pass_films(pass_id)?;
        let proposer =
            self.get_title_owner(films.first().ok_or(ApiError::NotFound("pass"))?.title_id)?;
        match proposer == self.get_title_owner(title_id)? {
            true => Ok(()),
            false => {
                Err(ApiError::Forbidden("only the proposer of a pass creates its vouchers".into()))
            }
        }
    }

    /// A pass has a limited number of codes, so they are derived, and a lost reply wastes none.
    fn derive_pass_code(&self, salt: &[u8]) -> String {
        let mac = self.compute_mac("blindcast v1 pass voucher", salt);
        format_voucher_code(mac.as_bytes().as_chunks().0[0])
    }

    /// Returns the unused codes again, except the random ones of 0.4.0. Only the proposer may.
    pub(crate) fn list_pass_vouchers(
        &self,
        title_id: TitleId,
        pass_id: &str,
    ) -> ApiResult<Vec<String>> {
        self.check_proposer(title_id, pass_id)?;
        let sql = "SELECT salt FROM pass_vouchers
            WHERE pass_id = ? AND NOT is_used AND salt IS NOT NULL ORDER BY salt";
        self.query_rows(sql, [pass_id], |row| Ok(self.derive_pass_code(&row.get::<Vec<u8>>(0)?)))
    }

    /// Only the proposer may.
    pub(crate) fn create_pass_vouchers(
        &self,
        title_id: TitleId,
        pass_id: &str,
        count: u32,
    ) -> ApiResult<Vec<String>> {
        self.check_proposer(title_id, pass_id)?;
        let (limit, created_count) =
            (self.get_pass(pass_id)?.terms.voucher_count, self.count_pass_vouchers(pass_id)?);
        let remaining_count = limit.saturating_sub(created_count);
        if count > remaining_count {
            return Err(ApiError::Invalid(format!(
                "the pass allows {limit} vouchers, of which {remaining_count} remain"
            )));
        }
        let vouchers = (created_count..created_count + count).map(|index| {
            // The index orders the codes. A restore repeats indices, but not the random bytes.
            let salt = [&index.to_be_bytes()[..], &rand::random::<[u8; 16]>()].concat();
            let code = self.derive_pass_code(&salt);
            (code, [Value::Text(pass_id.into()), Value::Integer(0), Value::Bytes(salt)])
        });
        self.insert_voucher_codes(
            "pass_vouchers (code_hash, pass_id, is_used, salt)",
            vouchers.collect(),
        )
    }

    /// Repeating it has no further effect.
    pub(crate) fn redeem_pass_voucher(
        &self,
        viewer: ViewerId,
        pass_id: &str,
        code: &str,
    ) -> ApiResult<()> {
        let (pass, code_hash) = (self.get_pass(pass_id)?, hash_voucher_code(code));
        let sql = "SELECT is_used FROM pass_vouchers WHERE code_hash = ? AND pass_id = ?";
        let refuse = |cause: &str| Err(ApiError::Forbidden(format!("This voucher code {cause}.")));
        match self.query_rows(sql, (code_hash, pass_id), |row| row.get(0))?.pop() {
            None => return refuse("is not valid"),
            Some(true) if self.is_pass_held(viewer, pass_id)? => return Ok(()),
            Some(true) => return refuse("has already been used"),
            Some(false) => self.admit_pass(viewer, &pass, Tender::Voucher)?,
        }
        for (position, PassFilm { title_id, .. }) in
            self.list_pass_films(pass_id)?.into_iter().enumerate()
        {
            let hash = *blake3::keyed_hash(&code_hash, &title_id.0).as_bytes();
            // One marker suffices, and a pass's voucher is never returned.
            let public_id = match position {
                0 => self.record_redemption(viewer, title_id, Origin::Voucher(&hash))?,
                _ => Some(self.derive_rental_id(Origin::Voucher(&hash), 0)),
            };
            let Some(public_id) = public_id else { return refuse("has already been used") };
            let film = (title_id, self.get_title(title_id)?.revision_id);
            self.add_pass_rental(viewer, &pass, film, "voucher", public_id)?;
            self.apply_revocation(title_id, public_id)?;
        }
        self.execute("UPDATE pass_vouchers SET is_used = TRUE WHERE code_hash = ?", [code_hash])
            .map(drop)
    }

    /// Adds a rental with the times of `pass`. It neither waits for a link nor extends another.
    pub(super) fn add_pass_rental(
        &self,
        viewer: ViewerId,
        pass: &Pass,
        (title_id, revision_id): (TitleId, RevisionId),
        source: &str,
        public_id: RentalId,
    ) -> ApiResult<u64> {
        let offer = OfferId { title_id, scope: Scope::Film };
        let id = self.add_rental(viewer, &offer, revision_id, source, 0, public_id)?;
        let sql = "UPDATE rentals SET pass_id = ?, starts_at = ?, expires_at = ?,
            first_rental_id = NULL, is_waiting = FALSE, delay_s = 0, extension_s = 0 WHERE public_id = ?";
        let start_s = pass.terms.starts_at.max(self.now_s);
        self.execute(sql, (&pass.id, start_s, pass.terms.ends_at, public_id.to_string()))
            .map(|_| id)
    }
}
