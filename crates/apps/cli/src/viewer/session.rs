//! An asynchronous interface to one title on a running [`Reader`].

use std::{
    collections::HashMap,
    io::{self, BufRead, IsTerminal, Read},
    path::Path,
    sync::{Arc, Mutex, MutexGuard},
    time::{Duration, Instant},
};

use anyhow::Context;
use blindcast_client::ClientConfig;
use blindcast_client_core::reader::{
    ChunkPosition, EndpointConfig, ReadError, ReadId, ReadMode, ReadOptions, ReadReport, Reader,
    ReaderEvent,
};
use blindcast_format::{SigningKey, TrackIndex, VerifiedChunk};
use blindcast_keys::Link;
use blindcast_native::{Driver, DriverConfig, Handle, get_time, parse_router_url};
use blindcast_packaging::{
    TrackHeader, join_subtitle_segments, layout::restore_segment, parse_initialization,
    shift_subtitle_segment,
};
use blindcast_protocol::{
    locate::{Denial, MAX_LOCATE_CHUNK_COUNT},
    session::Role,
};
use blindcast_title::{OpenTitle, Track};
use tokio::sync::oneshot;

/// How long a download or playback repeats a read that fails for a reason that may pass.
const RETRY_TIMEOUT: Duration = Duration::from_secs(600);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// How long an upload waits for a saved subtitle track. It covers a router's failover.
const SUBTITLE_TIMEOUT: Duration = Duration::from_secs(60);

/// Limits of a link on standard input, which may be wrapped.
const MAX_LINK_INPUT_LENGTH: u64 = 256 << 10;
const MAX_LINK_LINE_COUNT: usize = 4096;

#[derive(clap::Args)]
pub(crate) struct LinkOptions {
    /// A link from `upload`, `grant` or the storefront, or `-` to read it from standard input
    link: String,
    /// Connect to this router instead of those in the client configuration
    #[arg(long = "router", value_name = "URL", value_delimiter = ',', value_parser = parse_router_url)]
    router_urls: Vec<String>,
    /// Read only from routers and edges, so that no volunteer learns this machine's address
    #[arg(long = "relay-only")]
    is_relay_only: bool,
}

impl LinkOptions {
    /// Replaces the link `-` with standard input, up to the line that completes a link. It blocks,
    /// so call it before any signal is handled.
    pub(crate) fn read_standard_input(&mut self) -> anyhow::Result<()> {
        if self.link != "-" {
            return Ok(());
        }
        let is_terminal = io::stdin().is_terminal();
        if is_terminal {
            eprint!("Link: ");
        }
        let mut input = io::stdin().lock().take(MAX_LINK_INPUT_LENGTH);
        self.link.clear();
        for _ in 0..MAX_LINK_LINE_COUNT {
            let length = input.read_line(&mut self.link).context("cannot read the link")?;
            let is_ended = length == 0 || (is_terminal && length == 1);
            if is_ended || self.link.parse::<Link>().is_ok() {
                break;
            }
        }
        Ok(())
    }
}

/// Everything that is required to start a session.
#[derive(Clone)]
pub(super) struct SessionConfig {
    link: Link,
    router_urls: Vec<String>,
    is_relay_only: bool,
    driver: DriverConfig,
    /// Remembers the cluster's routers, unless `--router` replaced its own.
    client: Option<Arc<ClientConfig>>,
}

impl SessionConfig {
    pub(super) fn resolve(
        options: LinkOptions,
        config_path: Option<&Path>,
    ) -> anyhow::Result<Self> {
        let LinkOptions { link, router_urls, is_relay_only } = options;
        let link = link.parse()?;
        let is_explicit = !router_urls.is_empty();
        let config = ClientConfig::load_with_routers(config_path, router_urls)?;
        let (driver, is_relay_only) =
            (config.create_driver_config()?, is_relay_only || config.relay_only);
        let router_urls =
            if is_explicit { config.router_urls.clone() } else { config.list_router_urls() };
        let client = (!is_explicit).then(|| config.into());
        Ok(Self { link, router_urls, is_relay_only, driver, client })
    }
}

type ReadResult = Result<(Vec<VerifiedChunk>, ReadReport), ReadError>;

#[derive(Clone, Default)]
struct PendingReads(Arc<Mutex<HashMap<ReadId, oneshot::Sender<ReadResult>>>>);

impl PendingReads {
    fn lock(&self) -> MutexGuard<'_, HashMap<ReadId, oneshot::Sender<ReadResult>>> {
        self.0.lock().expect("no code panics while it holds the lock")
    }

    fn complete_read(&self, read: ReadId, result: ReadResult) {
        if let Some(sender) = self.lock().remove(&read) {
            let _ = sender.send(result);
        }
    }
}

