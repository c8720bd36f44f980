//! When a peer starts connection attempts, which error it reports, and how it follows redirects.

use blindcast_format::ClusterId;
use blindcast_protocol::session::{Checkpoint, HeartbeatStamp, RouterHeartbeat, RouterInfo};
use rand::SeedableRng;

use super::*;

const START: Timestamp = Timestamp(1_000_000_000);

fn start_sessions(outbox: &mut Outbox) -> Sessions {
    let urls = (0..12).map(|index| format!("ws://router{index}")).collect();
    let (identity, rng) = (SigningKey::from_seed(&[1; 32]), StdRng::seed_from_u64(1));
    let mut sessions = Sessions::new(urls, identity, Role::Client, rng);
    sessions.connect(START, outbox);
    sessions
}

/// Router 0 is the gateway, and router 1 the standby.
fn establish_sessions(outbox: &mut Outbox) -> Sessions {
    let mut sessions = start_sessions(outbox);
    sessions.attempts.clear();
    for index in 0..2 {
        let (connection, url) = (outbox.allocate_connection(), format!("ws://router{index}"));
        sessions.sessions.push(Session::new(
            START,
            connection,
            RouterId(index),
            url,
            Duration::ZERO,
        ));
    }
    sessions
}

fn create_challenge(router: u16) -> SessionMessage {
    let (cluster, router) = (ClusterId(Default::default()), RouterId(router));
    SessionMessage::Challenge { cluster, router, nonce: Default::default(), stun_address: None }
}

fn run_until(sessions: &mut Sessions, elapsed_ms: u64, outbox: &mut Outbox) {
    let end = START + Duration::from_millis(elapsed_ms);
    while let Some(now) = sessions.poll_timeout().filter(|timeout| *timeout <= end) {
        sessions.handle_timeout(now, outbox);
    }
}

#[test]
fn tries_five_silent_routers_within_a_second_and_then_waits() {
    let outbox = &mut Outbox::default();
    let mut sessions = start_sessions(outbox);
    for elapsed_ms in [1000, 3900] {
        run_until(&mut sessions, elapsed_ms, outbox);
        assert_eq!(sessions.attempts.len(), 5);
    }
}

#[test]
fn keeps_a_degraded_standby_while_no_other_router_answers() {
    let outbox = &mut Outbox::default();
    let mut sessions = establish_sessions(outbox);
    for session in &mut sessions.sessions {
        session.degraded_check_at = Some(START + DEGRADED_TIMEOUT);
    }
    run_until(&mut sessions, 2500, outbox);
    assert_eq!((sessions.list().len(), sessions.attempts.len()), (2, 1));
}

#[test]
fn tab_announces_a_failover_before_it_closes_a_gateway_that_is_reported_dead() {
    let outbox = &mut Outbox::default();
    let mut sessions = establish_sessions(outbox);
    sessions.role = Role::Tab;
    let [gateway, standby] = [0, 1].map(|index| sessions.sessions[index].connection);
    let routers = [false, true].into_iter().zip(0..).map(|(is_live, index)| RouterInfo {
        id: RouterId(index),
        url: format!("ws://router{index}"),
        is_live,
        stun_address: None,
        rtt_ms: 0,
    });
    let view = ClusterView { routers: routers.collect(), is_degraded: false };
    while outbox.pop().is_some() {}
    sessions.handle_message(START, standby, SessionMessage::Welcome(view), outbox);
    let outputs = Vec::from_iter(std::iter::from_fn(|| outbox.pop()));
    let [Output::Send { connection, message, .. }, Output::Close { .. }, ..] = &outputs[..] else {
        panic!("expected a message and a close, got {outputs:?}");
    };
    assert_eq!(*connection, gateway);
    assert!(matches!(message, blindcast_protocol::Message::Session(SessionMessage::Failover)));
}

