//! Separating the browsers that have opened a receipt from its sender (journal/receipt-links.md).
//!
//! A group's *joins* form a tree, which says through whom each token has its access. A separated part
//! takes along the rentals that it had before its join. The others stay with the sender, and the part
//! gets a *share* of each that it may have paid for, with which it plays that one too. The rental of an
//! order that is unpaid at that time goes to its buyer, and the other side gets the share.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    rentals::Rental,
    transaction::Store,
    viewers::{AddressHash, GROUP_SQL, ViewerId},
};
use crate::error::ApiResult;

/// Seconds after a rental's end in which an outage can still resume it.
const RESUMPTION_PERIOD_S: u64 = 30 * 24 * 3600;

/// Is the token with which a row of `rentals` goes in a separation, or NULL for the row's viewer.
pub(super) const BUYER_SQL: &str =
    "coalesce(keeper, (SELECT buyer FROM orders WHERE rental_id = rentals.id LIMIT 1), buyer)";

/// `guest` has opened a link of `host`.
#[derive(Clone, Copy)]
struct Join {
    guest: ViewerId,
    host: ViewerId,
    /// Where the link was mailed, if it is a receipt's.
    address_hash: Option<AddressHash>,
    /// Unix seconds. For a migrated join, those of its group's latest rental at the migration.
    joined_at: u64,
    /// Schema version 7 did not record whether the link was a receipt's, nor who bought what.
    is_migrated: bool,
    /// It precedes the migration.
    may_have_paid: bool,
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

impl Store<'_> {
    fn list_joins(&self, viewer: ViewerId) -> ApiResult<Vec<Join>> {
        let sql = format!("SELECT * FROM viewer_joins WHERE guest IN ({GROUP_SQL})");
        self.query_rows(&sql, [viewer.0], |row| {
            Ok(Join {
                guest: ViewerId(row.get("guest")?),
                host: ViewerId(row.get("host")?),
                address_hash: row.get("address_hash")?,
                joined_at: row.get("joined_at")?,
                is_migrated: row.get("is_migrated")?,
                may_have_paid: row.get("may_have_paid")?,
            })
        })
    }

    /// Returns the tokens whose links end if `requester` gives the address `kept_hash`. Whoever has
    /// joined through a receipt decides nothing for its sender.
    pub(super) fn list_own_tokens(
        &self,
        requester: ViewerId,
        kept_hash: AddressHash,
    ) -> ApiResult<BTreeSet<ViewerId>> {
        let joins = self.list_joins(self.resolve_viewer(requester)?)?;
        Ok(list_connected(&joins, requester, |join, is_toward_guest| {
            join.address_hash.is_none_or(|hash| is_toward_guest && hash == kept_hash)
        }))
    }

