//! Uploads while routers, tabs and the uploader fail, and explicit refusals.

use std::time::Duration;

use blindcast_catalog::{CatalogView, Command};
use blindcast_client_core::owner::{CommitState, UploadConfig, UploadError};
use blindcast_keys::RootSecret;
use blindcast_protocol::{
    Message,
    owner::{
        MAX_REVISION_COUNT, OwnerMessage, Part, PartAssembler, RequestError, RequestResult,
        Response,
    },
};
use blindcast_sim::{AccessLink, Control};
use blindcast_testkit::scenario::Direction;

use crate::{Cluster, Film, SEGMENT_COUNT};

const KILL: Control = Control::Stop { is_silent: false };

fn expect_failure(cluster: &mut Cluster) -> UploadError {
    let uploader = cluster.start_upload(&Film::default());
    let error = cluster.finish_upload(uploader).result.unwrap_err();
    assert_eq!(cluster.world.get_catalog().get_totals().title_count, 0);
    error
}

#[test]
fn survives_the_loss_of_any_router_at_any_stage() {
    for router_index in 0..3 {
        for (delay_ms, control) in
            [(100, KILL), (400, Control::Pause), (3000, KILL), (6000, Control::Pause)]
        {
            let (mut cluster, film) = (Cluster::start(8), Film::default());
            let uploader = cluster.start_upload(&film);
            cluster.world.run_for(Duration::from_millis(delay_ms));
            cluster.world.control(cluster.world.list_routers()[router_index], control);
            let saved = cluster.finish_upload(uploader).result.unwrap();
            cluster.assert_readable(&saved.revision, &film);
            cluster.assert_no_orphans();
        }
    }
}

#[test]
fn waits_for_a_quorum_and_outlives_its_expired_lease() {
    let (mut cluster, film) = (Cluster::start(8), Film::default());
    let lease_duration = Duration::from_secs(20);
    let config = UploadConfig { lease_duration, ..cluster.create_upload_config(&film) };
    let uploader = cluster.start_configured_upload(&film, config);
    cluster.run_until_partly_stored();
    cluster.world.control(uploader.host, Control::Pause);
    cluster.world.run_for(2 * lease_duration);
    assert_eq!(cluster.world.get_catalog().get_totals().pack_count, 0);
    let routers = cluster.world.list_routers();
    routers[..2].iter().for_each(|router| cluster.world.control(*router, KILL));
    cluster.world.control(uploader.host, Control::Resume);
    cluster.world.run_for(Duration::from_secs(30));
    routers[..2].iter().for_each(|router| cluster.world.control(*router, Control::Start));
    let saved = cluster.finish_upload(uploader).result.unwrap();
    cluster.assert_readable(&saved.revision, &film);
    cluster.assert_no_orphans();
}

#[test]
fn waits_for_a_quorum_that_is_missing_from_the_start() {
    let mut cluster = Cluster::start(8);
    let routers = cluster.world.list_routers();
    routers[..2].iter().for_each(|router| cluster.world.control(*router, KILL));
    let uploader = cluster.start_upload(&Film::default());
    cluster.world.run_for(Duration::from_secs(60));
    routers[..2].iter().for_each(|router| cluster.world.control(*router, Control::Start));
    cluster.finish_upload(uploader).result.unwrap();
}

#[test]
fn sends_an_acknowledged_pack_again_if_it_is_lost_before_the_commit() {
    let (mut cluster, film) = (Cluster::start(12), Film::default());
    let uploader = cluster.start_upload(&film);
    let lost = cluster.world.run_until(crate::TIMEOUT, |world| {
        world.take_events(uploader).into_iter().find_map(|(_, event)| match event {
            blindcast_client_core::owner::UploadEvent::PackAcknowledged { pack, .. } => Some(pack),
            _ => None,
        })
    });
    cluster.replace_tabs(|pack| Some(*pack) == lost);
    let saved = cluster.finish_upload(uploader).result.unwrap();
    assert!(saved.revision.list_all_packs().any(|pack| Some(*pack) == lost));
    cluster.assert_readable(&saved.revision, &film);
}

