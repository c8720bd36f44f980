//! A process that hosts a range of the tabs, or viewers.

use std::{ops::Range, sync::Arc, time::Duration};

use blindcast_format::PackSerial;
use blindcast_native::{Driver, DriverConfig, Handle, get_time};
use blindcast_protocol::{Node, Output, storage::REPLICA_COUNT};
use blindcast_transfer::Endpoint;
use rand::{SeedableRng, rngs::StdRng, seq::index::sample};
use serde::{Deserialize, Serialize};
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until},
};

use crate::{
    burst::{Burst, BurstTiming},
    catalog::{Contents, PACK_LENGTH, create_ticket_issuer},
    tab::LoadTab,
    viewer::{LoadViewer, ViewerResult},
};

const MEAN_LIFETIME: Duration = Duration::from_secs(2400);
/// A tab's quota is this multiple of the mean inventory, so that few tabs can hold a large catalog.
/// With Navalia's 40,000 tabs it is just under the minimum.
const QUOTA_FACTOR: f64 = 1.19;
const MIN_QUOTA_BYTES: u64 = 5 << 30;
const SILENT_DEPARTURE_RATIO: f64 = 0.3;
/// Time for which a tab that departed silently keeps its sockets.
const SILENCE_DURATION: Duration = Duration::from_secs(40);
/// The first tabs of all processes together connect within this time. So do the viewers, and each
/// of them seeks this long after it connected.
const ARRIVAL_WINDOW: Duration = Duration::from_secs(10);
/// From the arrival of the first viewer until all leave.
pub(crate) const PREMIERE_DURATION: Duration = Duration::from_secs(30);

#[derive(Serialize, Deserialize)]
pub(crate) enum Load {
    /// A line of input sets the churn factor, and the end of input ends the process.
    Tabs { pack_count: u64, tab_count: usize, own_tabs: Range<usize> },
    /// An archive node with every pack. `index` determines its identity.
    Archive { pack_count: u64, index: u8, token: [u8; 32] },
    /// Prints each viewer's `ViewerResult`, as a JSON array.
    Viewers { count: usize, segment_count: u32 },
    /// The same for `count` of the viewers of `burst`.
    Burst { count: usize, segment_count: u32, burst: Burst, timing: BurstTiming },
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Population {
    pub(crate) router_urls: Vec<String>,
    pub(crate) load: Load,
}

/// Every process draws the same placement, and keeps the part of its own tabs.
fn list_inventories(
    pack_count: u64,
    tab_count: usize,
    own_tabs: Range<usize>,
) -> Vec<Vec<PackSerial>> {
    let mut random = StdRng::seed_from_u64(2);
    let mut inventories = vec![Vec::new(); own_tabs.len()];
    for serial in (0..pack_count).map(PackSerial) {
        let holders = sample(&mut random, tab_count, REPLICA_COUNT).into_iter();
        for tab in holders.filter(|tab| own_tabs.contains(tab)) {
            inventories[tab - own_tabs.start].push(serial);
        }
    }
    inventories
}

/// Withholds the STUN servers, for which the driver would bind a UDP socket. A machine has about
/// 28,000 ephemeral ports, and may host more peers than that.
pub(crate) fn poll_output_without_udp(endpoint: &mut Endpoint) -> Option<Output> {
    std::iter::from_fn(|| endpoint.poll_output())
        .find(|output| !matches!(output, Output::SetStunServers { .. }))
}

fn start_node<N: Node<Event: Send> + Send + 'static>(node: N) -> anyhow::Result<Handle<N>> {
    let (driver, handle) = Driver::new(node, DriverConfig::default())?;
    tokio::spawn(driver.run(|_, _, _| {}));
    Ok(handle)
}

/// Starts `nodes` at equal intervals over [`ARRIVAL_WINDOW`].
async fn start_nodes<N: Node<Event: Send> + Send + 'static>(
    nodes: impl ExactSizeIterator<Item = N>,
) -> anyhow::Result<Vec<Handle<N>>> {
    let (interval, mut time) = (ARRIVAL_WINDOW / nodes.len().max(1) as u32, Instant::now());
    let mut handles = Vec::new();
    for node in nodes {
        handles.push(start_node(node)?);
        time += interval;
        sleep_until(time).await;
    }
    Ok(handles)
}

