//! Deduplication, concurrent devices, epochs and healing.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use blindcast_catalog::{CatalogView, Command};
use blindcast_client_core::owner::{SavedUpload, Source, SourceSegment, UploadConfig};
use blindcast_format::{Epoch, SegmentIndex, TrackIndex};
use blindcast_sim::{AccessLink, Control, WorldConfig};

use crate::{Cluster, Film, SEGMENT_COUNT, TITLE};

fn get_epoch(saved: &SavedUpload) -> Epoch {
    saved.revision.get_header().get_description().epoch
}

#[test]
fn saves_once_and_does_not_read_a_saved_source_again() {
    let (mut cluster, film) = (Cluster::start(8), Film::default());
    let saved = cluster.upload_film(&film);
    assert_eq!(saved.new_chunk_count, SEGMENT_COUNT as usize);
    assert!(saved.revision.list_parity_packs().count() >= 2);
    cluster.assert_readable(&saved.revision, &film);

    let uploader = cluster.start_upload(&film);
    let outcome = cluster.finish_upload(uploader);
    assert!(!outcome.is_source_required);
    let repeated = outcome.result.unwrap();
    assert_eq!((repeated.revision, repeated.new_chunk_count), (saved.revision, 0));
    assert_eq!(cluster.assert_no_orphans(), [3].into());
}

#[test]
fn revision_adds_only_changed_segments_and_new_tracks() {
    let mut cluster = Cluster::start(8);
    let corrected = Film::change_segments(&[3, 17]);
    // The new track takes index 0, which must not affect the other track's chunks.
    let extended = Film { track_names: vec!["audio", "video"], ..corrected.clone() };
    let films = [Film::default(), corrected, extended];
    let uploads = films.each_ref().map(|film| cluster.upload_film(film));
    assert_eq!(uploads.each_ref().map(|saved| saved.new_chunk_count), [24, 2, 24]);
    for (saved, film) in uploads.iter().zip(&films) {
        assert_eq!(get_epoch(saved), Epoch(0));
        cluster.assert_readable(&saved.revision, film);
    }
    assert_eq!(cluster.assert_no_orphans(), [3].into());
}

#[test]
fn earlier_source_becomes_the_latest_revision_again_without_new_chunks() {
    let mut cluster = Cluster::start(8);
    let (original, corrected) = (Film::default(), Film::change_segments(&[3]));
    cluster.upload_film(&original);
    cluster.upload_film(&corrected);
    for (film, expected_count) in [(&original, 3), (&original, 3), (&corrected, 4), (&original, 5)]
    {
        let config = UploadConfig { is_revision: true, ..cluster.create_upload_config(film) };
        let uploader = cluster.start_configured_upload(film, config);
        let saved = cluster.finish_upload(uploader).result.unwrap();
        cluster.assert_readable(&saved.revision, film);
        let roots = cluster.world.get_catalog().get_title(TITLE).unwrap().revisions;
        assert_eq!((roots.len(), saved.new_chunk_count), (expected_count, 0));
        assert_eq!(roots.last(), Some(&saved.revision.get_root()));
    }
    assert_eq!(cluster.assert_no_orphans(), [3].into());
}

#[test]
fn recut_and_rotation_start_epochs_that_later_revisions_keep() {
    let mut cluster = Cluster::start(8);
    cluster.upload_film(&Film::default());
    let recut = Film { first_chapter_length: 12, ..Film::default() };
    let saved = cluster.upload_film(&recut);
    assert_eq!((get_epoch(&saved), saved.new_chunk_count), (Epoch(1), 24));

    let config = UploadConfig { is_rotating_keys: true, ..cluster.create_upload_config(&recut) };
    let uploader = cluster.start_configured_upload(&recut, config);
    let rotated = cluster.finish_upload(uploader).result.unwrap();
    assert_eq!((get_epoch(&rotated), rotated.new_chunk_count), (Epoch(2), 24));
    assert_eq!(cluster.upload_film(&recut).revision, rotated.revision);

    let corrected = Film { changed_segments: vec![0], ..recut };
    let saved = cluster.upload_film(&corrected);
    assert_eq!((get_epoch(&saved), saved.new_chunk_count), (Epoch(2), 1));
    cluster.assert_readable(&saved.revision, &corrected);
}

