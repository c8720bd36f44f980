//! Owners' encrypted descriptions of their tickets.

use blindcast_format::{PublicKey, Revision, TicketId, TitleId};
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

fn measure_note(ciphertext: &[u8]) -> usize {
    ciphertext.len() + Revision::CATALOG_LENGTH_PER_ITEM as usize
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
        let previous = notes.iter().find(|(id, _)| *id == ticket.0);
        let previous_length = previous.map_or(0, |(_, note)| measure_note(note));
        self.update_note_length(owner, previous_length, measure_note(ciphertext))?;
        Ok(self.tables.insert::<TicketNotes>((title, ticket.0), ciphertext.into())?)
    }

    pub(crate) fn remove_ticket_notes(&mut self, owner: PublicKey, title: TitleId) -> ApplyResult {
        for (id, note) in self.tables.list_prefix::<TicketNotes, _, _>(title)? {
            self.update_note_length(owner, measure_note(&note), 0)?;
            self.tables.remove::<TicketNotes>(&(title, id))?;
        }
        Ok(())
    }
}
