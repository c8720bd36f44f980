//! Where an archive is enrolled, success includes its receipts.

use std::time::Duration;

use blindcast_catalog::{CatalogView, Command, schema::SCHEMA_VERSION};
use blindcast_client_core::owner::{
    CommitState, SavedUpload, Source, SourceTrack, UploadConfig, UploadError, UploadEvent,
};
use blindcast_format::{MerkleRoot, PublicKey, Revision, SigningKey, TicketId, VerifiedHeader};
use blindcast_protocol::{
    owner::{CatalogRecord, Request, RequestError, Response},
    session::CredentialId,
};
use blindcast_sim::{AccessLink, ActorId, Control, TabSpecification, World, WorldConfig};
use blindcast_testkit::{plan::Behavior, workload::derive_identity};

use crate::{Cluster, Film, TIMEOUT, TITLE};

const ARCHIVE_SEED: [u8; 32] = [9; 32];

fn get_archive_key() -> PublicKey {
    derive_identity(&ARCHIVE_SEED).0.get_public_key()
}

/// Enrolls an archive that is not running, and whose link is slower than the uploader's.
pub(super) fn enroll_archive(cluster: &mut Cluster) -> ActorId {
    enroll_archive_with(cluster, ARCHIVE_SEED, 1.0)
}

pub(super) fn enroll_archive_with(cluster: &mut Cluster, seed: [u8; 32], mbit_s: f64) -> ActorId {
    let key = derive_identity(&seed).0.get_public_key();
    cluster.world.commit(Command::EnrollArchive { key, name: String::new() }).unwrap();
    cluster.world.add_tab(TabSpecification {
        index: None,
        seed,
        access_link: AccessLink::for_router(mbit_s, 30.0),
        quota_bytes: u64::MAX,
        behavior: Behavior::Honest,
        packs: Vec::new(),
    })
}

#[test]
fn cluster_that_requires_an_archive_stores_new_packs_only_while_one_is_enrolled() {
    let config = WorldConfig { requires_archive: true, ..WorldConfig::new(1, 3) };
    let (mut cluster, film) = (Cluster::start_in_world(config, 6, 64 << 20), Film::default());
    let assert_refused = |cluster: &mut Cluster, film: &Film| {
        let pack_count = cluster.world.get_catalog().get_totals().pack_count;
        let outcome = cluster.upload_with(film, |_| {});
        let error = outcome.result.unwrap_err().to_string();
        assert!(error.contains("no archive node") && error.contains("requires_archive"), "{error}");
        assert_eq!(cluster.world.get_catalog().get_totals().pack_count, pack_count);
        outcome.is_source_required
    };
    assert!(!assert_refused(&mut cluster, &film), "a new title is refused before its packaging");
    let archive = enroll_archive_with(&mut cluster, ARCHIVE_SEED, 100.0);
    cluster.world.control(archive, Control::Start);
    cluster.upload_film(&film);

    cluster.world.control(archive, Control::Stop { is_silent: false });
    cluster.world.commit(Command::RetireArchive { key: get_archive_key() }).unwrap();
    assert_refused(&mut cluster, &Film::change_segments(&[1]));
    cluster.lose_all_packs();
    let repaired = cluster.upload_film(&film);
    cluster.assert_readable(&repaired.revision, &film);
}

#[test]
fn cluster_that_lacks_its_required_archive_accepts_a_repair_with_new_packs() {
    let config = WorldConfig { requires_archive: true, ..WorldConfig::new(1, 3) };
    let mut cluster = Cluster::start_in_world(config, 6, 64 << 20);
    let archive = enroll_archive_with(&mut cluster, ARCHIVE_SEED, 100.0);
    cluster.world.control(archive, Control::Start);
    // The second revision shares a pack that its source cannot rebuild, so its repair relocates chunks.
    let corrected = Film::change_segments(&[0]);
    let [_, saved] = [&Film::default(), &corrected].map(|film| cluster.upload_film(film));
    cluster.world.control(archive, Control::Stop { is_silent: false });
    cluster.world.commit(Command::RetireArchive { key: get_archive_key() }).unwrap();
    cluster.lose_all_packs();
    cluster.may_relocate = true;
    cluster.upload_with(&corrected, |config| config.is_revision = true).result.unwrap();
    cluster.assert_readable(&saved.revision, &corrected);
}