#[test]
fn four_devices_leave_one_replica_set_although_one_stops() {
    let (mut cluster, film) = (Cluster::start(12), Film::default());
    let mut uploaders = [(); 4].map(|()| cluster.start_upload(&film));
    cluster.run_until_partly_stored();
    uploaders.sort_by_cached_key(|uploader| {
        cluster.world.call(*uploader, |uploader, _| uploader.get_progress().completed_bytes)
    });
    // The device that tabs have read most from stops.
    let [others @ .., stopped_uploader] = uploaders;
    cluster.world.control(stopped_uploader.host, Control::Stop { is_silent: true });
    let uploads = others.map(|uploader| cluster.finish_upload(uploader).result.unwrap());
    assert!(uploads.iter().all(|saved| saved.revision == uploads[0].revision));
    assert_eq!(uploads.iter().map(|saved| saved.new_chunk_count).sum::<usize>(), 24);
    assert_eq!(cluster.assert_no_orphans(), [3].into());
    cluster.assert_readable(&uploads[0].revision, &film);
}

#[test]
fn device_that_joins_as_a_first_replica_is_stored_causes_no_fourth() {
    for delay_ms in (50..600).step_by(50) {
        let router_link = AccessLink::for_router(1000.0, 80.0);
        let config = WorldConfig { router_link, ..WorldConfig::new(delay_ms, 3) };
        let mut cluster = Cluster::start_in_world(config, 6, 64 << 20);
        let slow_tabs = cluster.world.start_tabs(6, AccessLink::new(50.0, 200.0), 64 << 20);
        cluster.tabs.extend(slow_tabs);
        cluster.world.run_for(Duration::from_secs(15));
        let uploaders = [(); 4].map(|()| {
            cluster.world.run_for(Duration::from_millis(delay_ms));
            cluster.start_upload(&Film::default())
        });
        for uploader in uploaders {
            cluster.finish_upload(uploader).result.unwrap();
        }
        cluster.world.run_for(Duration::from_secs(5));
        assert_eq!(cluster.assert_no_orphans(), [3].into(), "delay_ms {delay_ms}");
    }
}

#[test]
fn devices_with_overlapping_content_store_each_chunk_once() {
    let mut cluster = Cluster::start(12);
    let films = [Film::default(), Film::change_segments(&[1, 9]), Film::change_segments(&[9, 22])];
    let uploaders = films.each_ref().map(|film| cluster.start_upload(film));
    let uploads = uploaders.map(|uploader| cluster.finish_upload(uploader).result.unwrap());
    assert_eq!(uploads.iter().map(|saved| saved.new_chunk_count).sum::<usize>(), 24 + 3);
    assert_eq!(cluster.assert_no_orphans(), [3].into());
    uploads
        .iter()
        .zip(&films)
        .for_each(|(saved, film)| cluster.assert_readable(&saved.revision, film));
}

#[test]
fn upload_heals_a_title_that_lost_every_tab() {
    let (mut cluster, film) = (Cluster::start(6), Film::default());
    let saved = cluster.upload_film(&film);
    cluster.replace_tabs(|_| true);
    cluster.world.run_for(Duration::from_secs(20));
    let healed = cluster.upload_film(&film);
    assert_eq!(healed.healed_pack_count, saved.revision.list_all_packs().count());
    assert_eq!((&healed.revision, healed.new_chunk_count), (&saved.revision, 0));
    cluster.assert_readable(&saved.revision, &film);
    assert_eq!(cluster.assert_no_orphans(), [3].into());
}

#[test]
fn revision_does_not_deduplicate_against_a_pack_that_it_cannot_heal() {
    let mut cluster = Cluster::start(6);
    let original = cluster.upload_film(&Film::default());
    cluster.replace_tabs(|_| true);
    cluster.world.run_for(Duration::from_secs(20));
    let corrected = Film::change_segments(&[0]);
    let saved = cluster.upload_film(&corrected);
    let shared: BTreeSet<_> =
        saved.revision.packs.iter().filter(|pack| original.revision.packs.contains(pack)).collect();
    assert_eq!(shared, original.revision.packs[1..].iter().collect());
    assert_eq!((saved.new_chunk_count, saved.healed_pack_count), (4, shared.len()));
    cluster.assert_readable(&saved.revision, &corrected);
}

