//! The subtitle streams of a film's file, as tracks with the names that the command line gives them.

use blindcast_packaging::{
    UHD_VERSION,
    inventory::{DeclaredStream, StreamKind, name_streams},
    language::{describe_track, get_display_title},
    matroska::TextReader,
    mp4::read_text_streams,
    number_duplicate_labels,
    subtitles::TextStream,
};
use blindcast_title::{FilmOrigin, TrackKind};
use wasm_bindgen::prelude::*;

use super::{container::InputCursor, error::StudioResult, input::InputFile, tracks::TrackSet};

#[wasm_bindgen]
pub struct SubtitleStreams {
    file: InputFile,
    /// Has no streams unless the file is Matroska.
    matroska: TextReader,
    movie_streams: Vec<TextStream>,
}

#[wasm_bindgen]
impl SubtitleStreams {
    #[wasm_bindgen(constructor)]
    pub fn new(file: &InputFile, is_matroska: bool) -> StudioResult<SubtitleStreams> {
        let mut cursor = InputCursor { file, position: 0 };
        let movie_streams = if is_matroska { Vec::new() } else { read_text_streams(&mut cursor)? };
        Ok(Self { file: file.clone(), matroska: TextReader::open(&mut cursor)?, movie_streams })
    }

    #[wasm_bindgen(js_name = getCount)]
    pub fn get_count(&self) -> usize {
        self.matroska.streams.len() + self.movie_streams.len()
    }

    /// Returns the part of the file that has been read, or `undefined` once all packets are.
    #[wasm_bindgen(js_name = readPackets)]
    pub fn read_packets(&mut self) -> StudioResult<Option<f64>> {
        self.matroska.read_blocks(&mut InputCursor { file: &self.file, position: 0 })?;
        let remaining = &self.matroska.remaining;
        Ok((!remaining.is_empty()).then(|| remaining.start as f64 / remaining.end as f64))
    }

    /// `origin` is the source time of the film's start. Returns a note for each stream.
    #[wasm_bindgen(js_name = addTracks)]
    pub fn add_tracks(self, tracks: &mut TrackSet, origin: f64) -> Vec<String> {
        // A repair of an earlier version must leave out what that version left out.
        if tracks.metadata.packaging_version < UHD_VERSION {
            let names = &mut tracks.metadata.origin.get_or_insert_default().subtitle_streams;
            names
                .extend((self.get_count() > 0).then(|| FilmOrigin::UNKNOWN_SUBTITLE_STREAM.into()));
            return Vec::new();
        }
        let streams = Vec::from_iter(self.matroska.streams.into_iter().chain(self.movie_streams));
        let declarations = Vec::from_iter(streams.iter().map(|stream| stream.declaration.clone()));
        let inventory = name_streams(&declarations);
        let describe_stream = |DeclaredStream { id, description, .. }: &DeclaredStream| {
            let named = inventory.iter().find(|(other_id, _)| other_id == id);
            named.map_or(description, |(_, stream)| stream).clone()
        };
        let mut numbered_streams =
            Vec::from_iter((1..).zip(&streams).zip(declarations.iter().map(describe_stream)));
        numbered_streams.sort_by(|(_, first), (_, second)| first.name.cmp(&second.name));
        let mut notes = Vec::new();
        for ((number, stream), description) in numbered_streams {
            let (language, title) =
                (description.language.as_deref(), get_display_title(&description));
            let track =
                describe_track(description.name.clone(), language, title, TrackKind::Subtitle);
            let subject = format!("Subtitle stream {number}, {}", track.label);
            let cues = stream.read_cues(origin as i64).map_err(anyhow::Error::msg);
            let result = cues.and_then(|cues| Ok((tracks.add_cues(track, &cues)?, cues.len())));
            let name = match result {
                Ok(_) => &description.name,
                Err(_) => FilmOrigin::UNKNOWN_SUBTITLE_STREAM,
            };
            let names = &mut tracks.metadata.origin.get_or_insert_default().subtitle_streams;
            names.extend((stream.declaration.kind == StreamKind::Text).then(|| name.into()));
            notes.push(match result {
                Ok((cue_count, total_count)) => {
                    format!("{subject}: {cue_count} of {total_count} cues start within the film.")
                }
                Err(cause) => {
                    format!("{subject}: left out, because {cause}. Add it as a file under Edit.")
                }
            });
        }
        let recorded = &mut tracks.metadata.origin.get_or_insert_default().streams;
        recorded.extend(inventory.into_iter().map(|(_, stream)| stream));
        number_duplicate_labels(&mut tracks.metadata.tracks);
        notes
    }
}
