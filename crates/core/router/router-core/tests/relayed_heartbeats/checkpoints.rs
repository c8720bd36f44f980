//! The carrier shows router 1 a checkpoint of router 0.

use blindcast_catalog::{apply_entry, schema::SCHEMA_VERSION};
use blindcast_format::{PublicKey, SegmentIndex, Signed, TrackIndex};
use blindcast_protocol::{
    Output,
    locate::{Locate, ReadMode},
    session::Checkpoint,
};
use blindcast_router_core::derive_checkpoint_key;

use super::*;

impl Split {
    fn start_with_terms(tab_count: u64, histories: [u64; 2]) -> Self {
        let mut split = Self::start_with_histories(tab_count, histories);
        for router in 0..2 {
            split.begin_term(router, 1);
            split.apply_at(router, 1, Command::RecordSigningKey { key: PublicKey([1; 32]) });
            split.apply_at(router, 2, Command::RaiseSchemaVersion { version: SCHEMA_VERSION });
        }
        split
    }

    fn begin_term(&mut self, router: usize, term_id: u64) {
        let command = Command::BeginTerm { term_id, serial_gap: 0, is_rollback_possible: false };
        self.apply_at(router, 0, command);
    }

    /// The entry's time is `index` seconds.
    fn apply_at(&mut self, router: usize, index: u64, command: Command) {
        let time = WallTime::from_unix_seconds(index);
        let applied =
            self.catalogs[router].write(|tables| apply_entry(tables, index, index, time, &command));
        applied.result.unwrap();
        self.routers[router].handle_catalog_changes(self.now, &applied.changes);
    }

    fn revoke_ticket(&mut self, router: usize, index: u64, id: u64) {
        let (requester, title) =
            (self.owner.get_public_key(), self.revision.get_header().get_title_id());
        let target = RevocationTarget::Ticket(TicketId(id));
        self.apply_at(router, index, Command::Revoke { requester, title, target });
    }

    fn run_tick(&mut self, router: usize) {
        self.now += Duration::from_millis(100);
        self.routers[router].handle_timeout(self.now);
    }

    fn take_checkpoints(&mut self) -> Vec<(ConnectionId, Box<Signed<Checkpoint>>)> {
        let messages = take_messages(&mut self.routers[0]).into_iter();
        Vec::from_iter(messages.filter_map(|(connection, message)| match message {
            Message::Session(SessionMessage::Checkpoint(signed)) => Some((connection, signed)),
            _ => None,
        }))
    }

    fn present_checkpoint(&mut self, signed: &Signed<Checkpoint>) {
        self.send_message(1, CARRIER, SessionMessage::Checkpoint(signed.clone().into()));
    }

    /// Only router 0 revokes ticket 1, at index 10, and router 1 gets the checkpoint.
    fn start_after_revocation() -> (Self, Signed<Checkpoint>) {
        let mut split = Self::start_with_terms(1, [5; 2]);
        split.revoke_ticket(0, 10, 1);
        let (_, checkpoint) = split.take_checkpoints().pop().unwrap();
        split.present_checkpoint(&checkpoint);
        (split, *checkpoint)
    }

    /// Asks router 1 for the first chunk of the open title.
    fn locate_chunk(&mut self) -> Result<(), Denial> {
        let chunks = vec![(TrackIndex(0), SegmentIndex(0))];
        let locate = Locate::new(RequestId(2), self.revision.get_root(), chunks, ReadMode::Seek);
        self.send_message(1, VIEWER, LocateMessage::Locate(locate.into()));
        let mut messages = take_messages(&mut self.routers[1]).into_iter();
        let result = messages.find_map(|(_, message)| match message {
            Message::Locate(LocateMessage::Located(_)) => Some(Ok(())),
            Message::Locate(LocateMessage::LocateRefused { denial, .. }) => Some(Err(denial)),
            _ => None,
        });
        result.expect("the router answers at once")
    }

    /// Runs one tick, and returns each router's end of the connection that one of them dials.
    fn connect_routers(&mut self) -> [ConnectionId; 2] {
        let mut connections = [ConnectionId(CARRIER.0 + 1); 2];
        for router in 0..2 {
            self.run_tick(router);
            let mut outputs = std::iter::from_fn(|| self.routers[router].poll_output());
            let connection = outputs.find_map(|output| match output {
                Output::Connect { connection, .. } => Some(connection),
                _ => None,
            });
            if let Some(dialed) = connection {
                connections[router] = dialed;
                let (connection, remote_ip) = (connections[1 - router], Ipv4Addr::LOCALHOST.into());
                let input = Input::Accepted { connection, remote_ip, early_open: None };
                self.routers[1 - router].handle_input(self.now, input);
                return connections;
            }
        }
        panic!("neither router dials the other");
    }

    /// Delivers the messages between the routers, without a tick.
    fn exchange_messages(&mut self, connections: [ConnectionId; 2]) {
        for router in [0, 1].repeat(4) {
            for (connection, message) in take_messages(&mut self.routers[router]) {
                if connection == connections[router] {
                    self.send_message(1 - router, connections[1 - router], message);
                }
            }
        }
    }

