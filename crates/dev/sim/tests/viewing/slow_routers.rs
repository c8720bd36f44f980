//! A router that stalls or is slow keeps no viewer from the healthy ones.

use std::{sync::mpsc, time::Duration};

use blindcast_client_core::reader::{EndpointConfig, Reader};
use blindcast_protocol::{
    Message, RouterId,
    locate::LocateMessage,
    session::{Role, SessionMessage},
};
use blindcast_sim::{AccessLink, Control, NodeHandle, World, WorldConfig};
use blindcast_testkit::{Scenario, network::Internet, scenario::DutyCycle};

use crate::fixture::{Cluster, TARGET, TIMEOUT};

fn list_routers(cluster: &mut Cluster, reader: NodeHandle<Reader>) -> Vec<RouterId> {
    cluster.world.call(reader, |reader, _| reader.get_endpoint().list_routers())
}

fn start_readers(cluster: &mut Cluster, count: usize) -> Vec<NodeHandle<Reader>> {
    (0..count).map(|_| cluster.start_reader(AccessLink::new(100.0, 20.0), false)).collect()
}

/// Gives the reader the reply margin of a large router, which also delays a new standby.
fn start_reader_of_large_routers(cluster: &mut Cluster, is_relay_only: bool) -> NodeHandle<Reader> {
    let reader = cluster.start_reader(AccessLink::new(100.0, 20.0), is_relay_only);
    let mut margin = Some(SessionMessage::ReplyMargin(Duration::from_secs(1)));
    cluster.world.intercept_received(reader.host, move |_, message| {
        if let Some(margin) = margin.take_if(|_| matches!(message, Message::Clocks(_))) {
            *message = margin.into();
        }
        true
    });
    cluster.world.run_for(Duration::from_secs(15));
    reader
}

#[test]
fn resumed_router_does_not_report_the_healthy_ones_as_dead() {
    for pause_ms in [700, 5000] {
        let mut cluster = Cluster::start_with_routers(5);
        let (router, (sender, views)) = (cluster.world.list_routers()[0], mpsc::channel());
        cluster.world.intercept_sent(router, move |_, message| {
            if let Message::Session(SessionMessage::ViewUpdate(view)) = message {
                sender.send(view.clone()).unwrap();
            }
            true
        });
        start_readers(&mut cluster, 10);
        cluster.world.run_for(Duration::from_secs(1));
        cluster.world.control(router, Control::Pause);
        cluster.world.run_for(Duration::from_millis(pause_ms));
        cluster.world.control(router, Control::Resume);
        cluster.world.run_for(Duration::from_secs(5));
        let views = Vec::from_iter(views.try_iter());
        assert!(views.iter().any(|view| view.is_degraded));
        let trusted = views.iter().filter(|view| !view.is_degraded);
        assert!(
            trusted.flat_map(|view| &view.routers).all(|(is_live, _)| *is_live),
            "{pause_ms} ms"
        );
    }
}

#[test]
fn stalling_router_beside_a_silent_one_degrades_no_other() {
    let mut world = World::new(WorldConfig::new(1, 5));
    world.run_for(Duration::from_secs(10));
    let routers = world.list_routers();
    world.control(routers[1], Control::SetDutyCycle(Some(DutyCycle { run_ms: 20, stop_ms: 340 })));
    world.run_for(Duration::from_secs(1));
    world.control(routers[0], Control::Pause);
    for _ in 0..100 {
        world.run_for(Duration::from_millis(100));
        for &router in &routers[2..] {
            let network = world.call_router(router, |router, _| router.get_statistics().network);
            assert!(!network.unwrap().is_degraded);
        }
    }
}

#[test]
fn seek_asks_a_third_router_if_one_is_silent_and_the_other_answers_only_pings() {
    for is_death_reported in [false, true] {
        let mut cluster = Cluster::start_with_routers(4);
        let hosts = cluster.world.list_routers();
        let reader = start_reader_of_large_routers(&mut cluster, false);
        let routers = list_routers(&mut cluster, reader);
        let [slow, silent] = [0, 1].map(|index| hosts[usize::from(routers[index].0)]);
        cluster.world.intercept_sent(slow, move |_, message| match message {
            Message::Session(SessionMessage::ViewUpdate(_)) => is_death_reported,
            Message::Locate(LocateMessage::Located(_)) => false,
            _ => true,
        });
        cluster.world.control(silent, Control::Pause);
        cluster.world.run_for(Duration::from_millis(600));
        cluster.start_seek(reader);
        let latency = cluster.finish_seek(reader).unwrap();
        assert!(latency.as_secs() < 1, "is_death_reported {is_death_reported}: {latency:?}");
    }
}

#[test]
fn seek_leaves_two_silent_routers_before_their_reply_margin_ends() {
    let mut cluster = Cluster::start_with_routers(5);
    let (hosts, reader) =
        (cluster.world.list_routers(), start_reader_of_large_routers(&mut cluster, false));
    for router in list_routers(&mut cluster, reader) {
        cluster.world.control(hosts[usize::from(router.0)], Control::Pause);
    }
    cluster.world.run_for(Duration::from_millis(1500));
    cluster.start_seek(reader);
    let latency = cluster.finish_seek(reader).unwrap();
    assert!(latency.as_millis() < 800, "{latency:?}");
}

