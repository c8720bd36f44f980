//! Peers find the routers of their own region.

use std::time::Duration;

use blindcast_format::SigningKey;
use blindcast_protocol::session::Role;
use blindcast_sim::{AccessLink, World, WorldConfig};
use blindcast_testkit::{Scenario, network::Internet};
use blindcast_transfer::{Endpoint, EndpointConfig};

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