    fn is_contradicted(&self) -> bool {
        self.routers[1].describe_unreadiness() == CatalogFreshness::Contradicted.describe_refusal()
    }
}

#[test]
fn router_refuses_viewers_until_it_applies_the_withdrawal_that_a_tab_has_seen() {
    let (mut split, _) = Split::start_after_revocation();
    let ticket = create_ticket(&split.owner, &split.revision, TicketId(1)).into();
    let request = RequestId(1);
    split.send_message(1, VIEWER, LocateMessage::Open { request, ticket, needs_header: false });
    let replies = take_messages(&mut split.routers[1]);
    assert!(matches!(replies[..], [(VIEWER, Message::Session(SessionMessage::Refuse { .. }))]));
    split.revoke_ticket(1, 10, 1);
    assert!(!split.is_contradicted());
}

#[test]
fn healthy_router_keeps_serving_unless_the_checkpoint_is_of_another_term() {
    let (mut split, checkpoint) = Split::start_after_revocation();
    split.catalogs[1]
        .apply(WallTime(0), &Command::RemoveRouter { id: RouterId(0) })
        .result
        .unwrap();
    let config = RouterConfig { history: 5, ..create_config(1) };
    split.routers[1] = Router::new(config, split.catalogs[1].clone(), START);
    (0..100).for_each(|_| split.run_tick(1));
    take_messages(&mut split.routers[1]);
    let address = Ipv4Addr::LOCALHOST.into();
    open_session_as(Role::Tab, &mut split.routers[1], split.now, CARRIER, address);
    split.present_checkpoint(&checkpoint);
    assert_eq!(split.routers[1].describe_unreadiness(), None);
    split.begin_term(1, 2);
    split.present_checkpoint(&checkpoint);
    assert!(split.is_contradicted());
}

#[test]
fn relayed_denials_end_the_refusal_without_a_leader() {
    let (mut split, checkpoint) = Split::start_after_revocation();
    assert!(split.is_contradicted());
    split.run_for(3);
    split.present_checkpoint(&checkpoint);
    assert_eq!([1, 2].map(|id| split.open_ticket(id)), [Err(Denial::Revoked), Ok(())]);
}

#[test]
fn other_withdrawals_of_a_rolled_back_log_do_not_end_the_refusal() {
    let (mut split, _) = Split::start_after_revocation();
    split.begin_term(1, 2);
    for index in 10..13 {
        split.revoke_ticket(1, index, index);
        split.run_tick(1);
        assert!(split.is_contradicted());
    }
}

#[test]
fn operator_gives_up_the_checkpoints_of_a_lost_log_and_no_later_ones() {
    let checkpoint = *Split::start_after_revocation().1.get_unverified();
    for (index, command) in [
        (11, Command::ConfirmHistory),
        (11, Command::DiscardHistory { position: Default::default() }),
        // The clock of the lost log was ahead.
        (3, Command::DiscardCheckpoint(checkpoint)),
    ] {
        let (mut split, checkpoint) = Split::start_after_revocation();
        split.begin_term(1, 2);
        split.apply_at(1, index, command);
        split.run_tick(1);
        split.present_checkpoint(&checkpoint);
        assert_eq!(split.open_ticket(1), Ok(()));
        split.revoke_ticket(0, 20, 2);
        let (_, later) = split.take_checkpoints().pop().unwrap();
        split.present_checkpoint(&later);
        assert!(split.is_contradicted());
    }
}

#[test]
fn operator_gives_up_a_checkpoint_without_a_leader() {
    let (mut split, checkpoint) = Split::start_after_revocation();
    assert_eq!(split.routers[1].discard_missing_checkpoint(), Some(*checkpoint.get_unverified()));
    split.present_checkpoint(&checkpoint);
    assert_eq!(split.open_ticket(1), Ok(()));
}

#[test]
fn only_a_later_history_ends_all_sessions_until_it_is_discarded() {
    for (histories, expected) in [([5, 6], false), ([6, 5], true)] {
        let mut split = Split::start_with_terms(1, histories);
        split.run_tick(0);
        let (_, checkpoint) = split.take_checkpoints().pop().unwrap();
        split.apply_at(1, 11, Command::ConfirmHistory);
        split.present_checkpoint(&checkpoint);
        let router = &split.routers[1];
        assert_eq!(router.lacks_checkpoint(), expected);
        assert_eq!(router.get_statistics().network.session_count == 0, expected);
        split.apply_at(1, 12, Command::DiscardCheckpoint(*checkpoint.get_unverified()));
        split.run_tick(1);
        assert!(!split.routers[1].lacks_checkpoint());
    }
}

