//! `blindcast play`: a loopback HLS server that verifies and decrypts each requested segment.

use std::{
    collections::HashMap,
    net::Ipv4Addr,
    sync::{Arc, Mutex},
};

use anyhow::{Context, ensure};
use axum::{
    Router,
    extract::{Path, State},
    http::{StatusCode, header},
    response::{IntoResponse, Response},
    routing::get,
};
use blindcast_format::{SegmentIndex, TrackIndex};
use blindcast_media::{add_mpegts_timestamp_map, convert_to_mpegts};
use blindcast_reader::ReadMode;
use blindcast_title::{OpenTitle, Playlists, Resource, SegmentFormat, TrackKind};
use serde::Serialize;

use super::session::{LinkOptions, Session, SessionConfig};
use crate::runtime::print_report;

/// Segments ahead of the player whose holders are contacted in advance.
const PREPARE_DISTANCE: u32 = 2;

#[derive(clap::Args)]
pub(crate) struct PlayOptions {
    #[command(flatten)]
    link: LinkOptions,
    /// Loopback port [default: any free port]
    #[arg(long)]
    port: Option<u16>,
    /// Serve segments as stored instead of converting H.264 and AAC to MPEG-TS.
    /// It needs no ffmpeg, but players built on ffmpeg 5 cannot seek in it
    // Off by default for that reason; see journal/hls-segment-format.md.
    #[arg(long = "cmaf")]
    is_cmaf: bool,
}

#[derive(Serialize)]
struct PlayReport {
    url: String,
}

impl std::fmt::Display for PlayReport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&self.url)
    }
}

struct Server {
    session: Session,
    format: SegmentFormat,
    last_segments: Mutex<HashMap<TrackIndex, SegmentIndex>>,
}

/// Prints the URL once the server listens, then serves until the future is dropped.
pub(crate) async fn run_play(
    options: PlayOptions,
    config_path: Option<&std::path::Path>,
    is_json: bool,
) -> anyhow::Result<()> {
    let session = Session::open(SessionConfig::resolve(options.link, config_path)?).await?;
    let title = &session.title;
    ensure!(
        title.iter_granted_tracks().any(|(_, track)| track.is_video() || track.is_audio()),
        blindcast_title::SeekError::NothingToPlay
    );
    let is_mpegts = !options.is_cmaf && fits_mpegts(title);
    let format = if is_mpegts { SegmentFormat::MpegTs } else { SegmentFormat::Cmaf };
    let port = options.port.unwrap_or(0);
    let listener = (tokio::net::TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await)
        .with_context(|| format!("cannot listen on port {port}"))?;
    // The secret directory keeps other local users, and web pages, away from the plaintext.
    let directory = format!("{:016x}{:016x}", getrandom::u64()?, getrandom::u64()?);
    let server = Server { session, format, last_segments: Mutex::default() };
    let router = Router::new()
        .route(&format!("/{directory}/{{name}}"), get(handle_request))
        .with_state(Arc::new(server));
    let url = format!("http://{}/{directory}/{}", listener.local_addr()?, Resource::MasterPlaylist);
    print_report(&PlayReport { url }, is_json)?;
    eprintln!("Open the URL with mpv, VLC or ffplay. Press Ctrl-C to stop.");
    Ok(axum::serve(listener, router).await?)
}

fn fits_mpegts(title: &OpenTitle) -> bool {
    title.iter_granted_tracks().all(|(_, track)| match &track.kind {
        TrackKind::Video { codec, .. } => codec.starts_with("avc1"),
        TrackKind::Audio { codec, .. } => codec.starts_with("mp4a") || codec == "opus",
        TrackKind::Subtitle | TrackKind::Raw { .. } => true,
    })
}

async fn handle_request(State(server): State<Arc<Server>>, Path(name): Path<String>) -> Response {
    let Some(resource) = Resource::parse(&name) else {
        return StatusCode::NOT_FOUND.into_response();
    };
    let content_type = match resource {
        Resource::MasterPlaylist | Resource::MediaPlaylist(_) => "application/vnd.apple.mpegurl",
        Resource::Segment(_, _, SegmentFormat::MpegTs) => "video/mp2t",
        Resource::Initialization(_) | Resource::Segment(..) => "video/mp4",
        Resource::SubtitleSegment(..) => "text/vtt; charset=utf-8",
    };
    match server.read_resource(resource).await {
        Ok(Some(body)) => ([(header::CONTENT_TYPE, content_type)], body).into_response(),
        Ok(None) => (StatusCode::FORBIDDEN, "the link does not grant this part").into_response(),
        Err(error) => {
            eprintln!("error: {error:#}");
            (StatusCode::BAD_GATEWAY, format!("{error:#}")).into_response()
        }
    }
}

impl Server {
    /// Returns `None` for a resource outside the grant.
    async fn read_resource(&self, resource: Resource) -> anyhow::Result<Option<Vec<u8>>> {
        let title = &*self.session.title;
        let playlists = Playlists {
            title,
            format: self.format,
            includes_locked: false,
            includes_subtitles: true,
            window: None,
        };
        let (track, segment) = match resource {
            Resource::MasterPlaylist => return Ok(Some(playlists.create_master_playlist().into())),
            Resource::MediaPlaylist(track) => {
                return Ok(playlists.create_media_playlist(track).map(Into::into));
            }
            Resource::Initialization(track) => return Ok(title.decrypt_initialization(track).ok()),
            Resource::Segment(track, segment, _) | Resource::SubtitleSegment(track, segment) => {
                (track, segment)
            }
        };
        if !self.is_granted(track, segment) {
            return Ok(None);
        }
        let plaintext = self.read_segment(track, segment).await?;
        Ok(Some(match (self.format, resource) {
            (SegmentFormat::Cmaf, _) => plaintext,
            (_, Resource::SubtitleSegment(..)) => add_mpegts_timestamp_map(&plaintext),
            _ => {
                let initialization = title.decrypt_initialization(track)?;
                let convert_segment = move || convert_to_mpegts(&initialization, &plaintext);
                tokio::task::spawn_blocking(convert_segment).await??
            }
        }))
    }

    fn is_granted(&self, track: TrackIndex, segment: SegmentIndex) -> bool {
        let title = &self.session.title;
        segment.0 < title.get_header().get_segment_count(track)
            && title.get_grant().allows(track, segment)
    }

    async fn read_segment(
        &self,
        track: TrackIndex,
        segment: SegmentIndex,
    ) -> anyhow::Result<Vec<u8>> {
        let previous = self.last_segments.lock().expect("no holder panics").insert(track, segment);
        let is_sequential = previous.is_some_and(|previous| previous.0 + 1 == segment.0);
        let mode = if is_sequential { ReadMode::Playback } else { ReadMode::Seek };
        let (chunks, _) = self.session.read_chunks(&[(track, segment)], mode).await?;
        let upcoming = SegmentIndex(segment.0 + PREPARE_DISTANCE);
        if self.is_granted(track, upcoming) {
            self.session.prepare_read((track, upcoming));
        }
        chunks.into_iter().next().context("the read returned no chunk")
    }
}
