//! Keeps an archive node's copy of the catalog current, and returns it to a restored cluster.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, bail};
use blindcast_format::{ClusterId, SigningKey};
use blindcast_holder_core::TabConfig;
use blindcast_native::{DriverConfig, get_wall_time};
use blindcast_process::http::{configure_client, to_http_url};
use blindcast_protocol::archive::{
    ArchivePoll, FORMER_KEYS_HEADER, FileLabel, LABEL_HEADER, OTHER_POLL_HEADER, POLL_HEADER,
    POLL_PATH, POSTPONEMENT_PATH, PollId, PolledPosition, REPLAY_PATH, decode_text, encode_text,
};
use futures_util::future::OptionFuture;
use object_store::ObjectStore;
use reqwest::{Body, Client, Response, StatusCode};
use tokio::{
    sync::{Notify, watch},
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use crate::{
    catalog_files::{CatalogFiles, StaleListingError, write_listing_marker},
    catalog_keys::KeyHistory,
};

/// Time in which every known router is tried once after errors.
const RETRY_CYCLE_DURATION: Duration = Duration::from_secs(1);

/// A router that has not answered a poll by then is paused or has no leader.
const POLL_TIMEOUT: Duration = Duration::from_secs(5);

/// Silence after which the download of a file is abandoned.
const READ_TIMEOUT: Duration = Duration::from_secs(60);

/// A bucket charges for each of these reads of the whole catalog.
const VERIFICATION_INTERVAL: Duration = Duration::from_secs(24 * 3600);

/// Least interval between warnings while errors continue.
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// Duration of errors from which the health check reports them. It covers a leader election.
const FAULT_DELAY: Duration = Duration::from_secs(5);

/// Distinct polls of another process, reported by one router, that show that it runs. A router also
/// reports the last poll that it knows of an ended process, and one more may have been in flight.
const DUPLICATE_POLL_COUNT: usize = 3;

/// Finds an earlier process that still runs with this node's key.
#[derive(Default)]
struct DuplicateDetector {
    /// The sequence numbers of the reported polls, by router URL and the sender's start time.
    sequences: BTreeMap<(String, u64), BTreeSet<u64>>,
    has_detected: bool,
}

impl DuplicateDetector {
    /// Returns true once, when `other` shows that its sender runs. Only the later process reacts.
    fn record_poll(&mut self, router_url: &str, own: PollId, other: PollId) -> bool {
        if other.start_time_us >= own.start_time_us || self.has_detected {
            return false;
        }
        let sequences =
            self.sequences.entry((router_url.to_owned(), other.start_time_us)).or_default();
        sequences.insert(other.sequence);
        self.has_detected = sequences.len() == DUPLICATE_POLL_COUNT;
        self.has_detected
    }
}

/// Since when a follower has failed, and its latest error.
#[derive(Clone, Default)]
pub(crate) struct FollowerFault(watch::Sender<Option<(Instant, String)>>);

impl FollowerFault {
    fn record_error(&self, cause: String) {
        self.0.send_modify(|fault| {
            *fault = Some((fault.take().map_or_else(Instant::now, |(start, _)| start), cause));
        });
    }

    fn clear(&self) {
        self.0.send_replace(None);
    }

    pub(crate) fn describe(&self) -> Option<String> {
        let (start, cause) = self.0.borrow().clone()?;
        (start.elapsed() >= FAULT_DELAY).then_some(cause)
    }
}

pub struct CatalogFollower {
    objects: Arc<dyn ObjectStore>,
    name: String,
    identity: SigningKey,
    cluster: Option<ClusterId>,
    token: String,
    /// The first is the router in use.
    router_urls: Vec<String>,
    poll_client: Client,
    /// Has no read timeout, because the answer follows an upload of any length.
    replay_client: Client,
    next_verification: Instant,
    /// Runs beside the polls, because a restore and each command wait only seconds for one.
    verification: JoinSet<anyhow::Result<()>>,
    is_damaged: bool,
    /// The name of the file that this process wrote before its first listing.
    listing_marker: Option<String>,
    pub(crate) fault: FollowerFault,
    pub(crate) keys: KeyHistory,
    poll_id: PollId,
    duplicate_detector: DuplicateDetector,
    /// Notified if an earlier process runs with the same key.
    pub(crate) duplicate_signal: Arc<Notify>,
}

impl CatalogFollower {
    /// `config` is an archive node's, and `objects` its store, which the operator knows as `name`.
    pub fn new(
        objects: Arc<dyn ObjectStore>,
        name: String,
        config: &TabConfig,
        driver_config: &DriverConfig,
    ) -> anyhow::Result<Self> {
        let certificates = driver_config.trusted_certificates_pem.as_deref();
        Ok(Self {
            objects,
            name,
            identity: config.identity.clone(),
            cluster: config.cluster,
            token: hex::encode(config.archive.as_ref().context("the node is no archive")?.token),
            router_urls: config.router_urls.clone(),
            poll_client: configure_client(certificates)?.read_timeout(READ_TIMEOUT).build()?,
            replay_client: configure_client(certificates)?.build()?,
            next_verification: Instant::now(),
            verification: JoinSet::new(),
            is_damaged: false,
            listing_marker: None,
            fault: FollowerFault::default(),
            keys: KeyHistory::default(),
            poll_id: PollId { start_time_us: get_wall_time().0, sequence: 0 },
            duplicate_detector: DuplicateDetector::default(),
            duplicate_signal: Arc::default(),
        })
    }

    /// Enrolls the archive and follows the log. Retries after every error.
    pub async fn follow_catalog(mut self) -> Infallible {
        let (mut files, mut next_warning) = (None, Instant::now());
        // Routers are tried as they answer a probe, so that a silent one delays no other.
        let (mut probes, mut probed_urls) = (JoinSet::new(), BTreeSet::new());
        let mut first_rank = 0;
        loop {
            for (rank, url) in (first_rank..).zip(&self.router_urls) {
                if probed_urls.insert(url.clone()) {
                    let delay = RETRY_CYCLE_DURATION * rank / self.router_urls.len() as u32;
                    let (client, url) = (self.poll_client.clone(), url.clone());
                    probes.spawn(async move {
                        sleep(delay).await;
                        (probe_router(&client, &url).await, url)
                    });
                }
            }
            first_rank = 1;
            // A probe is canceled only when the runtime shuts down.
            let Some(Ok((result, url))) = probes.join_next().await else {
                return std::future::pending().await;
            };
            probed_urls.remove(&url);
            let index = self.router_urls.iter().position(|other| *other == url);
            self.router_urls.rotate_left(index.unwrap_or(0));
            let Err(error) = match result {
                Ok(()) => self.follow_router(&mut files).await,
                Err(error) => Err(error),
            };
            let cause = format!("cannot copy the catalog: {error:#}");
            if Instant::now() >= next_warning {
                next_warning = Instant::now() + WARNING_INTERVAL;
                tracing::warn!(url = self.router_urls[0], "{cause}");
            }
            self.fault.record_error(cause);
            self.router_urls.rotate_left(1);
        }
    }

    /// `slot` keeps the listing between calls, and is emptied by a write whose result is unknown.
    async fn follow_router(
        &mut self,
        slot: &mut Option<CatalogFiles>,
    ) -> anyhow::Result<Infallible> {
        let mut needs_discovery = true;
        loop {
            let files = match slot {
                Some(files) => files,
                None => match self.open_files().await {
                    Err(error) if error.is::<StaleListingError>() => {
                        self.postpone_restore().await.ok();
                        return Err(error);
                    }
                    result => slot.insert(result?),
                },
            };
            self.verify_when_due(files);
            let (client, url) = (self.poll_client.clone(), self.router_urls[0].clone());
            let discovery = OptionFuture::from(
                needs_discovery
                    .then(|| timeout(RETRY_CYCLE_DURATION, fetch_router_urls(&client, &url))),
            );
            let (discovery, response) = tokio::join!(discovery, self.poll_router(files));
            // A router that is being restored has no list.
            if let Some(Ok(Ok(mut urls))) = discovery {
                urls.retain(|url| !self.router_urls.contains(url));
                self.router_urls.extend(urls);
                needs_discovery = false;
            }
            // The listing may have omitted a file that a restore needs.
            let response = response.inspect_err(|_| _ = slot.take_if(|files| files.has_gap()))?;
            let Some(response) = response else {
                self.fault.clear();
                continue;
            };
            let files = slot.as_mut().expect("only an error empties the slot");
            let label = response.headers().get(LABEL_HEADER).context("the file has no label")?;
            let label: FileLabel = label.to_str()?.parse()?;
            let result = files.append_file(label, response.bytes_stream()).await;
            result.inspect_err(|_| *slot = None)?;
            if label.is_snapshot {
                // It has replaced the files that are being verified.
                (self.is_damaged, self.verification) = (false, JoinSet::new());
            }
            // The file may have changed the routers.
            needs_discovery = true;
            self.fault.clear();
        }
    }

    async fn open_files(&mut self) -> anyhow::Result<CatalogFiles> {
        if self.listing_marker.is_none() {
            self.listing_marker = Some(write_listing_marker(&self.objects).await?);
        }
        let names = [self.listing_marker.clone(), self.keys.get_last_file_name()];
        CatalogFiles::open(self.objects.clone(), Vec::from_iter(names.into_iter().flatten())).await
    }

    /// A restore waits only seconds for a node that no catalog lists.
    async fn postpone_restore(&self) -> anyhow::Result<()> {
        let poll = encode_text(&self.identity.sign(ArchivePoll::default()));
        let request = self.poll_client.post(to_http_url(&self.router_urls[0], POSTPONEMENT_PATH)?);
        let request = request.bearer_auth(&self.token).header(POLL_HEADER, poll);
        timeout(RETRY_CYCLE_DURATION, request.send()).await??;
        Ok(())
    }

    fn verify_when_due(&mut self, files: &CatalogFiles) {
        if let Some(result) = self.verification.try_join_next()
            && let Err(error) = result.unwrap_or_else(|error| Err(error.into()))
        {
            tracing::warn!("requesting a new snapshot of the catalog, because {error:#}");
            self.is_damaged = true;
        }
        if Instant::now() >= self.next_verification {
            self.next_verification = Instant::now() + VERIFICATION_INTERVAL;
            self.verification.spawn(files.verify_files());
        }
    }

    /// Returns the response whose body is the next file, if the router has one.
    async fn poll_router(&mut self, files: &mut CatalogFiles) -> anyhow::Result<Option<Response>> {
        self.poll_id.sequence += 1;
        let position = self.identity.sign(PolledPosition(files.get_position()));
        self.keys.record_position(position, files.get_last_name()).await;
        let poll = encode_text(&self.identity.sign(ArchivePoll {
            name: self.name.clone(),
            cluster: self.cluster,
            position: files.get_position(),
            needs_snapshot: self.is_damaged || files.needs_snapshot(),
            has_conflicted: files.has_conflicted(),
            was_retired: files.was_retired(),
            former_keys: self.keys.list_former_keys(),
            is_successor: self.keys.is_successor(),
            id: self.poll_id,
        }));
        let create_request = |client: &Client, path| {
            let url = to_http_url(&self.router_urls[0], path)?;
            anyhow::Ok(client.post(url).bearer_auth(&self.token).header(POLL_HEADER, &poll))
        };
        let request = create_request(&self.poll_client, POLL_PATH)?;
        let mut response = timeout(POLL_TIMEOUT, request.send()).await.context("no response")??;
        if response.status() == StatusCode::PRECONDITION_REQUIRED {
            tracing::info!("sending the catalog to a router that is being restored");
            let body = Body::wrap_stream(files.stream_files(decode_text(&response.text().await?)));
            response = tokio::select! {
                response = create_request(&self.replay_client, REPLAY_PATH)?.body(body).send() => response?,
                error = wait_for_silence(&self.poll_client, &self.router_urls[0]) => return Err(error),
            };
        } else if response.status().is_success() || response.status() == StatusCode::GONE {
            files.set_retired(response.status() == StatusCode::GONE).await?;
        }
        if response.headers().contains_key(FORMER_KEYS_HEADER) {
            self.keys.forget_former_keys().await;
        }
        if let Some(value) = response.headers().get(OTHER_POLL_HEADER)
            && let Some(other) = decode_text(value.to_str()?)
            && self.duplicate_detector.record_poll(&self.router_urls[0], self.poll_id, other)
        {
            self.keys.forget_key(self.identity.get_public_key()).await;
            self.duplicate_signal.notify_one();
            // Another poll would record the key again. The node now reopens its store or exits.
            return std::future::pending().await;
        }
        let status = response.status();
        if status == StatusCode::CONFLICT {
            files.record_conflict().await?;
        }
        match status {
            StatusCode::OK => Ok(Some(response)),
            StatusCode::NO_CONTENT => Ok(None),
            StatusCode::NOT_FOUND => bail!("the router runs a release with another wire version"),
            _ => bail!("HTTP status {status}: {}", response.text().await?.trim_end()),
        }
    }
}

/// Succeeds if the router at `url` sends any response.
async fn probe_router(client: &Client, url: &str) -> anyhow::Result<()> {
    let request = client.get(to_http_url(url, "/health")?);
    timeout(POLL_TIMEOUT, request.send()).await.context("no response")??;
    Ok(())
}

/// Returns once the router at `url` has answered no probe for [`READ_TIMEOUT`].
async fn wait_for_silence(client: &Client, url: &str) -> anyhow::Error {
    let mut last_response = Instant::now();
    loop {
        sleep(POLL_TIMEOUT).await;
        match probe_router(client, url).await {
            Ok(()) => last_response = Instant::now(),
            Err(error) if last_response.elapsed() >= READ_TIMEOUT => return error,
            Err(_) => {}
        }
    }
}

async fn fetch_router_urls(client: &Client, url: &str) -> anyhow::Result<Vec<String>> {
    #[derive(serde::Deserialize)]
    struct PageConfig {
        router_urls: Vec<String>,
    }
    let response = client.get(to_http_url(url, "/config.json")?).send().await?;
    Ok(response.json::<PageConfig>().await?.router_urls)
}

#[cfg(test)]
mod tests {
    use blindcast_holder_core::store::IDENTITY_NAME;
    use futures_util::StreamExt;
    use object_store::{
        ObjectStoreExt,
        memory::InMemory,
        throttle::{ThrottleConfig, ThrottledStore},
    };
    use tokio::{
        io::{AsyncBufReadExt, BufReader},
        net::TcpListener,
    };

    use super::*;
    use crate::catalog_files::tests::TestStore;

    fn create_follower(objects: Arc<dyn ObjectStore>, url: String) -> CatalogFollower {
        let client = configure_client(None).unwrap().build().unwrap();
        CatalogFollower {
            objects,
            name: String::new(),
            identity: SigningKey::from_seed(&[1; 32]),
            cluster: None,
            token: String::new(),
            router_urls: vec![url],
            poll_client: client.clone(),
            replay_client: client,
            next_verification: Instant::now(),
            verification: JoinSet::new(),
            is_damaged: false,
            listing_marker: None,
            fault: FollowerFault::default(),
            keys: KeyHistory::default(),
            poll_id: PollId::default(),
            duplicate_detector: DuplicateDetector::default(),
            duplicate_signal: Arc::default(),
        }
    }

    fn format_file_name(number: u64) -> String {
        format!("catalog-{number:012}-{}02{number:02x}0104.backup", "01".repeat(16))
    }

    #[tokio::test]
    async fn first_start_on_a_machine_waits_for_a_delayed_listing() {
        let store = Arc::new(TestStore::default());
        for name in [IDENTITY_NAME.to_owned(), format_file_name(0)] {
            store.put(&name.into(), "".into()).await.unwrap();
        }
        store.freeze_listing();
        store.put(&format_file_name(1).into(), "".into()).await.unwrap();
        let mut follower = create_follower(store.clone(), String::new());
        for _ in 0..2 {
            assert!(follower.open_files().await.is_err(), "accepted a stale listing");
        }
        store.update_listing();
        for _ in 0..2 {
            let files = follower.open_files().await.unwrap();
            assert_eq!(files.get_last_name(), Some(format_file_name(1)));
        }
        assert_eq!(store.list(None).count().await, 3);
    }

    #[tokio::test]
    async fn postpones_a_restore_while_its_listing_is_delayed() {
        let store = Arc::new(TestStore::default());
        store.put(&IDENTITY_NAME.into(), "".into()).await.unwrap();
        store.freeze_listing();
        wait_for_request(store, POSTPONEMENT_PATH).await;
    }

    #[tokio::test]
    async fn polls_while_it_verifies_its_files() {
        let throttle =
            ThrottleConfig { wait_get_per_byte: VERIFICATION_INTERVAL, ..Default::default() };
        let objects = Arc::new(ThrottledStore::new(InMemory::new(), throttle));
        for name in [IDENTITY_NAME.to_owned(), format_file_name(0)] {
            objects.put(&name.into(), "content".into()).await.unwrap();
        }
        wait_for_request(objects, POLL_PATH).await;
    }

    /// Returns once a follower of `objects` has requested `path`.
    async fn wait_for_request(objects: Arc<dyn ObjectStore>, path: &str) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("ws://{}", listener.local_addr().unwrap());
        let mut follower = create_follower(objects, url);
        tokio::spawn(async move { follower.follow_router(&mut None).await });
        let accept_request = async {
            let mut line = String::new();
            while !line.contains(path) {
                let stream = listener.accept().await.unwrap().0;
                BufReader::new(stream).read_line(&mut line).await.unwrap();
            }
        };
        timeout(READ_TIMEOUT, accept_request).await.unwrap();
    }

    #[test]
    fn routers_that_missed_different_polls_of_an_ended_process_show_no_duplicate() {
        let mut detector = DuplicateDetector::default();
        let mut record_poll = |router_url, sequence| {
            let own = PollId { start_time_us: 2, sequence: 0 };
            detector.record_poll(router_url, own, PollId { start_time_us: 1, sequence })
        };
        for (router_url, sequence) in [("ws://a", 5), ("ws://b", 7), ("ws://c", 9), ("ws://c", 10)]
        {
            assert!(!record_poll(router_url, sequence), "{router_url} {sequence}");
        }
        assert!(record_poll("ws://c", 11));
    }
}
