//! Peers measure their NATs, and notice when their public address changes.

use std::time::Duration;

use blindcast_format::SigningKey;
use blindcast_protocol::{
    Message,
    locate::LocateMessage,
    nat::{NatBehavior, NatProfile},
    session::Role,
    signal::{SignalBody, SignalMessage},
};
use blindcast_sim::{AccessLink, Control, NodeHandle, World, WorldConfig};
use blindcast_testkit::network::Nat;
use blindcast_transfer::{Endpoint, EndpointConfig};
use blindcast_transport::Description;

const SETTLING_TIME: Duration = Duration::from_secs(30);

/// Tabs are behind NATs of every kind.
fn start_world() -> World {
    let mut world = World::new(WorldConfig::new(1, 3));
    for nat in [Nat::Symmetric, Nat::PortRestricted, Nat::PortRestricted, Nat::Open] {
        world.start_tabs(12, AccessLink { nat, ..AccessLink::new(40.0, 20.0) }, 64 << 20);
    }
    world.run_for(SETTLING_TIME);
    world
}

fn start_viewer(world: &mut World, index: u8, link: AccessLink) -> NodeHandle<Endpoint> {
    let urls = world.get_router_urls();
    let create_endpoint = move |now| {
        let identity = SigningKey::from_seed(&[index; 32]);
        Endpoint::new(EndpointConfig::new(urls.clone(), identity, Role::Client, index.into()), now)
    };
    world.spawn(link, create_endpoint, |_, _, _| None)
}

#[test]
fn measured_profiles_predict_which_pairs_connect() {
    let mut world = start_world();
    let kinds = [
        (Nat::Absent, NatBehavior::Open),
        (Nat::Open, NatBehavior::Open),
        (Nat::PortRestricted, NatBehavior::Restricted),
        (Nat::Symmetric, NatBehavior::Symmetric),
    ];
    let peers = [false, true].map(|has_ipv6| {
        kinds.map(|(nat, ipv4)| {
            (
                AccessLink { nat, has_ipv6, ..AccessLink::new(40.0, 20.0) },
                NatProfile { ipv4, has_ipv6 },
            )
        })
    });
    for (index, &(link, expected)) in (0..).zip(peers.as_flattened()) {
        let viewer = start_viewer(&mut world, index, link);
        world.run_for(SETTLING_TIME);
        let actual = world.call(viewer, |endpoint, _| (endpoint.get_nat(), endpoint.is_direct()));
        assert_eq!(actual, (expected, true));
        for (other_link, other) in peers.as_flattened() {
            let has_path = link.can_connect_over_ipv4(other_link, [true; 2])
                || link.can_connect_over_ipv6(other_link);
            assert_eq!(expected.can_connect(*other), has_path, "{expected:?} and {other:?}");
        }
    }
}

/// Starts an endpoint that tests its filter as a volunteer's page does.
fn start_page(world: &mut World, nat: Nat) -> NodeHandle<Endpoint> {
    let urls = world.get_router_urls();
    let create_endpoint = move |now| {
        let config =
            EndpointConfig::new(urls.clone(), SigningKey::from_seed(&[1; 32]), Role::Tab, 1);
        Endpoint::new(EndpointConfig { is_filter_test_repeated: true, ..config }, now)
    };
    let link = AccessLink { nat, is_browser: true, ..AccessLink::new(40.0, 20.0) };
    world.spawn(link, create_endpoint, |_, _, _| None)
}

fn get_displayed_nat(world: &mut World, page: NodeHandle<Endpoint>) -> NatBehavior {
    world.call(page, |endpoint, _| endpoint.get_measured_nat().ipv4)
}

const FILTER_KINDS: [(Nat, NatBehavior); 2] =
    [(Nat::Open, NatBehavior::Open), (Nat::PortRestricted, NatBehavior::Restricted)];

#[test]
fn browser_tab_tests_its_filter_with_tabs_that_it_has_contacted() {
    for (nat, expected) in FILTER_KINDS {
        let mut world = World::new(WorldConfig::new(1, 1));
        world.start_tabs(2, AccessLink::new(40.0, 20.0), 64 << 20);
        world.run_for(SETTLING_TIME);
        let page = start_page(&mut world, nat);
        world.run_for(SETTLING_TIME);
        assert_eq!(get_displayed_nat(&mut world, page), expected);
    }
}

