//! A repair by upload restores every revision of its source, and never adds one.

use std::time::Duration;

use blindcast_catalog::CatalogView;
use blindcast_client_core::owner::{
    LostTracks, SavedUpload, UploadConfig, UploadError, UploadStage,
};
use blindcast_format::{Revision, TrackIndex};
use blindcast_protocol::{
    Message,
    owner::{Request, RequestError},
    storage::{GatewayMessage, StorageMessage},
};
use blindcast_sim::{AccessLink, Control};

use crate::{Cluster, Film, Outcome};

impl Cluster {
    fn upload_revision(&mut self, film: &Film) -> Outcome {
        self.upload_with(film, |config| config.is_revision = true)
    }

    fn save_revisions<const N: usize>(&mut self, films: [&Film; N]) -> [SavedUpload; N] {
        let uploads = films.map(|film| self.upload_film(film));
        self.lose_all_packs();
        uploads
    }
}

fn list_losses(lost_tracks: &[LostTracks]) -> Vec<(usize, Vec<TrackIndex>)> {
    lost_tracks.iter().map(|lost| (lost.revision_number, lost.tracks.clone())).collect()
}

#[test]
fn revision_that_shares_a_lost_pack_is_relocated() {
    let (mut cluster, corrected) = (Cluster::start(6), Film::change_segments(&[0]));
    let [original, saved] = cluster.save_revisions([&Film::default(), &corrected]);
    let roots = cluster.list_roots();
    cluster.may_relocate = true;
    let repaired = cluster.upload_revision(&corrected).result.unwrap();
    assert_eq!((repaired.revision.get_root(), cluster.list_roots()), (roots[1], roots));
    cluster.assert_readable(&saved.revision, &corrected);

    // The first revision still has its own packs, which its own source restores.
    cluster.upload_film(&Film::default());
    cluster.assert_readable(&original.revision, &Film::default());

    // The new packs are healed like any other.
    cluster.lose_all_packs();
    let pack_count = cluster.world.get_catalog().get_totals().pack_count;
    cluster.upload_revision(&corrected).result.unwrap();
    cluster.assert_readable(&saved.revision, &corrected);
    assert_eq!(cluster.world.get_catalog().get_totals().pack_count, pack_count);
}

#[test]
fn progress_names_the_wait_for_a_shared_lost_pack() {
    let (mut cluster, corrected) = (Cluster::start(6), Film::change_segments(&[0]));
    cluster.save_revisions([&Film::default(), &corrected]);
    let mut config = cluster.create_upload_config(&corrected);
    config.is_revision = true;
    let uploader = cluster.start_configured_upload(&corrected, config);
    cluster.world.run_for(Duration::from_secs(60));
    let progress = cluster.world.call(uploader, |uploader, _| uploader.get_progress());
    assert_eq!(progress.stage, UploadStage::AwaitingReturn);
}

#[test]
fn repair_whose_packs_return_while_it_waits_keeps_the_latest() {
    // The source can reproduce none of the first revision's packs.
    let (mut cluster, corrected) =
        (Cluster::start(3), Film::change_segments(&[0, 4, 8, 12, 16, 20]));
    cluster.upload_film(&Film::default());
    let holders = cluster.tabs.clone();
    cluster.tabs.extend(cluster.world.start_tabs(9, AccessLink::new(50.0, 30.0), 64 << 20));
    cluster.world.run_for(Duration::from_secs(10));
    cluster.upload_film(&corrected);
    cluster.upload_film(&Film { first_chapter_length: 12, ..Film::default() });
    let roots = cluster.list_roots();
    holders.iter().for_each(|tab| cluster.world.control(*tab, Control::Stop { is_silent: false }));
    cluster.world.run_for(Duration::from_secs(10));
    let mut config = cluster.create_upload_config(&corrected);
    config.is_revision = true;
    let uploader = cluster.start_configured_upload(&corrected, config);
    cluster.world.run_for(Duration::from_secs(60));
    holders.iter().for_each(|tab| cluster.world.control(*tab, Control::Start));
    let result = cluster.finish_upload(uploader).result;
    assert!(
        matches!(result, Err(UploadError::OnlyRepaired { healed_pack_count: 0, .. })),
        "{result:?}"
    );
    assert_eq!(cluster.list_roots(), roots);
}