#[test]
fn tab_cannot_invent_a_checkpoint() {
    let genuine = Split::start_after_revocation().1;
    let value = Checkpoint { history: 9, ..*genuine.get_unverified() };
    let altered = Signed::from_parts(value, genuine.get_signer(), genuine.get_signature());
    for forged in [SigningKey::from_seed(&[7; 32]).sign(value), altered] {
        let mut split = Split::start_with_terms(1, [5; 2]);
        split.present_checkpoint(&forged);
        assert_eq!(split.open_ticket(1), Ok(()));
    }
}

#[test]
fn checkpoint_under_a_former_secret_counts_until_one_is_discarded() {
    let (mut split, checkpoint) = Split::start_after_revocation();
    let former_key = derive_checkpoint_key(&create_config(1).cluster_secret);
    split.apply_at(1, 3, Command::SetCheckpointKey { key: former_key.get_public_key() });
    for (term_id, cluster_secret) in [(2, [8; 32]), (3, [9; 32])] {
        let config = RouterConfig { history: 5, cluster_secret, ..create_config(1) };
        split.routers[1] = Router::new(config, split.catalogs[1].clone(), START);
        let address = Ipv4Addr::LOCALHOST.into();
        open_session_as(Role::Tab, &mut split.routers[1], START, CARRIER, address);
        split.begin_term(1, term_id);
        split.present_checkpoint(&checkpoint);
        let key = derive_checkpoint_key(&cluster_secret).get_public_key();
        split.apply_at(1, 2 + term_id, Command::SetCheckpointKey { key });
        split.run_tick(1);
        assert!(split.is_contradicted(), "term_id={term_id}");
    }
    split.apply_at(1, 6, Command::DiscardCheckpoint(*checkpoint.get_unverified()));
    let forged = Checkpoint { time: WallTime(u64::MAX), ..*checkpoint.get_unverified() };
    split.present_checkpoint(&former_key.sign(forged));
    split.run_tick(1);
    assert!(!split.is_contradicted());
}

#[test]
fn many_withdrawals_cost_few_messages_and_every_tab_gets_the_last() {
    let mut split = Split::start_with_terms(500, [5; 2]);
    (10..110).for_each(|index| split.revoke_ticket(0, index, index));
    assert!(split.take_checkpoints().len() < 1000);
    (0..100).for_each(|_| split.run_tick(0));
    let mut checkpoints = split.take_checkpoints();
    assert!(checkpoints.iter().all(|(_, signed)| signed.get_unverified().position.index == 109));
    checkpoints.dedup_by_key(|(connection, _)| *connection);
    assert_eq!(checkpoints.len(), 500 - 8);
}

#[test]
fn router_that_reaches_neither_most_routers_nor_a_tab_serves_no_viewer() {
    let mut split = Split::start(1);
    split.run_for(3);
    split.open_ticket(1).unwrap();
    assert_eq!(split.locate_chunk(), Ok(()));
    (0..15).for_each(|_| split.run_tick(1));
    assert_eq!(split.locate_chunk(), Err(Denial::Unavailable));
    split.send_message(1, CARRIER, SessionMessage::Pong { sequence: 0 });
    assert_eq!(split.locate_chunk(), Ok(()));
}

#[test]
fn standby_without_a_majority_keeps_serving_while_a_tab_answers_its_pings() {
    let mut split = Split::start(1);
    split.withheld = Some(Vec::new());
    split.open_ticket(1).unwrap();
    for _ in 0..10 {
        split.run_for(1);
        assert_eq!(split.locate_chunk(), Ok(()));
    }
}

#[test]
fn missing_checkpoint_precedes_every_later_message_to_another_router() {
    for is_connected_first in [true, false] {
        let (mut split, checkpoint) = Split::start_after_revocation();
        // Both routers were rolled back.
        split.begin_term(1, 2);
        let catalog = split.catalogs[1].clone();
        split.routers = [0, 1].map(|id| {
            Router::new(RouterConfig { history: 5, ..create_config(id) }, catalog.clone(), START)
        });
        open_session_as(
            Role::Tab,
            &mut split.routers[1],
            START,
            CARRIER,
            Ipv4Addr::LOCALHOST.into(),
        );
        if !is_connected_first {
            split.present_checkpoint(&checkpoint);
        }
        let connections = split.connect_routers();
        split.exchange_messages(connections);
        if is_connected_first {
            split.present_checkpoint(&checkpoint);
            split.exchange_messages(connections);
        }
        assert!(split.routers[0].lacks_checkpoint(), "{is_connected_first}");
    }
}

/// The router cannot tell this split from the failure of the others, in which seeks must work.
#[test]
#[should_panic(expected = "known-w1-revoked-link-served")]
fn router_that_is_cut_off_together_with_a_tab_refuses_a_revoked_link() {
    let mut split = Split::start_with_terms(1, [5; 2]);
    split.withheld = Some(Vec::new());
    split.revoke_ticket(0, 10, 1);
    split.run_for(40);
    split.send_message(1, CARRIER, SessionMessage::Pong { sequence: 0 });
    assert!(split.open_ticket(1).is_err(), "known-w1-revoked-link-served");
}
