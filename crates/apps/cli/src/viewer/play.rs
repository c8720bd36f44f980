//! `blindcast play`: a loopback HLS and DASH server that verifies and decrypts each segment.
//!
//! It serves the link's excerpt. `journal/hls-segment-format.md` says why there are two protocols.

use std::{
    collections::{BTreeMap, HashMap},
    net::Ipv4Addr,
    sync::{Arc, Mutex, MutexGuard},
};

use anyhow::{Context, ensure};
use axum::{
    Router,
    extract::{Path, State},
    http::{HeaderMap, StatusCode, header},
    response::{IntoResponse, Response},
    routing::get,
};
use blindcast_client_core::reader::ReadMode;
use blindcast_format::{SegmentIndex, TrackIndex};
use blindcast_media::{MpegTsConverter, add_mpegts_timestamp_map};
use blindcast_packaging::{
    EditListConverter, TrackHeader, layout::SeekIndex, shift_media_segment, shift_subtitle_segment,
};
use blindcast_title::{ExcerptSegment, OpenTitle, Playlists, Resource, SegmentFormat, TrackKind};
use serde::Serialize;
use tokio::task::JoinHandle;

use super::session::{LinkOptions, Session, SessionConfig};
use crate::runtime::print_report;

/// Segments ahead of the player whose holders are contacted in advance.
const PREPARE_DISTANCE: usize = 2;

const DASH_MANIFEST_NAME: &str = "manifest.mpd";

/// The major version of libavformat in ffmpeg 8, whose HLS demuxer can seek in CMAF.
const MIN_CMAF_LIBAVFORMAT_VERSION: u32 = 62;

#[derive(clap::Args)]
pub(crate) struct PlayOptions {
    #[command(flatten)]
    pub(crate) link: LinkOptions,
    /// Loopback port [default: any free port]
    #[arg(long)]
    port: Option<u16>,
    /// Serve HLS segments as CMAF instead of converting H.264 and AAC to MPEG-TS.
    /// It needs no ffmpeg, but players built on ffmpeg 5 cannot seek in it
    // Off by default for that reason; see journal/hls-segment-format.md.
    #[arg(long = "cmaf")]
    is_cmaf: bool,
}

#[derive(Serialize)]
struct PlayReport {
    url: String,
    dash_url: String,
    /// One WebVTT document for each track name.
    subtitle_urls: BTreeMap<String, String>,
}

impl std::fmt::Display for PlayReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.url)
    }
}

/// What every request for a granted track needs.
struct ServedTrack {
    /// In ascending order of their indices.
    segments: Vec<ExcerptSegment>,
    /// `None` for subtitles.
    header: Option<Arc<TrackHeader>>,
}

struct Server {
    session: Session,
    tracks: HashMap<TrackIndex, ServedTrack>,
    format: SegmentFormat,
    last_segments: Mutex<HashMap<TrackIndex, SegmentIndex>>,
    audio: Mutex<AudioPrefetch>,
}

/// A track, a position in its excerpt, and a format.
type SegmentRequest = (TrackIndex, usize, SegmentFormat);

/// Players request a seek's audio only after its video has arrived, so the server reads both at once.
struct AudioPrefetch {
    /// The default audio track, until the player requests another.
    track: Option<TrackIndex>,
    read: Option<(SegmentRequest, JoinHandle<Body>)>,
}

