//! Viewers, uploaders and final readers on the native driver.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Context, anyhow, bail};
use blindcast_client_core::owner::{ClientEvent, OwnerClientConfig};
use blindcast_native::{Driver, DriverConfig, Handle, get_time};
use blindcast_protocol::Node;
use blindcast_testkit::{
    Event, Plan, TitleContent,
    network::PeerKind,
    shaping::Shaper,
    workload::{Device, DeviceEvent, Verifier, Viewer, create_announcer},
};
use futures_util::future::try_join_all;
use tokio::{task::spawn_blocking, time::sleep};

use super::{ProcessContext, ProcessName};
use crate::{history::EntryKind, run_directory::sleep_until};

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Runs `node` and appends its events to the history.
fn spawn_recorded<N>(
    context: &ProcessContext,
    node: N,
    config: DriverConfig,
) -> anyhow::Result<Handle<N>>
where
    N: Node<Event = Event> + Send + 'static,
{
    let (driver, handle) = Driver::new(node, config)?;
    let history = context.history.clone();
    tokio::spawn(driver.run(move |_, _, event| history.record_event(event)));
    Ok(handle)
}

async fn wait_until<N: Node>(handle: &Handle<N>, is_done: impl Fn(&N) -> bool) {
    while !handle.call(|node, _| is_done(node)) {
        sleep(POLL_INTERVAL).await;
    }
}

/// Each viewer has its own sessions, UDP socket and shaped link.
pub(super) async fn run_viewers(context: &ProcessContext, viewers: &[usize]) -> anyhow::Result<()> {
    let scenario = &context.config.scenario;
    let plans = Plan::new(scenario).viewers;
    let (mut titles, mut viewer_plans) = (BTreeMap::new(), Vec::new());
    for plan in viewers.iter().map(|viewer| plans[*viewer].clone()) {
        if let std::collections::btree_map::Entry::Vacant(entry) = titles.entry(plan.title) {
            entry
                .insert(Arc::new(context.directory.read_title(ProcessName::Uploader(plan.title))?));
        }
        viewer_plans.push(plan);
    }
    drop(plans);
    let start_viewer = |peer: usize| {
        let plan = viewer_plans[peer].clone();
        let shaper = context.create_peer_shaper(PeerKind::Viewer, plan.viewer, plan.link);
        let config = context.create_driver_config(peer, shaper);
        let title = titles[&plan.title].clone();
        let viewer = Viewer::new(plan, title, context.config.list_router_urls(), get_time());
        spawn_recorded(context, viewer, config)
    };
    let mut early_handles = Vec::new();
    for (peer, plan) in viewer_plans.iter().enumerate() {
        early_handles.push(plan.open_duration.is_none().then(|| start_viewer(peer)).transpose()?);
    }
    for handle in early_handles.iter().flatten() {
        wait_until(handle, Viewer::is_title_open).await;
    }
    context.history.append(EntryKind::ProcessReady(context.name));
    let start = context.directory.wait_for_start_time().await;
    let run_viewer = async |(peer, handle): (usize, Option<Handle<Viewer>>)| {
        let plan = &viewer_plans[peer];
        sleep_until(plan.get_open_time(start).unwrap_or_default()).await;
        let handle = handle.map_or_else(|| start_viewer(peer), Ok)?;
        handle.call(|viewer, _| viewer.set_measurement_start(start));
        wait_until(&handle, Viewer::is_finished).await;
        anyhow::Ok(plan.is_sharing.then_some(handle))
    };
    let runs = early_handles.into_iter().enumerate().map(run_viewer);
    let _sharing_viewers = try_join_all(runs).await?;
    context.history.append(EntryKind::ProcessFinished(context.name));
    std::future::pending().await
}

pub(super) async fn run_device(context: &ProcessContext, device: usize) -> anyhow::Result<()> {
    let plan = Plan::new(&context.config.scenario).devices.swap_remove(device);
    let shaper = context.create_peer_shaper(PeerKind::Device, device, plan.link);
    // The history has the reason of a failed upload.
    let _ = upload_title(context, Some(device), plan.content, shaper, plan.seed).await?;
    context.history.append(EntryKind::ProcessFinished(context.name));
    Ok(())
}

pub(super) async fn run_uploader(context: &ProcessContext, title: usize) -> anyhow::Result<()> {
    let scenario = &context.config.scenario;
    let content = TitleContent::new(scenario, title, scenario.catalog.title_duration_s);
    let result =
        upload_title(context, None, content, context.create_shaper(None), rand::random()).await?;
    result.map_err(|reason| anyhow!("cannot save title {title} of the catalog: {reason}"))?;
    context.history.append(EntryKind::ProcessFinished(context.name));
    Ok(())
}

/// The inner error is the uploader's; the outer one is this process's.
async fn upload_title(
    context: &ProcessContext,
    index: Option<usize>,
    content: TitleContent,
    shaper: Arc<Shaper>,
    seed: [u8; 32],
) -> anyhow::Result<Result<(), String>> {
    let router_urls = context.config.list_router_urls();
    let client = OwnerClientConfig { router_urls, seed, is_relay_only: false };
    let device = Device::new(index, content, &context.config.scenario.storage, client, get_time());
    let (handle, mut events) =
        blindcast_native::spawn(device, context.create_driver_config(0, shaper))?;
    loop {
        match events.recv().await.context("the driver stopped")? {
            DeviceEvent::History(event) => context.history.record_event(event),
            DeviceEvent::Job(job) => {
                let handle = handle.clone();
                spawn_blocking(move || {
                    let result = job.run();
                    handle.call(|device, now| device.complete_job(now, result));
                });
            }
            DeviceEvent::Finished(Ok(title)) => {
                context.directory.write_title(context.name, &title)?;
                context.history.append(EntryKind::TitleSaved(context.name));
                return Ok(Ok(()));
            }
            DeviceEvent::Finished(Err(reason)) => {
                // The request that releases the lease is still queued.
                handle.shutdown().await;
                return Ok(Err(reason));
            }
        }
    }
}

pub(super) async fn run_verifier(
    context: &ProcessContext,
    saver: ProcessName,
) -> anyhow::Result<()> {
    let title = Arc::new(context.directory.read_title(saver)?);
    let seed = rand::random();
    let verifier = Verifier::new(vec![title], context.config.list_router_urls(), &seed, get_time());
    let handle = spawn_recorded(
        context,
        verifier,
        context.create_driver_config(0, context.create_shaper(None)),
    )?;
    wait_until(&handle, Verifier::is_finished).await;
    context.history.append(EntryKind::TitleVerified);
    context.history.append(EntryKind::ProcessFinished(context.name));
    Ok(())
}

pub(super) async fn run_announcer(context: &ProcessContext, title: usize) -> anyhow::Result<()> {
    let scenario = &context.config.scenario;
    let content = TitleContent::new(scenario, title, scenario.catalog.title_duration_s);
    let client = create_announcer(&content, context.config.list_router_urls(), get_time());
    let config = context.create_driver_config(0, context.create_shaper(None));
    let (_handle, mut events) = blindcast_native::spawn(client, config)?;
    while let Some(event) = events.recv().await {
        if let ClientEvent::Response { result, .. } = event {
            result.with_context(|| format!("cannot announce title {title}"))?;
            context.history.append(EntryKind::ProcessFinished(context.name));
            return Ok(());
        }
    }
    bail!("the driver stopped")
}
