//! A peer that knows a pack's ID and holders reads it only with a current capability of its own.

use std::time::Duration;

use blindcast_catalog::Command;
use blindcast_client_core::reader::{Denial, ReadError, ReadMode};
use blindcast_protocol::{
    Message, PeerAddress,
    capability::{LIFETIME, SignedCapability},
    locate::Located,
    session::Role,
    signal::Source,
    transfer::TransferMessage,
};
use blindcast_sim::{AccessLink, Control};

use crate::{
    fixture::{Cluster, TARGET},
    peer::{Peer, Route},
};

const ROUTES: [Route; 4] = [Route::Holders, Route::Relay, Route::RouterCache, Route::TabCache];

/// Makes every read of `peer` present `capability`.
fn present_capability(cluster: &mut Cluster, peer: &Peer, capability: SignedCapability) {
    cluster.world.intercept_sent(peer.node.host, move |_, message| {
        if let Message::Transfer(TransferMessage::Read(read)) = message {
            read.capability = Some(capability.clone());
        }
        true
    });
    cluster.world.run_for(Duration::from_millis(10));
}

/// A viewer that has located the video chunk and the audio chunk of the target.
fn start_viewer(cluster: &mut Cluster, route: Route) -> (Peer, [Located; 2]) {
    let cache = (route == Route::TabCache).then(|| start_only_cache(cluster));
    let viewer = Peer::start(cluster, Role::Client, route);
    let mut chunks = TARGET.map(|position| viewer.locate(cluster, position));
    if let Some(address) = cache {
        for holders in chunks.iter_mut().map(|located| &mut located.packs[0].holders) {
            *holders = vec![Source { address, ..holders[0] }];
        }
    }
    (viewer, chunks)
}

/// Starts a tab that has the target in its cache and no store. Routers then answer no read, so
/// whatever a peer receives is from that cache.
fn start_only_cache(cluster: &mut Cluster) -> PeerAddress {
    let cache = Peer::start(cluster, Role::Tab, Route::TabCache);
    for position in TARGET {
        let located = cache.locate(cluster, position);
        cache.fetch(cluster, &located).unwrap();
    }
    for router in cluster.world.list_routers() {
        cluster.world.intercept_received(router, |_, message| {
            !matches!(message, Message::Transfer(TransferMessage::Read(_)))
        });
    }
    cluster.world.call(cache.node, |endpoint, _| endpoint.get_address()).unwrap()
}

#[track_caller]
fn assert_nothing_is_read(cluster: &mut Cluster, peer: &Peer, located: &Located, route: Route) {
    cluster.world.run_for(Duration::from_secs(1));
    let received_bytes = peer.get_received_bytes(cluster);
    assert!(peer.fetch(cluster, located).is_err(), "{route:?}");
    assert_eq!(peer.get_received_bytes(cluster), received_bytes, "{route:?}");
}

#[test]
fn session_that_calls_itself_a_tab_reads_nothing() {
    for route in ROUTES {
        let mut cluster = Cluster::start();
        let (viewer, [video, _]) = start_viewer(&mut cluster, route);
        assert!(viewer.fetch(&mut cluster, &video).is_ok(), "{route:?}");
        let tab = Peer::start(&mut cluster, Role::Tab, route);
        assert_nothing_is_read(&mut cluster, &tab, &video, route);
    }
}

#[test]
fn capability_opens_no_other_chunk() {
    for route in ROUTES {
        let mut cluster = Cluster::start();
        let (viewer, [video, audio]) = start_viewer(&mut cluster, route);
        present_capability(&mut cluster, &viewer, audio.capability.clone());
        assert!(viewer.fetch(&mut cluster, &audio).is_ok(), "{route:?}");
        assert!(viewer.fetch(&mut cluster, &video).is_err(), "{route:?}");
    }
}

#[test]
fn capability_serves_no_other_peer() {
    for route in ROUTES {
        let mut cluster = Cluster::start();
        let (_, [video, audio]) = start_viewer(&mut cluster, route);
        let other = Peer::start(&mut cluster, Role::Client, route);
        other.locate(&mut cluster, TARGET[1]);
        assert!(other.fetch(&mut cluster, &audio).is_ok(), "{route:?}");
        present_capability(&mut cluster, &other, video.capability.clone());
        assert_nothing_is_read(&mut cluster, &other, &video, route);
    }
}

#[test]
fn capability_expires_also_at_holders_that_use_other_routers() {
    for route in ROUTES {
        let mut cluster = Cluster::start_with_routers(8);
        let (viewer, [video, _]) = start_viewer(&mut cluster, route);
        cluster.world.run_for(LIFETIME - Duration::from_secs(5));
        assert!(viewer.fetch(&mut cluster, &video).is_ok(), "{route:?}");
        cluster.world.run_for(Duration::from_secs(4));
        assert_nothing_is_read(&mut cluster, &viewer, &video, route);
    }
}

#[test]
fn slow_download_renews_its_capability_until_a_takedown() {
    for is_taken_down in [false, true] {
        let mut cluster = Cluster::start();
        let reader = cluster.start_reader(AccessLink::new(0.5, 20.0), false);
        let (root, positions) = (cluster.title.link.get_root(), cluster.list_video_positions());
        cluster
            .world
            .call(reader, |reader, now| reader.read(now, root, &positions, ReadMode::Download));
        cluster.world.run_for(Duration::from_secs(5));
        if is_taken_down {
            let title = cluster.title.revision.get_header().get_title_id();
            cluster.world.commit(Command::SetTakedown { title, is_taken_down }).unwrap();
        }
        match cluster.finish_read(reader, &positions) {
            Ok(duration) => assert!(
                !is_taken_down && duration > LIFETIME + Duration::from_secs(10),
                "{duration:?}"
            ),
            Err(error) => {
                assert_eq!((is_taken_down, error), (true, ReadError::Denied(Denial::TakenDown)))
            }
        }
    }
}

#[test]
fn capability_outlives_a_restart_of_its_issuer_until_it_expires() {
    for route in [Route::Holders, Route::Relay] {
        let mut cluster = Cluster::start();
        let (viewer, [video, _]) = start_viewer(&mut cluster, route);
        let address = cluster.world.call(viewer.node, |endpoint, _| endpoint.get_address());
        let issuer = cluster.world.list_routers()[usize::from(address.unwrap().gateway.0)];
        for control in [Control::Stop { is_silent: false }, Control::Start] {
            cluster.world.control(issuer, control);
            cluster.world.run_for(Duration::from_secs(4));
        }
        present_capability(&mut cluster, &viewer, video.capability);
        let video = viewer.locate(&mut cluster, TARGET[0]);
        assert!(viewer.fetch(&mut cluster, &video).is_ok(), "{route:?}");
        cluster.world.run_for(LIFETIME - Duration::from_secs(8));
        assert_nothing_is_read(&mut cluster, &viewer, &video, route);
    }
}