/// Prints the URL once the server listens, then serves until the future is dropped.
pub(crate) async fn run_play(
    options: PlayOptions,
    config_path: Option<&std::path::Path>,
    is_json: bool,
) -> anyhow::Result<()> {
    let session = Session::open(SessionConfig::resolve(options.link, config_path)?).await?;
    let title = session.title.clone();
    ensure!(
        title.iter_granted_tracks().any(|(_, track)| track.is_video() || track.is_audio()),
        blindcast_title::SeekError::NothingToPlay
    );
    let is_mpegts = !options.is_cmaf && fits_mpegts(&title);
    let format = if is_mpegts { SegmentFormat::MpegTs } else { SegmentFormat::Cmaf };
    let port = options.port.unwrap_or(0);
    let listener = (tokio::net::TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await)
        .with_context(|| format!("cannot listen on port {port}"))?;
    // The secret directory keeps other local users, and web pages, away from the plaintext.
    let directory = format!("{:016x}{:016x}", getrandom::u64()?, getrandom::u64()?);
    let tracks = prepare_tracks(&session)?;
    let audio = Mutex::new(AudioPrefetch { track: find_default_audio(&title), read: None });
    let server = Server { session, tracks, format, audio, last_segments: Mutex::default() };
    let router = Router::new()
        .route(&format!("/{directory}/{{name}}"), get(handle_hls_request))
        .route(&format!("/{directory}/dash/{{name}}"), get(handle_dash_request))
        .route(&format!("/{directory}/subtitles/{{track}}/{{name}}"), get(handle_subtitle_request))
        .with_state(Arc::new(server));
    let base_url = format!("http://{}/{directory}", listener.local_addr()?);
    let report = PlayReport {
        subtitle_urls: list_subtitle_urls(&title, &base_url),
        url: format!("{base_url}/{}", Resource::MasterPlaylist),
        dash_url: format!("{base_url}/dash/{DASH_MANIFEST_NAME}"),
    };
    print_report(&report, is_json)?;
    let subtitle_options: String =
        report.subtitle_urls.values().flat_map(|url| [" --sub-file=", url]).collect();
    eprintln!(
        "Open that URL with VLC. mpv shows subtitles only with this command:\n  \
         mpv {}{subtitle_options}\nPress Ctrl-C to stop.",
        report.dash_url
    );
    Ok(axum::serve(listener, router).await?)
}

fn find_default_audio(title: &OpenTitle) -> Option<TrackIndex> {
    title.iter_granted_tracks().find(|(_, track)| track.is_audio()).map(|(index, _)| index)
}

fn prepare_tracks(session: &Session) -> anyhow::Result<HashMap<TrackIndex, ServedTrack>> {
    let tracks = session.title.iter_granted_tracks().map(|(index, track)| {
        let header = (!track.is_subtitle()).then(|| session.parse_track_header(index));
        let segments = session.title.list_excerpt_segments(index);
        Ok((index, ServedTrack { segments, header: header.transpose()?.map(Arc::new) }))
    });
    tracks.collect()
}

/// Players label a subtitle file with its name, so each URL ends in the track's language.
fn list_subtitle_urls(title: &OpenTitle, base_url: &str) -> BTreeMap<String, String> {
    let tracks = title.iter_granted_tracks().filter(|(_, track)| track.is_subtitle());
    let urls = tracks.map(|(index, track)| {
        // The owner chose the name, and the viewer pastes the URL into a shell.
        let language = (track.name.trim_start_matches("subtitle:"))
            .replace(|letter: char| !letter.is_ascii_alphanumeric(), "-");
        (track.name.clone(), format!("{base_url}/subtitles/{}/{language}.vtt", index.0))
    });
    urls.collect()
}

fn fits_mpegts(title: &OpenTitle) -> bool {
    title.iter_granted_tracks().all(|(_, track)| match &track.kind {
        TrackKind::Video { codec, .. } => codec.starts_with("avc1"),
        TrackKind::Audio { codec, .. } => codec.starts_with("mp4a") || codec == "opus",
        TrackKind::Subtitle | TrackKind::Raw { .. } => true,
    })
}

/// Returns whether the player's HLS demuxer may stop at the first seek in CMAF segments. mpv does
/// not name the version of its libavformat.
fn needs_dash_to_seek(headers: &HeaderMap) -> bool {
    let agent = headers.get(header::USER_AGENT).and_then(|value| value.to_str().ok()).unwrap_or("");
    let parse_version = || agent.strip_prefix("Lavf/")?.split('.').next()?.parse::<u32>().ok();
    agent.trim_start_matches("lib").starts_with("mpv")
        || parse_version().is_some_and(|version| version < MIN_CMAF_LIBAVFORMAT_VERSION)
}

async fn handle_hls_request(
    State(server): State<Arc<Server>>,
    Path(name): Path<String>,
    headers: HeaderMap,
) -> Response {
    match Resource::parse(&name) {
        // Such a player recognizes the protocol by its content. A redirect would not work:
        // libavformat resolves a manifest's relative URLs against the URL that it first requested.
        Some(Resource::MasterPlaylist)
            if !fits_mpegts(&server.session.title) && needs_dash_to_seek(&headers) =>
        {
            create_manifest_response(&server.session.title, "dash/")
        }
        Some(resource) => create_response(resource, server.read_hls_resource(resource).await),
        None => StatusCode::NOT_FOUND.into_response(),
    }
}