#[test]
fn view_update_applies_to_the_routers_of_its_session_s_welcome() {
    let outbox = &mut Outbox::default();
    let mut sessions = establish_sessions(outbox);
    let standby = sessions.sessions[1].connection;
    let routers = [1, 0].map(|index| RouterInfo {
        id: RouterId(index),
        url: format!("ws://router{index}"),
        is_live: true,
        stun_address: None,
        rtt_ms: 0,
    });
    let mut view = ClusterView { routers: routers.into(), is_degraded: false };
    sessions.handle_message(START, standby, SessionMessage::Welcome(view.clone()), outbox);
    assert_eq!(sessions.list().len(), 2);
    view.routers[1].is_live = false;
    sessions.handle_message(START, standby, SessionMessage::ViewUpdate((&view).into()), outbox);
    assert_eq!(Vec::from_iter(sessions.list().iter().map(|session| session.connection)), [standby]);
}

#[test]
fn view_that_reports_a_failure_starts_no_move_to_a_better_standby() {
    for (has_failure, expected) in [(false, 1), (true, 0)] {
        let outbox = &mut Outbox::default();
        let mut sessions = establish_sessions(outbox);
        sessions.proximity.stage = state::Stage::Surveyed;
        let routers = (0..).zip([0, 0, 20, 20]).map(|(index, rtt_ms)| RouterInfo {
            id: RouterId(index),
            url: format!("ws://router{index}"),
            is_live: index < 3 || !has_failure,
            stun_address: None,
            rtt_ms,
        });
        let view = ClusterView { routers: routers.collect(), is_degraded: false };
        let gateway = sessions.sessions[0].connection;
        sessions.handle_message(START, gateway, SessionMessage::Welcome(view), outbox);
        assert_eq!(sessions.attempts.len(), expected, "has_failure: {has_failure}");
    }
}

/// Returns the attempts that are running 1.5 s after the first router's challenge.
fn count_attempts_after_challenge(challenge_ms: u64) -> usize {
    let outbox = &mut Outbox::default();
    let mut sessions = start_sessions(outbox);
    run_until(&mut sessions, challenge_ms, outbox);
    let now = START + Duration::from_millis(challenge_ms);
    sessions.handle_message(now, sessions.attempts[0].connection, create_challenge(0), outbox);
    run_until(&mut sessions, challenge_ms + 1499, outbox);
    sessions.attempts.len()
}

#[test]
fn waits_for_a_slow_router_that_has_answered() {
    assert_eq!(count_attempts_after_challenge(375), 2);
}

#[test]
fn does_not_wait_for_a_fast_router_that_falls_silent() {
    assert_eq!(count_attempts_after_challenge(40), 5);
}

#[test]
fn reports_a_refusal_rather_than_a_later_connection_error() {
    let outbox = &mut Outbox::default();
    let mut sessions = start_sessions(outbox);
    let refusal = SessionMessage::Refuse { reason: "the catalog is stale".to_owned() };
    sessions.handle_message(START, sessions.attempts[0].connection, refusal, outbox);
    sessions.handle_closed(START, sessions.attempts[0].connection, "connection refused", outbox);
    assert!(sessions.get_last_error().unwrap().ends_with("the catalog is stale"));
}

#[test]
fn slows_down_but_keeps_trying_while_no_router_answers_in_time() {
    let outbox = &mut Outbox::default();
    let mut sessions = start_sessions(outbox);
    let [_, attempt_count] = [20_000, 80_000].map(|elapsed_ms| {
        run_until(&mut sessions, elapsed_ms, outbox);
        let outputs = std::iter::from_fn(|| outbox.pop());
        outputs.filter(|output| matches!(output, Output::Connect { .. })).count()
    });
    assert!((6..=12).contains(&attempt_count), "{attempt_count} attempts in a minute");
}

#[test]
fn races_the_untried_routers_once_and_later_if_they_are_busy() {
    for (margin_ms, race_ms) in [(0, 395), (800, 1795)] {
        let outbox = &mut Outbox::default();
        let mut sessions = establish_sessions(outbox);
        sessions.cluster_urls =
            sessions.candidates.iter().map(|router| router.url.clone()).collect();
        let margin = SessionMessage::ReplyMargin(Duration::from_millis(margin_ms));
        sessions.handle_message(START, sessions.sessions[0].connection, margin, outbox);
        sessions.check_routers(START, outbox);
        for elapsed_ms in (0..60_000).step_by(5) {
            run_until(&mut sessions, elapsed_ms, outbox);
            let expected = if (race_ms..race_ms + 1000).contains(&elapsed_ms) { 5 } else { 0 };
            let actual = sessions.proximity.timing_connections.len();
            assert_eq!(actual, expected, "margin_ms {margin_ms}, elapsed_ms {elapsed_ms}");
        }
    }
}

