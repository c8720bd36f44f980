//! What a waiting room does with a ticket, before the release key unseals its link.

use blindcast_client_core::reader::ReadMode;
use blindcast_format::{SegmentIndex, Ticket, TrackIndex, VerifiedHeader};
use blindcast_keys::{ReleaseKey, decode_ticket};
use wasm_bindgen::prelude::*;

use super::{Viewer, errors::ErrorView};

#[wasm_bindgen]
impl Viewer {
    #[wasm_bindgen(js_name = openTicket)]
    pub async fn open_ticket(&self, ticket: String) -> Result<(), JsValue> {
        let ticket = decode_ticket(&ticket).map_err(ErrorView::from_invalid_link)?;
        let header = self.client.open_title(ticket.clone()).await.map_err(ErrorView::from)?;
        self.open_ticket.replace(Some((ticket, header)));
        Ok(())
    }

    /// Reads a chunk of the open ticket and keeps its ciphertext. Does nothing once its link is open.
    #[wasm_bindgen(js_name = preloadChunk)]
    pub async fn preload_chunk(&self, track: u16, segment: u32) -> Result<(), JsValue> {
        let root = self.open_ticket.borrow().as_ref().map(|(ticket, _)| ticket.get_root());
        let Some(root) = root else { return Ok(()) };
        let position = (TrackIndex(track), SegmentIndex(segment));
        let chunk = self
            .client
            .read_chunk(root, position, ReadMode::Playback)
            .await
            .map_err(ErrorView::from)?;
        self.client.driver.call(|reader, _| reader.keep_chunk(root, chunk));
        Ok(())
    }

    #[wasm_bindgen(js_name = discardPreloadedChunks)]
    pub fn discard_preloaded_chunks(&self) {
        self.client.driver.call(|reader, _| reader.discard_chunks());
    }

    #[wasm_bindgen(js_name = getDownlinkBitS)]
    pub fn get_downlink_bit_s(&self) -> Option<f64> {
        self.client
            .driver
            .call(|reader, _| reader.get_downlink_bytes_per_s())
            .map(|bytes_per_s| 8.0 * bytes_per_s)
    }

    #[wasm_bindgen(js_name = unsealLink)]
    pub fn unseal_link(&self, sealed_link: &str, release_key: &str) -> Result<String, JsValue> {
        let link = ReleaseKey::from_text(release_key).and_then(|key| key.unseal_link(sealed_link));
        Ok(link.map_err(ErrorView::from_invalid_link)?)
    }
}

impl Viewer {
    /// Returns the header if `ticket` is the one that is open, so that a start asks no router.
    pub(super) fn take_open_header(&self, ticket: &Ticket) -> Option<VerifiedHeader> {
        self.open_ticket.take().filter(|(open, _)| open == ticket).map(|(_, header)| header)
    }
}
