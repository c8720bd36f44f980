//! The text streams of a film's file: their cues in the film's time.
//!
//! The command line extracts a stream with ffmpeg. Studio writes the same document from its packets.

use std::ops::Range;

use super::{Cue, ShiftedExtraction, parse_extracted_subtitles, shift_cues};
use crate::{SECOND, inventory::DeclaredStream, mp4::Edit, rescale};

/// Bytes of one document. Styled ASS files with embedded fonts reach tens of megabytes.
pub const MAX_DOCUMENT_LENGTH: u64 = 64 << 20;

/// Returns what the two documents of a [`ShiftedExtraction`] add to the source's times. ASS has
/// centiseconds, so the film's start at `origin` is moved onto a whole second.
pub fn compute_extraction_offsets(origin: i64) -> [i64; 2] {
    [0, 24 * 3600 * SECOND].map(|shift| (-origin).rem_euclid(SECOND) + shift)
}

/// Returns the `cues` of the first document in the film's time. With `edits`, they have media times.
pub fn align_cues(cues: Vec<Cue>, origin: i64, edits: Option<&[Edit]>) -> Vec<Cue> {
    let [offset, _] = compute_extraction_offsets(origin);
    match edits {
        Some(edits) => {
            shift_cues(apply_edits(&shift_cues(cues, -to_ms(offset)), edits), -to_ms(origin))
        }
        None => shift_cues(cues, -to_ms(origin + offset)),
    }
}

fn to_ms(time: i64) -> i64 {
    rescale(time, 1, 1000)
}

/// Returns the parts of `cues`, which have media times, that `edits` present, at the movie's times.
fn apply_edits(cues: &[Cue], edits: &[Edit]) -> Vec<Cue> {
    let present_cues = |edit: &Edit| {
        let [start_ms, end_ms, media_ms] =
            [edit.times.start, edit.times.end, edit.media_time].map(to_ms);
        cues.iter().filter_map(move |cue| {
            let times_ms = (cue.start_ms - media_ms + start_ms).max(start_ms)
                ..(cue.end_ms - media_ms + start_ms).min(end_ms);
            (!times_ms.is_empty()).then(|| Cue {
                start_ms: times_ms.start,
                end_ms: times_ms.end,
                ..cue.clone()
            })
        })
    };
    edits.iter().flat_map(present_cues).collect()
}

/// Returns the timing line of a SubRip cue.
pub fn format_timing_line(times_ms: Range<i64>) -> String {
    let [start, end] = [times_ms.start, times_ms.end].map(|ms| {
        let (ms, minutes) = (ms.max(0), ms.max(0) / 60_000);
        format!("{:02}:{:02}:{:02},{:03}", minutes / 60, minutes % 60, ms / 1000 % 60, ms % 1000)
    });
    format!("{start} --> {end}\n")
}

pub(crate) enum TextFormat {
    SubRip,
    /// A packet has the cue's settings on its first line.
    WebVtt,
    /// With the script's header. A packet has Matroska's fields, which start with `ReadOrder`.
    Ass(Vec<u8>),
}

/// The times and the bytes of one cue.
pub(crate) type TextPacket = (Range<i64>, Vec<u8>);

/// A subtitle stream as its container stores it.
pub struct TextStream {
    pub declaration: DeclaredStream,
    /// The error says why the packets are unreadable.
    pub(crate) format: Result<TextFormat, String>,
    pub(crate) packets: Vec<TextPacket>,
    /// Of a trimmed MP4 track, whose packets have media times.
    pub(crate) edits: Option<Vec<Edit>>,
}

impl TextStream {
    /// Returns the cues of a film that starts at the source time `origin`, or why there are none.
    pub fn read_cues(&self, origin: i64) -> Result<Vec<Cue>, String> {
        let offsets = compute_extraction_offsets(origin);
        let [first, second] = offsets.map(|offset| self.write_document(offset));
        let shifted = ShiftedExtraction { document: &second?, first_offset_ms: to_ms(offsets[0]) };
        let cues = parse_extracted_subtitles(&first?, Some(shifted))?.cues;
        Ok(align_cues(cues, origin, self.edits.as_deref()))
    }

    fn write_document(&self, offset: i64) -> Result<String, String> {
        let format = self.format.as_ref().map_err(Clone::clone)?;
        let mut document = match format {
            TextFormat::SubRip => String::new(),
            TextFormat::WebVtt => "WEBVTT\n".into(),
            TextFormat::Ass(header) => {
                format!("[Script Info]\n{}\n[Events]\n", String::from_utf8_lossy(header))
            }
        };
        let mut entries = Vec::new();
        for (index, (times, bytes)) in self.packets.iter().enumerate() {
            let text = str::from_utf8(bytes).map_err(|_| {
                format!("its text at {} s is not UTF-8", times.start.div_euclid(SECOND))
            })?;
            // ffmpeg rounds the start, the duration and the offset separately.
            let unit_ms = if matches!(format, TextFormat::Ass(_)) { 10 } else { 1 };
            let [start_ms, duration_ms, offset_ms] =
                [times.start, times.end.saturating_sub(times.start), offset]
                    .map(|time| rescale(time, 1, 1000 * unit_ms) * unit_ms);
            let timing =
                format_timing_line(start_ms + offset_ms..start_ms + offset_ms + duration_ms);
            entries.push(match format {
                TextFormat::SubRip => (index, format!("{}\n{timing}{text}\n\n", index + 1)),
                TextFormat::WebVtt => (index, format!("\n{} {text}\n", timing.trim_end())),
                TextFormat::Ass(_) => {
                    let [order, layer, rest] = Vec::from_iter(text.splitn(3, ','))[..] else {
                        return Err(format!("its ASS event {} lacks fields", index + 1));
                    };
                    let times = timing.trim_end().replace(',', ".").replace(" --> ", ",");
                    (order.parse().unwrap_or(index), format!("Dialogue: {layer},{times},{rest}\n"))
                }
            });
        }
        entries.sort_by_key(|(order, _)| *order);
        document.extend(entries.into_iter().map(|(_, entry)| entry));
        Ok(document)
    }
}