    /// Separates the browsers that have joined through a link for another address than `kept_hash`.
    /// If the address `has_changed`, that includes all migrated joins but that of `requester`.
    pub(super) fn separate_recipients(
        &self,
        requester: ViewerId,
        kept_hash: AddressHash,
        has_changed: bool,
    ) -> ApiResult<()> {
        let viewer = self.resolve_viewer(requester)?;
        let (joins, own_tokens) =
            (self.list_joins(viewer)?, self.list_own_tokens(requester, kept_hash)?);
        let near_tokens = list_connected(&joins, requester, |join, _| !join.is_migrated);
        let (ended, kept): (Vec<_>, Vec<_>) = joins.into_iter().partition(|join| {
            own_tokens.contains(&join.host)
                && (!own_tokens.contains(&join.guest)
                    || has_changed && join.is_migrated && !near_tokens.contains(&join.guest))
        });
        if ended.is_empty() {
            return Ok(());
        }
        let sql = format!(
            "SELECT id, created_at, coalesce({BUYER_SQL}, viewer),
                EXISTS (SELECT 1 FROM orders WHERE rental_id = rentals.id AND (buyer IS NULL OR replayed_at IS NOT NULL))
            FROM rentals
            WHERE viewer = ? AND source != 'free' AND NOT is_revoked AND expires_at + ? > ?"
        );
        let rentals: Vec<(u64, u64, _, bool)> =
            self.query_rows(&sql, (viewer.0, RESUMPTION_PERIOD_S, self.now_s), |row| {
                Ok((row.get(0)?, row.get(1)?, ViewerId(row.get(2)?), row.get(3)?))
            })?;
        let sql = "SELECT id, created_at, coalesce(buyer, viewer), buyer IS NULL FROM orders
            WHERE viewer = ? AND paid_at IS NULL";
        let orders: Vec<(String, u64, _, bool)> = self.query_rows(sql, [viewer.0], |row| {
            Ok((row.get(0)?, row.get(1)?, ViewerId(row.get(2)?), row.get(3)?))
        })?;
        let sql = "SELECT sender FROM receipt_addresses WHERE viewer = ?";
        let address_sender =
            self.query_rows(sql, [viewer.0], |row| row.get(0).map(ViewerId))?.pop();
        for &Join { guest, host, joined_at, may_have_paid, .. } in &ended {
            let sql = "DELETE FROM viewer_joins WHERE guest = ? AND host = ?";
            self.send_write(sql, (guest.0, host.0))?;
            let part = list_connected(&kept, guest, |_, _| true);
            let share_sql =
                "INSERT INTO rental_shares SELECT ?, id, ?, ?, has_receipt AND ? FROM rentals
                WHERE id = ? ON CONFLICT DO NOTHING";
            // A part that takes the stored address along has had its receipts.
            let has_address = address_sender.is_some_and(|sender| part.contains(&sender));
            for &(id, created_at, buyer, may_be_migrated) in &rentals {
                if part.contains(&buyer) && created_at >= joined_at {
                    self.send_write("UPDATE rentals SET keeper = ? WHERE id = ?", (host.0, id))?;
                    self.send_write(share_sql, (buyer.0, viewer.0, false, has_address, id))?;
                } else if may_have_paid
                    && buyer == host
                    && (created_at <= joined_at || may_be_migrated)
                {
                    self.send_write(share_sql, (guest.0, viewer.0, true, has_address, id))?;
                }
            }
            // An unpaid order stays with its buyer, who may still cancel it.
            let share_sql = "INSERT INTO order_shares VALUES (?, ?, ?) ON CONFLICT DO NOTHING";
            for (id, created_at, buyer, is_migrated) in &orders {
                if part.contains(buyer) && *created_at >= joined_at {
                    self.send_write(share_sql, (id, host.0, false))?;
                } else if may_have_paid && *buyer == host && *is_migrated {
                    self.send_write(share_sql, (id, guest.0, true))?;
                }
            }
        }
        let mut placed_tokens = list_connected(&kept, viewer, |_, _| true);
        for target in ended.iter().flat_map(|join| [join.guest, join.host]) {
            if !placed_tokens.contains(&target) {
                let tokens = list_connected(&kept, target, |_, _| true);
                self.move_tokens(&tokens, viewer, target)?;
                placed_tokens.extend(tokens);
            }
        }
        Ok(())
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
            "UPDATE rental_shares SET viewer = ?1 WHERE viewer = ?2 AND token IN ({GROUP_SQL})"
        );
        self.execute(&sql, (target.0, source.0))?;
        let sql = format!(
            "UPDATE receipt_addresses SET viewer = ?1 WHERE viewer = ?2 AND sender IN ({GROUP_SQL})"
        );
        self.execute(&sql, (target.0, source.0)).map(drop)
    }

    /// Gives the tokens that have left the viewer of `order_id` before its payment a share of its rental.
    pub(super) fn share_order_rental(&self, order_id: &str, rental_id: u64) -> ApiResult<()> {
        let sql = "INSERT INTO rental_shares
            SELECT token, ?2 + 0, coalesce((SELECT target FROM viewer_aliases WHERE viewer = token), token), is_migrated, FALSE
            FROM order_shares WHERE order_id = ?1 ON CONFLICT DO NOTHING";
        self.send_write(sql, (order_id, rental_id))
    }

    /// Returns whether `token` has shares that its private link does not open, as it may be a receipt's.
    pub(crate) fn has_migrated_shares(&self, token: ViewerId) -> ApiResult<bool> {
        self.query_value(
            "SELECT count(*) > 0 FROM rental_shares WHERE token = ? AND is_migrated",
            [token.0],
        )
    }

    /// Records that `token` has asked for its private link, which only a browser does.
    pub(crate) fn mark_browser_token(&self, token: ViewerId) -> ApiResult<()> {
        self.send_write("UPDATE rental_shares SET is_migrated = FALSE WHERE token = ?", [token.0])
    }

    /// Returns the rentals of other viewers of which `viewer` has a share.
    pub(super) fn list_shared_rentals(&self, viewer: ViewerId) -> ApiResult<Vec<Rental>> {
        // Few viewers have any, and a join could make PostgreSQL read all rentals.
        let sql = "SELECT DISTINCT rental_id FROM rental_shares WHERE viewer = ?";
        let (viewer, mut rentals) = (self.resolve_viewer(viewer)?, Vec::new());
        for id in self.query_rows(sql, [viewer.0], |row| row.get::<u64>(0))? {
            let sql = "SELECT * FROM rentals WHERE id = ? AND viewer != ?";
            rentals.extend(self.query_rows(sql, (id, viewer.0), Rental::from_row)?);
        }
        Ok(rentals)
    }

    /// Returns the IDs of the passes of which `viewer` shares a rental that has not ended.
    pub(super) fn list_shared_passes(&self, viewer: ViewerId) -> ApiResult<BTreeSet<String>> {
        let rentals = self.list_shared_rentals(viewer)?.into_iter();
        let running = rentals.filter(|rental| !rental.is_revoked && rental.expires_at > self.now_s);
        Ok(running.filter_map(|rental| rental.pass_id).collect())
    }
}
