//! Peers find the routers of their own region.

use std::{sync::mpsc, time::Duration};

use blindcast_format::SigningKey;
use blindcast_protocol::{Message, locate::LocateMessage, session::Role};
use blindcast_sim::{AccessLink, Control, World, WorldConfig};
use blindcast_testkit::{Scenario, network::Internet};
use blindcast_transfer::{Endpoint, EndpointConfig};

use crate::{
    first_seek::configure_regions,
    fixture::{Cluster, TARGET},
};

const ACCESS_RTT_MS: u64 = 30;

/// Starts viewers that know `url_count` routers. Returns their longest round trip to a gateway after
/// `duration`, and the longest one after a failover to their standbys.
fn measure_rtts(url_count: usize, duration: Duration) -> [Duration; 2] {
    let scenario =
        Scenario::parse(include_str!("../../../../../scenarios/world.toml"), &[]).unwrap();
    let config = WorldConfig::new(1, scenario.routers.count);
    let mut world = World::new(WorldConfig { internet: Internet::new(&scenario).into(), ..config });
    world.run_for(Duration::from_secs(10));
    let viewers = Vec::from_iter((0..30u8).map(|index| {
        let urls = world.get_router_urls()[..url_count].to_vec();
        let config = EndpointConfig::new(
            urls,
            SigningKey::from_seed(&[index; 32]),
            Role::Client,
            index.into(),
        );
        let link = AccessLink {
            region: (index % 3).into(),
            is_browser: true,
            ..AccessLink::new(100.0, ACCESS_RTT_MS as f64)
        };
        world.spawn(link, move |now| Endpoint::new(config.clone(), now), |_, _, _| None)
    }));
    world.run_for(duration);
    [(); 2].map(|()| {
        let rtts = viewers.iter().map(|&viewer| {
            world.call(viewer, |endpoint, now| {
                let rtt = endpoint.get_gateway_rtt().unwrap_or(Duration::MAX);
                endpoint.replace_gateway(now, "test failover");
                rtt
            })
        });
        rtts.max().unwrap()
    })
}

#[test]
fn first_session_of_a_viewer_that_knows_all_routers_is_in_its_region() {
    let [rtt, _] = measure_rtts(6, Duration::from_millis(400));
    assert!(rtt < Duration::from_millis(2 * ACCESS_RTT_MS), "{rtt:?}");
}

#[test]
fn viewer_that_knows_one_router_moves_both_sessions_to_its_region() {
    for rtt in measure_rtts(1, Duration::from_secs(20)) {
        assert!(rtt < Duration::from_millis(2 * ACCESS_RTT_MS), "{rtt:?}");
    }
}

#[test]
fn tabs_of_a_failed_region_never_look_near_to_another() {
    let link = AccessLink { region: 3, ..AccessLink::new(40.0, 20.0) };
    let mut cluster = Cluster::start_with_tab_links(configure_regions(), &[], 8, link);
    let reader = cluster.start_reader(AccessLink { region: 2, ..link }, false);
    cluster.world.run_for(Duration::from_secs(5));
    let (sender, rtts_ms) = mpsc::channel();
    cluster.world.intercept_received(reader.host, move |_, message| {
        if let Message::Locate(LocateMessage::Located(located)) = message {
            let moved =
                located.packs[0].holders.iter().filter(|holder| holder.address.gateway.0 < 9);
            moved.for_each(|holder| _ = sender.send(holder.rtt_ms));
        }
        true
    });
    for router in cluster.world.list_routers().split_off(9) {
        cluster.world.control(router, Control::Pause);
    }
    for _ in 0..100 {
        cluster.world.call(reader, |reader, now| {
            reader.prepare(now, cluster.title.link.get_root(), &TARGET)
        });
        cluster.world.run_for(Duration::from_millis(50));
    }
    let min_rtt_ms = rtts_ms.try_iter().min().expect("the holders have moved");
    assert!(min_rtt_ms >= 120, "{min_rtt_ms}");
}
