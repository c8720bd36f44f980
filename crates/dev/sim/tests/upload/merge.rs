//! Compares `Command::MergeDuplicates` with keeping both replica sets. The test acts as its trigger.

use std::{collections::BTreeSet, time::Duration};

use blindcast_catalog::{CatalogView, Command};
use blindcast_format::PackRef;
use blindcast_protocol::owner::{Holders, Request};
use blindcast_sim::{Control, WorldConfig};
use rand::{RngExt, SeedableRng, rngs::StdRng};

use crate::{Cluster, Film, TITLE};

/// Returns whether the second revision loses a chunk when each returned tab departs with
/// `departure_ratios[0]`, and each other tab with `departure_ratios[1]`, just after the receipts.
fn run_merge(seed: u64, is_merged: bool, departure_ratios: [f64; 2]) -> bool {
    let mut cluster = Cluster::start_in_world(WorldConfig::new(seed, 3), 4, 64 << 20);
    let first = cluster.upload_film(&Film::default()).revision;
    let returning_tabs = cluster.tabs.clone();
    cluster.lose_all_packs();
    let film = Film::change_segments(&[0, 3, 6, 9, 12, 15, 18, 21]);
    let second = cluster.upload_film(&film).revision;
    returning_tabs.iter().for_each(|tab| cluster.world.control(*tab, Control::Start));
    cluster.tabs.extend(&returning_tabs);
    cluster.world.run_for(Duration::from_secs(20));

    let (key, confirmed_packs) = (cluster.owner.derive_signing_key(), first.packs.clone());
    for &pack in first.list_all_packs() {
        let request = Request::ConfirmPack {
            pack,
            nonce: Some([1; 16]),
            source: None,
            holders: Holders::Tabs,
        };
        cluster.send_request(&key, request).unwrap();
    }
    let mut random = StdRng::seed_from_u64(seed);
    let is_departing = |tab: &mut _| {
        random.random_bool(departure_ratios[usize::from(!returning_tabs.contains(tab))])
    };
    for tab in cluster.tabs.extract_if(.., is_departing) {
        cluster.world.control(tab, Control::Stop { is_silent: true });
    }
    if is_merged {
        cluster.world.commit(Command::MergeDuplicates { title: TITLE, confirmed_packs }).unwrap();
    }
    cluster.world.run_for(Duration::from_secs(120));
    if is_merged && departure_ratios == [0.0; 2] {
        assert_eq!(cluster.assert_no_orphans(), [3].into());
        cluster.assert_readable(&first, &Film::default());
        cluster.assert_readable(&second, &film);
    }
    let stored: BTreeSet<PackRef> = cluster.count_replicas().into_keys().collect();
    let revision = cluster.world.get_catalog().get_revision(second.get_root()).unwrap();
    !revision.packs.iter().all(|pack| stored.contains(pack))
}

#[test]
fn merge_leaves_one_replica_set() {
    for ratios in [[0.0, 0.0], [0.5, 0.5], [0.75, 0.0]] {
        let loss_counts = [false, true]
            .map(|is_merged| (1..=40).filter(|seed| run_merge(*seed, is_merged, ratios)).count());
        println!("departure_ratios={ratios:?}: losses without and with the merge {loss_counts:?}");
    }
}
