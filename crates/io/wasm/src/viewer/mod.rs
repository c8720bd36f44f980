//! The player's source of verified plaintext: a `Reader` on the browser driver, and the link's keys.
//!
//! A seek starts one read for video and audio before the HLS player asks for either. The player's
//! requests then join that read.

mod client;
mod views;

use std::{cell::RefCell, collections::BTreeMap, ops::Range, rc::Rc, time::Duration};

use blindcast_client_core::reader::{
    ChunkPosition, EndpointConfig, ReadError, ReadId, ReadMode, ReadReport,
};
use blindcast_format::{SigningKey, TrackIndex, VerifiedChunk};
use blindcast_keys::Link;
use blindcast_protocol::session::Role;
use blindcast_title::{OpenTitle, Playlists, Resource, SegmentFormat};
use serde::Deserialize;
use tsify::{Ts, Tsify};
use wasm_bindgen::prelude::*;

use self::{
    client::{Client, Read},
    views::{Loaded, SeekReport, TitleView, TransferView},
};
use crate::host::{Host, generate_random_bytes};

#[derive(Deserialize, Tsify)]
pub struct ViewerOptions {
    router_urls: Vec<String>,
    is_relay_only: bool,
    is_sharing: bool,
}

#[derive(Deserialize, Tsify)]
pub struct LoadRequest {
    /// Chosen by the caller, for `abort`.
    id: u32,
    /// URL of a playlist, an initialization segment or a segment.
    url: String,
    /// The indices of the chapters that a media playlist lists.
    #[tsify(type = "{ start: number; end: number }")]
    chapters: Range<usize>,
    /// Playback is waiting for this segment.
    is_urgent: bool,
}

struct Seek {
    chunks: Vec<ChunkPosition>,
    read: Read,
}

#[wasm_bindgen]
pub struct Viewer {
    client: Client,
    title: RefCell<Option<Rc<OpenTitle>>>,
    latest_seek: RefCell<Option<Seek>>,
    reads_by_request: RefCell<BTreeMap<u32, ReadId>>,
}

#[wasm_bindgen]
impl Viewer {
    #[wasm_bindgen(constructor)]
    pub fn new(host: Host, options: Ts<ViewerOptions>) -> Result<Viewer, JsError> {
        let ViewerOptions { router_urls, is_relay_only, is_sharing } = options.to_rust()?;
        let identity = SigningKey::from_seed(&generate_random_bytes());
        let seed = u64::from_le_bytes(generate_random_bytes());
        let config = EndpointConfig {
            is_relay_only,
            is_caching: is_sharing && !is_relay_only,
            ..EndpointConfig::new(router_urls, identity, Role::Client, seed)
        };
        Ok(Self {
            client: Client::start(host, config),
            title: RefCell::default(),
            latest_seek: RefCell::default(),
            reads_by_request: RefCell::default(),
        })
    }

    /// Opens `link`. Its ticket and keys replace those of an earlier link.
    pub async fn open(&self, link: String) -> Result<Ts<TitleView>, JsValue> {
        let link: Link = link.parse().map_err(JsError::from)?;
        let header = self.client.open_title(link.ticket.clone()).await.map_err(convert_error)?;
        let title = OpenTitle::open(&link, header).map_err(JsError::from)?;
        let view = TitleView::new(&title).into_ts().map_err(JsError::from)?;
        self.title.replace(Some(Rc::new(title)));
        Ok(view)
    }

    /// Cancels the previous seek and reads the segments of `tracks` at `time_s`.
    ///
    /// Returns `undefined` if the seek is canceled or fails; `load` reports a failure.
    pub async fn seek(
        &self,
        time_s: f64,
        tracks: Vec<u16>,
    ) -> Result<Option<Ts<SeekReport>>, JsError> {
        let title = self.get_title()?;
        let chunks = list_chunks(&title, time_s, &tracks)?;
        let is_reusable = |seek: &&Seek| seek.chunks == chunks && seek.read.result.peek().is_none();
        let pending =
            self.latest_seek.borrow().as_ref().filter(is_reusable).map(|seek| seek.read.clone());
        let read = pending.unwrap_or_else(|| {
            self.cancel_seek();
            self.client.start_read(title.get_header().get_root(), &chunks, ReadMode::Seek)
        });
        self.latest_seek.replace(Some(Seek { chunks, read: read.clone() }));
        match read.result.await {
            Ok(Ok((_, report))) => Ok(Some(SeekReport::from(report).into_ts()?)),
            _ => Ok(None),
        }
    }

    #[wasm_bindgen(js_name = cancelSeek)]
    pub fn cancel_seek(&self) {
        if let Some(seek) = self.latest_seek.take() {
            self.client.cancel_read(seek.read.id);
        }
    }

    /// Connects to the holders of the segments of `tracks` at `time_s`.
    pub fn prepare(&self, time_s: f64, tracks: Vec<u16>) -> Result<(), JsError> {
        let title = self.get_title()?;
        let chunks = list_chunks(&title, time_s, &tracks)?;
        self.client.prepare_read(title.get_header().get_root(), &chunks);
        Ok(())
    }