#[test]
fn later_run_reuses_the_packs_of_an_interrupted_one() {
    let (mut cluster, film) = (Cluster::start(8), Film::default());
    let interrupted = cluster.start_upload(&film);
    cluster.run_until_partly_stored();
    cluster.world.control(interrupted.host, KILL);
    cluster.world.run_for(Duration::from_secs(120));
    let stored = cluster.count_replicas();
    assert!(!stored.is_empty() && cluster.world.get_catalog().get_totals().title_count == 0);

    let uploader = cluster.start_upload(&film);
    let (sender, receiver) = std::sync::mpsc::channel();
    cluster.world.intercept_received(uploader.host, move |_, message| {
        if let Message::Transfer(blindcast_protocol::transfer::TransferMessage::Read(read)) =
            message
        {
            sender.send(read.pack).unwrap();
        }
        true
    });
    let saved = cluster.finish_upload(uploader).result.unwrap();
    let sent: std::collections::BTreeSet<_> = receiver.try_iter().collect();
    assert!(sent.iter().all(|pack| !stored.contains_key(pack)));
    assert_eq!(sent.len() + stored.len(), saved.revision.list_all_packs().count());
    assert_eq!(cluster.assert_no_orphans(), [3].into());
}

#[test]
fn abandoned_upload_is_collected_when_its_lease_ends() {
    let (mut cluster, film) = (Cluster::start(8), Film::default());
    let config = UploadConfig {
        lease_duration: Duration::from_secs(20),
        ..cluster.create_upload_config(&film)
    };
    let uploader = cluster.start_configured_upload(&film, config);
    cluster.run_until_partly_stored();
    cluster.world.control(uploader.host, KILL);
    assert!(!cluster.count_replicas().is_empty());
    assert_eq!(cluster.assert_no_orphans(), [].into());
}

#[test]
fn does_not_commit_on_a_routers_answer_with_two_receipts() {
    let mut cluster = Cluster::start(8);
    let uploader = cluster.start_upload(&Film::default());
    cluster.world.intercept_received(uploader.host, |_, message| {
        if let Message::Owner(OwnerMessage::Response { id, part }) = message
            && let Some(Ok(Ok(Response::Receipts(mut receipts)))) =
                PartAssembler::default().add_part::<RequestResult>(*id, part.clone(), usize::MAX)
            && !receipts.is_empty()
        {
            receipts[2] = receipts[0].clone();
            *part = Part::split(&RequestResult::Ok(Response::Receipts(receipts))).remove(0);
        }
        true
    });
    let result = cluster.finish_upload(uploader).result;
    assert!(matches!(result, Err(UploadError::InvalidReceipts(_))), "{result:?}");
    assert_eq!(cluster.assert_no_orphans(), [].into());
}

#[test]
fn is_not_saved_with_two_tabs() {
    let expected = RequestError::TooFewTabs { online_count: 2 };
    let error = expect_failure(&mut Cluster::start(2));
    assert!(matches!(&error, UploadError::Request(actual) if *actual == expected), "{error}");

    let mut cluster = Cluster::start(3);
    let uploader = cluster.start_upload(&Film::default());
    cluster.run_until_partly_stored();
    cluster.world.control(cluster.tabs.pop().unwrap(), KILL);
    let error = cluster.finish_upload(uploader).result.unwrap_err();
    assert!(matches!(&error, UploadError::Request(actual) if *actual == expected), "{error}");
}

#[test]
fn is_refused_without_space_quota_or_membership_and_leaves_nothing() {
    let mut cluster = Cluster::start_with_quota(4, 1 << 20);
    let error = expect_failure(&mut cluster);
    assert!(matches!(error, UploadError::Request(RequestError::NoSpace)), "{error}");

    let key = cluster.owner.derive_signing_key().get_public_key();
    cluster
        .world
        .commit(Command::SetMember { key, name: "owner".into(), quota_bytes: 1 << 20 })
        .unwrap();
    let error = expect_failure(&mut cluster);
    assert!(matches!(error, UploadError::QuotaExceeded { .. }), "{error}");

    cluster.owner = RootSecret::from_bytes([2; 32]);
    assert!(expect_failure(&mut cluster).to_string().contains("not an enrolled member"));
    assert_eq!(cluster.assert_no_orphans(), [].into());
}

