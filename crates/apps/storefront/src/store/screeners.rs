//! The screeners that the storefront issues for co-producers, who have no key of the title.
//!
//! Each ticket names two IDs that the storefront can revoke: its own, and that of its creator's grant.

use blindcast_format::{PublicKey, RentalId, Ticket, TicketId, TitleId};
use blindcast_keys::{Link, LinkIssuer};
use blindcast_listing::Scope;

use super::{co_producers::check_label, transaction::Store, values::parse_column};
use crate::error::{ApiError, ApiResult};

/// Of one co-producer for one title.
const MAX_SCREENER_COUNT: u64 = 500;

pub(crate) struct Screener {
    pub(crate) member: PublicKey,
    pub(crate) label: String,
    /// Such as `Whole film`.
    pub(crate) content: String,
    pub(crate) link: Link,
    pub(crate) is_revoked: bool,
    /// False while the routers refuse its revision, and for good once the title was deleted.
    pub(crate) is_deliverable: bool,
}

impl Store<'_> {
    /// Adds a link with all tracks of the revision on sale, and returns its ticket's ID.
    pub(crate) fn create_screener(
        &self,
        title_id: TitleId,
        member: PublicKey,
        label: &str,
        chapter: Option<usize>,
        lifetime_s: Option<u32>,
    ) -> ApiResult<TicketId> {
        check_label("label", label)?;
        if self.find_share(title_id, member)?.is_none() {
            return Err(ApiError::invalid(
                "only a co-producer needs this: an owner creates a screener with `grant`",
            ));
        }
        let sql = "SELECT count(*) FROM screeners WHERE title_id = ? AND member = ?";
        if self.query_value::<u64>(sql, (title_id.to_string(), member.to_string()))?
            >= MAX_SCREENER_COUNT
        {
            return Err(ApiError::Invalid(format!(
                "you have reached the limit of {MAX_SCREENER_COUNT} screeners of this film"
            )));
        }
        let title = self.get_title(title_id)?;
        if let Some(denial) = title.denial {
            return Err(ApiError::Withdrawn(denial));
        }
        let (revision, id) = (self.get_revision(title.revision_id)?, TicketId(rand::random()));
        let selections =
            revision.metadata.select_grant(&[], chapter.as_slice()).map_err(ApiError::invalid)?;
        let expiry_s = lifetime_s.map(|seconds| self.now_s + u64::from(seconds));
        let mut link =
            revision.issuer.issue_link(&selections, id, expiry_s).map_err(ApiError::invalid)?;
        let LinkIssuer { signing_key, delegation, .. } = &revision.issuer;
        let ids = vec![id.to_rental_id(), self.derive_grant_id(title_id, member, u64::MAX)?];
        let claims = link.ticket.get_unverified_claims().clone();
        link.ticket = Ticket::issue_for_rentals(signing_key, delegation.clone(), claims, ids);
        let content = chapter.map_or(Scope::Film, Scope::Chapter).create_label(&revision.metadata);
        let sql = "INSERT INTO screeners VALUES (?, ?, ?, ?, ?, ?, ?)";
        let [title_id, member] = [title_id.to_string(), member.to_string()];
        self.execute(
            sql,
            (title_id, id.to_string(), member, label, content, self.now_s, link.to_fragment()),
        )
        .map(|_| id)
    }

    /// Returns the newest first.
    pub(crate) fn list_screeners(&self, title_id: TitleId) -> ApiResult<Vec<Screener>> {
        let sql = "SELECT * FROM screeners WHERE title_id = ? ORDER BY created_at DESC, ticket_id";
        self.query_rows(sql, [title_id.to_string()], |row| {
            let (link, mut is_revoked): (Link, _) = (parse_column(row, "link")?, false);
            for id in link.ticket.get_unverified_rental_ids().unwrap_or_default() {
                is_revoked |= self.is_id_revoked(title_id, *id)?;
            }
            let is_deliverable =
                match self.find_revision_id(title_id, &link.get_root().to_string())? {
                    Some(id) => self.is_revision_deliverable(title_id, id)?,
                    None => false,
                };
            let (label, content) = (row.get("label")?, row.get("content")?);
            let member = parse_column(row, "member")?;
            Ok(Screener { member, label, content, link, is_revoked, is_deliverable })
        })
    }

    /// Returns the ID that the routers must record.
    pub(crate) fn revoke_screener(&self, title_id: TitleId, id: TicketId) -> ApiResult<RentalId> {
        let sql = "SELECT count(*) > 0 FROM screeners WHERE title_id = ? AND ticket_id = ?";
        if !self.query_value::<bool>(sql, (title_id.to_string(), id.to_string()))? {
            return Err(ApiError::NotFound("screener of a co-producer"));
        }
        self.queue_revocation(title_id, id.to_rental_id()).map(|()| id.to_rental_id())
    }
}