impl Sessions {
    fn list_router_ids(&self) -> Vec<u16> {
        self.sessions.iter().map(|session| session.router.0).collect()
    }

    fn receive_redirect(&mut self, router: u16, slot: SessionSlot, outbox: &mut Outbox) {
        let redirect = SessionMessage::Redirect { url: format!("ws://router{router}"), slot };
        self.handle_message(START, self.sessions[0].connection, redirect, outbox);
    }

    /// Redirects to router 2, whose `reply` to the hello takes `rtt_ms`.
    fn follow_redirect(
        &mut self,
        slot: SessionSlot,
        reply: SessionMessage,
        rtt_ms: u64,
        outbox: &mut Outbox,
    ) {
        self.receive_redirect(2, slot, outbox);
        let connection = self.attempts[0].connection;
        self.handle_message(START, connection, create_challenge(2), outbox);
        let now = START + Duration::from_millis(rtt_ms);
        assert_eq!(self.handle_message(now, connection, reply, outbox), None);
    }
}

fn create_welcome(is_degraded: bool) -> SessionMessage {
    SessionMessage::Welcome(ClusterView { routers: Vec::new(), is_degraded })
}

#[test]
fn waits_for_the_reply_margin_before_it_tries_other_routers() {
    for (margin_ms, expected_ms) in [(0, 100), (800, 800), (5000, 1000)] {
        let outbox = &mut Outbox::default();
        let mut sessions = establish_sessions(outbox);
        let margin = SessionMessage::ReplyMargin(Duration::from_millis(margin_ms));
        sessions.handle_message(START, sessions.sessions[0].connection, margin, outbox);
        sessions.check_routers(START, outbox);
        sessions.handle_timeout(START + Duration::from_millis(expected_ms - 1), outbox);
        assert!(sessions.attempts.is_empty(), "margin of {margin_ms} ms");
        sessions.handle_timeout(START + Duration::from_millis(expected_ms), outbox);
        assert!(!sessions.attempts.is_empty(), "margin of {margin_ms} ms");
    }
}

#[test]
fn redirect_keeps_the_gateway_session_and_closes_the_replaced_standby_later() {
    for (slot, rtt_ms, expected) in
        [(SessionSlot::Gateway, 20, [2, 0]), (SessionSlot::Standby, 80, [0, 2])]
    {
        let outbox = &mut Outbox::default();
        let mut sessions = establish_sessions(outbox);
        let replaced_connection = sessions.sessions[1].connection;
        // Unlike in a failover, an unanswered ping ends no session.
        sessions.check_routers(START, outbox);
        sessions.follow_redirect(slot, create_welcome(false), rtt_ms, outbox);
        assert_eq!(sessions.list_router_ids(), expected);
        run_until(&mut sessions, 1000, outbox);
        assert_eq!(sessions.poll_closed_connection(), None);
        assert_eq!(sessions.record_traffic(START, replaced_connection), Some(RouterId(1)));
        run_until(&mut sessions, 5100, outbox);
        assert!(sessions.closed_connections.contains(&replaced_connection));
    }
}

#[test]
fn declines_a_gateway_that_is_far_degraded_or_refusing() {
    let refusal = SessionMessage::Refuse { reason: "too many sessions".to_owned() };
    for (reply, rtt_ms) in [(create_welcome(false), 30), (create_welcome(true), 0), (refusal, 0)] {
        let outbox = &mut Outbox::default();
        let mut sessions = establish_sessions(outbox);
        sessions.follow_redirect(SessionSlot::Gateway, reply, rtt_ms, outbox);
        assert_eq!((sessions.list_router_ids(), sessions.attempts.len()), (vec![0, 1], 0));
    }
}

#[test]
fn redirect_to_a_near_standby_swaps_the_sessions() {
    for (rtt_ms, expected) in [(20, [1, 0]), (30, [0, 1])] {
        let outbox = &mut Outbox::default();
        let mut sessions = establish_sessions(outbox);
        sessions.sessions[1].rtt = Duration::from_millis(rtt_ms);
        sessions.receive_redirect(1, SessionSlot::Gateway, outbox);
        assert_eq!(sessions.list_router_ids(), expected);
        assert!(sessions.attempts.is_empty());
    }
}