async fn handle_dash_request(
    State(server): State<Arc<Server>>,
    Path(name): Path<String>,
) -> Response {
    match Resource::parse(&name) {
        Some(resource) => create_response(resource, server.read_dash_resource(resource).await),
        None if name == DASH_MANIFEST_NAME => create_manifest_response(&server.session.title, ""),
        None => StatusCode::NOT_FOUND.into_response(),
    }
}

fn create_manifest_response(title: &OpenTitle, url_prefix: &str) -> Response {
    let manifest = title.create_dash_manifest(url_prefix);
    ([(header::CONTENT_TYPE, "application/dash+xml")], manifest).into_response()
}

async fn handle_subtitle_request(
    State(server): State<Arc<Server>>,
    Path((index, _file_name)): Path<(u16, String)>,
) -> Response {
    let track = TrackIndex(index);
    if !server.is_subtitle(track) {
        return StatusCode::NOT_FOUND.into_response();
    }
    let document = server.session.read_excerpt_subtitles(track).await;
    let resource = Resource::SubtitleSegment(track, SegmentIndex(0));
    create_response(resource, document.map(|document| Some(document.into())))
}

/// `None` stands for a resource outside the grant.
type Body = anyhow::Result<Option<Vec<u8>>>;

fn create_response(resource: Resource, body: Body) -> Response {
    let content_type = match resource {
        Resource::MasterPlaylist | Resource::MediaPlaylist(_) => "application/vnd.apple.mpegurl",
        Resource::Segment(_, _, SegmentFormat::MpegTs) => "video/mp2t",
        Resource::Initialization(_) | Resource::Segment(..) => "video/mp4",
        Resource::SubtitleSegment(..) => "text/vtt; charset=utf-8",
    };
    match body {
        Ok(Some(body)) => ([(header::CONTENT_TYPE, content_type)], body).into_response(),
        Ok(None) => (StatusCode::FORBIDDEN, "the link does not grant this part").into_response(),
        Err(error) => {
            eprintln!("error: {error:#}");
            (StatusCode::BAD_GATEWAY, format!("{error:#}")).into_response()
        }
    }
}

impl Server {
    async fn read_hls_resource(self: &Arc<Self>, resource: Resource) -> Body {
        let title = &*self.session.title;
        let playlists = Playlists { title, format: self.format };
        Ok(match resource {
            Resource::MasterPlaylist => Some(playlists.create_master_playlist().into()),
            Resource::MediaPlaylist(track) => {
                playlists.create_media_playlist(track).map(Into::into)
            }
            Resource::Initialization(track) => {
                title.decrypt_initialization(track).ok().map(SeekIndex::remove_box)
            }
            Resource::Segment(track, index, _) | Resource::SubtitleSegment(track, index) => {
                let position = self.tracks.get(&track).and_then(|served| {
                    served.segments.binary_search_by_key(&index, |segment| segment.index).ok()
                });
                let Some(position) = position else { return Ok(None) };
                self.serve_segment((track, position, self.format)).await?
            }
        })
    }

    async fn read_dash_resource(self: &Arc<Self>, resource: Resource) -> Body {
        let (Resource::Initialization(track) | Resource::Segment(track, ..)) = resource else {
            return Ok(None);
        };
        let Some(ServedTrack { header: Some(header), .. }) = self.tracks.get(&track) else {
            return Ok(None);
        };
        let converter = EditListConverter::new(header);
        let Resource::Segment(_, SegmentIndex(number), _) = resource else {
            // Among several default audio tracks, players choose by bit rate or channel count.
            let is_default =
                header.is_video || find_default_audio(&self.session.title) == Some(track);
            return Ok(Some(converter.create_initialization(is_default)));
        };
        let segment = self.serve_segment((track, number as usize, SegmentFormat::Cmaf)).await?;
        Ok(segment.map(|bytes| converter.convert_segment(number + 1, &bytes)).transpose()?)
    }