#[test]
fn revision_waits_for_the_holders_of_a_pack_that_it_cannot_heal() {
    let mut cluster = Cluster::start(6);
    cluster.upload_film(&Film::default());
    let mut closed_tabs = cluster.tabs.clone();
    cluster.replace_tabs(|_| true);
    closed_tabs.retain(|tab| !cluster.tabs.contains(tab));
    let corrected = Film::change_segments(&[0]);
    let uploader = cluster.start_upload(&corrected);
    cluster.world.run_for(Duration::from_secs(200));
    closed_tabs.iter().for_each(|tab| cluster.world.control(*tab, Control::Start));
    cluster.tabs.extend(closed_tabs);
    let saved = cluster.finish_upload(uploader).result.unwrap();
    assert_eq!(saved.new_chunk_count, 1);
    cluster.assert_no_orphans();
    cluster.assert_readable(&saved.revision, &corrected);
}

#[test]
fn long_history_on_a_slow_downlink_is_progress() {
    let (mut cluster, segment_count) = (Cluster::start(6), 4000);
    let mut source = Film::default().create_source();
    source.tracks[0].segments =
        vec![SourceSegment { start_ms: 0, duration_ms: 0, length: 1 }; segment_count];
    source.tracks[0].range_lengths = vec![segment_count as u32];
    source.reader = Arc::new(|_: TrackIndex, _: SegmentIndex, buffer: &mut [u8]| {
        buffer.fill(0);
        Ok(())
    });
    // Each revision takes about 4 s at the last rate.
    for (index, mbit_s) in (0u8..).zip([100.0; 12].into_iter().chain([0.35])) {
        let mut config = cluster.create_upload_config(&Film::default());
        config.source_fingerprint.0[0] = index;
        let source = Source { metadata: vec![index], ..source.clone() };
        let uploader = cluster.spawn_uploader(source, config, AccessLink::new(mbit_s, 30.0));
        cluster.finish_upload(uploader).result.unwrap();
    }
}

#[test]
fn same_cut_keeps_its_epoch_unless_a_range_key_would_open_another_chapter() {
    let (mut cluster, film) = (Cluster::start(6), Film::default());
    for (range_lengths, expected) in [([8, 8, 4, 4], 0), ([6, 6, 6, 6], 0), ([4, 4, 8, 8], 1)] {
        let (mut source, mut config) = (film.create_source(), cluster.create_upload_config(&film));
        source.tracks[0].range_lengths = range_lengths.into();
        config.source_fingerprint.0[0] = range_lengths[0] as u8;
        let uploader = cluster.spawn_uploader(source, config, AccessLink::new(20.0, 30.0));
        assert_eq!(get_epoch(&cluster.finish_upload(uploader).result.unwrap()), Epoch(expected));
    }
}

#[test]
fn loser_of_a_race_does_not_send_its_packs_again() {
    let mut cluster = Cluster::start(8);
    cluster.upload_film(&Film::default());
    let count_discarded = |cluster: &mut Cluster| {
        let totals = cluster.world.get_catalog().get_totals();
        totals.next_serial - totals.pack_count
    };
    let expected = count_discarded(&mut cluster);
    let films = [[1, 2], [8, 9], [20, 21]].map(|segments| Film::change_segments(&segments));
    let uploaders = films.each_ref().map(|film| cluster.start_upload(film));
    for (uploader, film) in uploaders.into_iter().zip(&films) {
        let saved = cluster.finish_upload(uploader).result.unwrap();
        cluster.assert_readable(&saved.revision, film);
    }
    assert_eq!(count_discarded(&mut cluster), expected);
    assert_eq!(cluster.assert_no_orphans(), [3].into());
}

#[test]
fn packs_of_a_lost_race_do_not_keep_the_next_attempt_out_of_the_quota() {
    let mut cluster = Cluster::start(8);
    // A film takes 2 MB with its parity. The loser's cut needs another epoch, and so other packs.
    let key = cluster.owner.derive_signing_key().get_public_key();
    let command = Command::SetMember { key, name: "owner".into(), quota_bytes: 4_500_000 };
    cluster.world.commit(command).unwrap();
    let films = [Film::default(), Film { first_chapter_length: 12, ..Film::default() }];
    for uploader in films.each_ref().map(|film| cluster.start_upload(film)) {
        cluster.finish_upload(uploader).result.unwrap();
    }
    assert_eq!(cluster.list_roots().len(), 2);
    assert_eq!(cluster.assert_no_orphans(), [3].into());
}