#[test]
fn standby_that_a_degraded_gateway_reports_as_dead_is_promoted_only_after_a_pong() {
    for (is_live, expected) in [(true, [1, 0]), (false, [0, 1])] {
        let outbox = &mut Outbox::default();
        let mut sessions = establish_sessions(outbox);
        let [gateway_connection, standby_connection] =
            [0, 1].map(|index| sessions.sessions[index].connection);
        let url = "ws://router1".to_owned();
        let routers =
            vec![RouterInfo { id: RouterId(1), url, stun_address: None, is_live, rtt_ms: 0 }];
        let view = SessionMessage::Welcome(ClusterView { routers, is_degraded: true });
        sessions.handle_message(START, gateway_connection, view, outbox);
        assert_eq!(sessions.list_router_ids(), expected);
        sessions.handle_message(
            START,
            standby_connection,
            SessionMessage::Pong { sequence: 0 },
            outbox,
        );
        assert_eq!(sessions.list_router_ids(), [1, 0]);
    }
}

/// Pings the gateway, which then sends a message every 50 ms. Returns the routers after 6 s.
fn list_routers_after_ping(pong_delay_ms: Option<u64>) -> Vec<u16> {
    let outbox = &mut Outbox::default();
    let mut sessions = establish_sessions(outbox);
    let [connection, standby] = [0, 1].map(|index| sessions.sessions[index].connection);
    sessions.sessions[0].send_ping(START, outbox);
    for elapsed_ms in (50..=6000).step_by(50) {
        run_until(&mut sessions, elapsed_ms, outbox);
        let now = START + Duration::from_millis(elapsed_ms);
        sessions.record_traffic(now, connection);
        sessions.handle_message(now, standby, SessionMessage::Pong { sequence: 0 }, outbox);
        if pong_delay_ms == Some(elapsed_ms) {
            assert!(sessions.sessions[0].is_healthy());
            sessions.handle_message(now, connection, SessionMessage::Pong { sequence: 0 }, outbox);
        }
    }
    sessions.list_router_ids()
}

#[test]
fn leaves_a_router_that_sends_but_answers_no_ping() {
    assert_eq!(list_routers_after_ping(None), [1]);
}

#[test]
fn keeps_a_router_whose_pong_is_queued_behind_data() {
    assert_eq!(list_routers_after_ping(Some(2500)), [0, 1]);
}

#[test]
fn keeps_a_router_while_it_delivers_slices_instead_of_a_pong() {
    let outbox = &mut Outbox::default();
    let mut sessions = establish_sessions(outbox);
    let [connection, standby] = [0, 1].map(|index| sessions.sessions[index].connection);
    sessions.sessions[0].send_ping(START, outbox);
    for elapsed_ms in (500..=15_000).step_by(500) {
        run_until(&mut sessions, elapsed_ms, outbox);
        let now = START + Duration::from_millis(elapsed_ms);
        sessions.record_traffic(now, standby);
        sessions.handle_message(now, standby, SessionMessage::Pong { sequence: 0 }, outbox);
        if elapsed_ms <= 10_000 {
            sessions.record_traffic(now, connection);
            sessions.record_slice(now, connection);
            assert!(sessions.list_router_ids() == [0, 1] && sessions.sessions[0].is_healthy());
        }
    }
    assert_eq!(sessions.list_router_ids(), [1]);
}

#[test]
fn overdue_ping_confirms_the_report_of_a_degraded_router() {
    for (is_answered, expected) in [(true, vec![1, 0]), (false, vec![0])] {
        let outbox = &mut Outbox::default();
        let mut sessions = establish_sessions(outbox);
        let [gateway, standby] = [0, 1].map(|index| sessions.sessions[index].connection);
        let routers = Vec::from([0, 1].map(|id| RouterInfo {
            id: RouterId(id),
            url: format!("ws://router{id}"),
            stun_address: None,
            is_live: id == 0,
            rtt_ms: 0,
        }));
        let view = SessionMessage::Welcome(ClusterView { routers, is_degraded: true });
        sessions.handle_message(START, gateway, view, outbox);
        if is_answered {
            sessions.handle_message(START, standby, SessionMessage::Pong { sequence: 0 }, outbox);
        }
        run_until(&mut sessions, 200, outbox);
        let now = START + Duration::from_millis(200);
        sessions.handle_message(now, gateway, SessionMessage::Pong { sequence: 0 }, outbox);
        assert_eq!(sessions.list_router_ids(), expected);
    }
}

