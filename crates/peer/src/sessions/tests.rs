//! When a peer starts connection attempts, and which error it reports.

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
    let mut sessions = start_sessions(outbox);
    sessions.attempts.clear();
    for index in 0..2 {
        let (link, url) = (outbox.allocate_link(), format!("ws://router{index}"));
        let mut session = Session::new(START, link, RouterId(index), url, Duration::ZERO);
        session.degraded_check_at = Some(START + DEGRADED_TIMEOUT);
        sessions.sessions.push(session);
    }
    run_until(&mut sessions, 2500, outbox);
    assert_eq!((sessions.list().len(), sessions.attempts.len()), (2, 1));
}

/// Returns the attempts that are running 1.5 s after the first router's challenge.
fn count_attempts_after_challenge(challenge_ms: u64) -> usize {
    let outbox = &mut Outbox::default();
    let mut sessions = start_sessions(outbox);
    run_until(&mut sessions, challenge_ms, outbox);
    let (cluster, router) = (ClusterId(Default::default()), RouterId(0));
    let challenge = SessionMessage::Challenge { cluster, router, nonce: Default::default() };
    let now = START + Duration::from_millis(challenge_ms);
    sessions.handle_message(now, sessions.attempts[0].link, challenge, outbox);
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
    sessions.handle_message(START, sessions.attempts[0].link, refusal, outbox);
    sessions.handle_closed(START, sessions.attempts[0].link, "connection refused", outbox);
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
