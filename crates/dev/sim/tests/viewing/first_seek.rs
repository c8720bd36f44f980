//! The round trips before a new viewer's first request for a seek.

use std::{sync::mpsc, time::Duration};

use blindcast_client_core::reader::{EndpointConfig, ReadMode, ReadOptions, Reader, ReaderEvent};
use blindcast_protocol::{
    Message,
    locate::{Locate, LocateMessage},
    nat::NatBehavior,
    session::{Role, SessionMessage},
};
use blindcast_sim::{AccessLink, Control, WorldConfig};
use blindcast_testkit::{
    Scenario,
    network::{Internet, Nat},
};

use crate::fixture::{Cluster, TARGET, TIMEOUT};

const RTT_MS: f64 = 40.0;

struct FirstRequest {
    round_trip_count: f64,
    locate: Box<Locate>,
    /// The latest that the viewer had reported.
    nat: NatBehavior,
}

/// Starts a viewer that, like the player, seeks once it has the header.
fn start_viewer(cluster: &mut Cluster, link: AccessLink) -> FirstRequest {
    let config = cluster.create_endpoint_config(Role::Client, false);
    start_viewer_with_config(cluster, link, config, ReadOptions::new(ReadMode::Seek))
}

/// Starts a viewer that, like a page, may use UDP only from its seek on. Routers are busy only when they send a header.
fn start_page(
    cluster: &mut Cluster,
    link: AccessLink,
    first_routers: &[usize],
    options: ReadOptions,
) -> FirstRequest {
    for router in cluster.world.list_routers() {
        cluster.world.intercept_sent(router, |_, message| {
            if let Message::Locate(LocateMessage::Opened { load, header: Some(_), .. }) = message {
                load.relay_deadline = Duration::from_secs(1);
            }
            true
        });
    }
    let mut config = cluster.create_endpoint_config(Role::Client, true);
    for (index, &router) in first_routers.iter().enumerate() {
        config.router_urls.swap(index, router);
    }
    config.raced_count = first_routers.len();
    start_viewer_with_config(cluster, link, config, options)
}

fn start_viewer_with_config(
    cluster: &mut Cluster,
    link: AccessLink,
    config: EndpointConfig,
    options: ReadOptions,
) -> FirstRequest {
    let (ticket, started_at) = (cluster.title.link.ticket.clone(), cluster.world.get_time());
    let reader = cluster.world.spawn(
        link,
        move |now| {
            let mut reader = Reader::new(config.clone(), now);
            reader.open_title(now, ticket.clone());
            reader
        },
        move |reader, now, event| {
            if let ReaderEvent::TitleOpened { header } = &event {
                reader.allow_peers_if_busy(now, false);
                reader.read_with_options(now, header.get_root(), &TARGET, options);
            }
            Some(event)
        },
    );
    let (sender, requests) = mpsc::channel();
    let mut nat = NatBehavior::Unknown;
    cluster.world.intercept_sent(reader.host, move |now, message| {
        match message {
            Message::Session(SessionMessage::Nat(profile)) => nat = profile.ipv4,
            Message::Locate(LocateMessage::Locate(locate)) => {
                let round_trip_count = (now - started_at).as_secs_f64() * 1e3 / RTT_MS;
                sender.send(FirstRequest { round_trip_count, locate: locate.clone(), nat }).ok();
            }
            _ => {}
        }
        true
    });
    cluster.finish_seek(reader).unwrap();
    requests.try_recv().unwrap()
}

#[test]
fn first_request_leaves_with_the_hello_and_has_offers_and_the_nat() {
    let link = AccessLink { nat: Nat::Symmetric, ..AccessLink::new(100.0, RTT_MS) };
    let request = start_viewer(&mut Cluster::start(), link);
    assert!(request.round_trip_count < 3.5, "{}", request.round_trip_count);
    assert_eq!((request.locate.offers.len(), request.nat), (12, NatBehavior::Symmetric));
}

