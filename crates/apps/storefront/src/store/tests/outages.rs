//! Checks of titles while the routers have no leader.

use std::{collections::BTreeSet, time::Instant};

use blindcast_listing::Scope;

use super::{super::availability::OWED_TIME_VALIDITY_S, *};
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

/// Returns the earliest start of any revision's outage after `checks`, each with the time of its question.
/// Each revision is of a title of its own.
fn find_outage_start(checks: impl IntoIterator<Item = (u64, RevisionId, Outcome)>) -> Option<u64> {
    let mut status = Status { is_outage_ended: true, ..Default::default() };
    let mut keys = Vec::new();
    for (time_s, revision_id, outcome) in checks {
        let answer = match outcome {
            Delivered => Ok(Answer::Unconfirmed(None)),
            Undelivered => Ok(Answer::Undelivered(SegmentIndex(0))),
            Unanswered => Err(ApiError::ClusterUnreachable("no answer".into())),
        };
        let title_id = TitleId([revision_id as u8; 16]);
        status.track_title_check(title_id, &[(revision_id, &answer)], time_s);
        keys.push((title_id, revision_id));
        let first_failure = status.first_failure.unwrap_or((Instant::now(), time_s));
        status.first_failure = (outcome == Unanswered).then_some(first_failure);
    }
    keys.into_iter().filter_map(|key| status.failed_reads.find_outage_start(key)).min()
}

#[test]
fn only_consecutive_failures_of_one_read_are_an_outage() {
    // Two pauses of the tabs fail the reads of different titles, which have not been repeated yet.
    for [first, last] in [[1, 3], [3, 1]] {
        let checks = [(100, first, Undelivered), (103, 2, Delivered), (115, last, Undelivered)];
        assert_eq!(find_outage_start(checks), None);
    }
    let checks = [(100, 1, Undelivered), (106, 1, Delivered), (109, 1, Undelivered)];
    let find_start = |end_s| find_outage_start(checks.into_iter().chain([(end_s, 1, Undelivered)]));
    assert_eq!([118, 119].map(find_start), [None, Some(109)]);
}

#[test]
fn each_failed_read_is_repeated_until_it_succeeds_and_at_once_until_it_is_an_outage() {
    let (failed, mut status) = (Ok(Answer::Undelivered(SegmentIndex(7))), Status::default());
    let title_ids = BTreeSet::from_iter((0..30).map(|index| TitleId([index; 16])));
    for (time_s, undecided_count) in [(100, 30), (109, 30), (110, 0)] {
        title_ids.iter().for_each(|&id| status.track_title_check(id, &[(1, &failed)], time_s));
        assert_eq!(status.failed_reads.list_undecided_titles().len(), undecided_count);
    }
    assert_eq!(status.failed_reads.list_titles(), title_ids);
    for title_id in title_ids {
        assert_eq!(status.failed_reads.find_outage_start((title_id, 1)), Some(100));
        assert_eq!(status.failed_reads.find_segment((title_id, 1)), Some(SegmentIndex(7)));
        status.track_title_check(title_id, &[(1, &Ok(Answer::Unconfirmed(None)))], 111);
    }
    assert!(status.failed_reads.list_titles().is_empty());
}

/// Returns the start of the outage of a title that has played at `success_s`, and fails from 130 to
/// `end_s`. Another has failed since 100.
fn find_late_outage_start(success_s: u64, end_s: u64) -> Option<u64> {
    let (failed, mut status) = (Ok(Answer::Undelivered(SegmentIndex(0))), Status::default());
    status.track_title_check(TITLE_ID, &[(1, &Ok(Answer::Unconfirmed(None)))], success_s);
    status.track_title_check(TitleId([2; 16]), &[(2, &failed)], 100);
    for time_s in [130, end_s] {
        status.track_title_check(TITLE_ID, &[(1, &failed)], time_s);
    }
    status.failed_reads.find_unsaved_outage((TITLE_ID, 1)).map(|outage| outage.start)
}

#[test]
fn outage_that_a_round_finds_late_is_repaid_from_its_first_failure_or_the_last_success() {
    assert_eq!(
        [50, 120].map(|success_s| find_late_outage_start(success_s, 140)),
        [Some(100), Some(120)]
    );
}

#[test]
#[should_panic = "the outage is not repaid"]
fn known_bug_outage_that_ends_soon_after_a_round_finds_it_is_not_repaid() {
    assert!(find_late_outage_start(50, 139).is_some(), "the outage is not repaid");
}