#[test]
fn browser_tab_displays_no_filter_until_its_gateway_has_a_target() {
    for (nat, expected) in FILTER_KINDS {
        let mut world = World::new(WorldConfig::new(1, 1));
        world.start_tabs(1, AccessLink::new(40.0, 20.0), 64 << 20);
        world.run_for(SETTLING_TIME);
        let page = start_page(&mut world, nat);
        let return_time = world.get_time() + Duration::from_secs(600);
        // The first reply serves the reachability test, whose channel reveals the public address.
        let mut reply_count = 0;
        world.intercept_received(page.host, move |now, message| {
            if let Message::Locate(LocateMessage::ProbeTargets(targets)) = message {
                reply_count += 1;
                targets.retain(|_| reply_count == 1 || now >= return_time);
            }
            true
        });
        world.run_for(Duration::from_secs(590));
        assert_eq!(get_displayed_nat(&mut world, page), NatBehavior::Unknown);
        world.run_for(Duration::from_secs(100));
        assert_eq!(get_displayed_nat(&mut world, page), expected);
    }
}

#[test]
fn browser_tab_tests_its_filter_with_tabs_that_have_no_public_address() {
    for (nat, expected) in FILTER_KINDS {
        let mut world = start_world();
        let page = start_page(&mut world, nat);
        world.intercept_received(page.host, |_, message| {
            if let Message::Locate(LocateMessage::ProbeTargets(targets)) = message {
                targets.iter_mut().for_each(|target| target.nat = NatProfile::default());
            }
            true
        });
        world.run_for(SETTLING_TIME);
        assert_eq!(get_displayed_nat(&mut world, page), expected);
    }
}

#[test]
fn browser_tab_repeats_a_filter_test_whose_handshake_times_out() {
    let mut world = World::new(WorldConfig::new(1, 1));
    world.start_tabs(24, AccessLink::new(40.0, 20.0), 64 << 20);
    world.run_for(SETTLING_TIME);
    let page = start_page(&mut world, Nat::Open);
    let fault_end = world.get_time() + Duration::from_secs(10);
    // The test's offer is answered, but without candidates its channel cannot open.
    world.intercept_sent(page.host, move |now, message| {
        if let Message::Signal(SignalMessage { body: SignalBody::Offer(offer), .. }) = message
            && now < fault_end
        {
            let description = Description::decode(offer).unwrap();
            *offer = Description { candidates: Vec::new(), ..description }.encode();
        }
        true
    });
    world.run_for(SETTLING_TIME);
    assert_eq!(get_displayed_nat(&mut world, page), NatBehavior::Open);
}

#[test]
fn viewers_behind_symmetric_nats_use_channels_with_one_router() {
    let mut world = World::new(WorldConfig::new(1, 1));
    let create_link = |nat| AccessLink { nat, ..AccessLink::new(40.0, 20.0) };
    world.start_tabs(36, create_link(Nat::PortRestricted), 64 << 20);
    world.start_tabs(6, create_link(Nat::Open), 64 << 20);
    world.run_for(SETTLING_TIME);
    for index in 0..8 {
        let viewer = start_viewer(&mut world, index, create_link(Nat::Symmetric));
        world.run_for(Duration::from_secs(3));
        assert!(world.call(viewer, |endpoint, _| endpoint.is_direct()), "viewer {index}");
    }
}

#[test]
fn prepared_offers_are_replaced_when_they_are_old_or_the_address_changes() {
    let mut world = start_world();
    let link = AccessLink { nat: Nat::PortRestricted, ..AccessLink::new(40.0, 20.0) };
    let viewer = start_viewer(&mut world, 0, link);
    world.run_for(SETTLING_TIME);
    world.call(viewer, |endpoint, now| endpoint.set_prepared_offer_count(now, 4));
    let list_offers_after = |world: &mut World, duration| {
        world.run_for(duration);
        let offers = world.call(viewer, |endpoint, now| endpoint.lend_offers(now));
        assert_eq!(offers.len(), 4);
        offers
    };
    let first = list_offers_after(&mut world, SETTLING_TIME);
    let second = list_offers_after(&mut world, Duration::from_secs(100));
    assert!(second[0].id > first[3].id);

    let restart_routers = |world: &mut World| {
        for control in [Control::Stop { is_silent: false }, Control::Start] {
            world.list_routers().into_iter().for_each(|router| world.control(router, control));
            world.run_for(Duration::from_secs(1));
        }
        list_offers_after(world, SETTLING_TIME)
    };
    let third = restart_routers(&mut world);
    assert_eq!(third[..3], second[..3], "new sessions from the same address keep the offers");
    world.control(viewer.host, Control::MoveToHousehold(1));
    assert!(restart_routers(&mut world)[0].id > third[3].id);
}
