//! Both of a viewer's routers send a seek.

use std::{collections::BTreeSet, sync::mpsc, time::Duration};

use blindcast_client_core::reader::Reader;
use blindcast_protocol::{
    Message,
    locate::LocateMessage,
    transfer::{Probe, TransferMessage},
};
use blindcast_sim::{AccessLink, NodeHandle};

use crate::fixture::Cluster;

fn start_idle_viewer(cluster: &mut Cluster, is_relay_only: bool) -> NodeHandle<Reader> {
    // On a longer path, one of these fast routers would send everything.
    let reader = cluster.start_reader(AccessLink::new(200.0, 2.0), is_relay_only);
    cluster.world.run_for(Duration::from_secs(3));
    reader
}

#[test]
fn idle_routers_each_push_a_part() {
    let mut cluster = Cluster::start();
    let reader = start_idle_viewer(&mut cluster, false);
    let (sender, receiver) = mpsc::channel();
    let mut pushes = Vec::new();
    cluster.world.intercept_received(reader.host, move |_, message| {
        match message {
            Message::Locate(LocateMessage::Located(located)) => pushes.clone_from(&located.pushes),
            Message::Transfer(TransferMessage::Data { request, .. }) => {
                let push = pushes.iter().find(|push| push.request == *request);
                sender.send(push.map(|push| push.router)).unwrap();
            }
            _ => {}
        }
        true
    });
    cluster.start_seek(reader);
    cluster.finish_seek(reader).unwrap();
    let routers: BTreeSet<_> = receiver.try_iter().flatten().collect();
    assert_eq!(routers.len(), 2);
}

#[test]
fn standby_sends_its_padding_after_a_first_read_that_left_no_idle_time() {
    let mut cluster = Cluster::start();
    let reader = cluster.start_reader(AccessLink::new(200.0, 30.0), false);
    let (sender, flights) = mpsc::channel();
    cluster.world.intercept_received(reader.host, move |_, message| {
        if matches!(message, Message::Transfer(TransferMessage::Probe(Probe::End(_)))) {
            sender.send(()).unwrap();
        }
        true
    });
    cluster.start_seek(reader);
    cluster.finish_seek(reader).unwrap();
    assert_eq!(flights.try_iter().count(), 0);
    cluster.world.run_for(Duration::from_secs(2));
    assert!(flights.try_iter().count() >= 2);
}

#[test]
fn seek_meets_p4_if_the_standby_never_pushes() {
    for is_relay_only in [false, true] {
        let mut cluster = Cluster::start();
        let reader = start_idle_viewer(&mut cluster, is_relay_only);
        let (sender, dropped) = mpsc::channel();
        for router in cluster.world.list_routers() {
            let sender = sender.clone();
            cluster.world.intercept_received(router, move |_, message| {
                !matches!(message, Message::Locate(LocateMessage::PushOrder(_)))
                    || sender.send(()).is_err()
            });
        }
        cluster.start_seek(reader);
        let latency = cluster.finish_seek(reader).unwrap();
        assert!(dropped.try_recv().is_ok());
        assert!(latency < Duration::from_secs(2), "is_relay_only {is_relay_only}: {latency:?}");
    }
}