#[test]
fn first_request_without_udp_asks_for_no_lanes() {
    let link = AccessLink { is_relay_only: true, ..AccessLink::new(100.0, RTT_MS) };
    let request = start_viewer(&mut Cluster::start(), link);
    assert!(request.round_trip_count < 3.5, "{}", request.round_trip_count);
    assert_eq!(request.locate.lanes, []);
}

/// Returns four regions of three routers. The first two are 30 ms apart, and the others over 100 ms from the second.
pub(crate) fn configure_regions() -> WorldConfig {
    let scenario =
        Scenario::parse(include_str!("../../../../../scenarios/premiere-30k.toml"), &[]).unwrap();
    WorldConfig { internet: Internet::new(&scenario).into(), ..WorldConfig::new(1, 12) }
}

/// Returns the gateways of ten new viewers of the second region, whose routers pause `delay` after each one starts.
fn list_gateways_after_failure(link: AccessLink, delay: Duration) -> Vec<u16> {
    let mut cluster = Cluster::start_world(configure_regions(), &[]);
    let find_gateway = |_| {
        let start = cluster.world.get_time();
        for &router in &cluster.world.list_routers()[3..6] {
            cluster.world.schedule_control(start + delay, router, Control::Pause);
            cluster.world.schedule_control(start + Duration::from_secs(2), router, Control::Resume);
        }
        let reader = cluster.start_reader(AccessLink { region: 1, ..link }, false);
        let gateway = cluster.world.run_until(TIMEOUT, |world| {
            world.call(reader, |reader, _| reader.get_endpoint().get_address())
        });
        cluster.world.run_for(Duration::from_secs(10));
        gateway.unwrap().gateway.0
    };
    (0..10).map(find_gateway).collect()
}

#[test]
fn viewer_without_udp_finds_the_neighbor_of_its_failed_region() {
    let link = AccessLink { is_relay_only: true, ..AccessLink::new(100.0, RTT_MS) };
    let gateways = list_gateways_after_failure(link, Duration::ZERO);
    assert!(gateways.iter().all(|router| *router < 3), "{gateways:?}");
}

#[test]
fn viewer_whose_region_fails_after_its_stun_answer_finds_the_neighbor() {
    let gateways =
        list_gateways_after_failure(AccessLink::new(100.0, 20.0), Duration::from_millis(30));
    assert!(gateways.iter().all(|router| *router < 3), "{gateways:?}");
}

#[test]
fn finding_the_only_near_router_that_runs_costs_one_round_trip() {
    let mut cluster = Cluster::start_world(configure_regions(), &[]);
    for router in cluster.world.list_routers().split_off(10) {
        cluster.world.control(router, Control::Pause);
    }
    cluster.world.run_for(Duration::from_secs(10));
    for _ in 0..10 {
        let request =
            start_viewer(&mut cluster, AccessLink { region: 3, ..AccessLink::new(100.0, RTT_MS) });
        assert!(request.round_trip_count < 4.5, "{}", request.round_trip_count);
    }
}

#[test]
fn page_reaches_its_own_site_and_has_offers_and_the_nat_a_round_trip_after_the_header() {
    let mut cluster = Cluster::start_world(configure_regions(), &[]);
    let link = AccessLink { region: 3, nat: Nat::Symmetric, ..AccessLink::new(100.0, RTT_MS) };
    let request = start_page(&mut cluster, link, &[0, 3, 6, 9], ReadOptions::new(ReadMode::Seek));
    assert!(request.round_trip_count < 4.5, "{}", request.round_trip_count);
    assert_eq!((request.locate.offers.len(), request.nat), (12, NatBehavior::Symmetric));
}

