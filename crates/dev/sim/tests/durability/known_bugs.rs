//! Expected failures: each test asserts a promise about space that an open bug of `docs/known-issues.md` breaks.

use blindcast_format::StripeGeometry;
use blindcast_sim::{Options, generate_scenario, list_problems, simulate};

use crate::fixture::{Cluster, PACK_LENGTH, get_link, seconds};

/// optional-parity-is-not-reclaimed
#[test]
#[should_panic(expected = "optional parity takes the space")]
fn optional_parity_yields_its_space_to_a_later_upload() {
    let is_second_title_saved = |geometry| {
        let mut cluster = Cluster::start(3, 3, 60 * PACK_LENGTH);
        let uploader = cluster.start_configured_upload(1, 10, |config| config.geometry = geometry);
        cluster.finish_upload(uploader).unwrap();
        cluster.world.run_for(seconds(20));
        let uploader = cluster.start_upload(2, 39);
        cluster.finish_upload(uploader).is_ok()
    };
    assert!(is_second_title_saved(Some(StripeGeometry::default())));
    assert!(is_second_title_saved(None), "optional parity takes the space");
}

/// reserved-space-stays-unused
#[test]
#[should_panic(expected = "lack a replica that fits into free quota")]
fn short_packs_use_the_gaps_of_full_tabs() {
    let mut scenario = generate_scenario(27);
    scenario.storage.stripe_parity_count = Some(6);
    let options = Options { has_real_bytes: true, thread_count: Some(1), ..Options::default() };
    assert_eq!(list_problems(&simulate(&scenario, options).unwrap()), Vec::<String>::new());
}

/// lying-tabs-evict-honest-replica. The tab that has the only replica of the first pack, and either
/// of the others, may be dishonest. `journal/space-model.md` shows that no rule protects both others.
#[test]
#[should_panic(expected = "rest on the two other tabs")]
fn honest_tab_gives_up_at_most_a_third_of_the_packs_that_it_shares_with_two_others() {
    let mut cluster = Cluster::preload(1, 2, 100, 128 << 10);
    let is_shared = |pack| pack % 4 == 0;
    cluster.start_holder(get_link(), 0, |_| true);
    let tabs = [(); 2].map(|()| cluster.start_holder(get_link(), 0, is_shared));
    let shared_packs = Vec::from_iter(cluster.preloaded_packs.iter().step_by(4).copied());
    cluster.world.run_for(seconds(300));
    let evicted_counts = tabs.map(|tab| {
        let stored = cluster.world.list_stored_packs(tab);
        shared_packs.iter().filter(|pack| !stored.contains(pack)).count()
    });
    // The order is random, so a third is exceeded by chance, but not by this much on both tabs.
    assert!(
        evicted_counts.iter().sum::<usize>() < shared_packs.len() * 5 / 6,
        "of {} packs, {evicted_counts:?} rest on the two other tabs",
        shared_packs.len()
    );
}