    /// Gives video the longest reordering delay of all renditions. After a seek, ffmpeg skips a
    /// keyframe that is decoded before that of the first rendition.
    fn align_decode_times(&self, header: &TrackHeader) -> TrackHeader {
        let headers = self.tracks.values().filter_map(|track| track.header.as_ref());
        let shifts = (headers.filter(|other| header.is_video && other.is_video))
            .map(|other| header.to_ticks(other.to_microseconds(other.composition_shift.into())))
            .filter_map(|ticks| i32::try_from(ticks).ok());
        let composition_shift = shifts.fold(header.composition_shift, i32::max);
        TrackHeader { composition_shift, ..header.clone() }
    }

    fn is_subtitle(&self, track: TrackIndex) -> bool {
        self.session.title.get_metadata().get_track(track).is_some_and(|track| track.is_subtitle())
    }

    /// Like `read_segment`, with the prefetch of audio.
    async fn serve_segment(
        self: &Arc<Self>,
        request @ (track, position, format): SegmentRequest,
    ) -> Body {
        let ServedTrack { segments, header } = &self.tracks[&track];
        let mut prefetched = None;
        if let Some((header, segment)) = header.as_ref().zip(segments.get(position)) {
            let mut audio = self.audio.lock().expect("no code panics while it holds the lock");
            if !header.is_video {
                audio.track = Some(track);
                prefetched = audio.read.take_if(|(expected, _)| *expected == request);
            } else if let Some(audio_track) = audio.track
                && !self.is_sequential(track, segment.index)
            {
                let (server, request) = (self.clone(), (audio_track, position, format));
                let task = tokio::spawn(async move { server.read_segment(request).await });
                if let Some((_, unused)) = audio.read.replace((request, task)) {
                    unused.abort();
                }
            }
        }
        if let Some((_, task)) = prefetched
            && let Ok(body) = task.await?
        {
            return Ok(body);
        }
        self.read_segment(request).await
    }

    fn lock_last_segments(&self) -> MutexGuard<'_, HashMap<TrackIndex, SegmentIndex>> {
        self.last_segments.lock().expect("no code panics while it holds the lock")
    }

    fn is_sequential(&self, track: TrackIndex, segment: SegmentIndex) -> bool {
        self.lock_last_segments().get(&track).is_some_and(|previous| previous.0 + 1 == segment.0)
    }

    /// Returns the excerpt's segment at `position` in the excerpt's time, and prepares the read of
    /// a later one. `track` must be granted.
    async fn read_segment(&self, (track, position, format): SegmentRequest) -> Body {
        let ServedTrack { segments, header } = &self.tracks[&track];
        let Some(&ExcerptSegment { index, skipped_ms, .. }) = segments.get(position) else {
            return Ok(None);
        };
        let is_mpegts = format == SegmentFormat::MpegTs;
        let converter = (is_mpegts && header.is_some()).then(MpegTsConverter::start).transpose()?;
        let mut bytes = self.read_chunk(track, index).await?;
        if let Some(upcoming) = segments.get(position + PREPARE_DISTANCE) {
            self.session.prepare_read((track, upcoming.index));
        }
        let Some(header) = header.clone() else {
            let bytes = shift_subtitle_segment(&bytes, skipped_ms)?;
            return Ok(Some(if is_mpegts { add_mpegts_timestamp_map(&bytes) } else { bytes }));
        };
        shift_media_segment(&header, &mut bytes, skipped_ms)?;
        if let Some(converter) = converter {
            let header = self.align_decode_times(&header);
            let convert_segment = move || converter.convert_segment(&header, &bytes);
            bytes = tokio::task::spawn_blocking(convert_segment).await??;
        }
        Ok(Some(bytes))
    }

    async fn read_chunk(
        &self,
        track: TrackIndex,
        segment: SegmentIndex,
    ) -> anyhow::Result<Vec<u8>> {
        let is_sequential = self.is_sequential(track, segment);
        self.lock_last_segments().insert(track, segment);
        let mode = if is_sequential { ReadMode::Playback } else { ReadMode::Seek };
        // ffmpeg skips a segment whose request fails, so the request waits for the end of an outage.
        let chunks = self.session.read_chunks_with_retries(&[(track, segment)], mode).await?;
        chunks.into_iter().next().context("the read returned no chunk")
    }
}
