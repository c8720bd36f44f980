//! Checks of titles while the routers have no leader.

use std::{collections::BTreeSet, time::Instant};

use blindcast_listing::Scope;

use super::*;
use crate::{
    cluster::{Answer, select_random_chunk},
    revision::RevisionId,
    state::Status,
};

#[derive(Clone, Copy, PartialEq)]
enum Outcome {
    Delivered,
    Undelivered,
    Unanswered,
}

use Outcome::*;

/// Returns the start of the outage after `checks`, each with the time of its question. Each
/// revision is of a title of its own.
fn find_outage_start(checks: impl IntoIterator<Item = (u64, RevisionId, Outcome)>) -> Option<u64> {
    let mut status = Status { is_outage_ended: true, ..Default::default() };
    let mut start_s = None;
    for (time_s, revision_id, outcome) in checks {
        let answer = match outcome {
            Delivered => Ok(Answer::Unconfirmed(None)),
            Undelivered => Ok(Answer::Undelivered(SegmentIndex(0))),
            Unanswered => Err(ApiError::ClusterUnreachable("no answer".into())),
        };
        let title_id = TitleId([revision_id as u8; 16]);
        start_s = status.track_title_check(title_id, &[(revision_id, &answer)], time_s);
        let first_failure = status.first_failure.unwrap_or((Instant::now(), time_s));
        status.first_failure = (outcome == Unanswered).then_some(first_failure);
    }
    start_s
}

#[test]
fn only_consecutive_failures_of_one_read_are_an_outage() {
    // Two pauses of the tabs fail the reads of different titles, which have not been repeated yet.
    let checks = [(100, 1, Undelivered), (103, 2, Delivered), (115, 3, Undelivered)];
    assert_eq!(find_outage_start(checks), None);
    let checks = [(100, 1, Undelivered), (106, 1, Delivered), (109, 1, Undelivered)];
    let find_start = |end_s| find_outage_start(checks.into_iter().chain([(end_s, 1, Undelivered)]));
    assert_eq!([118, 119].map(find_start), [None, Some(109)]);
}

#[test]
fn failed_reads_are_repeated_until_they_succeed_and_only_as_many_as_run_at_once() {
    let (failed, mut status) = (Ok(Answer::Undelivered(SegmentIndex(7))), Status::default());
    for time_s in [100, 110] {
        for index in 0..30 {
            status.track_title_check(TitleId([index; 16]), &[(1, &failed)], time_s);
        }
    }
    let title_ids = status.failed_reads.list_titles();
    assert_eq!(title_ids.len(), crate::cluster::MAX_CONCURRENT_REQUEST_COUNT);
    for title_id in title_ids {
        assert_eq!(status.failed_reads.find_outage_start(), Some(100));
        assert_eq!(status.failed_reads.find_segment((title_id, 1)), Some(SegmentIndex(7)));
        status.track_title_check(title_id, &[(1, &Ok(Answer::Unconfirmed(None)))], 111);
    }
    assert!(status.failed_reads.list_titles().is_empty());
}

#[test]
fn alternating_unanswered_questions_and_failed_reads_are_an_outage() {
    for outcomes in [[Undelivered, Unanswered], [Unanswered, Undelivered]] {
        let checks = (100..).step_by(3).zip(outcomes.into_iter().cycle());
        let checks = checks.map(|(time_s, outcome)| (time_s, 1, outcome));
        assert_eq!(find_outage_start(checks.clone().take(4)), None);
        assert_eq!(find_outage_start(checks.clone().take(5)), Some(100));
        assert_eq!(find_outage_start(checks.take(5).chain([(115, 1, Delivered)])), None);
    }
}

#[test]
fn unanswered_questions_make_no_outage_of_the_time_in_which_reads_succeeded() {
    let checks = [(0, 1, Delivered), (100, 1, Unanswered), (120, 1, Unanswered)];
    assert_eq!(find_outage_start(checks), None);
}

