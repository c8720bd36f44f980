//! Terms, the positions of commands, and the order of withdrawals.

use blindcast_catalog::{
    ArchiveAnswer, CatalogNode, CommandPosition, Comparison, Conflict, Head, Refusal, RestorePlan,
    RestoreSource, SavedSummary, Summary, apply_entry, order_after_summary,
    schema::{Conflicts, ExcludedHistories},
    table::{ReadTables, WriteTables},
};

use super::*;

const ARCHIVE: PublicKey = PublicKey([5; 32]);

impl Fixture {
    pub(super) fn begin_term(&self, term_id: u64, is_rollback_possible: bool) {
        let command = Command::BeginTerm { term_id, serial_gap: term_id, is_rollback_possible };
        self.apply(command).unwrap();
    }

    fn apply_at(
        &self,
        index: u64,
        base_index: u64,
        command: Command,
    ) -> Result<Outcome, Rejection> {
        let apply = |tables: &mut _| apply_entry(tables, index, base_index, self.now, &command);
        self.catalog.write(apply).result
    }

    fn includes(&self, term_id: u64, index: u64) -> bool {
        let position = CommandPosition { term_id, index };
        self.read_summary().covers(Head { position, ..Default::default() })
    }

    fn read_summary(&self) -> Summary {
        self.catalog.read(|tables| Summary::read(tables, &[])).unwrap()
    }

    fn list_conflicts(&self) -> Vec<(CatalogNode, Conflict)> {
        self.catalog.read(|tables| tables.list_all::<Conflicts>()).unwrap()
    }

    fn enroll_archive(&self, key: PublicKey) {
        self.apply(Command::EnrollArchive { key, name: String::new() }).unwrap();
    }
}

#[test]
fn diverged_logs_share_neither_serials_nor_positions() {
    let original = Fixture::new();
    original.begin_term(100, false);
    original.apply_at(10, 9, original.create_reserve(1, vec![create_reservation(1)])).unwrap();
    let fork = original.clone();
    original.apply_at(11, 10, original.create_reserve(1, vec![create_reservation(2)])).unwrap();
    fork.begin_term(200, true);
    fork.apply_at(12, 11, fork.create_reserve(1, vec![create_reservation(3)])).unwrap();

    let lost_pack = original.list_live_packs()[1];
    assert_eq!(fork.catalog.get_pack(lost_pack.serial), PackStatus::Unknown);
    assert!(fork.includes(100, 10) && original.includes(100, 10));
    assert!(!fork.includes(100, 11) && !original.includes(200, 12));
}

#[test]
fn clock_stops_until_every_enrolled_archive_has_compared_its_log() {
    let fixture = Fixture::new();
    fixture.apply(Command::EnrollArchive { key: ARCHIVE, name: String::new() }).unwrap();
    let packs = fixture.reserve(1, &[1]).unwrap();
    fixture.begin_term(1, true);
    fixture.begin_term(2, false);
    fixture.advance_clock(2 * LEASE_DURATION);
    assert_eq!(fixture.list_live_packs(), packs);
    assert_eq!(fixture.catalog.list_uncompared_archives(), Some(vec![ARCHIVE]));
    fixture.apply(Command::ConfirmHistory).unwrap();
    fixture.advance_clock(2 * LEASE_DURATION);
    assert_eq!(fixture.list_live_packs(), packs);
    assert_eq!(fixture.catalog.list_uncompared_archives(), Some(Vec::new()));
    for command in [
        Command::RecordComparison { node: CatalogNode::Archive(ARCHIVE), conflict: None },
        Command::RetireArchive { key: ARCHIVE },
    ] {
        let fixture = fixture.clone();
        fixture.apply(command).unwrap();
        fixture.advance_clock(2 * LEASE_DURATION);
        assert_eq!(fixture.list_live_packs(), []);
    }
}

#[test]
fn nothing_expires_beside_an_awaited_router_or_an_unverified_report() {
    let conflict =
        Some(Conflict { head: Some(Head::default().to_diverged()), is_authentic: false });
    let node = CatalogNode::Archive(ARCHIVE);
    for [start, end] in [
        [vec!["ws://a".to_owned()], vec![]].map(|urls| Command::SetAwaitedRouters { urls }),
        [conflict, None].map(|conflict| Command::RecordComparison { node, conflict }),
    ] {
        let fixture = Fixture::new();
        let packs = fixture.reserve(1, &[1]).unwrap();
        fixture.apply(start).unwrap();
        fixture.advance_clock(2 * LEASE_DURATION);
        assert_eq!(fixture.list_live_packs(), packs);
        fixture.apply(Command::CollectUnknownPacks).unwrap_err();
        fixture.apply(end).unwrap();
        fixture.advance_clock(CLOCK_STEP);
        assert_eq!(fixture.list_live_packs(), []);
    }
}

