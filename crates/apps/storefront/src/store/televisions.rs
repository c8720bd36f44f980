//! TVs. Each has a token of its own, which names a viewer until that viewer disconnects it.

use std::collections::BTreeSet;

use blindcast_format::{RentalId, TitleId};
use serde::Serialize;

use super::{transaction::Store, values::parse_column, viewers::ViewerId};
use crate::error::{ApiError, ApiResult};

/// Crockford's Base32, which has no letters that resemble a digit.
const CODE_ALPHABET: &[u8; 32] = b"0123456789ABCDEFGHJKMNPQRSTVWXYZ";

/// At the 1,000 requests a second that nginx allows an address, it guesses a code within its lifetime
/// with a probability of 1 in 50 million.
const CODE_LENGTH: usize = 9;
pub(super) const CODE_LIFETIME_S: u64 = 600;

/// Anyone can ask for a code, so their rows are bounded. The oldest give way, because a refusal would
/// let one address block every TV.
pub(super) const MAX_PENDING_COUNT: u64 = 100_000;
const MAX_COUNT_PER_VIEWER: usize = 20;

/// Seconds after a rental's end in which a disconnection still revokes its links, for their grace period.
const REVOCATION_MARGIN_S: u64 = 24 * 3600;

#[derive(Serialize)]
pub(crate) struct Television {
    pub(crate) code: String,
    /// Unix seconds. `None` while the code waits for a viewer.
    pub(crate) connected_at: Option<u64>,
}

/// Accepts lower case, separators, and the letters that people read for 0 and 1.
fn normalize_code(text: &str) -> String {
    let code: String = text.chars().filter(char::is_ascii_alphanumeric).collect();
    code.to_ascii_uppercase().replace('O', "0").replace(['I', 'L'], "1")
}

