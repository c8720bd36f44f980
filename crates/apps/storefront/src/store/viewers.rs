//! Joining the rentals of two browsers.

use super::transaction::Store;
use crate::error::{ApiError, ApiResult};

/// Hash of a viewer's session token.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct ViewerId(pub(crate) [u8; 32]);

impl Store<'_> {
    /// Returns the viewer that `viewer` has joined, or else `viewer`.
    pub(crate) fn resolve_viewer(&self, viewer: ViewerId) -> ApiResult<ViewerId> {
        let sql = "SELECT target FROM viewer_aliases WHERE viewer = ?";
        Ok(self
            .query_rows(sql, [viewer.0], |row| Ok(ViewerId(row.get(0)?)))?
            .pop()
            .unwrap_or(viewer))
    }

    /// Gives the rentals and orders of `source` to `target`. The token of `source` then names `target`.
    pub(crate) fn merge_viewers(&self, source: ViewerId, target: ViewerId) -> ApiResult<()> {
        self.refuse_television(source)?;
        self.refuse_television(target)?;
        let (source, target) = (self.resolve_viewer(source)?, self.resolve_viewer(target)?);
        if self.list_viewer_rentals(target, None)?.is_empty() {
            return Err(ApiError::invalid("No rental belongs to this link. Copy all of it again."));
        }
        if source == target {
            return Ok(());
        }
        for sql in [
            "UPDATE rentals SET viewer = ?2 WHERE viewer = ?1",
            "UPDATE orders SET viewer = ?2 WHERE viewer = ?1",
            "DELETE FROM positions WHERE viewer = ?1
                AND title_id IN (SELECT title_id FROM positions WHERE viewer = ?2)",
            "UPDATE positions SET viewer = ?2 WHERE viewer = ?1",
            "DELETE FROM receipt_addresses WHERE viewer = ?1
                AND EXISTS (SELECT 1 FROM receipt_addresses WHERE viewer = ?2)",
            "UPDATE receipt_addresses SET viewer = ?2 WHERE viewer = ?1",
            "UPDATE viewer_aliases SET target = ?2 WHERE target = ?1",
            "INSERT INTO viewer_aliases VALUES (?1, ?2)",
        ] {
            self.execute(sql, (source.0, target.0))?;
        }
        Ok(())
    }
}