/// Returns the headers that a viewer's two routers send when it opens a title. The first `lost_count` do not arrive.
fn count_headers(lost_count: usize) -> usize {
    let mut cluster = Cluster::start_with_routers(2);
    let mut config = cluster.create_endpoint_config(Role::Client, true);
    config.raced_count = 2;
    let link = AccessLink::new(100.0, RTT_MS);
    let reader = cluster.world.spawn(
        link,
        move |now| Reader::new(config.clone(), now),
        |_, _, event| Some(event),
    );
    cluster.world.run_for(Duration::from_secs(1));
    let (sender, headers) = mpsc::channel();
    let mut header_count = 0;
    cluster.world.intercept_received(reader.host, move |_, message| {
        let Message::Locate(LocateMessage::Opened { header: Some(_), .. }) = message else {
            return true;
        };
        header_count += 1;
        sender.send(()).is_ok() && header_count > lost_count
    });
    cluster.world.run_for(Duration::from_millis(100));
    let ticket = cluster.title.link.ticket.clone();
    cluster.world.call(reader, |reader, now| reader.open_title(now, ticket));
    cluster.world.run_for(Duration::from_millis(800));
    let events = cluster.world.take_events(reader);
    assert!(matches!(events[..], [(_, ReaderEvent::TitleOpened { .. })]), "{events:?}");
    headers.try_iter().count()
}

#[test]
fn second_router_sends_the_header_only_if_the_first_is_late() {
    assert_eq!([0, 1].map(count_headers), [1, 2]);
}

#[test]
fn page_without_udp_asks_for_no_lanes() {
    let link = AccessLink { is_relay_only: true, ..AccessLink::new(100.0, RTT_MS) };
    let request = start_page(&mut Cluster::start(), link, &[0], ReadOptions::new(ReadMode::Seek));
    assert!(request.round_trip_count < 6.0, "{}", request.round_trip_count);
    assert_eq!(request.locate.lanes, []);
}

#[test]
fn viewer_that_allows_peers_in_its_session_finds_blocked_udp_at_once() {
    let mut cluster = Cluster::start();
    let link = AccessLink { is_relay_only: true, ..AccessLink::new(100.0, RTT_MS) };
    let reader = cluster.start_reader(link, true);
    cluster.world.run_for(Duration::from_secs(1));
    cluster.world.call(reader, |reader, now| reader.allow_peers(now, false));
    cluster.world.run_for(Duration::from_millis(150));
    assert!(!cluster.world.call(reader, |reader, _| reader.get_endpoint().is_direct()));
}

#[test]
fn session_lists_the_live_routers_by_site() {
    let mut cluster = Cluster::start_world(configure_regions(), &[]);
    cluster.world.control(cluster.world.list_routers()[11], Control::Pause);
    cluster.world.run_for(Duration::from_secs(10));
    let reader = cluster.start_reader(AccessLink::new(100.0, RTT_MS), false);
    cluster.world.run_for(Duration::from_secs(2));
    let mut sites = cluster.world.call(reader, |reader, _| reader.get_endpoint().list_sites());
    let urls = cluster.world.get_router_urls();
    for site in &mut sites {
        site.sort_by_key(|url| urls.iter().position(|other| other == url));
    }
    assert_eq!(sites, Vec::from_iter(urls[..11].chunks(3)));
}

#[test]
fn request_carries_fewer_offers_on_a_measured_slow_link() {
    for (mbit_s, expected) in [(0.5, 3), (100.0, 12)] {
        let mut cluster = Cluster::start();
        let reader = cluster.start_reader(AccessLink::new(mbit_s, RTT_MS), false);
        let (sender, offer_counts) = mpsc::channel();
        cluster.world.intercept_sent(reader.host, move |_, message| {
            if let Message::Locate(LocateMessage::Locate(locate)) = message {
                sender.send(locate.offers.len()).ok();
            }
            true
        });
        cluster.world.run_for(Duration::from_secs(10));
        cluster.start_seek(reader);
        assert_eq!(offer_counts.try_recv(), Ok(expected), "{mbit_s} Mbit/s");
    }
}
