//! A tab or archive node that records its readiness and its traffic.

use std::{sync::Arc, time::Duration};

use blindcast_holder::{CatalogFollower, InventoryCheck, Location, PackStore, serve_store};
use blindcast_holder_core::{
    ArchiveConfig, Tab, TabConfig, TabEvent, TabLimits, TabState, TabStatistics,
};
use blindcast_native::{Driver, DriverConfig, Handle, get_time};
use blindcast_protocol::Timestamp;
use blindcast_router::{OperatorClient, retry_until_success};
use blindcast_testkit::{
    EventKind,
    history::TabTraffic,
    network::{AccessLink, PeerKind},
    plan::TabPlan,
    shaping::Shaper,
};
use tokio::{sync::mpsc, time::sleep};

use super::{
    ProcessContext, ProcessName,
    router::{derive_cluster_secret, derive_operator_secret},
    store::{Holder, ObservedStore},
};
use crate::{history::EntryKind, run_directory::sleep_until};

const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The traffic of a killed tab since its last sample is not counted.
const MIN_SAMPLE_INTERVAL_S: f64 = 1.0;

/// Of all tabs together. It bounds the size of a large run's history.
const MAX_SAMPLES_PER_S: f64 = 2000.0;

pub(super) async fn run_tab(
    context: &ProcessContext,
    tab: usize,
    plan: TabPlan,
) -> anyhow::Result<()> {
    let scenario = &context.config.scenario;
    let (store, config) =
        open_store(context, Holder::Tab(tab), plan.seed, scenario.tabs.get_quota_bytes()).await?;
    let shaper = context.create_peer_shaper(PeerKind::Tab, tab, plan.link);
    let config = TabConfig { is_browser: scenario.network.browser_costs, ..config };
    let (handle, service) = start_tab(context, store.clone(), config, shaper)?;
    let observe = async {
        let start = context.directory.wait_for_start_time().await;
        sleep_until(start).await;
        store.start_behavior(plan.behavior).await?;
        record_traffic(context, tab, &handle, start).await
    };
    tokio::try_join!(service, report_readiness(context, &handle), observe).map(drop)
}

pub(super) async fn run_archive(context: &ProcessContext, archive: usize) -> anyhow::Result<()> {
    let scenario = &context.config.scenario;
    let shaper = context.create_shaper(Some(AccessLink::for_archive(scenario, archive)));
    let objects = open_location(context).await?.objects;
    let seed = rand::random();
    let (store, mut config) =
        open_store(context, Holder::Archive(archive), seed, u64::MAX >> 2).await?;
    let token = blindcast_router_core::derive_archive_token(
        derive_cluster_secret(scenario.seed).as_bytes(),
    );
    config.archive = Some(ArchiveConfig { token, ..Default::default() });
    let follower =
        CatalogFollower::new(objects, context.name.to_string(), &config, &DriverConfig::default())?;
    tokio::spawn(follower.follow_catalog());
    let operator_key = derive_operator_secret(scenario.seed).to_signing_key();
    let operator = OperatorClient::new(context.config.list_router_urls(), operator_key)?;
    let key = config.identity.get_public_key();
    // The command fails until the node has enrolled.
    let approval = retry_until_success(Duration::MAX, || operator.approve_archive(key));
    let (handle, service) = start_tab(context, store, config, shaper.clone())?;
    let observe = record_archive_traffic(context, &handle, &shaper);
    tokio::try_join!(service, approval, report_readiness(context, &handle), observe).map(drop)
}

async fn open_location(context: &ProcessContext) -> anyhow::Result<Location> {
    match (&context.config.archive_bucket, context.name) {
        (Some(url), ProcessName::Archive(index)) => {
            Location::open_bucket(&format!("{url}/{index}")).await
        }
        _ => Location::open_directory(&context.directory.get_data_directory(context.name)),
    }
}

