//! Two routers with no connection to each other, and one tab that has a session with each.

#[path = "relayed_heartbeats/checkpoints.rs"]
mod checkpoints;
mod support;

use std::{net::Ipv4Addr, sync::Arc, time::Duration};

use blindcast_catalog::{CatalogView, Command, MemoryCatalog, RevocationTarget, preload_revision};
use blindcast_format::{Delegation, RentalId, Revision, SigningKey, Ticket, TicketId};
use blindcast_protocol::{
    ConnectionId, Input, Message, Node, RequestId, RouterId, Timestamp, WallTime,
    locate::{Denial, LocateMessage},
    session::{Role, SessionMessage},
};
use blindcast_router_core::{CatalogFreshness, Router, RouterConfig};
use support::{
    START, create_catalog, create_config, create_revision, create_ticket, open_session_as,
    take_messages,
};

const VIEWER: ConnectionId = ConnectionId::FIRST_ACCEPTED;
const CARRIER: ConnectionId = ConnectionId(VIEWER.0 + 1);

struct Split {
    now: Timestamp,
    routers: [Router; 2],
    catalogs: [Arc<MemoryCatalog>; 2],
    owner: SigningKey,
    revision: Arc<Revision>,
    /// While it is set, the carrier keeps the heartbeats of router 0 instead of forwarding them.
    withheld: Option<Vec<Message>>,
}

impl Split {
    /// Only the first of each router's `tab_count` tabs forwards anything.
    fn start(tab_count: u64) -> Self {
        Self::start_with_histories(tab_count, [0; 2])
    }

    fn start_with_histories(tab_count: u64, histories: [u64; 2]) -> Self {
        let owner = SigningKey::from_seed(&[2; 32]);
        let (catalog, revision) =
            (create_catalog(2, owner.get_public_key()), create_revision(&owner, 1));
        catalog.write(|tables| preload_revision(tables, WallTime(0), &revision)).result.unwrap();
        let catalogs = [catalog.clone(), catalog].map(Arc::new);
        let routers = [0, 1].map(|id| {
            let config = RouterConfig { history: histories[usize::from(id)], ..create_config(id) };
            let mut router = Router::new(config, catalogs[usize::from(id)].clone(), START);
            for connection in (VIEWER.0..CARRIER.0 + tab_count).map(ConnectionId) {
                let role = if connection == VIEWER { Role::Client } else { Role::Tab };
                open_session_as(role, &mut router, START, connection, Ipv4Addr::LOCALHOST.into());
            }
            router
        });
        Self { now: START, routers, catalogs, owner, revision, withheld: None }
    }

    fn send_message(
        &mut self,
        router: usize,
        connection: ConnectionId,
        message: impl Into<Message>,
    ) {
        self.routers[router]
            .handle_input(self.now, Input::Received { connection, message: message.into() });
    }

    fn run_for(&mut self, duration_s: u64) {
        for router in [0, 1].repeat(duration_s as usize * 10) {
            self.now += Duration::from_millis(50);
            self.routers[router].handle_timeout(self.now);
            for (connection, message) in take_messages(&mut self.routers[router]) {
                match (&message, self.withheld.as_mut().filter(|_| router == 0)) {
                    (&Message::Session(SessionMessage::Ping { sequence }), _) => {
                        self.send_message(router, connection, SessionMessage::Pong { sequence });
                    }
                    (Message::Session(SessionMessage::Relay { .. }), withheld)
                        if connection == CARRIER =>
                    {
                        match withheld {
                            Some(messages) => messages.push(message),
                            None => self.send_message(1 - router, connection, message),
                        }
                    }
                    _ => {}
                }
            }
        }
    }

    fn count_relayed_routers(&self) -> [u32; 2] {
        self.routers.each_ref().map(|router| router.get_statistics().network.relayed_router_count)
    }

    /// Presents the ticket to router 1.
    fn open_ticket(&mut self, id: u64) -> Result<(), Denial> {
        self.present_ticket(create_ticket(&self.owner, &self.revision, TicketId(id)).into())
    }

    fn present_ticket(&mut self, ticket: Box<Ticket>) -> Result<(), Denial> {
        self.send_message(
            1,
            VIEWER,
            LocateMessage::Open { request: RequestId(1), ticket, needs_header: false },
        );
        let mut messages = take_messages(&mut self.routers[1]).into_iter();
        let result = messages.find_map(|(_, message)| match message {
            Message::Locate(LocateMessage::Opened { .. }) => Some(Ok(())),
            Message::Locate(LocateMessage::OpenRefused { denial, .. }) => Some(Err(denial)),
            _ => None,
        });
        result.expect("the router answers at once")
    }
}

