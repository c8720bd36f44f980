//! A volunteer tab: [`Tab`] on the browser driver, with its store in the origin private file system.

mod jobs;
mod opfs;
mod store;
mod writer;

use std::rc::Rc;

use blindcast_holder_core::{Tab, TabConfig, TabLimits, TabStatistics};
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
    state: "connecting" | "serving" | "paused" | "volume_limit_reached";
    is_relay_only: boolean;
    pack_count: number;
    stored_bytes: number;
    quota_bytes: number;
    active_copy_count: number;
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
    /// The latest store failure or refusal by a router.
    error: Option<String>,
}

#[wasm_bindgen]
pub struct Volunteer {
    driver: Rc<Driver<Tab>>,
    jobs: Rc<StoreJobs>,
    tab_id: String,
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
        let tab_id = inventory.identity.get_public_key().to_peer_id().to_string();
        let seed = u64::from_le_bytes(generate_random_bytes());
        let config = TabConfig {
            cluster: inventory.cluster,
            inventory: inventory.packs.clone(),
            damaged_packs: inventory.damaged_packs,
            limits,
            ..TabConfig::new(router_urls, inventory.identity, seed, limits.quota_bytes)
        };
        let tab = Tab::new(config, host.get_time());
        let (driver, jobs) = StoreJobs::start(host, tab, store, inventory.packs);
        Ok(Self { driver, jobs, tab_id })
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

    #[wasm_bindgen(js_name = getStatus)]
    pub fn get_status(&self) -> Result<Ts<VolunteerStatus>, JsError> {
        let statistics = self.driver.call(|tab, _| tab.get_statistics());
        let error = self.jobs.get_error(statistics.state);
        Ok(VolunteerStatus { tab_id: self.tab_id.clone(), statistics, error }.into_ts()?)
    }
}