#[test]
fn outage_of_reads_compensates_only_the_rentals_of_its_revision() {
    for (end_s, lost_s) in [(40, 30), (2 * PERIOD_S, 190 + OWED_TIME_VALIDITY_S)] {
        let fixture = Fixture::new();
        fixture.pay_offer("film");
        fixture
            .publish_revision(1, ["A", "B"], "subtitle:fr", change_offers("chapters=1"))
            .unwrap();
        fixture.pay_offer("film");
        for _ in 0..2 {
            fixture
                .database
                .transact_at(20, |store| store.start_read_outage(TITLE_ID, 2, 10))
                .unwrap();
        }
        for revision_id in [1, 2, 2] {
            fixture
                .database
                .transact_at(end_s, |store| store.end_read_outage(revision_id, store.now_s))
                .unwrap();
        }
        assert_eq!(fixture.list_expiries(), [PERIOD_S + 1, PERIOD_S + 1 + lost_s]);
        fixture.assert_no_refund();
    }
}

#[test]
fn outage_that_the_database_has_refused_is_compensated_later_up_to_its_last_failure() {
    let (fixture, mut status, key) = (Fixture::new(), Status::default(), (TITLE_ID, 1));
    fixture.pay_offer("film");
    let failed = Ok(Answer::Undelivered(SegmentIndex(0)));
    for (time_s, answer) in
        [(10, &failed), (25, &failed), (40, &failed), (43, &Ok(Answer::Unconfirmed(None)))]
    {
        status.track_title_check(TITLE_ID, &[(1, answer)], time_s);
    }
    let outage = status.failed_reads.find_unsaved_outage(key).unwrap();
    let record_outage = |store: &Store| {
        store.start_read_outage(TITLE_ID, 1, outage.start)?;
        store.end_read_outage(1, outage.end)
    };
    fixture.database.transact_at(PERIOD_S + 10, record_outage).unwrap();
    assert_eq!(
        (fixture.list_expiries(), fixture.list_refund_reasons()),
        (vec![PERIOD_S + 31], vec![])
    );
    status.failed_reads.mark_outage_saved(key);
    assert_eq!(status.failed_reads.find_unsaved_outage(key), None);
}

#[test]
fn overlapping_outages_of_reads_and_of_the_routers_are_compensated_once() {
    for (read_end_s, router_end_s) in [(40, 60), (60, 40)] {
        let fixture = Fixture::new();
        fixture.pay_offer("film");
        for time_s in 0..PERIOD_S {
            let record_event = |store: &Store| match time_s {
                20 => store.start_read_outage(TITLE_ID, 1, 10),
                30 => store.start_outage(20),
                _ if time_s == read_end_s => store.end_read_outage(1, store.now_s),
                _ if time_s == router_end_s => store.end_outage(),
                _ => Ok(()),
            };
            fixture.database.transact_at(time_s, record_event).unwrap();
        }
        assert_eq!(fixture.list_expiries(), [PERIOD_S + 1 + 50]);
        assert_eq!(fixture.list_refund_reasons(), [""; 0]);
    }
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
    for (answer, time_s, expected) in [(&failed, 110, Some(100)), (&current, 111, None)] {
        status.track_title_check(TITLE_ID, &[(1, answer)], time_s);
        assert_eq!(status.failed_reads.find_outage_start((TITLE_ID, 1)), expected);
    }
}

#[test]
fn outage_does_not_wait_for_a_revision_that_has_gone_out_of_use() {
    let (failed, delivered) =
        (Ok(Answer::Undelivered(SegmentIndex(0))), Ok(Answer::Unconfirmed(None)));
    let (mut status, other_id) = (Status::default(), TitleId([2; 16]));
    status.track_title_check(TITLE_ID, &[(1, &failed), (2, &failed)], 100);
    status.track_title_check(TITLE_ID, &[(2, &failed)], 110);
    status.track_title_check(other_id, &[(3, &delivered)], 111);
    let keys = [(TITLE_ID, 1), (TITLE_ID, 2), (other_id, 3)];
    assert_eq!(keys.map(|key| status.failed_reads.find_outage_start(key)), [None, Some(100), None]);
    status.track_title_check(TITLE_ID, &[(4, &delivered)], 112);
    assert!(status.failed_reads.list_titles().is_empty());
}

#[test]
fn failed_reads_do_not_shorten_a_loss_that_the_leader_confirms_later() {
    let fixture = Fixture::new();
    fixture.pay_offer("film");
    // The rental ends between the last successful check and the first failed read.
    fixture.record_check(10, None);
    let checks = [10, 20].map(|delay_s| (PERIOD_S + delay_s, 1, Undelivered));
    fixture
        .transact(|store| store.start_read_outage(TITLE_ID, 1, find_outage_start(checks).unwrap()));
    fixture
        .database
        .transact_at(PERIOD_S + 30, |store| store.end_read_outage(1, store.now_s))
        .unwrap();
    assert_eq!(fixture.list_owed_times(), [0]);
    fixture.record_check(PERIOD_S + 31, Some(false));
    fixture.record_check(PERIOD_S + 32, None);
    assert_ne!(fixture.list_owed_times(), [0]);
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
