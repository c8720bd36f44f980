//! The titles that each session has opened with a ticket.

use std::{sync::Arc, time::Duration};

use blindcast_catalog::AccessError;
use blindcast_format::{MerkleRoot, PackSerial, Revision, Ticket, TitleId, VerifiedTicket};
use blindcast_protocol::{
    ConnectionId, RequestId, Timestamp,
    locate::{Denial, LocateMessage, RouterLoad},
    session::CredentialId,
    upgrade::EarlyOpen,
};
use rustc_hash::FxHashMap;

use crate::{
    Delivery,
    budget::MAX_IDLE_BACKLOG,
    context::{BarrierId, Context},
    playhead::Playhead,
};

/// Open titles per session. Opening another closes the oldest.
const MAX_TITLE_COUNT: usize = 16;

/// Opens that wait for a read barrier. Further ones are refused.
const MAX_PENDING_COUNT: usize = 4096;

/// Time for which a request counts its viewer. It exceeds the duration of a segment.
const VIEWING_DURATION: Duration = Duration::from_secs(30);

/// Bytes, about those of a new viewer's other control messages. Each router that it races gets its `EarlyOpen`, so
/// a busy one sends a longer header only behind the hello, where the viewer asks one of them
/// (journal/router-uplink-bytes.md).
const MAX_BUSY_EARLY_HEADER_LENGTH: usize = 8 * 1024;

pub(crate) struct OpenTitle {
    pub(crate) title: TitleId,
    viewing_until: Timestamp,
    pub(crate) ticket: VerifiedTicket,
    /// The pack of the session's latest request.
    pub(crate) last_pack: Option<PackSerial>,
    pub(crate) playhead: Playhead,
    /// Until when the viewer keeps channels to caches, for a coming premiere.
    pub(crate) warm_until: Timestamp,
}

impl OpenTitle {
    pub(crate) fn get_root(&self) -> MerkleRoot {
        self.ticket.get_claims().root
    }

    pub(crate) fn record_viewing(&mut self, now: Timestamp) {
        self.viewing_until = now + VIEWING_DURATION;
    }

    fn check(&self, context: &Context) -> Result<(), Denial> {
        (context.network.denials.check_ticket(context.catalog, self.title, &self.ticket))
            .and_then(|()| {
                context.catalog.check_access(context.wall_time, self.title, &self.ticket)
            })
            .and_then(|()| check_denials_are_known(context))
            .map_err(|error| match error {
                // A later command may have ended these. The viewer opens the title again, which
                // passes a read barrier.
                AccessError::Suspended | AccessError::TakenDown { .. } => Denial::Unavailable,
                error => error.into(),
            })
    }
}

struct PendingOpen {
    connection: ConnectionId,
    request: RequestId,
    ticket: Ticket,
    needs_header: bool,
    load: RouterLoad,
}

#[derive(Default)]
pub(crate) struct Access {
    sessions: FxHashMap<ConnectionId, Vec<OpenTitle>>,
    pending: FxHashMap<BarrierId, PendingOpen>,
}

impl Access {
    /// Returns the title that each viewer has lately requested here. A viewer opens its titles on both of
    /// its routers, and sends its requests to one.
    pub(crate) fn list_viewed_titles(&self, now: Timestamp) -> impl Iterator<Item = &OpenTitle> {
        let sessions = self.sessions.values();
        let latest =
            sessions.filter_map(|titles| titles.iter().max_by_key(|title| title.viewing_until));
        latest.filter(move |title| now < title.viewing_until)
    }

    pub(crate) fn list_viewers(&self, root: MerkleRoot) -> Vec<ConnectionId> {
        self.sessions.keys().copied().filter(|&connection| self.is_open(connection, root)).collect()
    }

    pub(crate) fn list_open_titles(
        &mut self,
    ) -> impl Iterator<Item = (ConnectionId, &mut OpenTitle)> {
        self.sessions.iter_mut().flat_map(|(&connection, titles)| {
            titles.iter_mut().map(move |title| (connection, title))
        })
    }

    pub(crate) fn is_open(&self, connection: ConnectionId, root: MerkleRoot) -> bool {
        self.sessions
            .get(&connection)
            .is_some_and(|titles| titles.iter().any(|title| title.get_root() == root))
    }

    /// Returns the title if its ticket is still valid.
    pub(crate) fn authorize(
        &mut self,
        context: &Context,
        connection: ConnectionId,
        root: MerkleRoot,
    ) -> Result<&mut OpenTitle, Denial> {
        let titles = self.sessions.get_mut(&connection).ok_or(Denial::NotOpen)?;
        let title =
            titles.iter_mut().find(|title| title.get_root() == root).ok_or(Denial::NotOpen)?;
        title.check(context).map(|()| title).map_err(|denial| qualify_denial(context, denial))
    }

    pub(crate) fn open(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        request: RequestId,
        ticket: Ticket,
        needs_header: bool,
        load: RouterLoad,
    ) {
        let open = PendingOpen { connection, request, ticket, needs_header, load };
        let Err(error) = self.try_open(context, &open) else { return };
        if !needs_barrier(context, &error) {
            refuse_open(context, &open, convert_access_error(context, error));
        } else if self.pending.len() < MAX_PENDING_COUNT {
            self.pending.insert(context.catalog_client.request_read_barrier(), open);
        } else {
            refuse_open(context, &open, Denial::Unavailable);
        }
    }

