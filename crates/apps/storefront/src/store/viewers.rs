//! Joining the rentals of several browsers, and separating them again (journal/receipt-links.md).
//!
//! Tokens that share their rentals are a *group*. Its rows name one of them, of which the others are
//! aliases. Its *joins* form a tree, which says through whom each token has its access.

use std::collections::{BTreeMap, BTreeSet};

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

/// Marks the joins that schema version 7 may have made through a receipt, whose address it did not record.
const UNKNOWN_ADDRESS_HASH: AddressHash = [0; 16];

/// Is the token that has bought a row of `rentals`, or NULL for the row's viewer.
pub(super) const BUYER_SQL: &str =
    "coalesce((SELECT buyer FROM orders WHERE rental_id = rentals.id LIMIT 1), buyer)";

/// `guest` has opened a link of `host`.
#[derive(Clone, Copy)]
struct Join {
    guest: ViewerId,
    host: ViewerId,
    /// Where the link was mailed, if it is a receipt's.
    address_hash: Option<AddressHash>,
}

/// Returns the tokens that `start` reaches through joins for which `can_cross` holds. Its second
/// argument says that the direction is from the host to the guest.
fn list_connected(
    joins: &[Join],
    start: ViewerId,
    can_cross: impl Fn(&Join, bool) -> bool,
) -> BTreeSet<ViewerId> {
    let mut neighbors = BTreeMap::<_, Vec<_>>::new();
    for join in joins {
        neighbors.entry(join.host).or_default().extend(can_cross(join, true).then_some(join.guest));
        neighbors
            .entry(join.guest)
            .or_default()
            .extend(can_cross(join, false).then_some(join.host));
    }
    let (mut tokens, mut unvisited) = (BTreeSet::from([start]), vec![start]);
    while let Some(token) = unvisited.pop() {
        let others = neighbors.remove(&token).unwrap_or_default();
        unvisited.extend(others.into_iter().filter(|other| tokens.insert(*other)));
    }
    tokens
}

/// Returns the tokens whose links `start` can end by giving another address than `kept_hash`. Whoever
/// has joined through a receipt decides nothing for its sender.
fn list_own_tokens(joins: &[Join], start: ViewerId, kept_hash: AddressHash) -> BTreeSet<ViewerId> {
    list_connected(joins, start, |join, is_toward_guest| {
        join.address_hash.is_none_or(|hash| is_toward_guest && hash == kept_hash)
    })
}