    /// Returns a playlist or verified plaintext. A router's denial has the name `DeniedError`.
    pub async fn load(&self, request: Ts<LoadRequest>) -> Result<Ts<Loaded>, JsValue> {
        let request = request.to_rust().map_err(JsError::from)?;
        let title = self.get_title()?;
        let create_unknown_error = || JsError::new(&format!("unknown resource {}", request.url));
        let playlists = Playlists {
            title: &title,
            format: SegmentFormat::Cmaf,
            includes_subtitles: false,
            window: Some(get_segment_window(&title, request.chapters.clone())),
        };
        let mut transfer_duration = Duration::ZERO;
        let plaintext = match Resource::parse(&request.url).ok_or_else(create_unknown_error)? {
            Resource::MasterPlaylist => Ok(playlists.create_master_playlist().into()),
            Resource::MediaPlaylist(track) => {
                Ok(playlists.create_media_playlist(track).ok_or_else(create_unknown_error)?.into())
            }
            Resource::Initialization(track) => title.decrypt_initialization(track),
            Resource::Segment(track, segment, _) | Resource::SubtitleSegment(track, segment) => {
                let (chunk, report) = self.read_chunk(&title, &request, (track, segment)).await?;
                transfer_duration = report.completed.saturating_sub(report.first_slice);
                title.decrypt_chunk(&chunk)
            }
        };
        let bytes = plaintext.map_err(JsError::from)?.into();
        let loaded = Loaded { bytes, transfer_ms: transfer_duration.as_secs_f64() * 1000.0 };
        Ok(loaded.into_ts().map_err(JsError::from)?)
    }

    pub fn abort(&self, request_id: u32) {
        if let Some(read) = self.reads_by_request.borrow_mut().remove(&request_id) {
            self.client.cancel_read(read);
        }
    }

    #[wasm_bindgen(js_name = getTransfers)]
    pub fn get_transfers(&self) -> Result<Ts<TransferView>, JsError> {
        let totals = self.client.get_totals();
        let view = TransferView {
            received_bytes: totals.received_bytes,
            shared_bytes: totals.served_bytes.iter().sum(),
            channel_count: totals.open_channel_count,
        };
        Ok(view.into_ts()?)
    }
}

impl Viewer {
    fn get_title(&self) -> Result<Rc<OpenTitle>, JsError> {
        self.title.borrow().clone().ok_or_else(|| JsError::new("no title is open"))
    }

    async fn read_chunk(
        &self,
        title: &OpenTitle,
        request: &LoadRequest,
        position: ChunkPosition,
    ) -> Result<(VerifiedChunk, ReadReport), JsValue> {
        let seek_read = self.latest_seek.borrow().as_ref().and_then(|seek| {
            let index = seek.chunks.iter().position(|&chunk| chunk == position)?;
            let has_failed = matches!(seek.read.result.peek(), Some(Ok(Err(_))));
            (!has_failed).then(|| (seek.read.clone(), index))
        });
        let (read, index) = seek_read.unwrap_or_else(|| {
            let mode = if request.is_urgent { ReadMode::Seek } else { ReadMode::Playback };
            let read = self.client.start_read(title.get_header().get_root(), &[position], mode);
            self.reads_by_request.borrow_mut().insert(request.id, read.id);
            (read, 0)
        });
        let result = read.result.await;
        self.reads_by_request.borrow_mut().remove(&request.id);
        let result =
            result.map_err(|_| create_named_error("AbortError", "the read was canceled"))?;
        let (mut chunks, report) = result.map_err(convert_error)?;
        Ok((chunks.swap_remove(index), report))
    }
}

fn list_chunks(
    title: &OpenTitle,
    time_s: f64,
    tracks: &[u16],
) -> Result<Vec<ChunkPosition>, JsError> {
    let target = title.plan_seek((time_s * 1000.0) as u64)?;
    let chunks = tracks.iter().map(|&track| (TrackIndex(track), target.segment));
    Ok(if tracks.is_empty() { target.chunks } else { chunks.collect() })
}

fn get_segment_window(title: &OpenTitle, chapters: Range<usize>) -> Range<u32> {
    let metadata = title.get_metadata();
    let get_boundary = |index| match metadata.chapters.get::<usize>(index) {
        Some(chapter) => chapter.first_segment.0,
        None => metadata.timeline.get_segment_count(),
    };
    get_boundary(chapters.start)..get_boundary(chapters.end)
}

fn convert_error(error: ReadError) -> JsValue {
    let name = match error {
        ReadError::Denied(_) => "DeniedError",
        ReadError::UpgradeRequired(_) => "UpgradeRequiredError",
        _ => "NetworkError",
    };
    create_named_error(name, &error.to_string())
}

fn create_named_error(name: &str, message: &str) -> JsValue {
    let error = js_sys::Error::new(message);
    error.set_name(name);
    error.into()
}
