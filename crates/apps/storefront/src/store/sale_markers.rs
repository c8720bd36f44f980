//! What a restore must not put on sale again, as IDs in a title's set of revocations: a withdrawn pass,
//! the seat of a voucher's ticket, and the revision of a showing that has been replaced.
//!
//! A marker has 4 bytes that tell it from other IDs, 4 that name its subject, and a payload of 8.

use blindcast_format::{RentalId, TitleId};

use super::{showings::Showing, transaction::Store, values::parse_column};
use crate::{error::ApiResult, revision::RevisionId};

/// Bits of a revision's marker for a hash of its root. The higher ones have the time of the change.
const ROOT_BIT_COUNT: u32 = 30;

#[derive(Clone, Copy)]
enum Subject<'a> {
    /// The payload is the time in milliseconds, and whether the consent is given.
    PassConsent(&'a str),
    /// The payload is the start of the ticket's `RentalId`.
    VoucherSeat(u64),
    ShowingRevision(u64),
}

fn get_payload(id: RentalId) -> u64 {
    u128::from_be_bytes(id.0) as u64
}

fn get_seat_payload(ticket_id: RentalId) -> u64 {
    (u128::from_be_bytes(ticket_id.0) >> 64) as u64
}

/// Returns the `order_id` under which a lost ticket's seat is held, with which its `public_id` starts.
fn format_seat_key(payload: u64) -> String {
    format!("{payload:016x}")
}

impl Store<'_> {
    fn add_check_bytes(&self, mut id: RentalId) -> RentalId {
        let mac = self.compute_mac("blindcast v1 sale marker", &id.0[4..]);
        id.0[..4].copy_from_slice(&mac.as_bytes()[..4]);
        id
    }

    fn create_sale_marker(&self, subject: Subject, payload: u64) -> RentalId {
        let name = match subject {
            Subject::PassConsent(id) => format!("pass {id} {payload}"),
            Subject::VoucherSeat(id) => format!("seat {id} {payload}"),
            Subject::ShowingRevision(id) => format!("revision {id} {payload}"),
        };
        let mut id = self.derive_public_id("blindcast v1 sale marker subject", name.as_bytes());
        id.0[8..].copy_from_slice(&payload.to_be_bytes());
        self.add_check_bytes(id)
    }

    fn list_payloads(&self, subject: Subject, ids: &[RentalId]) -> Vec<u64> {
        let own =
            ids.iter().filter(|id| self.create_sale_marker(subject, get_payload(**id)) == **id);
        own.map(|id| get_payload(*id)).collect()
    }

    /// Returns the title's markers, or only those that the routers are not known to have.
    pub(crate) fn list_sale_markers(
        &self,
        title_id: TitleId,
        is_pending: bool,
    ) -> ApiResult<Vec<RentalId>> {
        let condition = if is_pending { "AND NOT is_confirmed" } else { "" };
        let sql = format!("SELECT public_id FROM revocations WHERE title_id = ? {condition}");
        let mut ids =
            self.query_rows(&sql, [title_id.to_string()], |row| parse_column(row, "public_id"))?;
        ids.retain(|id| self.add_check_bytes(*id) == *id);
        Ok(ids)
    }

    /// Like `set_pass_consent`, with a marker.
    pub(crate) fn change_pass_consent(
        &self,
        title_id: TitleId,
        pass_id: &str,
        is_given: bool,
    ) -> ApiResult<()> {
        let sql = "SELECT coalesce(max(consent_changed_ms), 0) FROM pass_films WHERE pass_id = ?";
        let time_ms = self.now_ms.max(self.query_value::<u64>(sql, [pass_id])? + 1);
        self.set_pass_consent(title_id, pass_id, is_given, time_ms)?;
        let payload = time_ms << 1 | u64::from(is_given);
        self.queue_revocation(
            title_id,
            self.create_sale_marker(Subject::PassConsent(pass_id), payload),
        )
    }

    /// Frees the seat that is held for the ticket `id`, which a restore has lost.
    pub(super) fn release_lost_seat(&self, id: RentalId) -> ApiResult<()> {
        self.release_hold(&format_seat_key(get_seat_payload(id)))
    }

    pub(super) fn queue_seat_marker(
        &self,
        title_id: TitleId,
        showing_id: u64,
        id: RentalId,
    ) -> ApiResult<()> {
        let marker =
            self.create_sale_marker(Subject::VoucherSeat(showing_id), get_seat_payload(id));
        self.queue_revocation(title_id, marker)
    }

    fn hash_root(&self, id: RevisionId) -> ApiResult<u64> {
        let root = self.get_revision(id)?.issuer.header.get_root();
        Ok(u64::from_le_bytes(root.0.as_chunks().0[0]) % (1 << ROOT_BIT_COUNT))
    }

    fn find_revision_payload(&self, showing: &Showing) -> ApiResult<Option<u64>> {
        let ids = self.list_sale_markers(showing.title_id, false)?;
        Ok(self.list_payloads(Subject::ShowingRevision(showing.id), &ids).into_iter().max())
    }

    pub(super) fn queue_revision_marker(&self, showing: &Showing, id: RevisionId) -> ApiResult<()> {
        let previous_s = self.find_revision_payload(showing)?.unwrap_or(0) >> ROOT_BIT_COUNT;
        let payload = self.now_s.max(previous_s + 1) << ROOT_BIT_COUNT | self.hash_root(id)?;
        let marker = self.create_sale_marker(Subject::ShowingRevision(showing.id), payload);
        self.queue_revocation(showing.title_id, marker)
    }

    /// Returns whether the owner has replaced the showing's revision by one that a restore has lost.
    pub(crate) fn is_showing_revision_lost(&self, showing: &Showing) -> ApiResult<bool> {
        let hash = self.hash_root(self.get_title(showing.title_id)?.revision_id)?;
        Ok(self
            .find_revision_payload(showing)?
            .is_some_and(|payload| payload % (1 << ROOT_BIT_COUNT) != hash))
    }

    /// Repeats the changes of consent among `ids` that the database lacks, and holds the seats of lost tickets.
    pub(super) fn apply_sale_markers(&self, title_id: TitleId, ids: &[RentalId]) -> ApiResult<()> {
        let ids = Vec::from_iter(ids.iter().copied().filter(|id| self.add_check_bytes(*id) == *id));
        if ids.is_empty() {
            return Ok(());
        }
        for pass in self.list_passes(Some(title_id))? {
            if let Some(payload) =
                self.list_payloads(Subject::PassConsent(&pass.id), &ids).into_iter().max()
            {
                self.set_pass_consent(title_id, &pass.id, payload & 1 == 1, payload >> 1)?;
            }
        }
        let title = self.get_title(title_id)?;
        let Some(showing) = &title.showing else { return Ok(()) };
        for key in self
            .list_payloads(Subject::VoucherSeat(showing.id), &ids)
            .into_iter()
            .map(format_seat_key)
        {
            let sql = "SELECT EXISTS (SELECT 1 FROM rentals WHERE public_id BETWEEN ?2 AND ?3)
                OR EXISTS (SELECT 1 FROM revocations WHERE title_id = ?1 AND public_id BETWEEN ?2 AND ?3)";
            if !self.query_value(sql, (title_id.to_string(), &key, format!("{key}g")))? {
                self.hold_lost_seat(&title, &key)?;
            }
        }
        Ok(())
    }
}