impl Store<'_> {
    /// Returns the viewer that `viewer` has joined, or else `viewer`.
    pub(crate) fn resolve_viewer(&self, viewer: ViewerId) -> ApiResult<ViewerId> {
        let sql = "SELECT target FROM viewer_aliases WHERE viewer = ?";
        Ok(self
            .query_rows(sql, [viewer.0], |row| Ok(ViewerId(row.get(0)?)))?
            .pop()
            .unwrap_or(viewer))
    }

    fn has_rental(&self, holder: ViewerId) -> ApiResult<bool> {
        self.query_value("SELECT EXISTS (SELECT 1 FROM rentals WHERE viewer = ?)", [holder.0])
    }

    /// Gives the rentals and orders of `guest` to `host`, whose private link it has opened. Both
    /// tokens then name one viewer.
    pub(crate) fn merge_viewers(&self, guest: ViewerId, host: ViewerId) -> ApiResult<()> {
        self.join_viewer(guest, host, None)
    }

    /// Like `merge_viewers`, for a link that may have been mailed to `address_hash`.
    pub(super) fn join_viewer(
        &self,
        guest: ViewerId,
        host: ViewerId,
        address_hash: Option<AddressHash>,
    ) -> ApiResult<()> {
        self.refuse_television(guest)?;
        self.refuse_television(host)?;
        let (source, target) = (self.resolve_viewer(guest)?, self.resolve_viewer(host)?);
        if !self.has_rental(target)? {
            return Err(ApiError::invalid("No rental belongs to this link. Copy all of it again."));
        }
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
        let sql = "INSERT INTO viewer_joins VALUES (?, ?, ?)";
        self.execute(sql, (guest.0, host.0, address_hash)).map(drop)
    }

    fn list_joins(&self, viewer: ViewerId) -> ApiResult<Vec<Join>> {
        let sql = format!("SELECT * FROM viewer_joins WHERE guest IN ({GROUP_SQL})");
        self.query_rows(&sql, [viewer.0], |row| {
            let (guest, host) = (ViewerId(row.get("guest")?), ViewerId(row.get("host")?));
            Ok(Join { guest, host, address_hash: row.get("address_hash")? })
        })
    }

    /// Takes `address_hash` for that of the receipts which schema version 7 has mailed for `viewer`.
    pub(super) fn label_migrated_joins(
        &self,
        viewer: ViewerId,
        address_hash: AddressHash,
    ) -> ApiResult<()> {
        let sql = format!(
            "UPDATE viewer_joins SET address_hash = ?2 WHERE guest IN ({GROUP_SQL}) AND address_hash = ?3"
        );
        self.send_write(&sql, (viewer.0, address_hash, UNKNOWN_ADDRESS_HASH))
    }

    /// Returns the tokens that have joined `sender` through its links for `address_hash`, also indirectly.
    pub(super) fn list_recipients(
        &self,
        sender: ViewerId,
        address_hash: AddressHash,
    ) -> ApiResult<BTreeSet<ViewerId>> {
        let joins = self.list_joins(self.resolve_viewer(sender)?)?;
        let peers = list_connected(&joins, sender, |join, _| join.address_hash.is_none());
        Ok(&list_own_tokens(&joins, sender, address_hash) - &peers)
    }

    /// Separates the browsers that have joined `requester` through a link that was mailed to another
    /// address than `kept_hash`. Returns the tokens for which `requester` decides that.
    pub(super) fn separate_recipients(
        &self,
        requester: ViewerId,
        kept_hash: AddressHash,
    ) -> ApiResult<BTreeSet<ViewerId>> {
        let viewer = self.resolve_viewer(requester)?;
        let joins = self.list_joins(viewer)?;
        let own_tokens = list_own_tokens(&joins, requester, kept_hash);
        let (ended, kept): (Vec<_>, Vec<_>) = joins
            .into_iter()
            .partition(|join| own_tokens.contains(&join.host) && !own_tokens.contains(&join.guest));
        for Join { guest, host, .. } in &ended {
            self.execute(
                "DELETE FROM viewer_joins WHERE guest = ? AND host = ?",
                (guest.0, host.0),
            )?;
        }
        for target in ended.iter().map(|join| join.guest).chain([requester]) {
            let tokens = list_connected(&kept, target, |_, _| true);
            if !tokens.contains(&viewer) {
                self.move_tokens(&tokens, viewer, target)?;
            }
        }
        Ok(own_tokens)
    }

    /// Takes `tokens` out of the group of `source`, with what they have bought.
    fn move_tokens(
        &self,
        tokens: &BTreeSet<ViewerId>,
        source: ViewerId,
        target: ViewerId,
    ) -> ApiResult<()> {
        for token in tokens {
            self.execute(
                "UPDATE viewer_aliases SET target = ? WHERE viewer = ?",
                (target.0, token.0),
            )?;
        }
        self.execute("DELETE FROM viewer_aliases WHERE viewer = ?", [target.0])?;
        let sql =
            format!("UPDATE orders SET viewer = ?1 WHERE viewer = ?2 AND buyer IN ({GROUP_SQL})");
        self.execute(&sql, (target.0, source.0))?;
        let sql = format!(
            "UPDATE rentals SET viewer = ?1 WHERE viewer = ?2 AND {BUYER_SQL} IN ({GROUP_SQL})"
        );
        self.execute(&sql, (target.0, source.0))?;
        let sql = format!(
            "UPDATE receipt_addresses SET viewer = ?1 WHERE viewer = ?2 AND sender IN ({GROUP_SQL})"
        );
        self.execute(&sql, (target.0, source.0)).map(drop)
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
            && self.has_rental(holder)?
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
