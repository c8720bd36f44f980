//! The player's source of verified plaintext: a `Reader` on the browser driver, and the link's keys.

mod client;
mod errors;
mod premiere;
mod screener;
mod views;

use std::{cell::RefCell, time::Duration};

use blindcast_client_core::{
    playback::{
        Buffering, PlaybackPolicy, PlayerConditions, PlayerState, StreamRequest, TrackSelection,
    },
    reader::{EndpointConfig, ReadMode},
};
use blindcast_format::{SegmentIndex, SigningKey, Ticket, TrackIndex, VerifiedHeader};
use blindcast_keys::Link;
use blindcast_protocol::session::Role;
use blindcast_title::OpenTitle;
use serde::Deserialize;
use tsify::{Ts, Tsify};
use wasm_bindgen::prelude::*;

use self::{
    client::{Client, StreamPort},
    errors::ErrorView,
    views::{KeyframeView, TitleView, TransferView},
};
use crate::host::{Host, generate_random_bytes};

/// The fields of `StreamRequest`.
#[derive(Deserialize, Tsify)]
pub struct StreamOptions {
    start_s: f64,
    end_s: f64,
    #[tsify(optional)]
    video: Option<u16>,
    #[tsify(optional)]
    audio: Option<u16>,
    #[serde(default)]
    undecodable: Vec<u16>,
    is_preview: bool,
    rewrites_preroll: bool,
}

#[derive(Deserialize, Tsify)]
pub struct Playhead {
    time_s: f64,
    #[tsify(type = r#""idle" | "paused" | "playing""#)]
    state: PlayerState,
    playback_rate: f64,
    #[tsify(type = r#""normal" | "extended" | "suspended""#)]
    buffering: Buffering,
}

#[wasm_bindgen]
pub struct Viewer {
    client: Client,
    policy: PlaybackPolicy,
    /// That of a waiting room, until its link is opened.
    open_ticket: RefCell<Option<(Ticket, VerifiedHeader)>>,
}

#[wasm_bindgen]
impl Viewer {
    /// Connects to the first of `router_urls` that answer, and to no peer before `allowPeers`. It tries
    /// `raced_count` of them at once.
    #[wasm_bindgen(constructor)]
    pub fn new(
        host: Host,
        router_urls: Vec<String>,
        raced_count: usize,
        initial_bit_s: Option<f64>,
    ) -> Viewer {
        let identity = SigningKey::from_seed(&generate_random_bytes());
        let seed = u64::from_le_bytes(generate_random_bytes());
        let config = EndpointConfig {
            is_relay_only: true,
            raced_count,
            ..EndpointConfig::new(router_urls, identity, Role::Client, seed)
        };
        let policy = PlaybackPolicy { initial_bit_s, ..PlaybackPolicy::default() };
        Self { client: Client::start(host, config), policy, open_ticket: RefCell::default() }
    }

    #[wasm_bindgen(js_name = allowPeers)]
    pub fn allow_peers(&self, is_sharing: bool) {
        self.client.driver.call(|reader, now| reader.allow_peers(now, is_sharing));
    }

    #[wasm_bindgen(js_name = allowPeersIfBusy)]
    pub fn allow_peers_if_busy(&self, is_sharing: bool) {
        self.client.driver.call(|reader, now| reader.allow_peers_if_busy(now, is_sharing));
    }

    /// Opens `link`. Its ticket and keys replace those of an earlier link to the same revision.
    pub async fn open(&self, link: String) -> Result<Ts<TitleView>, JsValue> {
        let link: Link = link.parse().map_err(ErrorView::from_invalid_link)?;
        link.ticket.check_signature().map_err(ErrorView::from_invalid_link)?;
        let header = match self.take_open_header(&link.ticket) {
            Some(header) => header,
            None => self.client.open_title(link.ticket.clone()).await.map_err(ErrorView::from)?,
        };
        let title = OpenTitle::open(&link, header).map_err(ErrorView::from_invalid_link)?;
        // An altered key must not go unnoticed until the player switches to its track.
        for (index, _) in
            title.iter_granted_tracks().filter(|(_, track)| track.is_video() || track.is_audio())
        {
            title.decrypt_initialization(index).map_err(ErrorView::from_invalid_link)?;
        }
        let view = TitleView::new(&title).into_ts().map_err(JsError::from)?;
        self.client.set_title(title, self.policy);
        Ok(view)
    }

