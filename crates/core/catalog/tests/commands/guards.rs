//! What a member cannot do to another member, or against the operator.

use blindcast_catalog::{
    CredentialStatus::{Refused, Registered},
    Member,
};
use blindcast_protocol::session::CredentialId;

use super::*;

impl Fixture {
    fn create_other_member(&self) -> Self {
        let key = SigningKey::from_seed(&[2; 32]);
        let owner = key.get_public_key();
        self.enroll(owner, 100);
        Self { key, owner, ..self.clone() }
    }
}

#[test]
fn deleted_title_s_id_stays_with_its_owner() {
    for is_deleted_before_upgrade in [false, true] {
        let fixture = Fixture::new();
        if !is_deleted_before_upgrade {
            fixture.begin_term(1, false);
        }
        fixture.save_revision(&[1]);
        fixture.apply(fixture.create_deletion(fixture.owner)).unwrap();
        fixture.begin_term(2, false);
        fixture.advance_clock(2 * blindcast_catalog::RETENTION_PERIOD);
        let other = fixture.create_other_member();
        let expected = Rejection::NotAuthorized { requester: other.owner, title: TITLE };
        assert_eq!(
            fixture.apply(other.create_reserve(1, vec![create_reservation(2)])),
            Err(expected)
        );
        fixture.save_revision(&[1]);
    }
}

#[test]
fn log_without_a_term_replays_the_takeover_of_a_title_s_id() {
    let fixture = Fixture::new();
    fixture.save_revision(&[1]);
    fixture.apply(fixture.create_deletion(fixture.owner)).unwrap();
    let other = fixture.create_other_member();
    other.save_revision(&[2]);
    other.begin_term(1, false);
    other.apply(other.create_deletion(OPERATOR)).unwrap();
    let owner = Fixture { catalog: other.catalog, ..fixture };
    owner.save_revision(&[1]);
}

#[test]
fn removed_member_without_live_titles_keeps_its_name_and_quota() {
    let fixture = Fixture::new();
    fixture.begin_term(1, false);
    let expected = fixture.catalog.get_member(fixture.owner).unwrap();
    for key in [fixture.owner, PublicKey([3; 32])] {
        fixture.apply(Command::RemoveMember { key }).unwrap();
    }
    let expected = Member { is_enrolled: false, ..expected };
    assert_eq!(fixture.catalog.list_members(), [(fixture.owner, expected)]);
}

#[test]
fn enrollment_registers_revoked_credentials_again_with_their_times() {
    let mut fixture = Fixture::new();
    fixture.begin_term(1, false);
    let id = CredentialId { owner: fixture.owner, digest: [1; 32] };
    fixture.apply(Command::RegisterCredential(id)).unwrap();
    fixture.now += Duration::from_secs(10);
    for (period_s, expected) in
        [(Some(20), Refused), (None, Registered), (Some(5), Registered), (Some(20), Refused)]
    {
        let revoked_period = period_s.map(Duration::from_secs);
        fixture.apply(Command::RemoveAndRestrictMember { key: id.owner, revoked_period }).unwrap();
        assert_eq!(fixture.catalog.get_credential_status(id), expected, "{period_s:?}");
        fixture.enroll(id.owner, 100);
    }
}

#[test]
fn title_that_its_owner_has_deleted_can_be_taken_down() {
    let fixture = Fixture::new();
    fixture.begin_term(1, false);
    let takedown = Command::SetTakedown { title: TITLE, is_taken_down: true };
    assert_eq!(fixture.apply(takedown.clone()), Err(Rejection::TitleNotFound { title: TITLE }));
    fixture.save_revision(&[1]);
    fixture.apply(fixture.create_deletion(fixture.owner)).unwrap();
    fixture.apply(takedown).unwrap();
    assert_eq!(fixture.reserve(1, &[1]), Err(Rejection::TakenDown { title: TITLE }));
}

#[test]
fn owner_restores_what_the_operator_has_deleted_only_after_a_lift() {
    let fixture = Fixture::new();
    fixture.begin_term(1, false);
    fixture.apply(Command::EnrollArchive { key: deletion::ARCHIVE, name: String::new() }).unwrap();
    let revision = fixture.save_revision(&[1]);
    fixture.apply(fixture.create_deletion(OPERATOR)).unwrap();
    let root = revision.get_root();
    let restored = fixture.sign_again(&revision, |description| description.parent = Some(root));
    let headers = vec![restored.get_header().get_signed().clone()];
    let undeletion = Command::Undelete { owner: fixture.owner, title: TITLE, root, headers };
    let error = fixture.apply(undeletion.clone()).unwrap_err();
    assert!(error.to_string().contains("the operator has deleted"), "{error}");
    fixture.apply(Command::SetTakedown { title: TITLE, is_taken_down: false }).unwrap();
    fixture.apply(undeletion).unwrap();
}

#[test]
fn operator_s_deletion_also_bars_the_title_s_earlier_deletions() {
    let fixture = Fixture::new();
    fixture.begin_term(1, false);
    fixture.apply(Command::EnrollArchive { key: deletion::ARCHIVE, name: String::new() }).unwrap();
    let first = fixture.save_revision(&[1]);
    fixture.apply(fixture.create_deletion(fixture.owner)).unwrap();
    let root = first.get_root();
    let second = fixture.create_revision(&fixture.reserve(1, &[2]).unwrap());
    let second = fixture.sign_again(&second, |description| description.parent = Some(root));
    let parent = Some(second.get_root());
    fixture.apply(fixture.create_commit(1, second)).unwrap();
    fixture.apply(fixture.create_deletion(OPERATOR)).unwrap();
    let restored = fixture.sign_again(&first, |description| description.parent = parent);
    let headers = vec![restored.get_header().get_signed().clone()];
    let undeletion = Command::Undelete { owner: fixture.owner, title: TITLE, root, headers };
    assert_eq!(
        fixture.apply(undeletion.clone()),
        Err(Rejection::DeletedByOperator { title: TITLE })
    );
    fixture.apply(Command::SetTakedown { title: TITLE, is_taken_down: false }).unwrap();
    fixture.apply(undeletion).unwrap();
}