#[test]
fn upload_is_not_reported_as_saved_after_the_retirement_of_its_required_archive() {
    for is_committed in [true, false] {
        let config = WorldConfig { requires_archive: true, ..WorldConfig::new(1, 3) };
        let (mut cluster, film) = (Cluster::start_in_world(config, 6, 64 << 20), Film::default());
        cluster.world.commit(Command::RaiseSchemaVersion { version: SCHEMA_VERSION }).unwrap();
        enroll_archive(&mut cluster);
        let uploader = cluster.start_upload(&film);
        let is_due = |world: &mut World| match is_committed {
            true => world.get_catalog().list_titles(None).pop().map(drop),
            false => (world.get_catalog().get_totals().pack_count > 0).then_some(()),
        };
        cluster.world.run_until(Duration::from_secs(60), is_due).unwrap();
        cluster.world.commit(Command::RetireArchive { key: get_archive_key() }).unwrap();
        for outcome in [cluster.finish_upload(uploader), cluster.upload_with(&film, |_| {})] {
            let error = outcome.result.unwrap_err().to_string();
            assert!(error.contains("no archive node"), "{error}");
        }
        assert_eq!(cluster.list_roots().len(), usize::from(is_committed));

        let archive = enroll_archive_with(&mut cluster, [10; 32], 100.0);
        cluster.world.control(archive, Control::Start);
        assert!(cluster.upload_film(&film).is_archived);
        // A film that was saved once can still be checked.
        let (key, _) = (cluster.world.get_catalog().list_archives().into_iter())
            .find(|(_, archive)| !archive.is_retired)
            .unwrap();
        cluster.world.commit(Command::RetireArchive { key }).unwrap();
        assert!(!cluster.upload_film(&film).is_archived);
    }
}

#[test]
fn two_revisions_and_their_repeats_fail_after_the_retirement_of_their_required_archive() {
    let config = WorldConfig { requires_archive: true, ..WorldConfig::new(1, 3) };
    let mut cluster = Cluster::start_in_world(config, 6, 64 << 20);
    cluster.world.commit(Command::RaiseSchemaVersion { version: SCHEMA_VERSION }).unwrap();
    enroll_archive(&mut cluster);
    let (films, mut uploaders) = ([Film::default(), Film::change_segments(&[1])], Vec::new());
    for film in &films {
        uploaders.push(cluster.start_upload(film));
        cluster.world.run_for(Duration::from_secs(20));
    }
    assert_eq!(cluster.list_roots().len(), 2);
    cluster.world.commit(Command::RetireArchive { key: get_archive_key() }).unwrap();
    let mut outcomes = Vec::from_iter(uploaders.into_iter().map(|id| cluster.finish_upload(id)));
    outcomes.extend(films.iter().map(|film| cluster.upload_with(film, |_| {})));
    for outcome in outcomes {
        let error = outcome.result.unwrap_err().to_string();
        assert!(error.contains("no archive node"), "{error}");
    }
}

#[test]
fn stalled_upload_names_the_offline_archive_at_any_time_after_a_lease_renewal() {
    let (mut cluster, film) = (Cluster::start(3), Film::default());
    enroll_archive(&mut cluster);
    for timeout_ms in (28_000..42_000).step_by(500) {
        let timeout = Duration::from_millis(timeout_ms);
        let outcome = cluster.upload_with(&film, |config| config.stall_timeout = timeout);
        let error = outcome.result.unwrap_err().to_string();
        assert!(error.contains("not archived"), "{error}");
    }
}