#[test]
fn revision_beyond_the_limit_is_refused_before_any_pack_is_sent() {
    let mut cluster = Cluster::start(3);
    // No segment has these indices, so only the fingerprints differ.
    let create_film = |index| Film::change_segments(&[SEGMENT_COUNT + index as u32]);
    for index in 1..=MAX_REVISION_COUNT {
        cluster.upload_film(&create_film(index));
        // `client_count` is a `u8`.
        cluster.client_count %= 128;
    }
    assert_eq!(cluster.list_roots().len(), MAX_REVISION_COUNT);
    let replica_counts = cluster.count_replicas();
    let outcome = cluster.upload_with(&Film::change_segments(&[0]), |_| {});
    assert_eq!(outcome.commit_state, CommitState::Uncommitted);
    assert!(outcome.result.unwrap_err().to_string().contains("limit of 256"));
    assert_eq!(cluster.count_replicas(), replica_counts);
    // A repeated upload adds no revision.
    cluster.upload_film(&create_film(MAX_REVISION_COUNT));
}

#[test]
fn fails_explicitly_without_any_router() {
    let mut cluster = Cluster::start(3);
    cluster.world.list_routers().into_iter().for_each(|router| cluster.world.control(router, KILL));
    assert!(expect_failure(&mut cluster).to_string().contains("no router is reachable"));
}

#[test]
fn waits_while_no_router_hears_its_tabs() {
    for delay_ms in [300, 600, 1200, 2400] {
        let (mut cluster, film) = (Cluster::start(8), Film::default());
        let uploader = cluster.start_upload(&film);
        cluster.world.run_for(Duration::from_millis(delay_ms));
        let routers = cluster.world.list_routers();
        routers.iter().for_each(|router| {
            cluster.world.control(*router, Control::Partition(Direction::Inbound))
        });
        cluster.world.run_for(Duration::from_secs(13));
        routers.iter().for_each(|router| cluster.world.control(*router, Control::Heal));
        let saved = cluster.finish_upload(uploader).result.unwrap();
        cluster.assert_readable(&saved.revision, &film);
    }
}

#[test]
fn resumed_upload_keeps_its_packs_although_smaller_tabs_have_joined() {
    let (mut cluster, film) = (Cluster::start(4), Film::default());
    let config = UploadConfig { target_pack_length: None, ..cluster.create_upload_config(&film) };
    let uploader = cluster.start_configured_upload(&film, config);
    cluster.run_until_partly_stored();
    cluster.world.control(uploader.host, KILL);
    cluster.tabs.extend(cluster.world.start_tabs(20, AccessLink::new(50.0, 30.0), 3 << 20));
    cluster.world.run_for(Duration::from_secs(30));
    cluster.upload_with(&film, |config| config.target_pack_length = None).result.unwrap();
    cluster.assert_no_orphans();
}

#[test]
fn optional_parity_uses_only_spare_space() {
    // The film takes 2 MB with its required parity.
    for (tab_quota_bytes, member_quota_bytes, expected_count) in [
        (64 << 20, 64 << 20, 6),
        (64 << 20, 6_000_000, 2),
        (64 << 20, 2_200_000, 2),
        (5_000_000, 64 << 20, 2),
        (1_900_000, 64 << 20, 2),
    ] {
        let mut cluster = Cluster::start_with_quota(4, tab_quota_bytes);
        let key = cluster.owner.derive_signing_key().get_public_key();
        let command =
            Command::SetMember { key, name: "owner".into(), quota_bytes: member_quota_bytes };
        cluster.world.commit(command).unwrap();
        let uploader = cluster.start_upload(&Film::default());
        let saved = cluster.finish_upload(uploader).result.unwrap();
        let parity_counts =
            Vec::from_iter(saved.revision.stripes.iter().map(|stripe| stripe.parity.len()));
        assert_eq!(parity_counts, [expected_count], "{tab_quota_bytes}, {member_quota_bytes}");
        assert_eq!(cluster.assert_no_orphans(), [3].into());
    }
}