#[derive(Clone)]
pub(super) struct Session {
    pub(super) title: Arc<OpenTitle>,
    handle: Handle<Reader>,
    pending_reads: PendingReads,
    /// Until it has remembered the cluster's routers.
    client: Arc<Mutex<Option<Arc<ClientConfig>>>>,
}

/// Cancels a read whose future is dropped, such as when a player abandons a request.
struct ReadGuard<'a>(&'a Session, ReadId);

impl Drop for ReadGuard<'_> {
    fn drop(&mut self) {
        let Self(session, read) = *self;
        let was_pending = session.pending_reads.lock().remove(&read).is_some();
        if was_pending {
            session.handle.call(|reader, _| reader.cancel(read));
        }
    }
}

impl Session {
    pub(super) async fn open(config: SessionConfig) -> anyhow::Result<Self> {
        let SessionConfig { link, router_urls, is_relay_only, driver, client } = config;
        let mut identity_seed = [0; 32];
        getrandom::fill(&mut identity_seed)?;
        let identity = SigningKey::from_seed(&identity_seed);
        let endpoint = EndpointConfig::new(router_urls, identity, Role::Client, getrandom::u64()?);
        let mut reader = Reader::new(EndpointConfig { is_relay_only, ..endpoint }, get_time());
        reader.open_title(get_time(), link.ticket.clone());

        let (driver, handle) = Driver::new(reader, driver)?;
        let (open_sender, open_receiver) = oneshot::channel();
        let mut open_sender = Some(open_sender);
        let mut complete_open = move |result| open_sender.take().map(|sender| sender.send(result));
        let pending_reads = PendingReads::default();
        let reads = pending_reads.clone();
        tokio::spawn(driver.run(move |_, _, event| match event {
            ReaderEvent::TitleOpened { header } => drop(complete_open(Ok(header))),
            ReaderEvent::OpenFailed { error, .. } => drop(complete_open(Err(error))),
            ReaderEvent::ReadProgressed { .. } => {}
            ReaderEvent::ReadCompleted { read, chunks, report } => {
                reads.complete_read(read, Ok((chunks, report)));
            }
            ReaderEvent::ReadFailed { read, error } => reads.complete_read(read, Err(error)),
        }));
        let header = open_receiver.await?.context("cannot open the title")?;
        let (title, client) =
            (Arc::new(OpenTitle::open(&link, header)?), Arc::new(Mutex::new(client)));
        Ok(Self { title, handle, pending_reads, client })
    }

    /// The header may precede the first session, and so the list of routers.
    fn remember_cluster_urls(&self) {
        if let Some(client) =
            self.client.lock().expect("no code panics while it holds the lock").take()
        {
            client.remember_cluster_urls(
                self.handle.call(|reader, _| reader.get_endpoint().get_cluster_urls().to_vec()),
            );
        }
    }

    /// Like `open`, but waits for unreachable routers, or their leader, to return.
    pub(super) async fn open_for_download(config: &SessionConfig) -> anyhow::Result<Self> {
        let is_outage = |error: &ReadError| {
            matches!(
                error,
                ReadError::RouterUnreachable(_) | ReadError::Denied(Denial::Unavailable)
            )
        };
        retry_transient_failures(is_outage, || Self::open(config.clone())).await
    }

    /// Returns the plaintext of `positions`, in order.
    pub(super) async fn read_chunks(
        &self,
        positions: &[ChunkPosition],
        mode: ReadMode,
    ) -> anyhow::Result<(Vec<Vec<u8>>, ReadReport)> {
        // These commands use nothing before the segment is whole.
        let options = ReadOptions { urgent_percent: 100, ..ReadOptions::new(mode) };
        let (sender, receiver) = oneshot::channel();
        let read = self.handle.call(|reader, now| {
            let read = reader.read_with_options(
                now,
                self.title.get_header().get_root(),
                positions,
                options,
            );
            self.pending_reads.lock().insert(read, sender);
            read
        });
        let _guard = ReadGuard(self, read);
        let (chunks, report) = receiver.await?.with_context(|| {
            let first_segment = positions.first().map_or(0, |(_, segment)| segment.0);
            format!("cannot read {} chunks from segment {first_segment}", positions.len())
        })?;
        self.remember_cluster_urls();
        let title = self.title.clone();
        let decrypt_chunks = move || -> Result<Vec<_>, _> {
            chunks.into_iter().map(|chunk| decode_chunk(&title, &chunk)).collect()
        };
        Ok((tokio::task::spawn_blocking(decrypt_chunks).await??, report))
    }

