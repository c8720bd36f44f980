//! A new tab fills quickly behind a modem with a deep queue, and leaves that queue short.

use std::{sync::mpsc, time::Duration};

use blindcast_format::SigningKey;
use blindcast_protocol::{
    Message, PeerAddress, Priority, RouterId, Timestamp,
    session::Role,
    signal::{OfferId, SignalBody, SignalMessage},
};
use blindcast_sim::{AccessLink, ActorId};
use blindcast_transfer::{Endpoint, EndpointConfig};

use crate::fixture::{Cluster, get_link, seconds};

const BUFFER_S: f64 = 0.5;
const PING_INTERVAL: Duration = Duration::from_millis(100);
const PING_COUNT: u32 = 1200;

/// Sends timestamped signals to `tab` at a fixed interval, and returns their ascending delays.
fn ping_tab(cluster: &mut Cluster, tab: ActorId) -> Vec<Duration> {
    let (urls, identity) = (cluster.world.get_router_urls(), SigningKey::from_seed(&[200; 32]));
    let client_id = identity.get_public_key().to_peer_id();
    let (sender, receiver) = mpsc::channel();
    cluster.world.intercept_received(tab, move |now, message| match message {
        Message::Signal(SignalMessage { offer, from, .. }) if from.id == client_id => {
            sender.send(now - Timestamp(offer.0)).unwrap();
            false
        }
        _ => true,
    });
    let config = EndpointConfig::new(urls, identity, Role::Client, 1);
    let client = cluster.world.spawn(
        get_link(),
        move |now| Endpoint::new(config.clone(), now),
        |_, _, _| None,
    );
    for _ in 0..PING_COUNT {
        let to = cluster
            .world
            .call_tab(tab, |tab, _| {
                let gateway = RouterId(tab.get_statistics().gateway.unwrap());
                PeerAddress { id: tab.get_peer_id(), gateway, standby: None }
            })
            .unwrap();
        cluster.world.call(client, |endpoint, now| {
            let (offer, body) = (OfferId(now.0), SignalBody::Reject);
            endpoint.send_to_gateway(Priority::Control, SignalMessage { from: to, to, offer, body })
        });
        cluster.world.run_for(PING_INTERVAL);
    }
    let mut delays: Vec<_> = receiver.try_iter().collect();
    delays.sort();
    delays
}

/// Returns the rate at which the tab fills, in Mbit/s, and the p99 of the delay that this adds.
fn measure_fill(downlink_mbit_s: f64, loss_ratio: f64, jitter_s: f64) -> (f64, Duration) {
    let mut cluster = Cluster::preload(2, 8, 500, 16 << 20);
    let source_link = AccessLink::new(30.0, 75.0);
    for index in 0..24 {
        cluster.start_holder(source_link, 0, |pack_index| pack_index % 12 == index % 12);
    }
    cluster.world.run_for(seconds(30));
    let downlink_bytes_per_s = downlink_mbit_s * 125_000.0;
    let link = AccessLink {
        downlink_bytes_per_s,
        loss_ratio,
        jitter_s,
        buffer_s: BUFFER_S,
        ..source_link
    };
    let tab = cluster.start_holder(link, 1 << 40, |_| false);
    cluster.world.run_for(seconds(10));
    let get_received_bytes = |cluster: &mut Cluster| {
        cluster.world.call_tab(tab, |tab, _| tab.get_statistics().received_bytes).unwrap()
    };
    let first_bytes = get_received_bytes(&mut cluster);
    let delays = ping_tab(&mut cluster, tab);
    let megabits = (get_received_bytes(&mut cluster) - first_bytes) as f64 * 8e-6;
    (
        megabits / (PING_COUNT * PING_INTERVAL).as_secs_f64(),
        delays[delays.len() * 99 / 100] - delays[0],
    )
}

#[test]
fn fills_most_of_the_downlink_and_keeps_its_queue_short() {
    for downlink_mbit_s in [50.0, 100.0, 200.0] {
        let (mbit_s, added_delay) = measure_fill(downlink_mbit_s, 0.0, 0.0);
        println!("{mbit_s:.0} of {downlink_mbit_s} Mbit/s, added delay {added_delay:?}");
        assert!(mbit_s > 0.65 * downlink_mbit_s, "{mbit_s} of {downlink_mbit_s} Mbit/s");
        assert!(
            added_delay.as_secs_f64() < BUFFER_S / 6.0,
            "{added_delay:?} at {downlink_mbit_s} Mbit/s"
        );
    }
}

#[test]
fn fills_most_of_the_downlink_despite_jitter() {
    let (mbit_s, _) = measure_fill(100.0, 0.0, 0.03);
    println!("{mbit_s:.0} of 100 Mbit/s with jitter");
    assert!(mbit_s > 65.0, "{mbit_s} Mbit/s");
}

#[test]
fn fills_faster_than_churn_requires_despite_packet_loss() {
    let (mbit_s, _) = measure_fill(200.0, 0.003, 0.0);
    assert!(mbit_s > 80.0, "{mbit_s} Mbit/s");
}