#[test]
fn delayed_heartbeats_do_not_keep_a_router_alive() {
    let mut split = Split::start(1);
    split.run_for(2);
    assert_eq!(split.count_relayed_routers(), [1, 1]);
    split.withheld = Some(Vec::new());
    split.run_for(10);
    assert_eq!(split.count_relayed_routers(), [0, 0]);
    for message in split.withheld.take().unwrap().drain(..8) {
        split.send_message(1, CARRIER, message);
    }
    assert_eq!(split.count_relayed_routers(), [0, 0]);
    split.run_for(2);
    assert_eq!(split.count_relayed_routers(), [1, 1]);
}

#[test]
fn one_honest_tab_among_thousands_delivers_denials_within_25_seconds() {
    let mut split = Split::start(3000);
    let (requester, title) =
        (split.owner.get_public_key(), split.revision.get_header().get_title_id());
    let target = |id| RevocationTarget::Ticket(TicketId(id));
    let mut commands: Vec<_> =
        (0..600).map(|id| Command::Revoke { requester, title, target: target(id) }).collect();
    commands
        .extend([true, false].map(|is_taken_down| Command::SetTakedown { title, is_taken_down }));
    let apply_commands = |catalog: &MemoryCatalog, commands: &[Command]| {
        commands.iter().for_each(|command| _ = catalog.apply(WallTime(0), command).result.unwrap());
    };
    apply_commands(&split.catalogs[0], &commands[..600]);
    assert_eq!(split.open_ticket(599), Ok(()));
    split.run_for(25);
    assert_eq!([599, 600].map(|id| split.open_ticket(id)), [Err(Denial::Revoked), Ok(())]);

    apply_commands(&split.catalogs[0], &commands[600..601]);
    split.run_for(1);
    assert_eq!(
        [599, 600].map(|id| split.open_ticket(id)),
        [Denial::Revoked, Denial::Unavailable].map(Err)
    );
    apply_commands(&split.catalogs[1], &commands);
    for duration_s in [0, 1] {
        split.run_for(duration_s);
        assert_eq!([599, 600].map(|id| split.open_ticket(id)), [Err(Denial::Revoked), Ok(())]);
    }
}

#[test]
fn removal_of_a_member_reaches_a_router_without_a_leader() {
    let mut split = Split::start(1);
    for (id, time) in [(1, WallTime(0)), (2, WallTime(9_000_000))] {
        let ticket = create_ticket(&split.owner, &split.revision, TicketId(id));
        for catalog in &split.catalogs {
            let credential = (&catalog.check_ticket(time, &ticket).unwrap().1).into();
            catalog.apply(time, &Command::RegisterCredential(credential)).result.unwrap();
        }
    }
    let (key, revoked_period) = (split.owner.get_public_key(), Some(Duration::from_secs(5)));
    let removal = Command::RemoveAndRestrictMember { key, revoked_period };
    split.catalogs[0].apply(WallTime(10_000_000), &removal).result.unwrap();
    assert!((1..=3).all(|id| split.open_ticket(id).is_ok()));
    split.run_for(3);
    assert_eq!([1, 2, 3].map(|id| split.open_ticket(id).is_ok()), [true, false, false]);
}

#[test]
fn delegated_ticket_that_an_earlier_release_has_revoked_stays_refused() {
    let (mut split, signer) = (Split::start(1), SigningKey::from_seed(&[3; 32]));
    let (delegate, title) = (signer.get_public_key(), split.revision.get_header().get_title_id());
    let target = RevocationTarget::DelegatedTicket(delegate, TicketId(1));
    let command = Command::Revoke { requester: split.owner.get_public_key(), title, target };
    let delegation = split.owner.sign(Delegation { delegate, title_id: title, expiry_s: None });
    for index in 0..2 {
        split.catalogs[index].apply(WallTime(0), &command).result.unwrap();
        split.run_for(3);
        for (id, expected) in [(1, Err(Denial::Revoked)), (2, Ok(()))] {
            let owned = create_ticket(&split.owner, &split.revision, TicketId(id));
            let claims = owned.get_unverified_claims().clone();
            let delegated = Ticket::issue(&signer, Some(delegation.clone()), claims);
            assert_eq!(split.present_ticket(delegated.into()), expected, "{id} {index}");
            assert_eq!(split.present_ticket(owned.into()), Ok(()));
        }
    }
}

