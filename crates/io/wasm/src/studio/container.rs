//! The properties of a source that neither the page's demuxer nor WebCodecs reports.

use std::{
    io::{self, Read, Seek, SeekFrom},
    time::Duration,
};

use anyhow::anyhow;
use blindcast_packaging::{
    channels::{ChannelLayout, read_channel_layout},
    dolby_vision::lacks_compatible_base_layer,
    matroska::{
        DisabledTrack, count_tracks, find_disabled_tracks, is_complete, read_chapters,
        read_picture_crop,
    },
    mp4::{MovieTrack, read_movie_tracks},
    plan::SourceChapter,
    zero_fill::{Interruption, find_interruption, is_cut_wave},
};
use h264_reader::{avcc::AvcDecoderConfigurationRecord, nal::sps::FrameMbsFlags};
use mp4ameta::{ReadConfig, Tag};
use serde::{Deserialize, Serialize};
use tsify::{Ts, Tsify};
use wasm_bindgen::prelude::*;

use super::{error::StudioResult, input::InputFile};

#[derive(Serialize, Tsify)]
pub struct ContainerView {
    chapters: Vec<ChapterStart>,
    /// Hidden and nested chapters, and those of other editions.
    omitted_chapter_count: usize,
    /// Whether the chapters are those of an ordered Matroska edition.
    is_ordered: bool,
    /// Whether it is a Matroska file that has all the bytes which it declares.
    is_complete_matroska: bool,
    /// Whether it is a Matroska file that crops the video.
    is_cropped: bool,
    #[tsify(type = "{ id: number; edit_count: number; end_time: number | undefined; \
        start_time: number; has_speed_change: boolean; \
        display_size: [number, number] | undefined; \
        aperture: { visible_size: [number, number] } | undefined }[]")]
    tracks: Vec<MovieTrack>,
}

#[derive(Serialize, Deserialize, Tsify)]
pub(super) struct ChapterStart {
    /// Microseconds on the source's clock.
    pub(super) time: i64,
    pub(super) title: Option<String>,
}

/// Throws if the end of `file` is missing or zeros. Returns a note if zeros have replaced a part.
#[wasm_bindgen(js_name = checkZeroFill)]
pub fn check_zero_fill(file: &InputFile, packaging_version: u32) -> StudioResult<Option<String>> {
    let zero_fill = match find_interruption(&mut InputCursor { file, position: 0 })? {
        Some(Interruption::ZeroFill(zero_fill)) => zero_fill,
        // A repair of an earlier version must accept the file that was saved.
        Some(Interruption::EndOfFile) if packaging_version >= 3 => {
            return Err(
                anyhow!("it is incomplete: it is shorter than its container declares").into()
            );
        }
        _ => return Ok(None),
    };
    let cause = zero_fill.describe();
    if zero_fill.is_refused(packaging_version) {
        return Err(anyhow!("it is incomplete: {cause}").into());
    }
    Ok(Some(format!("The file is damaged, so frames may be missing: {cause}.")))
}

/// Throws if the video track `track_id` is Dolby Vision that only a Dolby decoder can convert.
#[wasm_bindgen(js_name = checkBaseLayer)]
pub fn check_base_layer(file: &InputFile, is_matroska: bool, track_id: u32) -> StudioResult {
    if lacks_compatible_base_layer(&mut InputCursor { file, position: 0 }, is_matroska, track_id)? {
        return Err(anyhow!("it is Dolby Vision, whose colors a browser cannot convert").into());
    }
    Ok(())
}

/// Throws if `file` is WAVE, and shorter than it declares.
#[wasm_bindgen(js_name = checkWaveLength)]
pub fn check_wave_length(file: &InputFile) -> StudioResult {
    if is_cut_wave(&mut InputCursor { file, position: 0 })? {
        return Err(anyhow!("it is incomplete: it is shorter than its header declares").into());
    }
    Ok(())
}

#[derive(Serialize, Tsify)]
pub struct DisabledTracks(
    #[tsify(type = "{ id: number; flag_offset: number }[]")] Vec<DisabledTrack>,
);

/// Returns the disabled tracks of a Matroska file that the page's demuxer has to list.
#[wasm_bindgen(js_name = listDisabledTracks)]
pub fn list_disabled_tracks(file: &InputFile) -> StudioResult<Ts<DisabledTracks>> {
    Ok(DisabledTracks(find_disabled_tracks(&mut InputCursor { file, position: 0 })?).into_ts()?)
}

#[derive(Serialize, Tsify)]
pub struct ChannelLayoutView(
    #[tsify(type = r#""Standard" | "Unlabeled" | "Unsupported" | {
        Custom: { gains: [number, number][]; channel_indices: number[] | undefined;
            omitted_indices: number[] } }"#)]
    ChannelLayout,
);