#[test]
fn rotation_is_unconfirmed_while_the_archive_is_offline_and_a_plain_upload_confirms_it() {
    let (mut cluster, film) = (Cluster::start(6), Film::default());
    cluster.upload_film(&film);
    let archive = enroll_archive(&mut cluster);
    let outcome = cluster.upload_with(&film, |config| config.is_rotating_keys = true);
    let error = outcome.result.unwrap_err();
    assert!(
        matches!(&error, UploadError::Stalled { cause, .. } if cause.contains("not archived")),
        "{error}"
    );
    assert_eq!(outcome.commit_state, CommitState::Committed);

    cluster.world.control(archive, Control::Start);
    for (is_rotating_keys, expected_count) in [(false, 2), (true, 3)] {
        let result = cluster.upload_with(&film, |config| {
            (config.is_rotating_keys, config.known_epochs) =
                (is_rotating_keys, outcome.known_epochs);
        });
        let (saved, stored) = (result.result.unwrap(), cluster.world.list_stored_packs(archive));
        assert!(
            saved.is_archived && saved.revision.list_all_packs().all(|pack| stored.contains(pack))
        );
        let roots = cluster.list_roots();
        assert_eq!((roots.len(), roots.last()), (expected_count, Some(&saved.revision.get_root())));
    }
}

#[test]
fn retirement_of_the_archive_ends_the_wait() {
    let mut cluster = Cluster::start(6);
    enroll_archive(&mut cluster);
    let uploader = cluster.start_upload(&Film::default());
    cluster.world.run_for(Duration::from_secs(60));
    cluster.world.commit(Command::RetireArchive { key: get_archive_key() }).unwrap();
    assert!(!cluster.finish_upload(uploader).result.unwrap().is_archived);
}

#[test]
fn catalog_confirmation_of_a_retired_archive_makes_the_upload_plan_again() {
    let mut cluster = Cluster::start(6);
    enroll_archive(&mut cluster);
    let (key, owner) = (get_archive_key(), cluster.owner.derive_signing_key());
    cluster.world.commit(Command::RetireArchive { key }).unwrap();
    let request = Request::ConfirmCatalog { record: CatalogRecord::Membership, archive: Some(key) };
    let result = cluster.send_request(&owner, request);
    assert!(matches!(result, Err(RequestError::NoReplica)), "{result:?}");
}

#[test]
fn archive_confirms_only_the_records_that_the_catalog_has() {
    let mut cluster = Cluster::start(6);
    let archive = enroll_archive_with(&mut cluster, ARCHIVE_SEED, 100.0);
    cluster.world.control(archive, Control::Start);
    let root = cluster.upload_film(&Film::default()).revision.get_root();
    let (owner, stranger) = (cluster.owner.derive_signing_key(), SigningKey::from_seed(&[7; 32]));
    let [credential, unregistered] =
        [1, 2].map(|byte| CredentialId { owner: owner.get_public_key(), digest: [byte; 32] });
    cluster.world.commit(Command::RegisterCredential(credential)).unwrap();
    let ciphertext = Vec::new();
    let request = Request::SaveTicketNote { title: TITLE, ticket: TicketId(1), ciphertext };
    cluster.send_request(&owner, request).unwrap();
    let create_link =
        |credential, id| CatalogRecord::Link { credential, note: Some((TITLE, TicketId(id))) };
    for (key, record, is_present) in [
        (&owner, CatalogRecord::Revision(root), true),
        (&owner, CatalogRecord::Revision(MerkleRoot([1; 32])), false),
        (&owner, create_link(credential, 1), true),
        (&owner, create_link(credential, 2), false),
        (&owner, create_link(unregistered, 1), false),
        (&owner, CatalogRecord::Membership, true),
        (&stranger, CatalogRecord::Membership, false),
    ] {
        let result = cluster.send_request(key, Request::ConfirmCatalog { record, archive: None });
        assert_eq!(
            result.err(),
            (!is_present).then_some(RequestError::RecordMissing),
            "{record:?}"
        );
    }
}

#[test]
fn revocation_is_archived_only_while_the_archive_follows_the_log() {
    let mut cluster = Cluster::start(6);
    cluster.upload_film(&Film::default());
    let (archive, owner) = (enroll_archive(&mut cluster), cluster.owner.derive_signing_key());
    let controls = [Control::Start, Control::Pause, Control::Resume, Control::Wipe, Control::Start];
    for (index, control) in (0..).zip(controls) {
        cluster.world.control(archive, control);
        let request = Request::RevokeTicket { title: TITLE, ticket: TicketId(index) };
        let result = cluster.send_request(&owner, request);
        let expected = matches!(control, Control::Start | Control::Resume);
        assert!(
            matches!(result, Ok(Response::Withdrawn { is_archived, .. }) if is_archived == expected),
            "{control:?}: {result:?}"
        );
    }
}