    /// Like `read_chunks`, but waits for unreachable routers and holders to return.
    pub(super) async fn read_chunks_with_retries(
        &self,
        positions: &[ChunkPosition],
        mode: ReadMode,
    ) -> anyhow::Result<Vec<Vec<u8>>> {
        let read_chunks = || self.read_chunks(positions, mode);
        let (chunks, report) = retry_transient_failures(is_transient, read_chunks).await?;
        tracing::debug!(?report, "read a batch");
        Ok(chunks)
    }

    /// Decrypts and parses the initialization segment of a video or audio track.
    pub(super) fn parse_track_header(&self, track: TrackIndex) -> anyhow::Result<TrackHeader> {
        parse_initialization(&self.title.decrypt_initialization(track)?)
            .with_context(|| format!("invalid initialization segment of track {}", track.0))
    }

    /// Returns a subtitle track as one WebVTT document in the excerpt's time.
    pub(super) async fn read_excerpt_subtitles(&self, track: TrackIndex) -> anyhow::Result<String> {
        let mut shifted = Vec::new();
        for segments in self.title.list_excerpt_segments(track).chunks(MAX_LOCATE_CHUNK_COUNT) {
            let positions: Vec<_> = segments.iter().map(|segment| (track, segment.index)).collect();
            let chunks = self.read_chunks_with_retries(&positions, ReadMode::Download).await?;
            for (segment, chunk) in segments.iter().zip(chunks) {
                shifted.push(shift_subtitle_segment(&chunk, segment.skipped_ms)?);
            }
        }
        Ok(join_subtitle_segments(&shifted)?)
    }

    /// Connects to the holders of `position` ahead of its read.
    pub(super) fn prepare_read(&self, position: ChunkPosition) {
        let root = self.title.get_header().get_root();
        self.handle.call(|reader, now| reader.prepare(now, root, &[position]));
    }
}

/// Implements [`blindcast_client::SubtitleDownloader`].
pub(crate) fn download_subtitles(client: &ClientConfig, link: Link) -> anyhow::Result<String> {
    let config = SessionConfig {
        link,
        router_urls: client.list_router_urls(),
        is_relay_only: client.relay_only,
        driver: client.create_driver_config()?,
        client: None,
    };
    let download = async {
        let session = Session::open_for_download(&config).await?;
        let (track, _) =
            session.title.iter_granted_tracks().next().context("the link grants no track")?;
        let segments = session.title.iter_granted_segments(track);
        let positions: Vec<_> = segments.map(|segment| (track, segment)).collect();
        let mut chunks = Vec::new();
        for batch in positions.chunks(MAX_LOCATE_CHUNK_COUNT) {
            chunks.extend(session.read_chunks_with_retries(batch, ReadMode::Download).await?);
        }
        Ok(join_subtitle_segments(&chunks)?)
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(async { tokio::time::timeout(SUBTITLE_TIMEOUT, download).await });
    runtime.shutdown_background();
    result.with_context(|| format!("no result within {SUBTITLE_TIMEOUT:?}"))?
}

/// Repeats `operation` while it fails with an error for which `is_transient` is true.
async fn retry_transient_failures<T, F: Future<Output = anyhow::Result<T>>>(
    is_transient: fn(&ReadError) -> bool,
    operation: impl Fn() -> F,
) -> anyhow::Result<T> {
    let mut first_failure = None;
    loop {
        let error = match operation().await {
            Err(error) if error.downcast_ref().is_some_and(is_transient) => error,
            result => return result,
        };
        let failed_at = first_failure.get_or_insert_with(|| {
            eprintln!("{error:#}; retrying for up to {RETRY_TIMEOUT:?}");
            Instant::now()
        });
        if failed_at.elapsed() > RETRY_TIMEOUT {
            return Err(error);
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

/// Returns a CMAF fragment, a WebVTT document or a part of a raw file.
fn decode_chunk(title: &OpenTitle, chunk: &VerifiedChunk) -> anyhow::Result<Vec<u8>> {
    let mut plaintext = title.decrypt_chunk(chunk)?;
    if title.get_metadata().get_track(chunk.get_leaf().track).is_some_and(Track::is_video) {
        restore_segment(&mut plaintext)?;
    }
    Ok(plaintext)
}

fn is_transient(error: &ReadError) -> bool {
    match error {
        ReadError::Denied(denial) => matches!(denial, Denial::Unavailable | Denial::NotOpen),
        ReadError::UpgradeRequired(_) => false,
        _ => true,
    }
}