    pub(crate) fn handle_barrier(
        &mut self,
        context: &mut Context,
        barrier: BarrierId,
        is_current: bool,
    ) {
        let Some(open) = self.pending.remove(&barrier) else { return };
        if context.network.get_session(open.connection).is_none() {
            return;
        }
        match self.try_open(context, &open) {
            Ok(()) => {}
            Err(error) if !is_current && needs_barrier(context, &error) => {
                refuse_open(context, &open, Denial::Unavailable)
            }
            Err(error) => refuse_open(context, &open, convert_access_error(context, error)),
        }
    }

    fn try_open(&mut self, context: &mut Context, open: &PendingOpen) -> Result<(), AccessError> {
        let (revision, ticket) = accept_ticket(context, &open.ticket)?;
        let titles = self.sessions.entry(open.connection).or_default();
        titles.retain(|title| title.get_root() != revision.get_root());
        if titles.len() == MAX_TITLE_COUNT {
            titles.remove(0);
        }
        titles.push(OpenTitle {
            title: revision.get_header().get_title_id(),
            ticket,
            viewing_until: Timestamp::default(),
            last_pack: None,
            playhead: Playhead::default(),
            warm_until: Timestamp::default(),
        });
        let header =
            open.needs_header.then(|| Box::new(revision.get_header().get_signed().clone()));
        context.network.send_control(
            open.connection,
            LocateMessage::Opened { request: open.request, header, load: Box::new(open.load) },
        );
        Ok(())
    }

    pub(crate) fn remove_session(&mut self, connection: ConnectionId) {
        self.sessions.remove(&connection);
    }
}

impl Delivery {
    /// Sends the header if the ticket is valid. The sender is not authenticated, so `connection` gets no state.
    pub fn answer_early_open(
        &self,
        context: &mut Context,
        connection: ConnectionId,
        open: &EarlyOpen,
    ) {
        let is_busy = self.relay.budget.uplink.get_backlog(context.now) > MAX_IDLE_BACKLOG;
        if let Ok((revision, _)) = accept_ticket(context, &open.ticket)
            && !(is_busy && revision.get_header().get_length() > MAX_BUSY_EARLY_HEADER_LENGTH)
        {
            self.suggest_edges(context, connection, revision.get_root());
            let header = Some(Box::new(revision.get_header().get_signed().clone()));
            let load = Box::new(self.get_load(context.now));
            context.network.send_control(
                connection,
                LocateMessage::Opened { request: open.request, header, load },
            );
        }
    }
}

/// Checks `ticket`, and registers its credentials.
fn accept_ticket(
    context: &mut Context,
    ticket: &Ticket,
) -> Result<(Arc<Revision>, VerifiedTicket), AccessError> {
    let (revision, ticket) = context.catalog.check_ticket(context.wall_time, ticket)?;
    context.network.denials.check_ticket(
        context.catalog,
        revision.get_header().get_title_id(),
        &ticket,
    )?;
    context.catalog_client.register_credential(context.catalog, (&ticket).into());
    if ticket.get_delegate().is_some() {
        let (owner, title) = (ticket.get_owner(), revision.get_header().get_title_id());
        context
            .catalog_client
            .register_credential(context.catalog, CredentialId::for_delegated_title(owner, title));
    }
    Ok((revision, ticket))
}

/// Sends the viewer to another router if this one may not know that its ticket is revoked. It still
/// opens titles, which delivers no chunk, so that the viewer looks for the holders without a delay.
fn check_denials_are_known(context: &Context) -> Result<(), AccessError> {
    match context.network.may_lack_denials(context.now) {
        true => Err(AccessError::Unavailable),
        false => Ok(()),
    }
}

/// The local replica may lack a revision that has just been saved, or the command that has just
/// ended a suspension or a takedown.
fn needs_barrier(context: &Context, error: &AccessError) -> bool {
    match error {
        AccessError::NotFound { .. } => true,
        AccessError::Suspended | AccessError::TakenDown { .. } => {
            context.network.routers.has_majority() && !context.network.routers.is_catalog_behind()
        }
        _ => false,
    }
}

/// A router without a majority cannot tell whether a suspension has ended.
fn convert_access_error(context: &Context, error: AccessError) -> Denial {
    match error {
        AccessError::Suspended if !context.network.routers.has_majority() => Denial::Unavailable,
        error => error.into(),
    }
}

/// Returns `Unavailable` for a denial that a command which this router lacks may have ended, so that
/// the viewer asks another router.
fn qualify_denial(context: &Context, denial: Denial) -> Denial {
    let is_behind = context.network.routers.is_catalog_behind();
    match denial {
        Denial::TakenDown if is_behind || !context.network.routers.has_majority() => {
            Denial::Unavailable
        }
        Denial::Revoked if is_behind => Denial::Unavailable,
        denial => denial,
    }
}

fn refuse_open(context: &mut Context, open: &PendingOpen, denial: Denial) {
    let denial = qualify_denial(context, denial);
    context.network.send_control(
        open.connection,
        LocateMessage::OpenRefused { request: open.request, denial },
    );
}
