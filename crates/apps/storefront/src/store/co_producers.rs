//! The members to whom an owner has given rights to a film, and a share of it (journal/co-producers.md).
//!
//! A title has a log of changes that only grows. Rights follow its end, and each payment is divided
//! by the changes that had started at its time, so that no change alters an earlier statement.

use std::collections::BTreeMap;

use blindcast_format::{PublicKey, RentalId, TitleId};
use blindcast_listing::Share;

use super::{transaction::Store, values::parse_column};
use crate::error::{ApiError, ApiResult};

const MAX_CO_PRODUCER_COUNT: usize = 20;

/// Changes of one title, after which only removals are accepted.
const MAX_CHANGE_COUNT: usize = 500;

/// Characters of a co-producer's name or a screener's label.
const MAX_LABEL_LENGTH: usize = 200;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct CoProducerChange {
    /// The first Unix time whose payments it divides. It is unique in its title.
    pub(super) starts_at: u64,
    pub(crate) member: PublicKey,
    /// Empty if there is none, or if a restore has lost it.
    pub(crate) name: String,
    /// `None` removes the member.
    pub(crate) share: Option<Share>,
}

/// Returns the latest of `changes` for each member that they do not end by removing.
pub(super) fn select_co_producers(changes: &[CoProducerChange]) -> Vec<&CoProducerChange> {
    let latest = BTreeMap::from_iter(changes.iter().map(|change| (change.member, change)));
    latest.into_values().filter(|change| change.share.is_some()).collect()
}

pub(super) fn check_label(kind: &str, text: &str) -> ApiResult<()> {
    if text.chars().count() > MAX_LABEL_LENGTH || text.contains(char::is_control) {
        return Err(ApiError::Invalid(format!(
            "invalid {kind}: expected one line of at most {MAX_LABEL_LENGTH} characters"
        )));
    }
    Ok(())
}

/// Seconds. With a clock that is further behind, the storefront refuses the request for a change.
const MAX_CLOCK_LAG_S: u64 = 600;