#[test]
fn relayed_seek_leaves_a_slow_gateway_after_the_loss_of_its_standby() {
    for is_standby_silent in [false, true] {
        let router_link = AccessLink::for_router(20.0, 0.0);
        let config = WorldConfig { router_link, ..WorldConfig::new(1, 4) };
        let overrides = ["catalog.video_mbit_s=4".into(), "catalog.video_size_cv=0".into()];
        let mut cluster = Cluster::start_world(config, &overrides);
        let reader = start_reader_of_large_routers(&mut cluster, true);
        let (hosts, routers) = (cluster.world.list_routers(), list_routers(&mut cluster, reader));
        let [gateway, standby] = [0, 1].map(|index| hosts[usize::from(routers[index].0)]);
        let cycle = DutyCycle { run_ms: 2, stop_ms: 45 };
        cluster.world.control(gateway, Control::SetDutyCycle(Some(cycle)));
        if is_standby_silent {
            cluster.world.control(standby, Control::Pause);
        }
        cluster.world.run_for(Duration::from_millis(600));
        cluster.start_seek(reader);
        let latency = cluster.finish_seek(reader).unwrap();
        assert!(latency.as_secs() < 2, "is_standby_silent {is_standby_silent}: {latency:?}");
    }
}

#[test]
fn reply_names_no_router_that_has_missed_its_heartbeats() {
    let mut cluster = Cluster::start();
    let reader = start_readers(&mut cluster, 1)[0];
    cluster.world.run_for(Duration::from_secs(15));
    let (sender, addresses) = mpsc::channel();
    cluster.world.intercept_received(reader.host, move |_, message| {
        if let Message::Locate(LocateMessage::Located(located)) = message {
            let holders = located.packs.iter().flat_map(|pack| &pack.holders);
            sender.send(Vec::from_iter(holders.map(|holder| holder.address))).unwrap();
        }
        true
    });
    let standby = list_routers(&mut cluster, reader)[1];
    let host = cluster.world.list_routers()[usize::from(standby.0)];
    let is_named_after = |cluster: &mut Cluster, duration_ms| {
        cluster.world.run_for(Duration::from_millis(duration_ms));
        let root = cluster.title.link.get_root();
        cluster.world.call(reader, |reader, now| reader.prepare(now, root, &TARGET));
        let addresses = cluster.world.run_until(TIMEOUT, |_| addresses.try_recv().ok()).unwrap();
        addresses.iter().any(|address| address.uses_router(standby))
    };
    assert!(is_named_after(&mut cluster, 0));
    cluster.world.control(host, Control::Pause);
    assert!(!is_named_after(&mut cluster, 340));
    assert_eq!(list_routers(&mut cluster, reader).len(), 2, "the router is not dead yet");
}

#[test]
fn single_router_of_a_near_site_is_the_standby_of_only_its_share() {
    let regions = "regions=[{share=1,router_count=7,rtt_ms=[0,15]},\
                   {share=0,router_count=1,rtt_ms=[15,0]}]";
    let overrides = ["routers.count=8".to_owned(), regions.to_owned()];
    let scenario =
        Scenario::parse(include_str!("../../../../../scenarios/smoke.toml"), &overrides).unwrap();
    let config =
        WorldConfig { internet: Internet::new(&scenario).into(), ..WorldConfig::new(1, 8) };
    let mut cluster = Cluster::start_world(config, &[]);
    let readers = start_readers(&mut cluster, 80);
    cluster.world.run_for(Duration::from_secs(20));
    let standbys = readers.iter().map(|reader| list_routers(&mut cluster, *reader)[1]);
    let standby_count = standbys.filter(|router| *router == RouterId(7)).count();
    assert!((4..=20).contains(&standby_count), "{standby_count} of 80");
}

#[test]
fn idle_viewers_return_to_routers_that_were_slow_while_they_connected() {
    let mut cluster = Cluster::start_with_routers(4);
    let slow_routers = cluster.world.list_routers().split_off(2);
    let set_duty_cycle = |cluster: &mut Cluster, cycle| {
        for &router in &slow_routers {
            cluster.world.control(router, Control::SetDutyCycle(cycle));
        }
    };
    set_duty_cycle(&mut cluster, Some(DutyCycle { run_ms: 5, stop_ms: 250 }));
    let readers = start_readers(&mut cluster, 80);
    cluster.world.run_for(Duration::from_secs(2));
    set_duty_cycle(&mut cluster, None);
    let (active, idle) = readers.split_at(20);
    active.iter().for_each(|reader| cluster.start_seek(*reader));
    let list_gateways = |cluster: &mut Cluster, readers: &[_]| {
        Vec::from_iter(readers.iter().map(|reader| list_routers(cluster, *reader)[0].0))
    };
    let expected = list_gateways(&mut cluster, active);
    cluster.world.run_for(Duration::from_secs(15));
    assert_eq!(list_gateways(&mut cluster, active), expected);
    let count = list_gateways(&mut cluster, idle).iter().filter(|router| **router >= 2).count();
    assert!((22..=38).contains(&count), "{count} of 60");
}

#[test]
fn new_viewer_finds_the_only_running_router_of_twenty_within_two_seconds() {
    let mut cluster = Cluster::start_with_routers(20);
    let mut routers = cluster.world.list_routers();
    routers.pop();
    routers.into_iter().for_each(|router| cluster.world.control(router, Control::Pause));
    for raced_count in [0, 2, 8].repeat(8) {
        let config = cluster.create_endpoint_config(Role::Client, true);
        let config = EndpointConfig { raced_count, ..config };
        let reader = cluster.start_reader_with_config(AccessLink::new(100.0, 40.0), config);
        cluster.world.run_for(Duration::from_secs(2));
        assert_eq!(list_routers(&mut cluster, reader), [RouterId(19)], "raced_count {raced_count}");
    }
}
