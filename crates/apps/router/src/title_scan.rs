//! Finds the state of every title, a page of packs at a time so that the core keeps serving.

use std::{collections::BTreeMap, time::Duration};

use blindcast_catalog::CatalogView;
use blindcast_format::{PackSerial, TitleId};
use blindcast_native::Handle;
use blindcast_protocol::{health::TitleState, mesh::SerialMask};
use blindcast_router_core::{ArchivePacks, PackHealth, Router, classify_pack, classify_stripe};
use serde::{Deserialize, Serialize};

const PAGE_LENGTH: usize = 4096;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TitleHealth {
    pub title_id: TitleId,
    pub state: TitleState,
    pub pack_count: u64,
    /// Packs that tabs in fewer than three failure domains hold.
    pub degraded_pack_count: u64,
    /// Those of the degraded packs that no online archive node has.
    pub unprotected_pack_count: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct TitleCounts {
    pub safe_count: u64,
    pub degraded_count: u64,
    pub archive_only_count: u64,
    pub damaged_count: u64,
    pub archive_offline_count: u64,
    pub lost_count: u64,
    pub degraded_pack_count: u64,
    pub unprotected_pack_count: u64,
}

pub(crate) fn count_titles(titles: &[TitleHealth]) -> TitleCounts {
    let count_state = |state| titles.iter().filter(|title| title.state == state).count() as u64;
    TitleCounts {
        safe_count: count_state(TitleState::Safe),
        degraded_count: count_state(TitleState::Degraded),
        archive_only_count: count_state(TitleState::ArchiveOnly),
        damaged_count: count_state(TitleState::Damaged),
        archive_offline_count: count_state(TitleState::ArchiveOffline),
        lost_count: count_state(TitleState::Lost),
        degraded_pack_count: titles.iter().map(|title| title.degraded_pack_count).sum(),
        unprotected_pack_count: titles.iter().map(|title| title.unprotected_pack_count).sum(),
    }
}

/// Returns the pack counts of the archive nodes that are online throughout the call. Blocks.
pub(crate) fn count_archive_packs(core: &Handle<Router>) -> Vec<ArchivePacks> {
    let (serials, mut totals) =
        core.call(|router, _| (router.list_serials(), router.list_archive_packs(&[])));
    for page in serials.chunks(PAGE_LENGTH / SerialMask::LENGTH as usize) {
        // The core's lock is not fair.
        std::thread::sleep(Duration::from_micros(200));
        let parts = core.call(|router, _| router.list_archive_packs(page));
        totals.retain_mut(|total| {
            let Some(part) = parts.iter().find(|part| part.key == total.key) else { return false };
            total.pack_count += part.pack_count;
            total.sole_copy_count += part.sole_copy_count;
            true
        });
    }
    totals
}

/// Returns the titles of `version`, worst first. `catalog` is current and caches the stripes. Blocks.
pub(crate) fn scan_titles(
    version: &dyn CatalogView,
    catalog: &dyn CatalogView,
    core: &Handle<Router>,
) -> Vec<TitleHealth> {
    let (mut titles, mut start) = (BTreeMap::new(), PackSerial(0));
    while let page = version.list_packs(start, PAGE_LENGTH)
        && let Some(last) = page.last()
    {
        start = PackSerial(last.pack.serial.0 + 1);
        let healths: Vec<_> = core.call(|router, _| {
            page.iter().map(|live| router.get_readable_health(live.pack.serial)).collect()
        });
        for (live, health) in page.iter().zip(healths).filter(|(live, _)| live.is_saved) {
            let title = titles.entry(live.title).or_insert(TitleHealth {
                title_id: live.title,
                state: TitleState::Safe,
                pack_count: 0,
                degraded_pack_count: 0,
                unprotected_pack_count: 0,
            });
            let mut state = classify_pack(health, live.is_parity);
            if state == TitleState::Lost && title.state != TitleState::Lost {
                let (serial, stripe) = (live.pack.serial, catalog.get_stripe(live.pack.serial));
                state = core.call(|router, _| {
                    let classify = |get_health: fn(&Router, PackSerial) -> PackHealth| match (
                        classify_pack(get_health(router, serial), false),
                        &stripe,
                    ) {
                        (TitleState::Lost, Some(stripe)) => {
                            classify_stripe(stripe, serial, |row| get_health(router, row))
                        }
                        (state, _) => state,
                    };
                    classify(Router::get_readable_health)
                        .account_for_damage(|| classify(Router::get_repaired_health))
                });
            }
            title.state = title.state.max(state);
            title.pack_count += 1;
            title.degraded_pack_count += u64::from(state != TitleState::Safe);
            title.unprotected_pack_count +=
                u64::from(state != TitleState::Safe && health.archive_count == 0);
        }
    }
    let mut titles: Vec<_> = titles.into_values().collect();
    let tabs = core.call(|router, _| router.get_statistics().tabs);
    let is_archive_offline = tabs.is_archive_offline(catalog);
    titles
        .iter_mut()
        .for_each(|title| title.state = title.state.account_for_archives(is_archive_offline));
    titles.sort_by_key(|title| std::cmp::Reverse((title.state, title.degraded_pack_count)));
    titles
}
