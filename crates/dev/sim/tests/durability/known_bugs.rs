//! Expected failures: each test asserts a promise about space that an open bug of `docs/known-issues.md` breaks.

use blindcast_format::StripeGeometry;
use blindcast_sim::{Options, generate_scenario, list_problems, run_sweep, simulate};

use crate::fixture::{Cluster, PACK_LENGTH, seconds};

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

/// space-refusal-is-late. The two smallest of four tabs fill first, so the last pack finds only two.
#[test]
#[should_panic(expected = "failed within headroom_bytes")]
fn upload_of_nearly_all_of_the_headroom_is_saved_on_few_tabs() {
    let report = run_sweep([465, 915, 968, 1063].map(|offset| 4_280_000_000 + offset));
    assert!(report.failures.is_empty(), "{report}");
}