impl Population {
    pub(crate) async fn run(self) -> anyhow::Result<()> {
        rlimit::increase_nofile_limit(u64::MAX)?;
        match self.load {
            Load::Tabs { pack_count, tab_count, own_tabs } => {
                run_tabs(self.router_urls, list_inventories(pack_count, tab_count, own_tabs)).await
            }
            Load::Archive { pack_count, index, token } => {
                let _node =
                    start_node(LoadTab::new_archive(self.router_urls, pack_count, index, token))?;
                std::future::pending().await
            }
            Load::Burst { count, segment_count, burst, timing } => {
                run_burst(self.router_urls, count, segment_count, burst, timing).await
            }
            Load::Viewers { count, segment_count } => {
                run_viewers(self.router_urls, count, segment_count).await
            }
        }
    }
}

async fn run_viewers(
    router_urls: Vec<String>,
    count: usize,
    segment_count: u32,
) -> anyhow::Result<()> {
    let (issue_ticket, end) =
        (create_ticket_issuer(segment_count), Instant::now() + PREMIERE_DURATION);
    let create_viewer = |_| {
        LoadViewer::new(
            router_urls.clone(),
            issue_ticket(),
            None,
            get_time() + ARRIVAL_WINDOW,
            get_time(),
        )
    };
    let viewers = start_nodes((0..count).map(create_viewer)).await?;
    sleep_until(end).await;
    print_results(viewers.iter().map(|viewer| viewer.call(|viewer, _| viewer.result)).collect())
}

async fn run_burst(
    router_urls: Vec<String>,
    count: usize,
    segment_count: u32,
    burst: Burst,
    timing: BurstTiming,
) -> anyhow::Result<()> {
    let (issue_ticket, start, mut tasks) =
        (create_ticket_issuer(segment_count), Instant::now(), Vec::new());
    for index in 0..count {
        sleep_until(start + timing.get_duration().mul_f64(index as f64 / count as f64)).await;
        let (now, lifetime) = (get_time(), timing.get_viewer_lifetime());
        let viewer =
            LoadViewer::new(router_urls.clone(), issue_ticket(), Some((burst, lifetime)), now, now);
        let handle = start_node(viewer)?;
        tasks.push(tokio::spawn(async move {
            sleep(lifetime).await;
            handle.call(|viewer, _| viewer.result)
        }));
    }
    print_results(futures_util::future::try_join_all(tasks).await?)
}

fn print_results(results: Vec<ViewerResult>) -> anyhow::Result<()> {
    println!("{}", serde_json::to_string(&results)?);
    Ok(())
}

async fn run_tabs(
    router_urls: Vec<String>,
    inventories: Vec<Vec<PackSerial>>,
) -> anyhow::Result<()> {
    let contents = Arc::new(Contents::new());
    let (sender, mut churn_factor) = watch::channel(1.0);
    std::thread::spawn(move || {
        let factors = std::io::stdin().lines().map_while(|line| line.ok()?.parse().ok());
        factors.for_each(|factor| _ = sender.send(factor));
    });
    let mean_pack_count = inventories.iter().map(Vec::len).sum::<usize>() / inventories.len();
    let quota_bytes = MIN_QUOTA_BYTES
        .max((QUOTA_FACTOR * f64::from(PACK_LENGTH)) as u64 * mean_pack_count as u64);
    let tab_factor = churn_factor.clone();
    let create_tab = |inventory| {
        LoadTab::new(
            router_urls.clone(),
            rand::random(),
            contents.clone(),
            inventory,
            quota_bytes,
            tab_factor.clone(),
            get_time(),
        )
    };
    let mut tabs = start_nodes(inventories.into_iter().map(create_tab)).await?;
    churn_factor.changed().await?;
    let mut time = Instant::now();
    while churn_factor.has_changed().is_ok() {
        let mean_gap = MEAN_LIFETIME.div_f64(*churn_factor.borrow() * tabs.len() as f64);
        time += mean_gap.mul_f64(-(1.0 - rand::random::<f64>()).ln());
        sleep_until(time).await;
        let departed = tabs.swap_remove(rand::random_range(0..tabs.len()));
        tabs.push(start_node(create_tab(Vec::new()))?);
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