#[test]
fn unanswered_question_continues_only_the_failed_read_that_it_repeats() {
    let checks = [(0, 1, Delivered), (100, 1, Undelivered), (103, 2, Delivered)];
    assert_eq!(find_outage_start(checks.into_iter().chain([(115, 3, Unanswered)])), None);
    assert_eq!(find_outage_start(checks.into_iter().chain([(115, 1, Unanswered)])), Some(100));
}

#[test]
fn unanswered_question_ends_no_outage() {
    let checks =
        [(100, 1, Undelivered), (110, 1, Undelivered), (113, 2, Delivered), (116, 3, Unanswered)];
    assert_eq!(find_outage_start(checks), Some(100));
}

#[test]
fn outage_ends_when_a_leader_answers_the_repeated_check() {
    let (failed, current) =
        (Ok(Answer::Undelivered(SegmentIndex(0))), Ok(Answer::Current(Default::default())));
    let mut status = Status::default();
    status.track_title_check(TITLE_ID, &[(1, &failed)], 100);
    assert_eq!(status.track_title_check(TITLE_ID, &[(1, &failed)], 110), Some(100));
    assert_eq!(status.track_title_check(TITLE_ID, &[(1, &current)], 111), None);
}

#[test]
fn outage_does_not_wait_for_a_revision_that_has_gone_out_of_use() {
    let (failed, delivered) =
        (Ok(Answer::Undelivered(SegmentIndex(0))), Ok(Answer::Unconfirmed(None)));
    let (mut status, other_id) = (Status::default(), TitleId([2; 16]));
    status.track_title_check(TITLE_ID, &[(1, &failed), (2, &failed)], 100);
    assert_eq!(status.track_title_check(TITLE_ID, &[(2, &failed)], 110), Some(100));
    assert_eq!(status.track_title_check(other_id, &[(3, &delivered)], 111), Some(100));
    assert_eq!(status.track_title_check(TITLE_ID, &[(4, &delivered)], 112), None);
}

#[test]
fn failed_reads_do_not_shorten_a_loss_that_the_leader_confirms_later() {
    let fixture = Fixture::new();
    fixture.pay_offer("film");
    // The rental ends between the last successful check and the first failed read.
    fixture.record_check(10, None);
    let checks = [10, 20].map(|delay_s| (PERIOD_S + delay_s, 1, Undelivered));
    fixture.transact(|store| store.start_outage(find_outage_start(checks).unwrap()));
    fixture.database.transact_at(PERIOD_S + 30, |store| store.end_outage()).unwrap();
    assert_eq!(fixture.list_refund_reasons(), [""; 0]);
    fixture.record_check(PERIOD_S + 31, Some(false));
    assert_eq!(fixture.list_refund_reasons(), ["unavailable"]);
}

/// Returns the segments that checks read of a film with one segment in each of two chapters.
fn list_sampled_segments(lost_scopes: &[Scope]) -> Vec<u32> {
    let revision = Fixture::new().transact(|store| store.get_revision(1));
    let lost_scopes = BTreeSet::from_iter(lost_scopes.iter().cloned());
    let chunks = (0..100).filter_map(|_| select_random_chunk(&revision, &lost_scopes));
    Vec::from_iter(BTreeSet::from_iter(chunks.map(|(_, segment)| segment.0)))
}

#[test]
fn checks_read_every_segment() {
    assert_eq!(list_sampled_segments(&[]), [0, 1]);
}

#[test]
fn checks_read_only_the_intact_chapters_of_a_film_with_a_loss() {
    assert_eq!(list_sampled_segments(&[Scope::Film, Scope::Chapter(1)]), [1]);
    assert_eq!(list_sampled_segments(&[Scope::Film, Scope::Chapter(2)]), [0]);
    assert_eq!(list_sampled_segments(&[Scope::Film]), [0; 0]);
}
