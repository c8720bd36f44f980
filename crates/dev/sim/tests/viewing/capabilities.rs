//! A peer that knows a pack's ID and holders reads it only with a current capability of its own.

use std::time::Duration;

use blindcast_catalog::Command;
use blindcast_client_core::reader::{Denial, ReadError, ReadMode};
use blindcast_protocol::{
    Message,
    capability::{LIFETIME, SignedCapability},
    session::Role,
    transfer::TransferMessage,
};
use blindcast_sim::AccessLink;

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

#[test]
fn session_that_calls_itself_a_tab_reads_nothing() {
    for route in ROUTES {
        let mut cluster = Cluster::start();
        let viewer = Peer::start(&mut cluster, Role::Client, route);
        let located = viewer.locate(&mut cluster, TARGET[0]);
        assert!(viewer.fetch(&mut cluster, &located).is_ok(), "{route:?}");
        let tab = Peer::start(&mut cluster, Role::Tab, route);
        assert!(tab.fetch(&mut cluster, &located).is_err(), "{route:?}");
        assert_eq!(tab.get_received_bytes(&mut cluster), 0, "{route:?}");
    }
}

#[test]
fn capability_opens_no_other_chunk() {
    for route in ROUTES {
        let mut cluster = Cluster::start();
        let viewer = Peer::start(&mut cluster, Role::Client, route);
        let [video, audio] = TARGET.map(|position| viewer.locate(&mut cluster, position));
        present_capability(&mut cluster, &viewer, audio.capability);
        assert!(viewer.fetch(&mut cluster, &video).is_err(), "{route:?}");
    }
}

#[test]
fn capability_serves_no_other_peer() {
    for route in ROUTES {
        let mut cluster = Cluster::start();
        let [viewer, other] = [(); 2].map(|()| Peer::start(&mut cluster, Role::Client, route));
        let located = viewer.locate(&mut cluster, TARGET[0]);
        present_capability(&mut cluster, &other, located.capability.clone());
        assert!(other.fetch(&mut cluster, &located).is_err(), "{route:?}");
        assert_eq!(other.get_received_bytes(&mut cluster), 0, "{route:?}");
    }
}

#[test]
fn capability_expires_also_at_holders_that_use_other_routers() {
    for route in ROUTES {
        let mut cluster = Cluster::start_with_routers(8);
        let viewer = Peer::start(&mut cluster, Role::Client, route);
        let located = viewer.locate(&mut cluster, TARGET[0]);
        cluster.world.run_for(LIFETIME - Duration::from_secs(5));
        assert!(viewer.fetch(&mut cluster, &located).is_ok(), "{route:?}");
        cluster.world.run_for(Duration::from_secs(5));
        let received_bytes = viewer.get_received_bytes(&mut cluster);
        assert!(viewer.fetch(&mut cluster, &located).is_err(), "{route:?}");
        assert_eq!(viewer.get_received_bytes(&mut cluster), received_bytes, "{route:?}");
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