#[test]
fn exclusion_ends_a_conflict_whose_clock_was_ahead() {
    let (fixture, node) = (Fixture::new(), CatalogNode::Archive(ARCHIVE));
    fixture.begin_term(1, false);
    fixture.apply(Command::RecordSigningKey { key: OPERATOR }).unwrap();
    fixture.enroll_archive(ARCHIVE);
    let head = Head { time: fixture.now + LEASE_DURATION, ..Head::default().to_diverged() };
    let conflict = Some(Conflict { head: Some(head), is_authentic: true });
    fixture.apply(Command::RecordComparison { node, conflict }).unwrap();
    fixture.apply(Command::RetireArchive { key: ARCHIVE }).unwrap();
    assert_eq!(fixture.list_conflicts().len(), 1);
    fixture.apply(Command::ExcludeArchive { key: ARCHIVE }).unwrap();
    // The record of a poll that was compared before the exclusion.
    fixture.apply(Command::RecordComparison { node, conflict }).unwrap();
    assert_eq!(fixture.list_conflicts(), []);
    assert_eq!(fixture.read_summary().compare(node, head), Comparison::Excluded);
    fixture.apply(Command::AllowArchive { key: ARCHIVE }).unwrap();
    assert_eq!(fixture.read_summary().compare(node, head), Comparison::Conflicting);
}

#[test]
fn migration_keeps_the_conflicts_and_the_discarded_logs_of_version_4() {
    let fixture = Fixture::new();
    fixture.begin_term(1, false);
    let keys @ [compared, discarded, conflicting] = [1, 2, 3].map(|byte| PublicKey([byte; 32]));
    keys.into_iter().for_each(|key| fixture.enroll_archive(key));
    for key in [discarded, conflicting] {
        fixture.apply(Command::SetArchiveConflictV4 { key, is_conflicting: true }).unwrap();
    }
    for key in [compared, discarded] {
        fixture.apply(Command::RetireArchive { key }).unwrap();
    }
    let compare_archives = || {
        let (summary, head) = (fixture.read_summary(), Head::default().to_diverged());
        keys.map(|key| summary.compare(CatalogNode::Archive(key), head))
    };
    let expected = [Comparison::Conflicting, Comparison::Excluded, Comparison::Conflicting];
    assert_eq!(compare_archives(), expected);
    fixture.apply(Command::RecordSigningKey { key: OPERATOR }).unwrap();
    assert_eq!(compare_archives(), expected);
    let conflict = Conflict { head: None, is_authentic: true };
    assert_eq!(fixture.list_conflicts(), [(CatalogNode::Archive(conflicting), conflict)]);
}

#[test]
fn lift_that_was_issued_before_a_repeated_takedown_is_rejected() {
    let fixture = Fixture::new();
    fixture.commit(1, &fixture.reserve(1, &[1]).unwrap()).unwrap();
    fixture.begin_term(1, false);
    let set_takedown = |index, base_index, is_taken_down| {
        fixture.apply_at(index, base_index, Command::SetTakedown { title: TITLE, is_taken_down })
    };
    set_takedown(10, 9, true).unwrap();
    set_takedown(11, 10, true).unwrap();
    assert_eq!(set_takedown(12, 10, false), Err(Rejection::Superseded));
    assert!(fixture.catalog.is_taken_down(TITLE));
    set_takedown(13, 11, false).unwrap();
    assert!(!fixture.catalog.is_taken_down(TITLE));
}

#[test]
fn removal_that_trusts_the_key_is_both_superseded_and_superseding() {
    let fixture = Fixture::new();
    fixture.begin_term(1, false);
    let key = fixture.owner;
    let restriction = Command::RemoveAndRestrictMember { key, revoked_period: None };
    fixture.apply_at(10, 9, restriction).unwrap();
    assert_eq!(fixture.apply_at(11, 9, Command::RemoveMember { key }), Err(Rejection::Superseded));
    fixture.apply_at(12, 11, Command::RemoveMember { key }).unwrap();
    let enrollment = Command::SetMember { key, name: String::new(), quota_bytes: 1 };
    assert_eq!(fixture.apply_at(13, 11, enrollment), Err(Rejection::Superseded));
}