#[test]
fn relocation_is_refused_while_a_surplus_replica_is_readable() {
    let mut cluster = Cluster::start(3);
    let saved = cluster.upload_film(&Film::default()).revision;
    let (survivor, stop) = (cluster.tabs.remove(0), Control::Stop { is_silent: false });
    cluster.world.control(survivor, stop);
    cluster.tabs.extend(cluster.world.start_tabs(1, AccessLink::new(50.0, 30.0), 64 << 20));
    cluster.world.run_for(Duration::from_secs(30));
    cluster.world.control(survivor, Control::Start);
    // A copy order would make the surplus replicas count.
    cluster.world.intercept_received(survivor, |_, message| {
        !matches!(message, Message::Storage(StorageMessage::FromGateway(GatewayMessage::Copy(_))))
    });
    cluster.world.run_for(Duration::from_secs(10));
    cluster.tabs.iter().for_each(|tab| cluster.world.control(*tab, stop));
    cluster.world.run_for(Duration::from_secs(1));

    let mut revision = Revision::clone(&saved);
    revision.locations.swap(0, 1);
    let request = Request::RelocateRevision { lease: 1, revision: revision.into() };
    let result = cluster.send_request(&cluster.owner.derive_signing_key(), request);
    assert!(matches!(result, Err(RequestError::RevisionConflict)), "{result:?}");
}

#[test]
fn source_restores_its_revisions_in_every_epoch() {
    let (mut cluster, film) = (Cluster::start(6), Film::default());
    let first = cluster.upload_film(&film);
    let rotated =
        cluster.upload_with(&film, |config| config.is_rotating_keys = true).result.unwrap();
    cluster.lose_all_packs();
    assert_eq!(cluster.upload_film(&film).revision, rotated.revision);
    [first, rotated].iter().for_each(|saved| cluster.assert_readable(&saved.revision, &film));
}

#[test]
fn repair_of_an_earlier_cut_is_recorded_before_it_restores_a_pack() {
    let mut cluster = Cluster::start(6);
    let cuts =
        [10, 12, 14].map(|first_chapter_length| Film { first_chapter_length, ..Film::default() });
    cluster.save_revisions(cuts.each_ref());
    let mut config = cluster.create_upload_config(&cuts[1]);
    config.is_revision = true;
    let fingerprint = config.source_fingerprint;
    let uploader = cluster.start_configured_upload(&cuts[1], config);
    let request = cluster.world.run_until(crate::TIMEOUT, |world| {
        let mut events = world.take_events(uploader).into_iter();
        events.find(|(_, event)| matches!(event, crate::UploadEvent::SourceRequired))
    });
    assert!(request.is_some());
    let sources = cluster.world.get_catalog().list_repair_sources(crate::TITLE);
    assert_eq!(sources, Ok(vec![fingerprint]));
}

#[test]
fn repair_of_an_earlier_cut_and_its_repeat_on_any_device_keep_the_latest() {
    let mut cluster = Cluster::start(6);
    let cuts =
        [10, 12, 14].map(|first_chapter_length| Film { first_chapter_length, ..Film::default() });
    let uploads = cluster.save_revisions(cuts.each_ref());
    let roots = cluster.list_roots();
    // The second run has no state of the first.
    for _ in 0..2 {
        let result = cluster.upload_revision(&cuts[1]).result;
        assert!(matches!(result, Err(UploadError::OnlyRepaired { .. })), "{result:?}");
        assert_eq!(cluster.list_roots(), roots);
        cluster.assert_readable(&uploads[1].revision, &cuts[1]);
    }
    let rotate_keys =
        |config: &mut UploadConfig| (config.is_revision, config.is_rotating_keys) = (true, true);
    let saved = cluster.upload_with(&cuts[1], rotate_keys).result.unwrap();
    assert_eq!(cluster.list_roots()[roots.len()..], [saved.revision.get_root()]);

    // A title that is uploaded again after its deletion can return to that cut.
    cluster.delete_title();
    cuts.iter().for_each(|cut| _ = cluster.upload_film(cut));
    let saved = cluster.upload_revision(&cuts[1]).result.unwrap();
    assert_eq!(cluster.list_roots()[roots.len()..], [saved.revision.get_root()]);
}

#[test]
fn repair_under_other_options_restores_the_first_revision_and_adds_none() {
    let (mut cluster, film) = (Cluster::start(6), Film::default());
    let [first, _] =
        cluster.save_revisions([&film, &Film { first_chapter_length: 12, ..film.clone() }]);
    let roots = cluster.list_roots();
    let outcome = cluster.upload_with(&film, |config| {
        (config.source_fingerprint, config.is_repair) = (Default::default(), true);
    });
    assert_eq!(
        (outcome.result.unwrap().revision, cluster.list_roots()),
        (first.revision.clone(), roots)
    );
    cluster.assert_readable(&first.revision, &film);
}