async fn open_store(
    context: &ProcessContext,
    holder: Holder,
    identity_seed: [u8; 32],
    quota_bytes: u64,
) -> anyhow::Result<(Arc<ObservedStore>, TabConfig)> {
    let location = open_location(context).await?;
    let (store, inventory) =
        PackStore::open(location, InventoryCheck::Content, identity_seed).await?;
    let store = ObservedStore::new(store, context.history.clone(), holder);
    store.record_inventory(&inventory.packs).await?;
    let limits = TabLimits { quota_bytes, ..TabLimits::default() };
    Ok((Arc::new(store), inventory.into_tab_config(context.config.list_router_urls(), limits)))
}

/// Returns the tab and the future that serves its store.
fn start_tab(
    context: &ProcessContext,
    store: Arc<ObservedStore>,
    config: TabConfig,
    shaper: Arc<Shaper>,
) -> anyhow::Result<(Handle<Tab>, impl Future<Output = anyhow::Result<()>> + use<>)> {
    let driver_config =
        DriverConfig { tap: context.create_tap(), ..context.create_driver_config(0, shaper) };
    let (driver, handle) = Driver::new(Tab::new(config, get_time()), driver_config)?;
    let (sender, events) = mpsc::unbounded_channel();
    let history = context.history.clone();
    tokio::spawn(driver.run(move |_, _, event| {
        if let TabEvent::WritePack { pack, is_reconstructed: true, .. } = &event {
            history.record(EventKind::PackReconstructed { pack: pack.serial });
        }
        let _ = sender.send(event);
    }));
    Ok((handle.clone(), serve_store(handle, events, store)))
}

fn get_statistics(handle: &Handle<Tab>) -> TabStatistics {
    handle.call(|tab, _| tab.get_statistics())
}

async fn report_readiness(context: &ProcessContext, handle: &Handle<Tab>) -> anyhow::Result<()> {
    let is_ready = |statistics: TabStatistics| {
        statistics.state == TabState::Serving && statistics.uplink_kbit_s.is_some()
    };
    while !is_ready(get_statistics(handle)) {
        sleep(READINESS_POLL_INTERVAL).await;
    }
    context.history.append(EntryKind::ProcessReady(context.name));
    Ok(())
}

async fn record_archive_traffic(
    context: &ProcessContext,
    handle: &Handle<Tab>,
    shaper: &Shaper,
) -> anyhow::Result<()> {
    sleep_until(context.directory.wait_for_start_time().await).await;
    let take_sample =
        || handle.call(|tab, now| (now, shaper.get_sent_bytes(), tab.get_direct_viewer_bytes()));
    let mut sample = take_sample();
    loop {
        sleep(Duration::from_secs_f64(MIN_SAMPLE_INTERVAL_S)).await;
        let earlier = std::mem::replace(&mut sample, take_sample());
        context.history.record(EventKind::ArchiveTraffic {
            interval_s: (sample.0 - earlier.0).as_secs_f64(),
            sent_bytes: sample.1 - earlier.1,
            direct_viewer_bytes: sample.2 - earlier.2,
        });
    }
}

async fn record_traffic(
    context: &ProcessContext,
    tab: usize,
    handle: &Handle<Tab>,
    start: Timestamp,
) -> anyhow::Result<()> {
    let mut previous = get_statistics(handle);
    let scenario = &context.config.scenario;
    let interval_s = MIN_SAMPLE_INTERVAL_S.max(scenario.tabs.count as f64 / MAX_SAMPLES_PER_S);
    let end = start + Duration::from_secs_f64(scenario.duration_s);
    // Offsets spread the tabs' samples over the interval.
    let mut delay = Duration::from_secs_f64(interval_s * rand::random::<f64>());
    loop {
        let now = get_time();
        sleep_until(if now < end { end.min(now + delay) } else { now + delay }).await;
        delay = Duration::from_secs_f64(interval_s);
        let current = get_statistics(handle);
        let traffic = TabTraffic::between(&previous, &current);
        if traffic != TabTraffic::default() {
            context.history.record(EventKind::TabTraffic { tab, traffic });
        }
        previous = current;
    }
}
