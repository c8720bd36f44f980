//! Joining the rentals of several browsers (journal/receipt-links.md).
//!
//! Tokens that share their rentals are a *group*. Its rows name one of them, of which the others are aliases.

use super::transaction::Store;
use crate::error::{ApiError, ApiResult};

/// Tokens of one group. A join and a viewer's requests cost time in proportion.
pub(super) const MAX_GROUP_LENGTH: u64 = 500;

/// Selects the tokens of the group of the viewer in the parameter `?1`.
pub(super) const GROUP_SQL: &str =
    "SELECT viewer FROM viewer_aliases WHERE target = ?1 UNION ALL SELECT ?1";

/// Hash of a viewer's session token.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct ViewerId(pub(crate) [u8; 32]);

/// A MAC of an email address.
pub(super) type AddressHash = [u8; 16];

impl Store<'_> {
    /// Returns the viewer that `viewer` has joined, or else `viewer`.
    pub(crate) fn resolve_viewer(&self, viewer: ViewerId) -> ApiResult<ViewerId> {
        let sql = "SELECT target FROM viewer_aliases WHERE viewer = ?";
        Ok(self
            .query_rows(sql, [viewer.0], |row| Ok(ViewerId(row.get(0)?)))?
            .pop()
            .unwrap_or(viewer))
    }

    /// Counts the shares of a token that may be an ended link of schema version 7 only if `is_browser`.
    fn has_rental(&self, holder: ViewerId, is_browser: bool) -> ApiResult<bool> {
        self.query_value(
            "SELECT EXISTS (SELECT 1 FROM rentals WHERE viewer = ?1)
            OR EXISTS (SELECT 1 FROM rental_shares WHERE viewer = ?1 AND (?2 OR NOT is_migrated))",
            (holder.0, is_browser),
        )
    }

    fn require_rental(&self, holder: ViewerId, is_browser: bool) -> ApiResult<()> {
        match self.has_rental(holder, is_browser)? {
            true => Ok(()),
            false => {
                Err(ApiError::invalid("No rental belongs to this link. Copy all of it again."))
            }
        }
    }

    /// Gives the rentals and orders of `guest` to `host`, whose private link it has opened. Both
    /// tokens then name one viewer.
    pub(crate) fn merge_viewers(&self, guest: ViewerId, host: ViewerId) -> ApiResult<()> {
        // A link of schema version 7 may be a receipt's, which a change of address must end.
        self.refuse_television(host)?;
        self.require_rental(self.resolve_viewer(host)?, false)?;
        let sql = "SELECT host FROM viewer_joins WHERE guest = ? AND is_migrated";
        let Some(sender) = self.query_rows(sql, [host.0], |row| row.get(0).map(ViewerId))?.pop()
        else {
            return self.join_viewer(guest, host, None);
        };
        if self.resolve_viewer(guest)? == self.resolve_viewer(host)? {
            return self.refuse_television(guest);
        }
        self.join_viewer(guest, sender, None)?;
        let sql = "UPDATE viewer_joins SET is_migrated = TRUE WHERE guest = ? AND host = ?";
        self.send_write(sql, (guest.0, sender.0))
    }

    /// Like `merge_viewers`, for a `host` that is known to be a browser. Its link may have been mailed to `address_hash`.
    pub(crate) fn join_viewer(
        &self,
        guest: ViewerId,
        host: ViewerId,
        address_hash: Option<AddressHash>,
    ) -> ApiResult<()> {
        self.refuse_television(guest)?;
        self.refuse_television(host)?;
        let (source, target) = (self.resolve_viewer(guest)?, self.resolve_viewer(host)?);
        self.require_rental(target, true)?;
        if source == target {
            return Ok(());
        }
        if self.count_aliases(source)? + self.count_aliases(target)? + 2 > MAX_GROUP_LENGTH {
            return Err(ApiError::invalid("This link has been opened in too many browsers."));
        }
        for sql in [
            "UPDATE rentals SET viewer = ?2, buyer = coalesce(buyer, ?1) WHERE viewer = ?1",
            "UPDATE orders SET viewer = ?2, buyer = coalesce(buyer, ?1) WHERE viewer = ?1",
            "DELETE FROM positions WHERE viewer = ?1
                AND title_id IN (SELECT title_id FROM positions WHERE viewer = ?2)",
            "UPDATE positions SET viewer = ?2 WHERE viewer = ?1",
            "DELETE FROM receipt_addresses WHERE viewer = ?1
                AND EXISTS (SELECT 1 FROM receipt_addresses WHERE viewer = ?2)",
            "UPDATE receipt_addresses SET viewer = ?2 WHERE viewer = ?1",
            "UPDATE rental_shares SET viewer = ?2 WHERE viewer = ?1",
            "UPDATE viewer_aliases SET target = ?2 WHERE target = ?1",
        ] {
            self.execute(sql, (source.0, target.0))?;
        }
        self.add_join(source, (guest, host), address_hash)
    }

    /// Makes `source`, which was the viewer of `guest` and has no rows, an alias of the viewer of `host`.
    pub(super) fn add_join(
        &self,
        source: ViewerId,
        (guest, host): (ViewerId, ViewerId),
        address_hash: Option<AddressHash>,
    ) -> ApiResult<()> {
        let parameters = (source.0, self.resolve_viewer(host)?.0);
        self.execute("INSERT INTO viewer_aliases VALUES (?, ?)", parameters)?;
        let sql = "INSERT INTO viewer_joins VALUES (?, ?, ?, ?, FALSE, FALSE)";
        self.execute(sql, (guest.0, host.0, address_hash, self.now_s)).map(drop)
    }

    /// Records since when the cookie has the name that only this host can set.
    pub(crate) fn record_cookie_name(&self, has_host_prefix: bool) -> ApiResult<()> {
        let sql = "UPDATE clock SET cookie_renamed_at = ?1 WHERE (cookie_renamed_at IS NULL) != (?1 IS NULL)";
        self.execute(sql, [has_host_prefix.then_some(self.now_s)]).map(drop)
    }

    /// Returns whether `earlier` has a purchase from before the renaming, and rentals that `viewer` lacks.
    pub(crate) fn has_shadowed_rentals(
        &self,
        viewer: ViewerId,
        earlier: ViewerId,
    ) -> ApiResult<bool> {
        let holder = self.resolve_viewer(earlier)?;
        Ok(self.has_purchase_before_renaming(holder)?
            && self.has_rental(holder, true)?
            && self.resolve_viewer(viewer)? != holder)
    }

    /// Returns whether `viewer` had a rental or an order while the cookie had its earlier name.
    pub(crate) fn has_purchase_before_renaming(&self, viewer: ViewerId) -> ApiResult<bool> {
        let sql = "SELECT EXISTS (SELECT 1 FROM rentals WHERE viewer = ?1 AND created_at <= coalesce(cookie_renamed_at, created_at))
            OR EXISTS (SELECT 1 FROM orders WHERE viewer = ?1
                AND coalesce(min(created_at, paid_at), created_at) <= coalesce(cookie_renamed_at, created_at)) FROM clock";
        self.query_value(sql, [self.resolve_viewer(viewer)?.0])
    }
}
