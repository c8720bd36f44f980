//! Owners' encrypted descriptions of their tickets.

use blindcast_format::{PublicKey, TicketId, TitleId};
use blindcast_protocol::owner::TicketNote;

use crate::{
    Rejection, RevocationTarget,
    schema::{Revocations, TicketNotes},
    table::{ReadTables, StorageResult, WriteTables},
    transaction::{ApplyResult, Transaction, check_limit},
};

const MAX_NOTE_LENGTH: usize = 4096;

/// Notes per title. Saving one reads all of them.
const MAX_NOTE_COUNT: usize = 4096;

pub fn check_note_length(ciphertext: &[u8]) -> Result<(), Rejection> {
    check_limit("screener description length", ciphertext.len(), MAX_NOTE_LENGTH)
}

pub(crate) fn list_ticket_notes(
    tables: &impl ReadTables,
    title: TitleId,
) -> StorageResult<Vec<TicketNote>> {
    let describe_row = |(id, ciphertext)| {
        let ticket = TicketId(id);
        let revocation =
            tables.get::<Revocations>(&(title, RevocationTarget::Ticket(ticket).to_key()))?;
        Ok(TicketNote { ticket, ciphertext, is_revoked: revocation.is_some() })
    };
    tables.list_prefix::<TicketNotes, _, _>(title)?.into_iter().map(describe_row).collect()
}

impl<T: WriteTables> Transaction<'_, T> {
    pub(crate) fn save_ticket_note(
        &mut self,
        owner: PublicKey,
        title: TitleId,
        ticket: TicketId,
        ciphertext: &[u8],
    ) -> ApplyResult {
        if self.authorize_change(owner, title)?.owner != owner {
            return Err(Rejection::NotAuthorized { requester: owner, title }.into());
        }
        check_note_length(ciphertext)?;
        let notes = self.tables.list_prefix::<TicketNotes, _, _>(title)?;
        let other_count = notes.iter().filter(|(id, _)| *id != ticket.0).count();
        check_limit("screener count", other_count + 1, MAX_NOTE_COUNT)?;
        Ok(self.tables.insert::<TicketNotes>((title, ticket.0), ciphertext.into())?)
    }

    pub(crate) fn remove_ticket_notes(&mut self, title: TitleId) -> StorageResult<()> {
        let notes = self.tables.list_prefix::<TicketNotes, _, _>(title)?;
        notes.into_iter().try_for_each(|(id, _)| self.tables.remove::<TicketNotes>(&(title, id)))
    }
}