#[test]
fn deleted_title_is_listed_only_while_a_node_may_have_it() {
    let mut cluster = Cluster::start(6);
    let archive = enroll_archive_with(&mut cluster, ARCHIVE_SEED, 100.0);
    cluster.world.control(archive, Control::Start);
    cluster.upload_film(&Film::default());
    let (key, owner) = (get_archive_key(), cluster.owner.derive_signing_key());
    let count_listed = |cluster: &mut Cluster| {
        cluster.world.run_for(Duration::from_secs(30));
        match cluster.send_request(&owner, Request::ListDeletedTitles) {
            Ok(Response::DeletedTitles(titles)) => titles.len(),
            result => panic!("{result:?}"),
        }
    };
    cluster.world.control(archive, Control::Stop { is_silent: false });
    cluster.world.commit(Command::RetireArchive { key }).unwrap();
    let updated = cluster.world.get_catalog().get_title(TITLE).unwrap().updated;
    let requester = owner.get_public_key();
    cluster.world.commit(Command::DeleteTitleVersion { requester, title: TITLE, updated }).unwrap();
    assert_eq!(count_listed(&mut cluster), 0);
    assert!(cluster.count_replicas().is_empty());

    let successor = enroll_archive_with(&mut cluster, [10; 32], 100.0);
    cluster.world.control(successor, Control::Start);
    assert_eq!(count_listed(&mut cluster), 0, "the successor lacks the title");
    for control in [Control::Stop { is_silent: false }, Control::Start] {
        for router in cluster.world.list_routers() {
            cluster.world.control(router, control);
        }
    }
    cluster.world.run_for(Duration::from_secs(3));
    let result = cluster.send_request(&owner, Request::ListDeletedTitles);
    assert!(
        matches!(&result, Ok(Response::DeletedTitles(titles)) if titles.is_empty()),
        "{result:?}"
    );
    cluster.world.commit(Command::AllowArchive { key }).unwrap();
    cluster.world.commit(Command::EnrollArchive { key, name: String::new() }).unwrap();
    assert_eq!(count_listed(&mut cluster), 1, "the offline archive may have the title");
    cluster.world.control(archive, Control::Start);
    assert_eq!(count_listed(&mut cluster), 1, "the readmitted archive has the title");
}

#[test]
fn deleted_title_is_listed_as_lost_only_if_its_damaged_copies_cannot_be_merged() {
    for is_deleted_first in [false, true] {
        for (blocks, expected) in [([0, 0, 0, 0], true), ([0, 1, 0, 1], false)] {
            let mut cluster = Cluster::start(3);
            let archive = enroll_archive_with(&mut cluster, ARCHIVE_SEED, 100.0);
            cluster.world.control(archive, Control::Start);
            cluster.upload_film(&Film::default());
            if is_deleted_first {
                cluster.delete_title();
            }
            for (node, block) in cluster.tabs.clone().into_iter().chain([archive]).zip(blocks) {
                for pack in cluster.world.list_stored_packs(node) {
                    cluster.world.damage_blocks(node, pack.serial, &[block]);
                }
                cluster.world.control(node, Control::Stop { is_silent: false });
                cluster.world.control(node, Control::Start);
            }
            cluster.world.run_for(Duration::from_secs(60));
            if !is_deleted_first {
                cluster.delete_title();
            }
            let owner = cluster.owner.derive_signing_key();
            let result = cluster.send_request(&owner, Request::ListDeletedTitles);
            let Ok(Response::DeletedTitles(titles)) = result else { panic!("{result:?}") };
            let losses = Vec::from_iter(titles.iter().map(|title| title.is_lost));
            assert_eq!(losses, [expected], "is_deleted_first {is_deleted_first}");
        }
    }
}