#[test]
fn replaces_both_routers_at_once_when_both_become_degraded() {
    let outbox = &mut Outbox::default();
    let mut sessions = establish_sessions(outbox);
    for connection in [0, 1].map(|index| sessions.sessions[index].connection) {
        sessions.handle_message(START, connection, create_welcome(true), outbox);
    }
    run_until(&mut sessions, 0, outbox);
    assert_eq!((sessions.list().len(), sessions.attempts.len()), (2, 2));
}

#[test]
fn relays_a_heartbeat_only_from_a_router_connection() {
    let outbox = &mut Outbox::default();
    let mut sessions = establish_sessions(outbox);
    let heartbeat = Box::new(SigningKey::from_seed(&[2; 32]).sign(RouterHeartbeat {
        router: RouterId(0),
        stamp: HeartbeatStamp { incarnation: 1, time: START },
        echoes: Vec::new(),
        denial_count: 0,
        first_denial_number: 0,
        denials: Vec::new(),
    }));
    let relay = SessionMessage::Relay { routers: vec![RouterId(1)], heartbeat };
    let (gateway, data_channel) = (sessions.sessions[0].connection, outbox.allocate_connection());
    while outbox.pop().is_some() {}
    for (connection, is_relayed) in [(data_channel, false), (gateway, true)] {
        sessions.handle_message(START, connection, relay.clone(), outbox);
        assert_eq!(outbox.pop().is_some(), is_relayed);
    }
}

#[test]
fn presents_its_latest_checkpoint_to_new_and_degraded_routers() {
    let outbox = &mut Outbox::default();
    let mut sessions = establish_sessions(outbox);
    let [gateway, standby] = [0, 1].map(|index| sessions.sessions[index].connection);
    let create_checkpoint = |history| {
        let (cluster, position, time) =
            (ClusterId([0; 16]), Default::default(), Default::default());
        let checkpoint = Checkpoint { cluster, history, position, time, denial_count: 0 };
        SessionMessage::Checkpoint(SigningKey::from_seed(&[2; 32]).sign(checkpoint).into())
    };
    let take_presentations = |outbox: &mut Outbox| {
        Vec::from_iter(std::iter::from_fn(|| outbox.pop()).filter_map(|output| match output {
            Output::Send {
                connection,
                message: blindcast_protocol::Message::Session(SessionMessage::Checkpoint(signed)),
                ..
            } => Some((connection, signed.get_unverified().history)),
            _ => None,
        }))
    };
    let degradation = SessionMessage::Welcome(ClusterView { routers: vec![], is_degraded: true });
    for (connection, message, expected) in [
        (gateway, create_checkpoint(2), vec![]),
        (standby, create_checkpoint(1), vec![]),
        (standby, degradation, vec![(standby, 2)]),
        (gateway, create_checkpoint(3), vec![(standby, 3)]),
    ] {
        sessions.handle_message(START, connection, message, outbox);
        assert_eq!(take_presentations(outbox), expected);
    }
    sessions.handle_closed(START, standby, "closed", outbox);
    let connection = sessions.attempts[0].connection;
    sessions.handle_message(START, connection, create_challenge(2), outbox);
    assert_eq!(take_presentations(outbox), [(connection, 3)]);
}

#[test]
fn new_session_replaces_a_pinged_gateway_only_after_its_round_trip() {
    for (elapsed_ms, expected) in [(70, [0, 2]), (180, [1, 2])] {
        let outbox = &mut Outbox::default();
        let mut sessions = establish_sessions(outbox);
        let rtt = Duration::from_millis(170);
        sessions.sessions[0].rtt = rtt;
        sessions.sessions[0].send_ping(START, outbox);
        sessions.sessions[1].degraded_check_at = Some(START);
        let (now, url) = (START + Duration::from_millis(elapsed_ms), "ws://router2".to_owned());
        let session = Session::new(now, outbox.allocate_connection(), RouterId(2), url, rtt);
        assert!(sessions.add_session(now, session, outbox));
        assert_eq!(sessions.list_router_ids(), expected);
    }
}