#[test]
fn revocation_by_a_delegate_has_the_same_effect_when_relayed_and_when_applied() {
    let signer = SigningKey::from_seed(&[3; 32]);
    let (delegate, [revoked, other]) = (signer.get_public_key(), [1, 2].map(|n| RentalId([n; 16])));
    for (target, expected) in [
        (RevocationTarget::DelegatedRental(delegate, revoked), Err(Denial::Revoked)),
        (RevocationTarget::DelegatedInterval(delegate, [1600, 3200]), Ok(())),
    ] {
        let mut split = Split::start(1);
        let title = split.revision.get_header().get_title_id();
        let command = Command::Revoke { requester: split.owner.get_public_key(), title, target };
        let delegation = split.owner.sign(Delegation { delegate, title_id: title, expiry_s: None });
        let owned = create_ticket(&split.owner, &split.revision, TicketId(1));
        let claims = owned.get_unverified_claims();
        let issue_ticket = |ids: &[RentalId]| {
            Ticket::issue_for_rentals(&signer, Some(delegation.clone()), claims.clone(), ids.into())
        };
        for index in 0..2 {
            split.catalogs[index].apply(WallTime(0), &command).result.unwrap();
            split.run_for(3);
            for (ticket, expected) in [
                (issue_ticket(&[other, revoked]), expected.clone()),
                (issue_ticket(&[other]), Ok(())),
                (issue_ticket(&[]), Ok(())),
                (
                    Ticket::issue(&signer, Some(delegation.clone()), claims.clone()),
                    Err(Denial::Revoked),
                ),
                (owned.clone(), Ok(())),
            ] {
                assert_eq!(split.present_ticket(ticket.into()), expected, "{target:?} {index}");
            }
        }
    }
}

#[test]
fn revocation_of_a_token_reaches_a_router_without_a_leader() {
    let mut split = Split::start(1);
    let term = Command::BeginTerm { term_id: 1, serial_gap: 0, is_rollback_possible: false };
    for command in [term, Command::RevokeToken { digest: [1; 32] }] {
        split.catalogs[0].apply(WallTime(0), &command).result.unwrap();
    }
    split.run_for(3);
    let is_revoked = |byte| split.routers[1].has_relayed_token_revocation([byte; 32]);
    assert_eq!([1, 2].map(is_revoked), [true, false]);
}

/// `member add` may have undone the removal, so the viewer must ask another router.
#[test]
fn router_without_a_majority_calls_only_a_permanent_revocation_final() {
    let mut split = Split::start(1);
    let (key, title) = (split.owner.get_public_key(), split.revision.get_header().get_title_id());
    let commands = [
        Command::Revoke { requester: key, title, target: RevocationTarget::Ticket(TicketId(1)) },
        Command::RemoveAndRestrictMember { key, revoked_period: None },
    ];
    // First the denials are only relayed, and then they are in the router's own catalog.
    for index in [0, 1] {
        for command in &commands {
            split.catalogs[index].apply(WallTime(0), command).result.unwrap();
        }
        split.run_for(3);
        let expected = [Denial::Revoked, Denial::Unavailable].map(Err);
        assert_eq!([1, 2].map(|id| split.open_ticket(id)), expected);
    }
}

#[test]
fn denials_of_a_conflicting_log_end_with_the_conflict() {
    let mut split = Split::start(1);
    let title = split.revision.get_header().get_title_id();
    let takedown = Command::SetTakedown { title, is_taken_down: true };
    split.catalogs[0].apply(WallTime(0), &takedown).result.unwrap();
    split.run_for(3);
    assert!(split.open_ticket(1).is_err());
    for freshness in [CatalogFreshness::RolledBack, CatalogFreshness::Current] {
        split.routers[1].set_catalog_freshness(split.now, freshness);
    }
    take_messages(&mut split.routers[1]);
    open_session_as(
        Role::Client,
        &mut split.routers[1],
        split.now,
        VIEWER,
        Ipv4Addr::LOCALHOST.into(),
    );
    assert_eq!(split.open_ticket(1), Ok(()));
}

#[test]
fn router_ends_its_sessions_when_it_applies_its_removal() {
    let mut split = Split::start(1);
    split.run_for(1);
    let removal = Command::RemoveRouter { id: RouterId(1) };
    let changes = split.catalogs[1].apply(WallTime(0), &removal).changes;
    let router = &mut split.routers[1];
    assert_eq!(router.get_statistics().network.session_count, 2);
    router.handle_catalog_changes(split.now, &changes);
    assert_eq!(router.get_statistics().network.session_count, 0);
    assert_eq!(router.describe_unreadiness(), Some("the operator has removed this router"));
}

#[test]
fn denials_of_a_router_that_a_restore_has_replaced_are_ignored() {
    for (histories, expected) in [([2, 2], false), ([1, 2], true)] {
        let mut split = Split::start_with_histories(1, histories);
        let title = split.revision.get_header().get_title_id();
        let takedown = Command::SetTakedown { title, is_taken_down: true };
        split.catalogs[0].apply(WallTime(0), &takedown).result.unwrap();
        split.run_for(3);
        assert_eq!(split.open_ticket(1).is_ok(), expected, "{histories:?}");
    }
}
