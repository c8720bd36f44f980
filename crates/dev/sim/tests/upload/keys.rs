//! Retired keys and deleted links never return, and an owner signs for one cluster.

use std::time::Duration;

use blindcast_authoring::outcome::explain_failure;
use blindcast_catalog::CatalogView;
use blindcast_client_core::owner::{
    CommitState, KnownEpochs, SavedUpload, UploadConfig, UploadError,
};
use blindcast_format::ClusterId;
use blindcast_keys::{Link, LinkIssuer};
use blindcast_protocol::owner::{Request, RequestError};
use blindcast_sim::Control;

use crate::{Cluster, Film, TITLE, archives::enroll_archive};

impl Cluster {
    pub(super) fn delete_title(&mut self) {
        let updated = self.world.get_catalog().get_title(TITLE).unwrap().updated;
        let request = Request::DeleteTitleVersion { title: TITLE, updated };
        self.send_request(&self.owner.derive_signing_key(), request).unwrap();
    }

    fn rotate_keys(&mut self, known_epochs: &mut KnownEpochs) -> SavedUpload {
        let film = Film::default();
        let config = UploadConfig {
            is_rotating_keys: true,
            known_epochs: *known_epochs,
            ..self.create_upload_config(&film)
        };
        let uploader = self.start_configured_upload(&film, config);
        let outcome = self.finish_upload(uploader);
        *known_epochs = outcome.known_epochs;
        outcome.result.unwrap()
    }

    fn create_link(&self, saved: &SavedUpload) -> Link {
        self.issue_link(
            &LinkIssuer::for_owner(&self.owner, saved.revision.get_header().clone()),
            &Film::default(),
        )
    }

    #[track_caller]
    fn assert_distinct_keys(&self, uploads: &[SavedUpload]) {
        for (index, saved) in uploads.iter().enumerate() {
            let grant = self.create_link(saved).grant;
            for later in &uploads[index + 1..] {
                assert!(
                    grant.decrypt_metadata(later.revision.get_header()).is_err(),
                    "upload {index}"
                );
            }
        }
    }
}

#[test]
fn no_link_or_key_returns_after_a_deletion() {
    let mut cluster = Cluster::start(6);
    // Each rotation is by a device that remembers nothing.
    let save_twice = |cluster: &mut Cluster| {
        [cluster.upload_film(&Film::default()), cluster.rotate_keys(&mut KnownEpochs::default())]
    };
    let deleted = save_twice(&mut cluster);
    cluster.delete_title();
    let uploads = [deleted, save_twice(&mut cluster)].concat();
    cluster.assert_distinct_keys(&uploads);
    for (saved, expected) in uploads.iter().zip([false, false, true, true]) {
        assert_eq!(cluster.is_delivered(&cluster.create_link(saved)), expected);
    }
}

#[test]
fn upload_that_sleeps_through_a_deletion_and_a_rotation_finishes_under_current_keys() {
    let mut cluster = Cluster::start(6);
    let deleted = cluster.upload_film(&Film::default());
    let corrected = Film::change_segments(&Vec::from_iter(0..20));
    let uploader = cluster.start_upload(&corrected);
    cluster.world.run_for(Duration::from_secs(3));
    cluster.world.control(uploader.host, Control::Pause);
    cluster.delete_title();
    cluster.rotate_keys(&mut KnownEpochs::default());
    cluster.world.run_for(Duration::from_secs(190));
    cluster.world.control(uploader.host, Control::Resume);
    let saved = cluster.finish_upload(uploader).result.unwrap();
    cluster.assert_readable(&saved.revision, &corrected);
    cluster.assert_distinct_keys(&[deleted, saved]);
}

/// A second cluster, which has only the first upload, stands for routers that hide the rest.
#[test]
fn recut_and_rotation_get_fresh_keys_although_routers_hide_earlier_ones() {
    let mut clusters = [(); 2].map(|()| Cluster::start(6));
    let (mut uploads, mut known_epochs) = (Vec::new(), KnownEpochs::default());
    for (cluster, first_chapter_length) in clusters.iter_mut().zip([12, 14]) {
        cluster.upload_film(&Film::default());
        uploads.push(cluster.upload_film(&Film { first_chapter_length, ..Film::default() }));
        uploads.push(cluster.rotate_keys(&mut known_epochs));
    }
    clusters[0].assert_distinct_keys(&uploads);
}