    /// Replaces the previous stream with one that posts each `StreamMessage` to `port`.
    #[wasm_bindgen(js_name = startStream)]
    pub fn start_stream(
        &self,
        options: Ts<StreamOptions>,
        port: StreamPort,
    ) -> Result<(), JsError> {
        let options = options.to_rust()?;
        let StreamOptions { is_preview, rewrites_preroll, .. } = options;
        let tracks = TrackSelection {
            video: options.video.map(TrackIndex),
            audio: options.audio.map(TrackIndex),
            undecodable: options.undecodable.into_iter().map(TrackIndex).collect(),
        };
        let [start, end] = [options.start_s, options.end_s].map(to_duration);
        let request = StreamRequest { start, end, tracks, is_preview, rewrites_preroll };
        self.client.cancel_keyframes();
        self.client.set_port(port);
        self.client.call_stream(|stream, now, reader| stream.start(now, reader, request));
        Ok(())
    }

    #[wasm_bindgen(js_name = stopStream)]
    pub fn stop_stream(&self) {
        self.client.call_stream(|stream, _, reader| stream.stop(reader));
    }

    #[wasm_bindgen(js_name = updatePlayhead)]
    pub fn update_playhead(&self, playhead: Ts<Playhead>) -> Result<(), JsError> {
        let Playhead { time_s, state, playback_rate, buffering } = playhead.to_rust()?;
        self.client.call_stream(|stream, now, reader| {
            stream.set_conditions(PlayerConditions { playback_rate, buffering });
            stream.update_playhead(now, reader, to_duration(time_s), state);
        });
        Ok(())
    }

    #[wasm_bindgen(js_name = prefetchSegment)]
    pub fn prefetch_segment(&self, time_s: f64) {
        let time = to_duration(time_s);
        self.client.call_stream(|stream, now, reader| stream.prefetch_segment(now, reader, time));
    }

    /// Returns the first frame of a video segment, unless it is locked or cannot be read, or a
    /// stream starts first.
    #[wasm_bindgen(js_name = readKeyframe)]
    pub async fn read_keyframe(
        &self,
        track: u16,
        segment: u32,
    ) -> Result<Option<Ts<KeyframeView>>, JsError> {
        self.client.call_stream(|stream, now, _| stream.record_browsing(now));
        let keyframe = self.client.read_keyframe((TrackIndex(track), SegmentIndex(segment))).await;
        Ok(keyframe.map(|keyframe| KeyframeView::from(keyframe).into_ts()).transpose()?)
    }

    /// Returns a whole chunk: one chapter's subtitles, or a part of a raw file.
    #[wasm_bindgen(js_name = readChunk, unchecked_return_type = "Uint8Array<ArrayBuffer>")]
    pub async fn read_chunk(
        &self,
        track: u16,
        segment: u32,
        is_urgent: bool,
    ) -> Result<Vec<u8>, JsValue> {
        let title = self.client.get_title().ok_or_else(|| JsError::new("no title is open"))?;
        let position = (TrackIndex(track), SegmentIndex(segment));
        let mode = if is_urgent { ReadMode::Seek } else { ReadMode::Download };
        let chunk = self.client.read_chunk(title.get_header().get_root(), position, mode).await;
        Ok(title
            .decrypt_chunk(&chunk.map_err(ErrorView::from)?)
            .map_err(ErrorView::from_invalid_link)?)
    }

    #[wasm_bindgen(js_name = getTransfers)]
    pub fn get_transfers(&self) -> Result<Ts<TransferView>, JsError> {
        let totals = self.client.driver.call(|reader, _| reader.get_endpoint().get_totals());
        let view = TransferView {
            received_bytes: totals.received_bytes,
            shared_bytes: totals.served_bytes.iter().sum(),
            channel_count: totals.open_channel_count,
        };
        Ok(view.into_ts()?)
    }
}

/// Rounds, so that a segment's start in seconds maps to that segment.
fn to_duration(time_s: f64) -> Duration {
    Duration::from_micros((time_s * 1e6).round() as u64)
}