#[test]
fn retirements_of_0_3_0_bind_a_restore_until_a_migrated_catalog_supersedes_them() {
    let fixture = Fixture::new();
    fixture.begin_term(1, false);
    fixture.apply_at(10, 9, Command::EnrollArchive { key: ARCHIVE, name: String::new() }).unwrap();
    let saved_summary = Some(SavedSummary::from_retired_archives([ARCHIVE].into()));
    let plan = RestorePlan { saved_summary, ..Default::default() };
    let check_adoption = || {
        let candidate = fixture.read_summary();
        let answer =
            ArchiveAnswer { head: Some(candidate.head), was_retired: false, refusal: None };
        plan.check_adoption(&RestoreSource::default(), ARCHIVE, answer, &candidate)
    };
    assert_eq!(check_adoption(), Err(Refusal::Retired));
    fixture.apply(Command::RecordSigningKey { key: OPERATOR }).unwrap();
    assert_eq!(check_adoption(), Ok(()));
}

#[test]
fn takedown_that_was_issued_before_a_lift_is_rejected_from_version_6_until_a_restore() {
    let fixture = Fixture::new();
    fixture.commit(1, &fixture.reserve(1, &[1]).unwrap()).unwrap();
    fixture.begin_term(1, false);
    let set_takedown = |index, base_index, is_taken_down| {
        fixture.apply_at(index, base_index, Command::SetTakedown { title: TITLE, is_taken_down })
    };
    set_takedown(10, 9, false).unwrap();
    set_takedown(11, 9, true).unwrap();
    fixture.apply(Command::RaiseSchemaVersion { version: 6 }).unwrap();
    set_takedown(13, 12, false).unwrap();
    assert_eq!(set_takedown(14, 12, true), Err(Rejection::Superseded));
    assert!(!fixture.catalog.is_taken_down(TITLE));
    fixture.catalog.write(|tables| prepare_restored_catalog(tables, fixture.now));
    set_takedown(2, 1, true).unwrap();
}

#[test]
fn restore_follows_the_saved_summary_whatever_the_clocks_read() {
    let (fixture, node) = (Fixture::new(), CatalogNode::Archive(ARCHIVE));
    fixture.begin_term(1, false);
    fixture.apply(Command::RecordSigningKey { key: OPERATOR }).unwrap();
    fixture.enroll_archive(ARCHIVE);
    let head = Head { time: fixture.now + LEASE_DURATION, ..Head::default().to_diverged() };
    let saved = SavedSummary { head, history: Default::default(), retirements: Default::default() };
    fixture.catalog.write(|tables| order_after_summary(tables, &saved));
    assert!(!fixture.read_summary().supersedes(head));
    fixture.apply_at(0, 0, Command::ExcludeArchive { key: ARCHIVE }).unwrap();
    let summary = fixture.read_summary();
    assert!(summary.supersedes(head) && summary.compare(node, head) == Comparison::Excluded);
}

#[test]
fn archive_that_a_restore_gave_up_conflicts_only_in_a_later_history() {
    let fixture = Fixture::new();
    fixture.begin_term(1, false);
    fixture.enroll_archive(ARCHIVE);
    let compare_histories = |time| {
        let ends = [7, 8].map(|term_id| CommandPosition { term_id, index: 1 });
        let summary = fixture.catalog.read(|tables| Summary::read(tables, &ends)).unwrap();
        let head = Head { time: WallTime(time), ..Head::default().to_diverged() };
        [7, 8].map(|history| summary.compare_archive(ARCHIVE, head, history))
    };
    let (given_up, kept) =
        ([Comparison::Excluded, Comparison::Conflicting], [Comparison::Conflicting; 2]);
    assert_eq!(compare_histories(0), kept);
    // As a restore of 0.3.0 does.
    fixture.apply(Command::RetireArchive { key: ARCHIVE }).unwrap();
    fixture.apply(Command::RecordSigningKey { key: OPERATOR }).unwrap();
    assert_eq!([0, u64::MAX].map(compare_histories), [given_up, kept]);
    fixture.apply(Command::ExcludeArchive { key: ARCHIVE }).unwrap();
    fixture.catalog.write(|tables| tables.insert::<ExcludedHistories>((ARCHIVE, 7), ()));
    assert_eq!(compare_histories(u64::MAX), given_up);
    fixture.apply(Command::AllowArchive { key: ARCHIVE }).unwrap();
    assert_eq!([0, u64::MAX].map(compare_histories), [kept; 2]);
}
