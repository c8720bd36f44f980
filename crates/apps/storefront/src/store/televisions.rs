//! TVs. Each has a token of its own, which names a viewer until that viewer disconnects it.

use serde::Serialize;

use super::{transaction::Store, viewers::ViewerId};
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

    /// Does nothing unless the TV belongs to `viewer`.
    pub(crate) fn disconnect_television(&self, viewer: ViewerId, code: &str) -> ApiResult<()> {
        if self.list_televisions(viewer)?.iter().any(|television| television.code == code) {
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