fn undelete_film(
    cluster: &mut Cluster,
    film: &Film,
    deleted: &Revision,
) -> Result<SavedUpload, UploadError> {
    let owner = cluster.owner.derive_signing_key();
    let mut header = deleted.get_header().get_signed().get_unverified().clone();
    header.description.parent = cluster
        .world
        .get_catalog()
        .get_head(owner.get_public_key(), TITLE)
        .unwrap()
        .map(|head| head.root);
    let header = VerifiedHeader::verify_signature(owner.sign(header)).unwrap();
    let headers = vec![header.get_signed().clone()];
    let request =
        Request::Undelete { title: TITLE, root: deleted.get_root(), title_version: 0, headers };
    cluster.send_request(&owner, request).unwrap();
    let restored_root = Some(header.get_root());
    let config = UploadConfig { restored_root, ..cluster.create_upload_config(film) };
    let source = film.create_source();
    let source = Source { tracks: vec![SourceTrack::inherit("video".into())], ..source };
    let uploader = cluster.spawn_uploader(source, config, AccessLink::new(2.0, 30.0));
    let result =
        cluster.world.run_until(TIMEOUT, |world| match world.take_events(uploader).pop()? {
            (_, UploadEvent::Finished(result)) => Some(result),
            _ => None,
        });
    result.expect("the undeletion ends")
}

#[track_caller]
fn assert_replicas_restored(cluster: &mut Cluster, revision: &Revision) {
    cluster.world.run_for(Duration::from_secs(30));
    let counts = cluster.count_replicas();
    assert!(revision.list_all_packs().all(|pack| counts.get(pack) == Some(&3)), "{counts:?}");
}

#[test]
fn undeletion_names_a_paused_archive_instead_of_reporting_lost_packs() {
    let (mut cluster, film) = (Cluster::start(6), Film::default());
    let archive = enroll_archive_with(&mut cluster, ARCHIVE_SEED, 100.0);
    cluster.world.control(archive, Control::Start);
    let deleted = cluster.upload_film(&film).revision;
    let owner = cluster.owner.derive_signing_key();
    let updated = cluster.world.get_catalog().get_title(TITLE).unwrap().updated;
    let requester = owner.get_public_key();
    cluster.world.commit(Command::DeleteTitleVersion { requester, title: TITLE, updated }).unwrap();
    cluster.world.run_for(Duration::from_secs(30));
    assert!(cluster.count_replicas().is_empty());

    cluster.world.control(archive, Control::Pause);
    let error = undelete_film(&mut cluster, &film, &deleted).unwrap_err().to_string();
    assert!(error.contains(&format!("archive {} is offline", get_archive_key())), "{error}");

    cluster.world.control(archive, Control::Resume);
    cluster.world.run_for(Duration::from_secs(30));
    assert_eq!(cluster.count_replicas().len(), deleted.list_all_packs().count());
}

#[test]
fn undeletion_waits_for_a_pack_that_parity_restores() {
    let (mut cluster, film) = (Cluster::start(6), Film::default());
    let archive = enroll_archive(&mut cluster);
    cluster.world.control(archive, Control::Start);
    let deleted = cluster.upload_film(&film).revision;
    cluster.delete_title();
    cluster.world.run_for(Duration::from_secs(30));
    assert!(cluster.count_replicas().is_empty());
    cluster.world.damage_blocks(archive, deleted.packs[0].serial, &[0]);

    undelete_film(&mut cluster, &film, &deleted).unwrap();
    assert_replicas_restored(&mut cluster, &deleted);
}

#[test]
fn device_that_missed_the_last_deleted_revision_keeps_the_restored_keys() {
    let (mut cluster, film) = (Cluster::start(6), Film::default());
    let archive = enroll_archive_with(&mut cluster, ARCHIVE_SEED, 100.0);
    cluster.world.control(archive, Control::Start);
    let first = cluster.upload_film(&film).revision;
    cluster.delete_title();
    let known_epochs = cluster.upload_with(&film, |_| {}).known_epochs;
    cluster.upload_film(&Film::change_segments(&[0]));
    cluster.delete_title();
    undelete_film(&mut cluster, &film, &first).unwrap();
    assert_replicas_restored(&mut cluster, &first);
    let outcome = cluster
        .upload_with(&Film::change_segments(&[1]), |config| config.known_epochs = known_epochs);
    let [expected, actual] = [first, outcome.result.unwrap().revision]
        .map(|revision| revision.get_header().get_description().epoch);
    assert_eq!(actual, expected);
}
