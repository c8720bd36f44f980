//! A request that a stalled connection delivers late undoes no command that was confirmed since.

use std::time::Duration;

use blindcast_catalog::{CatalogView, Command, schema::SCHEMA_VERSION};
use blindcast_format::{Manifest, PackId, Revision, SigningKey, TicketId};
use blindcast_keys::LinkIssuer;
use blindcast_protocol::owner::{
    BOOKING_DURATION, NewPack, Request, RequestError, RequestResult, Response,
};
use blindcast_sim::Control;

use crate::{Cluster, Film, TITLE, archives::enroll_archive_with};

impl Cluster {
    fn start_with_current_schema() -> Self {
        let mut cluster = Self::start(6);
        cluster.world.commit(Command::RaiseSchemaVersion { version: SCHEMA_VERSION }).unwrap();
        cluster
    }

    fn send_as_owner(&mut self, request: Request) -> RequestResult {
        self.send_request(&self.owner.derive_signing_key(), request)
    }

    /// Returns `revision` as its own successor.
    fn create_successor(&self, revision: &Revision) -> Revision {
        let mut header = revision.get_header().get_signed().get_unverified().clone();
        header.description.parent = Some(revision.get_root());
        let header = self.owner.derive_signing_key().sign(header);
        let manifest = Manifest::verify(header, revision.manifest.get_segments().into()).unwrap();
        Revision { manifest, ..revision.clone() }
    }
}

#[test]
fn repeated_upload_voids_an_earlier_deletion_and_commit() {
    let (mut cluster, film) = (Cluster::start_with_current_schema(), Film::default());
    let saved = cluster.upload_film(&film).revision;
    let updated = cluster.world.get_catalog().get_title(TITLE).unwrap().updated;
    let revision = std::sync::Arc::new(cluster.create_successor(&saved));
    let create_commit = |title_version| Request::CommitRevision {
        lease: 1,
        revision: revision.clone(),
        is_parent_live: true,
        title_version,
    };
    cluster.upload_with(&film, |config| config.is_revision = true).result.unwrap();
    cluster.send_as_owner(Request::DeleteTitleVersion { title: TITLE, updated }).unwrap_err();
    assert_eq!(cluster.send_as_owner(create_commit(0)).err(), Some(RequestError::RevisionConflict));
    assert_eq!(cluster.list_roots(), [saved.get_root()]);
    cluster.send_as_owner(create_commit(1)).unwrap();
}

#[test]
fn new_link_and_publication_void_an_earlier_deletion() {
    let mut cluster = Cluster::start_with_current_schema();
    let header = cluster.upload_film(&Film::default()).revision.get_header().clone();
    let link = LinkIssuer::for_owner(&cluster.owner, header).issue_link(&[], TicketId(1), None);
    let registration = Request::RegisterTicket { ticket: link.unwrap().ticket.into() };
    for request in [registration, Request::VoidDeletions { title: TITLE }] {
        let updated = cluster.world.get_catalog().get_title(TITLE).unwrap().updated;
        cluster.send_request(&SigningKey::from_seed(&[5; 32]), request.clone()).unwrap_err();
        assert_eq!(cluster.world.get_catalog().get_title(TITLE).unwrap().updated, updated);
        cluster.send_as_owner(request).unwrap();
        cluster.send_as_owner(Request::DeleteTitleVersion { title: TITLE, updated }).unwrap_err();
    }
    cluster.delete_title();
    let result = cluster.send_as_owner(Request::VoidDeletions { title: TITLE });
    assert_eq!(result.err(), Some(RequestError::TitleNotFound(TITLE)));
}

#[test]
fn frequent_repeats_of_an_upload_do_not_starve_another_device_s_revision() {
    let mut cluster = Cluster::start_with_current_schema();
    let root = cluster.upload_film(&Film::default()).revision.get_root();
    let film = Film { first_chapter_length: 12, ..Film::default() };
    let mut config = cluster.create_upload_config(&film);
    config.is_revision = true;
    let uploader = cluster.start_configured_upload(&film, config);
    let owner = cluster.owner.derive_signing_key().get_public_key();
    for _ in 0..400 {
        if cluster.world.commit(Command::AffirmTitle { owner, title: TITLE, root }).is_err() {
            break;
        }
        cluster.world.run_for(Duration::from_millis(200));
    }
    assert_eq!(cluster.list_roots().len(), 2);
    cluster.finish_upload(uploader).result.unwrap();
}

#[test]
fn repeated_deletion_voids_an_earlier_undeletion() {
    let mut cluster = Cluster::start_with_current_schema();
    let archive = enroll_archive_with(&mut cluster, [9; 32], 100.0);
    cluster.world.control(archive, Control::Start);
    let saved = cluster.upload_film(&Film::default()).revision;
    cluster.delete_title();
    let header = cluster.create_successor(&saved).get_header().get_signed().clone();
    let create_undeletion = |title_version| Request::Undelete {
        title: TITLE,
        root: saved.get_root(),
        title_version,
        headers: vec![header.clone()],
    };
    let repeat = Request::DeleteTitleVersion { title: TITLE, updated: Default::default() };
    _ = cluster.send_as_owner(repeat);
    cluster.send_as_owner(create_undeletion(0)).unwrap_err();
    assert_eq!(cluster.list_roots(), []);
    cluster.send_as_owner(create_undeletion(1)).unwrap();
}

#[test]
fn reservation_that_follows_its_release_uses_no_quota() {
    let mut cluster = Cluster::start_with_current_schema();
    cluster.send_as_owner(Request::Release { lease: 1 }).unwrap();
    for (lease, expected_count) in [(1, 0), (2, 1)] {
        _ = cluster.send_as_owner(Request::Reserve {
            lease,
            title: TITLE,
            duration: BOOKING_DURATION,
            packs: vec![NewPack { id: PackId([1; 32]), length: 1000, is_parity: false }],
            planned_bytes: 0,
            has_optional_parity: false,
        });
        assert_eq!(cluster.world.get_catalog().get_totals().pack_count, expected_count);
    }
}

#[test]
fn only_the_caller_s_own_reservation_names_duplicates() {
    let mut cluster = Cluster::start_with_current_schema();
    cluster.upload_film(&Film::default());
    let result = cluster.send_as_owner(Request::Reserve {
        lease: 1,
        title: TITLE,
        duration: BOOKING_DURATION,
        packs: vec![NewPack { id: PackId([1; 32]), length: 1000, is_parity: false }],
        planned_bytes: 0,
        has_optional_parity: false,
    });
    let Ok(Response::Reserved(mut reservation)) = result else { panic!("{result:?}") };
    for is_valid in [true, false] {
        let reservations = vec![reservation.clone()];
        let result =
            cluster.send_as_owner(Request::RemoveDuplicates { title: TITLE, reservations });
        assert_eq!(result.is_ok(), is_valid, "{result:?}");
        reservation.packs[0].serial.0 += 1;
    }
}