/// Each new cluster stands for a catalog that was restored from before the upload.
#[test]
fn repeated_upload_gets_its_root_back_unless_the_device_deleted_it() {
    let upload_to_new_cluster = |known_epochs| {
        let (mut cluster, film) = (Cluster::start(6), Film::default());
        let config = UploadConfig { known_epochs, ..cluster.create_upload_config(&film) };
        let uploader = cluster.start_configured_upload(&film, config);
        let outcome = cluster.finish_upload(uploader);
        (outcome.result.unwrap().revision.get_header().clone(), outcome.known_epochs)
    };
    let (header, mut known_epochs) = upload_to_new_cluster(KnownEpochs::default());
    assert_eq!(upload_to_new_cluster(known_epochs).0, header);
    known_epochs.record_deletion(header.get_description());
    assert!(
        upload_to_new_cluster(known_epochs).0.get_description().epoch
            > header.get_description().epoch
    );
}

#[test]
fn owner_signs_nothing_for_another_cluster() {
    let (mut cluster, film) = (Cluster::start(6), Film::default());
    let config =
        UploadConfig { cluster: Some(ClusterId([99; 16])), ..cluster.create_upload_config(&film) };
    let uploader = cluster.start_configured_upload(&film, config);
    let result = cluster.finish_upload(uploader).result;
    assert!(matches!(result, Err(UploadError::Request(RequestError::ClusterMismatch { .. }))));
    assert_eq!(cluster.world.get_catalog().get_totals().pack_count, 0);
}

#[test]
fn rotation_never_takes_the_keys_of_an_epoch_that_is_saved() {
    let (mut cluster, film) = (Cluster::start(6), Film::default());
    let first = cluster.upload_film(&film);
    let config = UploadConfig { is_rotating_keys: true, ..cluster.create_upload_config(&film) };
    let interrupted = cluster.start_configured_upload(&film, config);
    cluster.world.run_for(Duration::from_secs(2));
    let mut known_epochs =
        cluster.world.call(interrupted, |uploader, _| uploader.get_known_epochs());
    cluster.world.control(interrupted.host, Control::Stop { is_silent: false });
    // Another device rotates from the same source, and may give out links.
    let other = cluster.rotate_keys(&mut KnownEpochs::default());
    let repeated = cluster.rotate_keys(&mut known_epochs);
    cluster.assert_distinct_keys(&[first, other, repeated]);
}

#[test]
fn upload_that_waits_for_the_archive_does_not_undo_a_deletion() {
    let mut cluster = Cluster::start(6);
    let archive = enroll_archive(&mut cluster);
    let uploader = cluster.start_upload(&Film::default());
    cluster.run_until_committed(1);
    cluster.delete_title();
    cluster.world.control(archive, Control::Start);
    let outcome = cluster.finish_upload(uploader);
    assert!(matches!(outcome.result, Err(UploadError::TitleDeleted)));
    assert_eq!((outcome.commit_state, cluster.list_roots()), (CommitState::Committed, vec![]));
    let error =
        explain_failure(&cluster.owner, outcome.commit_state, UploadError::TitleDeleted.into());
    assert!(error.to_string().contains("`undelete` restores it"), "{error}");
}

#[test]
fn first_upload_does_not_undo_the_deletion_of_another_device_s_upload() {
    let (mut cluster, film) = (Cluster::start(6), Film::default());
    let suspended = cluster.start_upload(&film);
    cluster.run_until_partly_stored();
    cluster.world.control(suspended.host, Control::Pause);
    cluster.upload_film(&film);
    cluster.delete_title();
    cluster.world.control(suspended.host, Control::Resume);
    let outcome = cluster.finish_upload(suspended);
    assert!(matches!(outcome.result, Err(UploadError::TitleDeleted)));
    assert_eq!((outcome.commit_state, cluster.list_roots()), (CommitState::Uncommitted, vec![]));
}

#[test]
fn rotation_that_is_sending_does_not_undo_a_deletion() {
    let (mut cluster, film) = (Cluster::start(6), Film::default());
    cluster.upload_film(&film);
    let config = UploadConfig {
        is_revision: true,
        is_rotating_keys: true,
        ..cluster.create_upload_config(&film)
    };
    let uploader = cluster.start_configured_upload(&film, config);
    cluster.world.run_for(Duration::from_secs(2));
    cluster.delete_title();
    assert!(matches!(cluster.finish_upload(uploader).result, Err(UploadError::TitleDeleted)));
    assert_eq!(cluster.assert_no_orphans(), [].into());
}