impl Store<'_> {
    /// Returns the TV with the token of `television`, unless its code has expired or it is disconnected.
    pub(crate) fn find_television(&self, television: ViewerId) -> ApiResult<Option<Television>> {
        let sql = "SELECT code, connected_at FROM televisions
            WHERE viewer = ? AND (connected_at IS NOT NULL OR expires_at > ?)";
        let mut rows = self.query_rows(sql, (television.0, self.now_s), |row| {
            Ok(Television { code: row.get(0)?, connected_at: row.get(1)? })
        })?;
        Ok(rows.pop())
    }

    /// `television` must be a new token.
    pub(crate) fn create_television(&self, television: ViewerId) -> ApiResult<Television> {
        let digits: [u8; CODE_LENGTH] = rand::random();
        let code = String::from_iter(
            digits.map(|digit| char::from(CODE_ALPHABET[usize::from(digit % 32)])),
        );
        let sql = "INSERT INTO televisions (code, viewer, expires_at) VALUES (?, ?, ?)";
        self.execute(sql, (code.clone(), television.0, self.now_s + CODE_LIFETIME_S))?;
        Ok(Television { code, connected_at: None })
    }

    /// Deletes the expired codes, and the oldest beyond `MAX_PENDING_COUNT`.
    pub(crate) fn prune_television_codes(&self) -> ApiResult<()> {
        let sql = "DELETE FROM televisions WHERE connected_at IS NULL AND expires_at <= ?";
        self.execute(sql, [self.now_s])?;
        let sql = "DELETE FROM televisions WHERE code IN (SELECT code FROM televisions
            WHERE connected_at IS NULL ORDER BY expires_at DESC LIMIT ? OFFSET ?)";
        self.execute(sql, (u32::MAX, MAX_PENDING_COUNT)).map(drop)
    }

    /// A TV only plays. If it could share its rentals, it would keep them after it is disconnected.
    pub(crate) fn refuse_television(&self, viewer: ViewerId) -> ApiResult<()> {
        let sql = "SELECT code FROM televisions WHERE viewer = ?";
        match self.query_rows(sql, [viewer.0], |_| Ok(()))?.pop() {
            Some(()) => {
                Err(ApiError::Forbidden("A TV can neither pay nor share its rentals.".into()))
            }
            None => Ok(()),
        }
    }

    pub(crate) fn list_televisions(&self, viewer: ViewerId) -> ApiResult<Vec<Television>> {
        self.refuse_television(viewer)?;
        let sql = "SELECT code, connected_at FROM televisions
            JOIN viewer_aliases ON viewer_aliases.viewer = televisions.viewer
            WHERE target = ? ORDER BY connected_at, code";
        self.query_rows(sql, [self.resolve_viewer(viewer)?.0], |row| {
            Ok(Television { code: row.get(0)?, connected_at: row.get(1)? })
        })
    }

    /// Gives the TV that shows `code` the rentals of `viewer`, present and future.
    pub(crate) fn connect_television(&self, viewer: ViewerId, code: &str) -> ApiResult<()> {
        let (connected, code) = (self.list_televisions(viewer)?, normalize_code(code));
        if connected.iter().any(|television| television.code == code) {
            return Ok(());
        }
        if connected.len() >= MAX_COUNT_PER_VIEWER {
            return Err(ApiError::invalid("You have too many TVs. Disconnect one first."));
        }
        let sql = "SELECT viewer FROM televisions
            WHERE code = ? AND connected_at IS NULL AND expires_at > ?";
        let television = (self
            .query_rows(sql, (code.clone(), self.now_s), |row| Ok(ViewerId(row.get(0)?)))?)
        .pop()
        .ok_or_else(|| {
            ApiError::invalid("This code is wrong or has expired. Check it on the TV.")
        })?;
        self.execute("UPDATE televisions SET connected_at = ? WHERE code = ?", (self.now_s, code))?;
        self.add_join(television, (television, viewer), None)
    }

    fn derive_television_id(&self, television: ViewerId, title_id: TitleId) -> RentalId {
        self.derive_public_id("blindcast v1 TV's links", &[&television.0[..], &title_id.0].concat())
    }

    /// If `device` is a TV, returns the ID that its links name, and that its disconnection revokes.
    pub(crate) fn find_television_id(
        &self,
        device: ViewerId,
        title_id: TitleId,
    ) -> ApiResult<Option<RentalId>> {
        let is_television =
            self.resolve_viewer(device)? != device && self.find_television(device)?.is_some();
        Ok(is_television.then(|| self.derive_television_id(device, title_id)))
    }

    /// Routers keep each revocation, so one rental causes no more than a viewer can have TVs, and a
    /// free one none.
    fn revoke_television_links(&self, television: ViewerId) -> ApiResult<()> {
        let (viewer, mut title_ids) = (self.resolve_viewer(television)?, Vec::new());
        let sql =
            "SELECT id FROM rentals WHERE viewer = ? AND source != 'free' AND expires_at + ? > ?";
        let mut ids: Vec<u64> =
            self.query_rows(sql, (viewer.0, REVOCATION_MARGIN_S, self.now_s), |row| row.get(0))?;
        ids.extend(self.list_shared_rentals(viewer)?.iter().map(|rental| rental.id));
        for id in ids {
            let sql = "UPDATE rentals SET disconnection_count = disconnection_count + 1
                WHERE id = ? AND NOT is_revoked AND disconnection_count < ? RETURNING title_id";
            let parameters = (id, MAX_COUNT_PER_VIEWER);
            title_ids.extend(
                self.query_rows(sql, parameters, |row| parse_column::<TitleId>(row, "title_id"))?,
            );
        }
        (BTreeSet::from_iter(title_ids).into_iter())
            .try_for_each(|id| self.queue_revocation(id, self.derive_television_id(television, id)))
    }

    /// Does nothing unless the TV belongs to `viewer`.
    pub(crate) fn disconnect_television(&self, viewer: ViewerId, code: &str) -> ApiResult<()> {
        if self.list_televisions(viewer)?.iter().any(|television| television.code == code) {
            let sql = "SELECT viewer FROM televisions WHERE code = ?";
            self.revoke_television_links(ViewerId(self.query_value(sql, [code])?))?;
            for sql in [
                "DELETE FROM viewer_aliases WHERE viewer IN (SELECT viewer FROM televisions WHERE code = ?)",
                "DELETE FROM viewer_joins WHERE guest IN (SELECT viewer FROM televisions WHERE code = ?)",
                "DELETE FROM televisions WHERE code = ?",
            ] {
                self.execute(sql, [code])?;
            }
        }
        Ok(())
    }
}
