//! A process that hosts a range of the tabs. Its input starts the churn, and ends the process.

use std::{ops::Range, sync::Arc, time::Duration};

use blindcast_format::PackSerial;
use blindcast_native::{Driver, DriverConfig, get_time};
use blindcast_protocol::storage::REPLICA_COUNT;
use rand::{SeedableRng, rngs::StdRng, seq::index::sample};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until};

use crate::{catalog::Contents, tab::LoadTab};

const MEAN_LIFETIME: Duration = Duration::from_secs(2400);
const MEAN_COPY_DURATION: Duration = Duration::from_secs(4);
const SILENT_DEPARTURE_RATIO: f64 = 0.3;
/// Time for which a tab that departed silently keeps its sockets.
const SILENCE_DURATION: Duration = Duration::from_secs(40);
/// The first tabs of all processes together connect within this time.
const ARRIVAL_WINDOW: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
pub(crate) struct Population {
    pub(crate) router_urls: Vec<String>,
    pub(crate) pack_count: u64,
    pub(crate) tab_count: usize,
    pub(crate) own_tabs: Range<usize>,
    /// Divides the lifetime of tabs and the duration of copies.
    pub(crate) churn_factor: f64,
}

impl Population {
    /// Every process draws the same placement, and keeps the part of its own tabs.
    fn list_inventories(&self) -> Vec<Vec<PackSerial>> {
        let mut random = StdRng::seed_from_u64(2);
        let mut inventories = vec![Vec::new(); self.own_tabs.len()];
        for serial in (0..self.pack_count).map(PackSerial) {
            let holders = sample(&mut random, self.tab_count, REPLICA_COUNT).into_iter();
            for tab in holders.filter(|tab| self.own_tabs.contains(tab)) {
                inventories[tab - self.own_tabs.start].push(serial);
            }
        }
        inventories
    }

    pub(crate) async fn run(self) -> anyhow::Result<()> {
        rlimit::increase_nofile_limit(u64::MAX)?;
        let contents = Arc::new(Contents::new());
        let copy_duration = MEAN_COPY_DURATION.div_f64(self.churn_factor);
        let start_tab = |inventory| {
            let tab = LoadTab::new(
                self.router_urls.clone(),
                contents.clone(),
                inventory,
                copy_duration,
                get_time(),
            );
            let (driver, handle) = Driver::new(tab, DriverConfig::default())?;
            tokio::spawn(driver.run(|_, _, _| {}));
            anyhow::Ok(handle)
        };
        let (inventories, mut tabs) = (self.list_inventories(), Vec::new());
        let mut time = Instant::now();
        for inventory in inventories {
            tabs.push(start_tab(inventory)?);
            time += ARRIVAL_WINDOW / self.own_tabs.len() as u32;
            sleep_until(time).await;
        }
        let read_line = || tokio::task::spawn_blocking(|| std::io::stdin().lines().next());
        read_line().await?;
        let (end, mut time) = (read_line(), Instant::now());
        while !end.is_finished() {
            let mean_gap = MEAN_LIFETIME.div_f64(self.churn_factor * tabs.len() as f64);
            time += mean_gap.mul_f64(-(1.0 - rand::random::<f64>()).ln());
            sleep_until(time).await;
            let departed = tabs.swap_remove(rand::random_range(0..tabs.len()));
            tabs.push(start_tab(Vec::new())?);
            if rand::random_bool(SILENT_DEPARTURE_RATIO) {
                departed.set_silent(true);
                tokio::spawn(async move {
                    sleep(SILENCE_DURATION).await;
                    drop(departed);
                });
            }
        }
        Ok(())
    }
}