#[test]
fn no_single_wrong_clock_keeps_a_recent_credential_from_being_revoked() {
    let (period, offset) = (Duration::from_secs(3600), Duration::from_secs(7200));
    let correct = Fixture::new().now + offset;
    let (behind, ahead) = (Fixture::new().now, correct + offset);
    for [registered, issued, logged] in
        [[behind, correct, correct], [correct, ahead, correct], [correct, correct, ahead]]
    {
        let mut fixture = Fixture { now: correct, ..Fixture::new() };
        fixture.begin_term(1, false);
        fixture.apply(Command::RecordSigningKey { key: OPERATOR }).unwrap();
        fixture.apply(Command::RaiseSchemaVersion { version: 6 }).unwrap();
        let id = CredentialId { owner: fixture.owner, digest: [1; 32] };
        fixture.now = registered;
        fixture.apply(Command::RegisterCredential(id)).unwrap();
        fixture.now = logged;
        fixture.apply(Command::RemoveMemberAndRevoke { key: id.owner, issued, period }).unwrap();
        assert_eq!(fixture.catalog.get_credential_status(id), Refused, "{registered:?} {issued:?}");
    }
}

#[test]
fn corrected_clock_step_does_not_widen_a_later_revocation() {
    let (day, period) = (Duration::from_secs(86_400), Duration::from_secs(3600));
    let mut fixture = Fixture::new();
    let correct = fixture.now;
    fixture.begin_term(1, false);
    fixture.apply(Command::RaiseSchemaVersion { version: 6 }).unwrap();
    fixture.now = correct + 30 * day;
    fixture.apply(Command::RecordSigningKey { key: OPERATOR }).unwrap();
    let ids = [1, 2].map(|byte| CredentialId { owner: fixture.owner, digest: [byte; 32] });
    for (id, time) in ids.into_iter().zip([correct, correct + 2 * day]) {
        fixture.now = time;
        fixture.apply(Command::RegisterCredential(id)).unwrap();
    }
    let (key, issued) = (fixture.owner, fixture.now);
    fixture.apply(Command::RemoveMemberAndRevoke { key, issued, period }).unwrap();
    assert_eq!(ids.map(|id| fixture.catalog.get_credential_status(id)), [Registered, Refused]);
}

/// The log is equal to one whose clock was behind at the registration, which must be revoked.
#[test]
#[should_panic(expected = "short-clock-step-widens-revoke-since")]
fn clock_step_that_is_shorter_than_the_period_does_not_widen_a_revocation() {
    let (day, mut fixture) = (Duration::from_secs(86_400), Fixture::new());
    let correct = fixture.now;
    fixture.begin_term(1, false);
    fixture.apply(Command::RaiseSchemaVersion { version: 6 }).unwrap();
    fixture.now = correct + 2 * day;
    fixture.apply(Command::RecordSigningKey { key: OPERATOR }).unwrap();
    fixture.now = correct;
    let id = CredentialId { owner: fixture.owner, digest: [1; 32] };
    fixture.apply(Command::RegisterCredential(id)).unwrap();
    fixture.now = correct + 4 * day;
    let (key, issued, period) = (fixture.owner, fixture.now, 3 * day);
    fixture.apply(Command::RemoveMemberAndRevoke { key, issued, period }).unwrap();
    let status = fixture.catalog.get_credential_status(id);
    assert_eq!(status, Registered, "short-clock-step-widens-revoke-since");
}

#[test]
fn upgrade_approves_only_the_archives_that_were_enrolled_before_it() {
    let fixture = Fixture::new();
    fixture.begin_term(1, false);
    let keys @ [enrolled, retired, later] = [11, 12, 13].map(|byte| PublicKey([byte; 32]));
    let enroll = |key| fixture.apply(Command::EnrollArchive { key, name: String::new() }).unwrap();
    _ = [enrolled, retired].map(enroll);
    fixture.apply(Command::RetireArchive { key: retired }).unwrap();
    for _ in 0..2 {
        fixture.apply(Command::RaiseSchemaVersion { version: 6 }).unwrap();
        enroll(later);
    }
    let list_counts = || keys.map(|key| fixture.catalog.get_approved_copy_count(key));
    assert_eq!(list_counts(), [1, 0, 0]);
    fixture.apply(Command::SetArchiveRedundancy { key: later, is_redundant: true }).unwrap();
    assert_eq!(list_counts(), [1, 0, 2]);
    fixture.apply(Command::SetArchiveApproval { key: later, is_approved: false }).unwrap();
    assert_eq!(list_counts(), [1, 0, 0]);
}

#[test]
fn takedown_and_its_end_void_the_operator_s_late_deletion() {
    let fixture = Fixture::new();
    fixture.begin_term(1, false);
    fixture.apply(Command::RaiseSchemaVersion { version: 6 }).unwrap();
    fixture.save_revision(&[1]);
    for is_taken_down in [true, false] {
        let deletion = fixture.create_deletion(OPERATOR);
        fixture.apply(Command::SetTakedown { title: TITLE, is_taken_down }).unwrap();
        assert_eq!(fixture.apply(deletion), Err(Rejection::TitleUpdated { title: TITLE }));
    }
    fixture.apply(fixture.create_deletion(OPERATOR)).unwrap();
}
