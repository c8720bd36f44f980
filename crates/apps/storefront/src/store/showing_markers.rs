//! Moves and cancellations of showings, as IDs in the title's set of revocations.
//!
//! The routers have a copy of that set, so these changes outlive a restore and the storefront's machine.

use blindcast_format::{RentalId, TitleId};

use super::{showings::Showing, transaction::Store};
use crate::error::ApiResult;

/// Bits of a marker's payload for the new start. The higher ones have the showing's `move_count`.
const START_BIT_COUNT: u32 = 40;

/// Greater than the payload of any move, because a cancellation is final.
const CANCELLATION_PAYLOAD: u64 = u64::MAX;

impl Store<'_> {
    /// A marker is a MAC of 8 bytes, followed by `payload`.
    fn create_marker(&self, showing_id: u64, payload: u64) -> RentalId {
        let message = [showing_id, payload].map(u64::to_le_bytes);
        let mut id = self.derive_public_id("blindcast v1 showing marker", message.as_flattened());
        id.0[8..].copy_from_slice(&message[1]);
        id
    }

    /// Returns the marker of the stored state of the showing `id`, or `None` if it has never changed.
    pub(crate) fn find_showing_marker(&self, id: u64) -> ApiResult<Option<RentalId>> {
        let payload = match self.find_showing_by_id(id)? {
            Some(Showing { move_count: 0, .. }) => return Ok(None),
            Some(showing) => showing.move_count << START_BIT_COUNT | showing.starts_at,
            None => CANCELLATION_PAYLOAD,
        };
        Ok(Some(self.create_marker(id, payload)))
    }

    /// Must follow the showing's move or cancellation.
    pub(super) fn queue_showing_marker(&self, showing: &Showing) -> ApiResult<()> {
        let marker = self.find_showing_marker(showing.id)?;
        marker.map_or(Ok(()), |marker| self.queue_revocation(showing.title_id, marker))
    }

    /// Marks the showings that can have been moved or canceled after `time_s`.
    pub(super) fn mark_unconfirmed_showings(&self, time_s: u64) -> ApiResult<()> {
        let sql = "UPDATE showings SET is_unconfirmed = TRUE
            WHERE NOT is_canceled AND starts_at + duration_s > ?";
        self.execute(sql, [time_s]).map(drop)
    }

    /// Must follow a current answer of the routers. Writes nothing unless a showing is unconfirmed.
    pub(super) fn confirm_showings(&self, title_id: TitleId) -> ApiResult<()> {
        let sql = "UPDATE showings SET is_unconfirmed = FALSE WHERE id = ?";
        for showing in self.list_showings(title_id)? {
            // Such a showing waits for its owner to publish the revision again.
            if showing.is_unconfirmed && !self.is_showing_revision_lost(&showing)? {
                self.execute(sql, [showing.id])?;
            }
        }
        Ok(())
    }

    /// Repeats the latest change among `ids` that each showing lacks. That includes showings which
    /// seem to have ended, because their film would otherwise be on sale.
    pub(super) fn apply_showing_markers(
        &self,
        title_id: TitleId,
        ids: &[RentalId],
    ) -> ApiResult<()> {
        for showing in self.list_showings(title_id)? {
            let payloads = ids.iter().filter_map(|id| {
                let payload = u64::from_le_bytes(*id.0.last_chunk()?);
                (self.create_marker(showing.id, payload) == *id).then_some(payload)
            });
            match payloads.max() {
                Some(CANCELLATION_PAYLOAD) => self.cancel_showing(&showing)?,
                Some(payload) if payload >> START_BIT_COUNT > showing.move_count => {
                    let start_s = payload % (1 << START_BIT_COUNT);
                    if start_s != showing.starts_at {
                        self.move_showing(&showing, start_s)?;
                    }
                    let sql = "UPDATE showings SET move_count = ? WHERE id = ?";
                    self.execute(sql, (payload >> START_BIT_COUNT, showing.id))?;
                }
                _ => {}
            }
        }
        Ok(())
    }
}