/// Returns the layout of a track of six channels. `codec` and `description` are those of its
/// WebCodecs configuration.
#[wasm_bindgen(js_name = readChannelLayout)]
pub fn read_track_layout(
    file: &InputFile,
    track_id: u32,
    codec: &str,
    description: &[u8],
) -> StudioResult<Ts<ChannelLayoutView>> {
    let mut cursor = InputCursor { file, position: 0 };
    Ok(ChannelLayoutView(read_channel_layout(&mut cursor, track_id, codec, description)?)
        .into_ts()?)
}

/// Returns the numbers of video and of audio tracks of a Matroska file, including the disabled and
/// compressed ones, which the page's demuxer omits.
#[wasm_bindgen(js_name = countMatroskaTracks)]
pub fn count_matroska_tracks(file: &InputFile) -> StudioResult<Vec<usize>> {
    Ok(count_tracks(&mut InputCursor { file, position: 0 })?.into())
}

#[wasm_bindgen(js_name = readContainer)]
pub fn read_container(
    file: &InputFile,
    is_matroska: bool,
    packaging_version: u32,
) -> StudioResult<Ts<ContainerView>> {
    let mut cursor = InputCursor { file, position: 0 };
    let create_chapter = |time: Duration, title: &String| SourceChapter {
        times: time.as_micros() as i64..i64::MAX,
        title: Some(title).filter(|title| !title.trim().is_empty()).cloned(),
    };
    let mut tracks = if is_matroska { Vec::new() } else { read_movie_tracks(&mut cursor)? };
    // An empty edit at the end presents no media.
    for track in tracks.iter_mut().filter(|_| packaging_version >= 3) {
        if let Some((end_time, last)) = track.end_time.as_mut().zip(track.edits.last()) {
            *end_time = last.times.end.min(*end_time);
        }
    }
    // A repair of an earlier version must ignore what that version ignored.
    for track in tracks.iter_mut().filter(|_| packaging_version < 3) {
        (track.start_time, track.has_speed_change) = (0, false);
        track.display_size = None;
    }
    let is_complete_matroska = is_matroska && is_complete(&mut cursor)?;
    let is_cropped = read_picture_crop(&mut cursor, 0)?.is_some();
    cursor.rewind()?;
    let (mut omitted_chapter_count, mut is_ordered) = (0, false);
    let chapters: Vec<_> = if is_matroska {
        let edition = read_chapters(&mut cursor, packaging_version)?.unwrap_or_default();
        (omitted_chapter_count, is_ordered) = (edition.other_count, edition.is_ordered);
        edition.chapters
    } else {
        let config =
            ReadConfig { read_chapter_list: true, read_chapter_track: true, ..ReadConfig::NONE };
        let tag = Tag::read_with(&mut cursor, &config)?;
        // The list holds at most 255 chapters.
        let chapters =
            if tag.chapter_track().is_empty() { tag.chapter_list() } else { tag.chapter_track() };
        let mut chapters: Vec<_> =
            chapters.iter().map(|chapter| create_chapter(chapter.start, &chapter.title)).collect();
        if packaging_version >= 3
            && !tag.chapter_track().is_empty()
            && let Some(track) =
                tracks.iter().find(|track| track.is_chapter_track && track.is_trimmed())
        {
            (chapters, omitted_chapter_count) = track.present_chapters(&chapters);
        }
        chapters
    };
    let chapters = (chapters.into_iter())
        .map(|chapter| ChapterStart { time: chapter.times.start, title: chapter.title })
        .collect();
    Ok(ContainerView {
        omitted_chapter_count,
        is_ordered,
        chapters,
        is_complete_matroska,
        is_cropped,
        tracks,
    }
    .into_ts()?)
}

/// `configuration` is the body of an `avcC` box.
#[wasm_bindgen(js_name = isInterlacedH264)]
pub fn is_interlaced_h264(configuration: &[u8]) -> StudioResult<bool> {
    let context = AvcDecoderConfigurationRecord::try_from(configuration)
        .ok()
        .and_then(|record| record.create_context().ok())
        .ok_or_else(|| anyhow!("its H.264 configuration is malformed"))?;
    Ok(context.sps().any(|sps| !matches!(sps.frame_mbs_flags, FrameMbsFlags::Frames)))
}

pub(super) struct InputCursor<'a> {
    pub(super) file: &'a InputFile,
    pub(super) position: u64,
}

impl Read for InputCursor<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let end = self.position.saturating_add(buffer.len() as u64);
        let bytes = self.file.read_range(self.position, end)?;
        buffer[..bytes.len()].copy_from_slice(&bytes);
        self.position += bytes.len() as u64;
        Ok(bytes.len())
    }
}

impl Seek for InputCursor<'_> {
    fn seek(&mut self, target: SeekFrom) -> io::Result<u64> {
        let position = match target {
            SeekFrom::Start(position) => Some(position),
            SeekFrom::Current(offset) => self.position.checked_add_signed(offset),
            SeekFrom::End(offset) => self.file.content.length.checked_add_signed(offset),
        };
        self.position = position.ok_or(io::ErrorKind::InvalidInput)?;
        Ok(self.position)
    }
}
