//! The history of a cluster that needs space while some of its surplus replicas are imaginary.

use std::{sync::Arc, time::Duration};

use blindcast_catalog::{MemoryCatalog, preload_revision};
use blindcast_format::StripeGeometry;
use blindcast_protocol::WallTime;
use blindcast_sim::{
    AccessLink, Control, START_TIME, TabSpecification, World, WorldConfig, model_revision,
};
use blindcast_testkit::{
    Evaluator, Event, EventKind, Plan, Scenario,
    plan::Behavior,
    workload::{describe_saved_packs, describe_saved_stripes},
};

const PACK_LENGTH: u32 = 1 << 20;
const HONEST_COUNT: usize = 20;
const DISCARDING_COUNT: usize = 10;

#[test]
fn no_honest_replica_is_deleted_in_favor_of_discarded_ones() {
    let overrides = ["tabs.count=31".into(), "catalog.title_duration_s=600".into()];
    let scenario =
        Scenario::parse(include_str!("../../../../scenarios/smoke.toml"), &overrides).unwrap();
    let mut plan = Plan::new(&scenario);
    let revision = Arc::new(
        model_revision(&plan.catalog[0], PACK_LENGTH, StripeGeometry::DISABLED, 0).unwrap(),
    );
    let catalog = MemoryCatalog::default();
    catalog
        .write(|tables| preload_revision(tables, WallTime(START_TIME.0), &revision))
        .result
        .unwrap();
    let mut world = World::with_catalog(WorldConfig::new(1, 3), catalog);

    // Even packs have 2 honest and 2 discarding holders, and odd packs have 5 honest ones.
    let mut inventories = vec![Vec::new(); HONEST_COUNT + DISCARDING_COUNT + 1];
    for (index, pack) in revision.packs.iter().enumerate() {
        let (honest_count, discarding_count) = if index % 2 == 0 { (2, 2) } else { (5, 0) };
        let honest = (0..honest_count).map(|copy| (index / 2 + 3 * copy) % HONEST_COUNT);
        let discarding =
            (0..discarding_count).map(|copy| HONEST_COUNT + (index / 2 + copy) % DISCARDING_COUNT);
        honest.chain(discarding).for_each(|tab| inventories[tab].push((*pack, 1)));
    }
    let mut hosts = Vec::new();
    for (index, packs) in inventories.into_iter().enumerate() {
        // Only the last tab has free space, so nothing is deleted until it leaves.
        let quota_bytes =
            if packs.is_empty() { 1 << 30 } else { packs.len() as u64 * u64::from(PACK_LENGTH) };
        let (seed, access_link) = (plan.tabs[index].seed, AccessLink::new(40.0, 20.0));
        hosts.push(world.add_tab(TabSpecification {
            index: Some(index),
            seed,
            access_link,
            quota_bytes,
            behavior: Behavior::Honest,
            packs,
        }));
        world.control(hosts[index], Control::Start);
    }
    world.run_for(Duration::from_secs(30));
    let mut history = world.take_history();
    history.push(Event {
        time: world.get_time(),
        kind: EventKind::RevisionSaved {
            packs: describe_saved_packs(&revision, false),
            stripes: describe_saved_stripes(&revision),
        },
    });

    for (tab, &host) in plan.tabs.iter_mut().zip(&hosts).skip(HONEST_COUNT).take(DISCARDING_COUNT) {
        tab.behavior = Behavior::Discard;
        world.set_behavior(host, Behavior::Discard);
    }
    world.control(hosts[HONEST_COUNT + DISCARDING_COUNT], Control::Stop { is_silent: false });
    world.run_for(Duration::from_secs(120));
    history.extend(world.take_history());

    let is_honest_deletion = |event: &&Event| matches!(event.kind, EventKind::PackDeleted { tab, .. } if tab < HONEST_COUNT);
    assert!(
        history.iter().filter(is_honest_deletion).count() > 10,
        "too few replicas were deleted"
    );
    let mut evaluator = Evaluator::new(&scenario, &plan);
    history.into_iter().for_each(|event| evaluator.observe(event));
    let report = evaluator.finish();
    assert_eq!(report.violations.get_count(blindcast_testkit::report::Promise::P2), 0, "{report}");
}