#[test]
fn source_that_yields_other_bytes_restores_the_rest_and_names_what_stays_lost() {
    let mut cluster = Cluster::start(6);
    let video = Film::default();
    let film = Film { track_names: vec!["video", "audio"], ..video.clone() };
    let [saved] = cluster.save_revisions([&film]);
    // The same input, of which another encoder yields another second track.
    let repackaged = Film { track_names: vec!["video", "sound"], ..film.clone() };
    let fingerprint = cluster.create_upload_config(&film).source_fingerprint;
    let upload = |cluster: &mut Cluster, is_revision| {
        let outcome = cluster.upload_with(&repackaged, |config| {
            (config.source_fingerprint, config.is_revision) = (fingerprint, is_revision);
        });
        outcome.result
    };
    let expected = [(1, vec![TrackIndex(1)])];
    let Err(UploadError::Unrestored { lost_tracks, .. }) = upload(&mut cluster, false) else {
        panic!("the repair reported no loss");
    };
    assert_eq!((list_losses(&lost_tracks), cluster.list_roots().len()), (expected.to_vec(), 1));
    cluster.assert_readable(&saved.revision, &video);

    let replacement = upload(&mut cluster, true).unwrap();
    assert_eq!(
        (list_losses(&replacement.lost_tracks), replacement.new_chunk_count),
        (expected.to_vec(), 24)
    );
    cluster.assert_readable(&replacement.revision, &repackaged);
}

#[test]
fn source_with_another_picture_fails_without_a_wait_and_replaces_it_in_one_run() {
    let mut cluster = Cluster::start(6);
    let film = Film { track_names: vec!["video", "audio"], ..Film::default() };
    cluster.save_revisions([&film]);
    let repackaged = Film { track_names: vec!["picture", "audio"], ..film.clone() };
    let fingerprint = cluster.create_upload_config(&film).source_fingerprint;
    let start = cluster.world.get_time();
    let [repair, revision] = [false, true].map(|is_revision| {
        let outcome = cluster.upload_with(&repackaged, |config| {
            (config.source_fingerprint, config.is_revision) = (fingerprint, is_revision);
        });
        outcome.result
    });
    assert!(cluster.world.get_time() - start < Duration::from_secs(120));
    let Err(UploadError::Unrestored { lost_tracks, .. }) = repair else { panic!("{repair:?}") };
    assert_eq!(lost_tracks[0].differing_tracks, [TrackIndex(0)]);
    cluster.assert_readable(&revision.unwrap().revision, &repackaged);
}

#[test]
fn source_with_another_picture_restores_the_track_that_a_later_export_shares() {
    let mut cluster = Cluster::start(6);
    let [first, later, repackaged] = ["video", "later", "picture"]
        .map(|name| Film { track_names: vec![name, "audio"], ..Film::default() });
    cluster.save_revisions([&first, &later]);
    let fingerprint = cluster.create_upload_config(&first).source_fingerprint;
    let outcome =
        cluster.upload_with(&repackaged, |config| config.source_fingerprint = fingerprint);
    let result = outcome.result;
    assert!(
        matches!(result, Err(UploadError::Unrestored { healed_pack_count: 1.., .. })),
        "{result:?}"
    );
}

/// The known issue `older-films-cannot-be-repaired`.
#[test]
#[should_panic(expected = "Unrestored")]
fn source_is_repaired_after_a_change_of_its_encoder() {
    let mut cluster = Cluster::start(6);
    cluster.save_revisions([&Film::default()]);
    let fingerprint = cluster.create_upload_config(&Film::default()).source_fingerprint;
    let repackaged = Film { track_names: vec!["picture"], ..Film::default() };
    let outcome =
        cluster.upload_with(&repackaged, |config| config.source_fingerprint = fingerprint);
    outcome.result.unwrap();
}

#[test]
fn source_that_no_longer_reproduces_a_lost_track_is_saved_as_a_revision() {
    let mut cluster = Cluster::start(6);
    let [original] = cluster.save_revisions([&Film::default()]);
    // The same input, packaged differently by another encoder version.
    let repackaged = Film::change_segments(&[5]);
    let fingerprint = cluster.create_upload_config(&Film::default()).source_fingerprint;
    let [repair, revision] = [false, true].map(|is_revision| {
        let outcome = cluster.upload_with(&repackaged, |config| {
            (config.source_fingerprint, config.is_revision) = (fingerprint, is_revision);
        });
        outcome.result
    });
    let Err(UploadError::Unrestored { lost_tracks, .. }) = repair else { panic!("{repair:?}") };
    let saved = revision.unwrap();
    for actual in [&lost_tracks, &saved.lost_tracks] {
        assert_eq!(list_losses(actual), [(1, vec![TrackIndex(0)])]);
    }
    assert_eq!(cluster.list_roots(), [original.revision.get_root(), saved.revision.get_root()]);
    cluster.assert_readable(&saved.revision, &repackaged);
}

#[test]
fn revision_replaces_what_the_same_input_yielded_before() {
    let (mut cluster, corrected) = (Cluster::start(6), Film::change_segments(&[5]));
    cluster.upload_film(&Film::default());
    let fingerprint = cluster.create_upload_config(&Film::default()).source_fingerprint;
    for _ in 0..2 {
        let outcome = cluster.upload_with(&corrected, |config| {
            (config.source_fingerprint, config.is_revision) = (fingerprint, true);
        });
        cluster.assert_readable(&outcome.result.unwrap().revision, &corrected);
        assert_eq!(cluster.list_roots().len(), 2);
    }
}
