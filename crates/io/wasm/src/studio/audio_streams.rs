//! The audio streams of a film's file, with the names and labels that the command line gives them.

use anyhow::Context;
use blindcast_packaging::{
    inventory::{DeclaredStream, StreamKind, name_streams, read_declared_streams, split_number},
    language::get_display_title,
};
use blindcast_title::FileStream;
use serde::Serialize;
use tsify::{Ts, Tsify};
use wasm_bindgen::prelude::*;

use super::{container::InputCursor, error::StudioResult, input::InputFile, tracks::TrackSet};

#[wasm_bindgen]
pub struct AudioStreams {
    declared: Vec<DeclaredStream>,
    /// Each stream with its track ID, in the file's order.
    named: Vec<(u64, FileStream)>,
}

#[derive(Serialize, Tsify)]
pub struct AudioStreamView {
    name: String,
    /// 1 for the default stream.
    number: u16,
    /// The container's own code.
    language: Option<String>,
    title: Option<String>,
}

#[wasm_bindgen]
impl AudioStreams {
    #[wasm_bindgen(constructor)]
    pub fn new(file: &InputFile, is_matroska: bool) -> StudioResult<AudioStreams> {
        let mut declared =
            read_declared_streams(&mut InputCursor { file, position: 0 }, is_matroska)?;
        declared.retain(|stream| stream.kind == StreamKind::Audio);
        Ok(Self { named: name_streams(&declared), declared })
    }

    #[wasm_bindgen(js_name = describeStream)]
    pub fn describe_stream(&self, track_id: u32) -> StudioResult<Ts<AudioStreamView>> {
        let ((_, stream), declared) =
            (self.named.iter().zip(&self.declared).find(|((id, _), _)| *id == u64::from(track_id)))
                .with_context(|| format!("its header does not declare audio track {track_id}"))?;
        let view = AudioStreamView {
            name: stream.name.clone(),
            number: split_number(&stream.name).1,
            language: declared.description.language.clone(),
            title: get_display_title(stream).map(Into::into),
        };
        Ok(view.into_ts()?)
    }

    /// Records all streams in the film's origin, including those that get no track.
    #[wasm_bindgen(js_name = recordStreams)]
    pub fn record_streams(&self, tracks: &mut TrackSet) {
        let streams = self.named.iter().map(|(_, stream)| stream.clone());
        tracks.metadata.origin.get_or_insert_default().streams.extend(streams);
    }
}
