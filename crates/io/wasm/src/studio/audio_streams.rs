//! The audio streams of a film's file, with the names and labels that the command line gives them.

use anyhow::Context;
use blindcast_packaging::{
    inventory::{name_streams, read_declared_streams, split_number},
    language::get_display_title,
};
use blindcast_title::FileStream;
use serde::Serialize;
use tsify::{Ts, Tsify};
use wasm_bindgen::prelude::*;

use super::{container::InputCursor, error::StudioResult, input::InputFile, tracks::TrackSet};

/// Each stream with its track ID, in the file's order.
#[wasm_bindgen]
pub struct AudioStreams(Vec<(u64, FileStream)>);

#[derive(Serialize, Tsify)]
pub struct AudioStreamView {
    name: String,
    /// 1 for the default stream.
    number: u16,
    language: Option<String>,
    title: Option<String>,
}

#[wasm_bindgen]
impl AudioStreams {
    #[wasm_bindgen(constructor)]
    pub fn new(file: &InputFile, is_matroska: bool) -> StudioResult<AudioStreams> {
        let declared = read_declared_streams(&mut InputCursor { file, position: 0 }, is_matroska)?;
        let streams = name_streams(&declared).into_iter();
        Ok(Self(streams.filter(|(_, stream)| stream.is_audio()).collect()))
    }

    #[wasm_bindgen(js_name = describeStream)]
    pub fn describe_stream(&self, track_id: u32) -> StudioResult<Ts<AudioStreamView>> {
        let (_, stream) = (self.0.iter().find(|(id, _)| *id == u64::from(track_id)))
            .with_context(|| format!("its header does not declare audio track {track_id}"))?;
        let view = AudioStreamView {
            name: stream.name.clone(),
            number: split_number(&stream.name).1,
            language: stream.language.clone(),
            title: get_display_title(stream).map(Into::into),
        };
        Ok(view.into_ts()?)
    }

    /// Records all streams in the film's origin, including those that get no track.
    #[wasm_bindgen(js_name = recordStreams)]
    pub fn record_streams(&self, tracks: &mut TrackSet) {
        let streams = self.0.iter().map(|(_, stream)| stream.clone());
        tracks.metadata.origin.get_or_insert_default().streams.extend(streams);
    }
}
