//! Runs an [`Uploader`] on tokio: long jobs on the blocking pool, and packs served by several
//! endpoints.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::Context;
use blindcast_authoring::outcome::explain_failure;
use blindcast_client_core::owner::{
    KnownEpochs, OwnerClientConfig, SavedUpload, Source, SourceRequest, UploadConfig, UploadEvent,
    UploadProgress, Uploader,
};
use blindcast_native::{Driver, DriverConfig, Handle, get_time};
use blindcast_protocol::PeerAddress;
use blindcast_transfer::{Endpoint, EndpointEvent};
use tokio::{sync::mpsc, task::JoinSet};

const PROGRESS_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Clone, Default)]
pub struct RunnerConfig {
    pub driver: DriverConfig,
    /// Additional endpoints that serve the packs. The data channels of one endpoint share a
    /// thread, which limits their total rate. With 0, the uploader serves the packs itself.
    pub sender_count: usize,
}

/// Saves a title. `create_source` may block, and is not called to repair a healthy title.
/// An error says whether the upload is in effect.
/// `report_state` is called periodically and at the end.
pub async fn run_upload(
    config: UploadConfig,
    runner: RunnerConfig,
    create_source: impl Fn(SourceRequest) -> anyhow::Result<Source> + Send + Sync + 'static,
    mut report_state: impl FnMut(UploadProgress, KnownEpochs),
) -> anyhow::Result<SavedUpload> {
    let (client_config, owner) = (config.client.clone(), config.owner.clone());
    let (driver, uploader) = Driver::new(Uploader::new(config, get_time()), runner.driver.clone())?;
    let (event_sender, mut events) = mpsc::unbounded_channel();
    // Dropping the set stops the drivers and closes their sockets.
    let mut drivers = JoinSet::new();
    drivers.spawn(driver.run(move |uploader: &mut Uploader, now, event| match event {
        UploadEvent::Job(job) if job.is_short() => uploader.complete_job(now, job.run()),
        event => drop(event_sender.send(event)),
    }));
    let addresses = Arc::default();
    for index in 0..runner.sender_count {
        let config = OwnerClientConfig { seed: rand::random(), ..client_config.clone() };
        let endpoint = Endpoint::new(config.to_endpoint_config(), get_time());
        let (driver, handle) = Driver::new(endpoint, runner.driver.clone())?;
        let sender =
            Sender { index, uploader: uploader.clone(), addresses: Arc::clone(&addresses) };
        drivers.spawn(async move {
            driver.run(|endpoint, _, event| sender.handle_event(endpoint, event)).await;
            // A driver stops when its last handle is dropped.
            drop(handle);
        });
    }

    let create_source = Arc::new(create_source);
    let mut jobs: JoinSet<anyhow::Result<()>> = JoinSet::new();
    let mut progress_timer = tokio::time::interval(PROGRESS_INTERVAL);
    let mut report_current_state = || {
        let (progress, epochs) =
            uploader.call(|uploader, _| (uploader.get_progress(), uploader.get_known_epochs()));
        report_state(progress, epochs);
    };
    let result = loop {
        let event = tokio::select! {
            event = events.recv() => event.context("the network driver stopped")?,
            Some(result) = jobs.join_next() => match result? {
                Ok(()) => continue,
                Err(error) => break Err(error),
            },
            _ = progress_timer.tick() => {
                report_current_state();
                continue;
            }
        };
        let uploader = uploader.clone();
        match event {
            UploadEvent::SourceRequired => {
                let create_source = create_source.clone();
                jobs.spawn_blocking(move || {
                    let request = uploader.call(|uploader, _| uploader.get_source_request());
                    let Some(request) = request else { return Ok(()) };
                    let source = create_source(request)?;
                    uploader.call(|uploader, now| uploader.set_source(now, source));
                    Ok(())
                });
            }
            UploadEvent::Job(job) => {
                jobs.spawn_blocking(move || {
                    let result = job.run();
                    uploader.call(|uploader, now| uploader.complete_job(now, result));
                    Ok(())
                });
            }
            UploadEvent::PackAcknowledged { pack, holders } => {
                tracing::debug!(?pack, ?holders, "pack acknowledged");
            }
            UploadEvent::Finished(result) => break result.map_err(Into::into),
        }
    };
    report_current_state();
    let commit_state = uploader.call(|uploader, _| uploader.get_commit_state());
    result.map_err(|error| explain_failure(&owner, commit_state, error))
}

/// An endpoint that answers reads from the uploader's spool.
struct Sender {
    index: usize,
    uploader: Handle<Uploader>,
    /// Of the senders that have a session, by index.
    addresses: Arc<Mutex<BTreeMap<usize, PeerAddress>>>,
}

impl Sender {
    fn handle_event(&self, endpoint: &mut Endpoint, event: EndpointEvent) {
        match event {
            EndpointEvent::SessionsChanged { address } => {
                let mut addresses = self.addresses.lock().expect("no holder of the lock panics");
                addresses.remove(&self.index);
                addresses.extend(address.map(|address| (self.index, address)));
                let senders = addresses.values().copied().collect();
                self.uploader.call(|uploader, _| uploader.set_senders(senders));
            }
            EndpointEvent::ReadRequested { token, pack, blocks } => {
                let content =
                    self.uploader.call(|uploader, now| uploader.record_read(now, pack, blocks));
                let slice = content.and_then(|content| {
                    let slice = content.read_slice(blocks);
                    slice.inspect_err(|error| tracing::warn!(%error, "cannot read the spool")).ok()
                });
                endpoint.complete_read(token, slice);
            }
            _ => {}
        }
    }
}