impl Store<'_> {
    /// Returns the title's log, oldest first.
    pub(super) fn list_co_producer_changes(&self, id: TitleId) -> ApiResult<Vec<CoProducerChange>> {
        let sql = "SELECT * FROM co_producer_changes WHERE title_id = ? ORDER BY starts_at";
        self.query_rows(sql, [id.to_string()], |row| {
            Ok(CoProducerChange {
                starts_at: row.get("starts_at")?,
                member: parse_column(row, "member")?,
                name: row.get("name")?,
                share: row.get::<Option<u32>>("share")?.map(|share| Share(share as u16)),
            })
        })
    }

    pub(crate) fn list_co_producers(&self, id: TitleId) -> ApiResult<Vec<CoProducerChange>> {
        Ok(select_co_producers(&self.list_co_producer_changes(id)?).into_iter().cloned().collect())
    }

    /// Returns `None` unless `member` is a co-producer of the title.
    pub(crate) fn find_share(&self, id: TitleId, member: PublicKey) -> ApiResult<Option<Share>> {
        let changes = self.list_co_producer_changes(id)?;
        Ok(changes.iter().rfind(|change| change.member == member).and_then(|change| change.share))
    }

    /// Returns the titles of which `member` is a co-producer, except deleted ones.
    pub(crate) fn list_co_productions(
        &self,
        member: PublicKey,
    ) -> ApiResult<Vec<(TitleId, Share)>> {
        let sql = "SELECT DISTINCT titles.id FROM co_producer_changes AS changes
            JOIN titles ON titles.id = changes.title_id JOIN revisions ON revisions.id = revision_id
            WHERE member = ? AND NOT is_denial_final ORDER BY titles.id";
        let rows = self.query_rows(sql, [member.to_string()], |row| {
            let id = parse_column(row, "id")?;
            Ok(self.find_share(id, member)?.map(|share| (id, share)))
        });
        Ok(rows?.into_iter().flatten().collect())
    }

    /// Returns the ID that the member's screeners name, and that the member's next removal revokes.
    pub(super) fn derive_grant_id(
        &self,
        id: TitleId,
        member: PublicKey,
        before_s: u64,
    ) -> ApiResult<RentalId> {
        let removal = self.list_co_producer_changes(id)?.into_iter().rfind(|change| {
            change.member == member && change.share.is_none() && change.starts_at < before_s
        });
        let removal_s = removal.map_or(0, |change| change.starts_at);
        let message = [&id.0[..], &member.0, &removal_s.to_le_bytes()].concat();
        Ok(self.derive_public_id("blindcast v1 co-producer's grant", &message))
    }

    /// Adds `change` to the log unless it is there. Returns the IDs that the routers must record for it.
    pub(super) fn save_co_producer_change(
        &self,
        id: TitleId,
        change: &CoProducerChange,
    ) -> ApiResult<Vec<RentalId>> {
        let CoProducerChange { starts_at, member, ref name, share } = *change;
        let sql = "INSERT INTO co_producer_changes VALUES (?, ?, ?, ?, ?) ON CONFLICT DO NOTHING";
        let count = share.map(|share| u32::from(share.0));
        self.execute(sql, (id.to_string(), starts_at, member.to_string(), name, count))?;
        let mut ids = self.create_change_markers(id, change);
        if share.is_none() {
            ids.push(self.derive_grant_id(id, member, starts_at)?);
        }
        ids.iter().try_for_each(|each| self.queue_revocation(id, *each)).map(|()| ids)
    }

    /// Adds, changes or, without a `share`, removes a co-producer. A `name` of `None` keeps the current
    /// one. Returns the IDs that the routers must record, also if it repeats the member's latest change.
    pub(crate) fn set_co_producer(
        &self,
        id: TitleId,
        member: PublicKey,
        name: Option<&str>,
        share: Option<Share>,
    ) -> ApiResult<Vec<RentalId>> {
        let mut changes = self.list_co_producer_changes(id)?;
        let latest = changes.iter().rfind(|change| change.member == member);
        let name = name.or(latest.map(|change| &*change.name)).unwrap_or_default().to_owned();
        check_label("name", &name)?;
        match latest {
            None if share.is_none() => return Err(ApiError::NotFound("co-producer")),
            Some(latest) if (&latest.name, latest.share) == (&name, share) => {
                return self.save_co_producer_change(id, latest);
            }
            _ => {}
        }
        // A payment of the current second may precede the change, or a later one if the clock is behind.
        let sql = "SELECT coalesce(max(paid_at), 0) FROM orders WHERE title_id = ? AND paid_at < ?";
        let paid_at: u64 = self.query_value(sql, (id.to_string(), self.now_s + MAX_CLOCK_LAG_S))?;
        let starts_at =
            changes.last().map_or(0, |last| last.starts_at).max(self.now_s).max(paid_at) + 1;
        let change = CoProducerChange { starts_at, member, name, share };
        changes.push(change.clone());
        let co_producers = select_co_producers(&changes);
        let shares = co_producers.iter().filter_map(|change| change.share);
        let sum = shares.fold(Share(0), |sum, share| Share(sum.0.saturating_add(share.0)));
        let cause = if share.is_none() {
            None
        } else if member == self.get_title_owner(id)? {
            Some("the film's owner cannot be its co-producer".into())
        } else if sum.0 > Share::WHOLE.0 {
            Some(format!("the co-producers' shares would add up to {sum}, which exceeds 100%"))
        } else if co_producers.len() > MAX_CO_PRODUCER_COUNT {
            Some(format!("a film has at most {MAX_CO_PRODUCER_COUNT} co-producers"))
        } else {
            (changes.len() > MAX_CHANGE_COUNT).then(|| {
                format!(
                    "this film has reached the limit of {MAX_CHANGE_COUNT} changes of co-producers"
                )
            })
        };
        cause.map_or_else(
            || self.save_co_producer_change(id, &change),
            |cause| Err(ApiError::Invalid(cause)),
        )
    }
}
