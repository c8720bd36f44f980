//! A volunteer tab: [`Tab`] on the browser driver, with its store in the origin private file system.

mod jobs;
mod opfs;
mod store;
mod writer;

use std::{cell::Cell, rc::Rc};

use blindcast_format::PeerId;
use blindcast_holder_core::{Tab, TabConfig, TabLimits, TabState, TabStatistics, Usage};
use serde::{Deserialize, Serialize};
use tsify::{Ts, Tsify};
use wasm_bindgen::prelude::*;
use web_sys::FileSystemDirectoryHandle;

pub use self::writer::{check_record, write_record};
use self::{jobs::StoreJobs, opfs::Directory, store::Store, writer::RecordWriter};
use crate::{
    driver::Driver,
    host::{Host, generate_random_bytes},
};

#[wasm_bindgen(typescript_custom_section)]
const TAB_TYPES: &str = r#"
/** `blindcast_holder_core::TabLimits`. */
export interface TabLimits {
    quota_bytes: number;
    upload_bytes_per_s?: number;
    download_bytes_per_s?: number;
    daily_volume_bytes?: number;
}

/** The fields of `blindcast_holder_core::TabStatistics` that pages use. */
export interface TabStatistics {
    state: "connecting" | "unregistered" | "serving" | "paused" | "volume_limit_reached" | "store_unavailable";
    is_relay_only: boolean;
    nat: { ipv4: "Unknown" | "Open" | "Restricted" | "Symmetric"; has_ipv6: boolean };
    pack_count: number;
    unknown_pack_count: number;
    stored_bytes: number;
    quota_bytes: number;
    active_copy_count: number;
}

/** The fields of `blindcast_holder_core::Usage` that pages use. */
export interface Usage {
    delivered_bytes: number;
    copied_pack_count: number;
    reconstructed_pack_count: number;
    sent_bytes: number;
    received_bytes: number;
}
"#;

#[derive(Deserialize, Tsify)]
pub struct VolunteerOptions {
    router_urls: Vec<String>,
    limits: TabLimits,
}

#[derive(Deserialize, Tsify)]
#[serde(transparent)]
pub struct Limits(TabLimits);

#[derive(Serialize, Tsify)]
pub struct VolunteerStatus {
    tab_id: String,
    statistics: TabStatistics,
    usage: Usage,
    /// Bytes that count toward the daily limit.
    period_bytes: u64,
    /// The damaged or missing packs, which `statistics` includes.
    unreadable_pack_count: usize,
    unreadable_bytes: u64,
    /// Absent without a recent answer from a router.
    last_replica_count: Option<u32>,
    /// The store has lost its identity, so only a new `Volunteer` can continue.
    is_store_cleared: bool,
    is_upgrade_required: bool,
    /// The latest store failure or refusal by a router.
    error: Option<String>,
}

#[wasm_bindgen]
pub struct Volunteer {
    driver: Rc<Driver<Tab>>,
    jobs: Rc<StoreJobs>,
    tab_id: PeerId,
    saved_usage: Cell<Usage>,
    is_store_cleared: Cell<bool>,
}

#[wasm_bindgen]
impl Volunteer {
    /// Opens the store in `directory`, which no other volunteer may use, and connects.
    pub async fn start(
        host: Host,
        directory: FileSystemDirectoryHandle,
        writer: RecordWriter,
        options: Ts<VolunteerOptions>,
    ) -> Result<Volunteer, JsError> {
        let VolunteerOptions { router_urls, limits } = options.to_rust()?;
        let (store, inventory) = Store::open(Directory(directory), writer).await?;
        let tab_id = inventory.identity.get_public_key().to_peer_id();
        let seed = u64::from_le_bytes(generate_random_bytes());
        let config = TabConfig {
            cluster: inventory.cluster,
            is_cluster_lost: inventory.cluster.is_none(),
            inventory: inventory.packs.clone(),
            damaged_packs: inventory.damaged_packs,
            unavailable_packs: inventory.unavailable_packs,
            usage: inventory.usage,
            proofs: inventory.proofs,
            limits,
            is_filter_test_repeated: true,
            is_browser: true,
            ..TabConfig::new(router_urls, inventory.identity, seed, limits.quota_bytes)
        };
        let tab = Tab::new(config, host.get_time());
        let (driver, jobs) = StoreJobs::start(host, tab, store, inventory.packs);
        Ok(Self {
            driver,
            jobs,
            tab_id,
            saved_usage: inventory.usage.into(),
            is_store_cleared: false.into(),
        })
    }

    #[wasm_bindgen(js_name = setLimits)]
    pub fn set_limits(&self, limits: Ts<Limits>) -> Result<(), JsError> {
        let Limits(limits) = limits.to_rust()?;
        self.driver.call(|tab, now| tab.set_limits(now, limits));
        Ok(())
    }

    #[wasm_bindgen(js_name = setPaused)]
    pub fn set_paused(&self, is_paused: bool) {
        self.driver.call(|tab, now| tab.set_paused(now, is_paused));
    }

    /// Asks the gateway to update `last_replica_count`.
    #[wasm_bindgen(js_name = requestLastReplicaCount)]
    pub fn request_last_replica_count(&self) {
        self.driver.call(|tab, _| tab.request_last_replica_count());
    }

    /// Call it periodically. While the store is cleared or unreadable, none of its packs counts.
    #[wasm_bindgen(js_name = checkStore)]
    pub async fn check_store(&self) {
        let status = match self.jobs.store.check_cleared().await {
            Ok(false) => Ok(u64::MAX),
            Ok(true) => {
                self.is_store_cleared.set(true);
                Err("the browser's storage was cleared".to_owned())
            }
            Err(error) => Err(error.to_string()),
        };
        self.driver.call(|tab, now| tab.set_store_status(now, status));
    }

    /// Saves the counters if they have changed. Calls must not overlap.
    #[wasm_bindgen(js_name = saveUsage)]
    pub async fn save_usage(&self) {
        let usage = self.driver.call(|tab, _| tab.get_usage());
        if usage.needs_saving(&self.saved_usage.get())
            && self.jobs.store.write_usage(&usage).await.is_ok()
        {
            self.saved_usage.set(usage);
        }
    }

    #[wasm_bindgen(js_name = getStatus)]
    pub fn get_status(&self) -> Result<Ts<VolunteerStatus>, JsError> {
        let status = self.driver.call(|tab, now| {
            let (statistics, usage) = (tab.get_statistics(), tab.get_usage());
            VolunteerStatus {
                tab_id: self.tab_id.to_string(),
                statistics,
                usage,
                period_bytes: usage.get_period_bytes(),
                unreadable_pack_count: tab.get_unreadable_pack_count(),
                unreadable_bytes: tab.count_unreadable_bytes(),
                last_replica_count: tab.get_last_replica_count(now),
                is_store_cleared: self.is_store_cleared.get(),
                is_upgrade_required: tab.is_upgrade_required(),
                error: match statistics.state {
                    TabState::StoreUnavailable => tab.describe_store_fault(),
                    state => self.jobs.get_error(state),
                },
            }
        });
        Ok(status.into_ts()?)
    }
}
