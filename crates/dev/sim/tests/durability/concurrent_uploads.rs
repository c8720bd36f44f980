//! Uploads that compete for the tabs' space or for an archive's downlink.

use blindcast_catalog::Command;
use blindcast_client_core::owner::{UploadConfig, UploadError};
use blindcast_holder_core::TabLimits;
use blindcast_protocol::{
    Message,
    storage::{StorageMessage, TabMessage},
};
use blindcast_sim::{ActorId, Control};

use crate::{
    deletion::remove_free_space,
    fixture::{Cluster, LARGE_QUOTA_BYTES, PACK_LENGTH, get_owner, seconds},
};

/// Returns a cluster with space for three replicas of 200 packs.
fn start_small_cluster() -> Cluster {
    Cluster::start(3, 10, 64 * PACK_LENGTH)
}

#[test]
fn saves_as_many_concurrent_uploads_as_fit_and_sends_nothing_of_the_others() {
    for (pack_count, expected_count) in [(120, 1), (80, 2)] {
        let mut cluster = start_small_cluster();
        let uploaders =
            Vec::from_iter((1..=6).map(|title| cluster.start_upload(title, pack_count)));
        let results = uploaders.into_iter().map(|uploader| cluster.finish_upload(uploader));
        let errors = Vec::from_iter(results.filter_map(|result| Some(result.err()?.to_string())));
        assert_eq!(6 - errors.len(), expected_count, "{errors:?}");
        assert!(errors.iter().all(|error| error.contains("no space")), "{errors:?}");
        assert_eq!(cluster.count_copies(), 3 * cluster.serials.len() as u64);
    }
}

#[test]
fn interrupted_upload_resumes_in_its_booked_space_or_loses_it_within_a_minute() {
    for (next_title, delay_s) in [(1, 0), (2, 66)] {
        let mut cluster = start_small_cluster();
        let uploader =
            cluster.start_configured_upload(1, 120, |config| config.lease_duration = seconds(3600));
        cluster.wait_until(seconds(10), |counts| counts.len() >= 10);
        cluster.world.control(uploader.host, Control::Stop { is_silent: false });
        cluster.world.run_for(seconds(delay_s));
        cluster.save_title(next_title, 120);
    }
}

#[test]
fn repeated_uploads_whose_evicted_packs_do_not_fit_together_do_not_block_each_other() {
    for archive_count in [1, 2] {
        let mut cluster =
            Cluster::start(3, 6, if archive_count == 1 { 30 } else { 24 } * PACK_LENGTH);
        (0..archive_count).for_each(|index| _ = cluster.start_enrolled_archive(200 + index));
        for title in 1..=3 {
            cluster.world.run_for(seconds(10));
            cluster.save_title(title, 28);
        }
        cluster.world.run_for(seconds(10));
        let uploaders = [1, 2].map(|title| cluster.start_upload(title, 28));
        _ = uploaders.map(|uploader| cluster.finish_upload(uploader).unwrap());
        for title in [1, 2] {
            cluster.world.run_for(seconds(10));
            cluster.save_title(title, 28);
        }
    }
}

#[test]
fn repeated_upload_whose_packs_have_their_replicas_needs_no_headroom() {
    let mut cluster = Cluster::start_with_title(1, 3);
    cluster.start_enrolled_archive(200);
    cluster.world.run_for(seconds(20));
    remove_free_space(&mut cluster);
    cluster.world.run_for(seconds(5));
    cluster.save_title(1, 20);
}

fn start_limited_archive(cluster: &mut Cluster, limits: TabLimits) -> ActorId {
    let archive = cluster.start_enrolled_archive(200);
    cluster.world.run_for(seconds(5));
    cluster.world.call_tab(archive, |tab, now| tab.set_limits(now, limits)).unwrap();
    archive
}

fn shorten_stall_timeout(config: &mut UploadConfig) {
    config.stall_timeout = seconds(20);
}

#[test]
fn upload_waits_while_the_archive_stores_earlier_uploads() {
    let mut cluster = Cluster::start(3, 6, LARGE_QUOTA_BYTES);
    let limits = TabLimits {
        quota_bytes: u64::MAX,
        download_bytes_per_s: Some(PACK_LENGTH),
        ..Default::default()
    };
    start_limited_archive(&mut cluster, limits);
    let earlier = cluster.start_upload(1, 80);
    cluster.world.run_for(seconds(15));
    let later = cluster.start_configured_upload(2, 10, shorten_stall_timeout);
    cluster.finish_upload(later).unwrap();
    cluster.finish_upload(earlier).unwrap();
}

#[test]
fn upload_stalls_once_the_archive_stores_nothing() {
    let mut cluster = Cluster::start(3, 6, LARGE_QUOTA_BYTES);
    let limits = TabLimits { quota_bytes: 5 * PACK_LENGTH, ..Default::default() };
    let archive = start_limited_archive(&mut cluster, limits);
    let uploader = cluster.start_configured_upload(1, 20, shorten_stall_timeout);
    let error = cluster.finish_upload(uploader).unwrap_err();
    assert!(matches!(error, UploadError::Stalled { .. }), "{error}");
    assert_eq!(cluster.world.list_stored_packs(archive).len(), 5);
}

#[test]
fn archive_at_its_download_limit_adds_no_copy_slots() {
    let mut cluster = Cluster::start(3, 6, LARGE_QUOTA_BYTES);
    let download_bytes_per_s = Some(PACK_LENGTH);
    let limits = TabLimits { quota_bytes: u64::MAX, download_bytes_per_s, ..Default::default() };
    let archive = start_limited_archive(&mut cluster, limits);
    cluster.world.intercept_sent(archive, |_, message| {
        if let Message::Storage(StorageMessage::FromTab(TabMessage::Status(status))) = message {
            assert!(status.capacity.slot_count <= 9, "{status:?}");
        }
        true
    });
    cluster.save_title(1, 80);
}

#[test]
fn saves_one_of_the_concurrent_uploads_that_each_fit_the_quota() {
    for upload_count in [2, 3] {
        for quota_pack_count in (24..44).step_by(4) {
            let mut cluster = Cluster::start(3, 6, LARGE_QUOTA_BYTES);
            let key = get_owner().derive_signing_key().get_public_key();
            let (name, quota_bytes) = ("owner".into(), quota_pack_count * PACK_LENGTH);
            cluster.world.commit(Command::SetMember { key, name, quota_bytes }).unwrap();
            let uploaders =
                Vec::from_iter((1..=upload_count).map(|title| cluster.start_upload(title, 20)));
            let results = uploaders.into_iter().map(|uploader| cluster.finish_upload(uploader));
            let errors =
                Vec::from_iter(results.filter_map(|result| Some(result.err()?.to_string())));
            assert_eq!(
                errors.len() + 1,
                usize::from(upload_count),
                "{quota_pack_count}: {errors:?}"
            );
            assert!(errors.iter().all(|error| error.contains("quota exceeded")), "{errors:?}");
        }
    }
}