fn count_connections(outbox: &mut Outbox) -> usize {
    let outputs = std::iter::from_fn(|| outbox.pop());
    outputs.filter(|output| matches!(output, Output::Connect { .. })).count()
}

#[test]
fn opens_no_connection_while_its_routers_are_as_slow_as_they_reported() {
    let outbox = &mut Outbox::default();
    let mut sessions = establish_sessions(outbox);
    let load = RouterLoad { request_delay: Duration::from_millis(1500), ..RouterLoad::default() };
    (0..2).for_each(|router| sessions.record_load(START, RouterId(router), load));
    sessions.check_routers(START, outbox);
    count_connections(outbox);
    run_until(&mut sessions, 3000, outbox);
    assert_eq!((count_connections(outbox), sessions.list_router_ids()), (0, vec![0, 1]));
    run_until(&mut sessions, 3200, outbox);
    assert!(count_connections(outbox) > 0);
}

#[test]
fn late_pongs_end_a_failover_and_prevent_the_next() {
    let outbox = &mut Outbox::default();
    let mut sessions = establish_sessions(outbox);
    sessions.check_routers(START, outbox);
    run_until(&mut sessions, 800, outbox);
    assert_eq!(sessions.attempts.len(), MAX_ATTEMPT_COUNT);
    let now = START + Duration::from_millis(800);
    for connection in [0, 1].map(|index| sessions.sessions[index].connection) {
        sessions.handle_message(now, connection, SessionMessage::Pong { sequence: 0 }, outbox);
    }
    assert_eq!(sessions.attempts.len(), 1);
    count_connections(outbox);
    sessions.check_routers(now, outbox);
    assert!(!sessions.sessions.iter().any(Session::is_pinged));
    sessions.check_routers(START + Duration::from_millis(1600), outbox);
    assert!(sessions.sessions.iter().all(Session::is_pinged));
    run_until(&mut sessions, 2800, outbox);
    assert_eq!(count_connections(outbox), 0);
}

#[test]
fn lost_standby_of_a_large_router_is_replaced_later_and_a_silent_attempt_is_hedged() {
    for (margin_ms, is_delayed) in [(0, false), (1000, true)] {
        let outbox = &mut Outbox::default();
        let mut sessions = establish_sessions(outbox);
        sessions.peer_id.0[2] = 100;
        sessions.ping_policy.reply_margin = Duration::from_millis(margin_ms);
        sessions.handle_closed(START, sessions.sessions[1].connection, "reset", outbox);
        let delay_ms = (sessions.standby_at - START).as_millis() as u64;
        assert_eq!((sessions.attempts.is_empty(), delay_ms > 3000), (is_delayed, is_delayed));
        for (elapsed_ms, expected) in [(1, 1), (999, 1), (1001, 2)] {
            run_until(&mut sessions, delay_ms + elapsed_ms, outbox);
            assert_eq!(
                sessions.attempts.len(),
                expected,
                "margin_ms {margin_ms}, elapsed_ms {elapsed_ms}"
            );
        }
    }
}

#[test]
fn drained_queue_does_not_postpone_a_failover() {
    for (silence_ms, expected_ms) in [(0, 900), (400, 100)] {
        let mut sessions = establish_sessions(&mut Outbox::default());
        sessions.record_slice(START, sessions.sessions[0].connection);
        sessions
            .set_queue_delay(START + Duration::from_millis(silence_ms), Duration::from_millis(400));
        assert_eq!(sessions.ping_policy.get_overdue_margin().as_millis(), expected_ms);
    }
}

#[test]
fn standby_attempt_that_falls_silent_after_its_challenge_is_hedged() {
    let outbox = &mut Outbox::default();
    let mut sessions = establish_sessions(outbox);
    sessions.handle_closed(START, sessions.sessions[1].connection, "reset", outbox);
    sessions.handle_message(START, sessions.attempts[0].connection, create_challenge(2), outbox);
    run_until(&mut sessions, 1001, outbox);
    assert_eq!(sessions.attempts.len(), 2);
}
