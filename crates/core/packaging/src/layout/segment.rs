//! Converts a segment between its CMAF form and its reordered form, and locates samples in either.

use std::ops::Range;

use crate::{
    PackagingError, TrackHeader,
    mp4::{Sample, parse_fragment, parse_samples},
};

/// Replaces `mdat`, so that a parser without this layout fails instead of decoding wrong bytes.
const REORDERED_DATA_BOX: [u8; 4] = *b"mdt2";

/// Bytes of a video sample's entry in the `trun` box, which ends the `moof` box.
const ENTRY_LENGTH: usize = 16;

/// A deferred sample has `sample_is_depended_on` = 2: this bit of this byte of its entry.
const FLAG_OFFSET: usize = 9;
const DEFERRED_FLAG: u8 = 0x80;

/// A player starts its decoder with this many samples, whatever its target is.
pub(super) const LEADING_SAMPLE_COUNT: usize = 2;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredSample {
    pub sample: Sample,
    /// Byte range in the segment's plaintext.
    pub data: Range<usize>,
    /// Whether it is in the tail. No frame refers to such a sample.
    pub is_deferred: bool,
}

/// The samples of a video or audio segment in decode order. There is at least one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SegmentTable {
    pub samples: Vec<StoredSample>,
}

/// Returns the bytes before the sample data, or `None` if `prefix` is shorter.
fn find_boxes(prefix: &[u8]) -> Option<&[u8]> {
    prefix.get(..(u32::from_be_bytes(*prefix.first_chunk()?) as usize).checked_add(8)?)
}

/// Returns the position of each sample's flag byte, if the boxes are long enough to have them.
fn list_flag_offsets(
    data_offset: usize,
    sample_count: usize,
) -> Result<impl Iterator<Item = usize>, PackagingError> {
    let end = data_offset - 8;
    let start = end.checked_sub(sample_count * ENTRY_LENGTH).ok_or_else(|| {
        PackagingError::MalformedMp4(format!("{end} bytes cannot describe {sample_count} frames"))
    })?;
    Ok((start + FLAG_OFFSET..end).step_by(ENTRY_LENGTH))
}

impl SegmentTable {
    /// Parses a segment in either form. Returns `None` if `prefix` ends before the sample data.
    pub fn parse(header: &TrackHeader, prefix: &[u8]) -> Result<Option<Self>, PackagingError> {
        find_boxes(prefix).map(|boxes| Self::parse_boxes(header.media_time, boxes)).transpose()
    }

    fn parse_boxes(media_time: i64, boxes: &[u8]) -> Result<Self, PackagingError> {
        let samples = parse_samples(media_time, boxes)?;
        let mut is_deferred = Vec::new();
        if boxes.ends_with(&REORDERED_DATA_BOX) {
            let offsets = list_flag_offsets(boxes.len(), samples.len())?;
            is_deferred.extend(offsets.map(|offset| boxes[offset] & DEFERRED_FLAG != 0));
        }
        Ok(Self::arrange_samples(&samples, &is_deferred, boxes.len()))
    }

    /// Defers the samples that `is_disposable` marks. It may be shorter than `samples`.
    pub(super) fn arrange_samples(
        samples: &[Sample],
        is_disposable: &[bool],
        mut offset: usize,
    ) -> Self {
        let describe_sample = |(index, &sample)| {
            let is_deferred =
                index >= LEADING_SAMPLE_COUNT && is_disposable.get(index) == Some(&true);
            StoredSample { sample, data: 0..0, is_deferred }
        };
        let mut samples: Vec<_> = samples.iter().enumerate().map(describe_sample).collect();
        for is_tail in [false, true] {
            for stored in samples.iter_mut().filter(|stored| stored.is_deferred == is_tail) {
                stored.data = offset..offset.saturating_add(stored.sample.length as usize);
                offset = stored.data.end;
            }
        }
        Self { samples }
    }

    /// Returns the time of the last frame that starts before `target`; both are in ticks. Earlier
    /// frames are never shown. The tick of margin covers a browser's rounding of the target.
    pub fn get_preroll_end(&self, target: i64) -> i64 {
        let times = self.samples.iter().map(|stored| stored.sample.get_presentation_time());
        times.filter(|time| *time < target).max().unwrap_or(i64::MIN)
    }

    /// Returns the bytes of the deferred samples, which end the segment.
    pub(super) fn get_tail(&self) -> Range<usize> {
        let get_end = |stored: &StoredSample| stored.data.end;
        let start = self.samples.iter().rfind(|stored| !stored.is_deferred).map_or(0, get_end);
        start..self.samples.iter().map(get_end).fold(start, usize::max)
    }

    /// Returns the boxes of `segment` with `data_box` as the last one, and each deferred flag inverted.
    fn convert_boxes(&self, segment: &[u8], data_box: [u8; 4]) -> Result<Vec<u8>, PackagingError> {
        let (expected, actual) = (self.get_tail().end, segment.len());
        if expected != actual {
            let cause = format!("expected a segment of {expected} bytes, actual {actual}");
            return Err(PackagingError::MalformedMp4(cause));
        }
        let data_offset = self.samples[0].data.start;
        let mut output = Vec::with_capacity(segment.len());
        output.extend_from_slice(&segment[..data_offset - data_box.len()]);
        output.extend(data_box);
        let offsets = list_flag_offsets(data_offset, self.samples.len())?;
        for (offset, _) in offsets.zip(&self.samples).filter(|(_, stored)| stored.is_deferred) {
            output[offset] ^= DEFERRED_FLAG;
        }
        Ok(output)
    }
}

/// Returns the reordered form of a video fragment that this crate wrote.
pub fn reorder_segment(header: &TrackHeader, fragment: &[u8]) -> Result<Vec<u8>, PackagingError> {
    let (samples, data) = parse_fragment(header, fragment)?;
    let data_offset = fragment.len() - data.len();
    let source = SegmentTable::arrange_samples(&samples, &[], data_offset).samples;
    let frames = source.into_iter().map(|stored| &fragment[stored.data]);
    let is_disposable: Vec<_> = frames.clone().map(|frame| header.is_disposable(frame)).collect();
    let table = SegmentTable::arrange_samples(&samples, &is_disposable, data_offset);
    let mut output = table.convert_boxes(fragment, REORDERED_DATA_BOX)?;
    output.resize(fragment.len(), 0);
    for (stored, frame) in table.samples.into_iter().zip(frames) {
        output[stored.data].copy_from_slice(frame);
    }
    Ok(output)
}

/// Turns a video segment in either form into the CMAF fragment from which it was made.
pub fn restore_segment(segment: &mut Vec<u8>) -> Result<(), PackagingError> {
    if let Some(boxes) = find_boxes(segment).filter(|boxes| boxes.ends_with(&REORDERED_DATA_BOX)) {
        let table = SegmentTable::parse_boxes(0, boxes)?;
        let mut output = table.convert_boxes(segment, *b"mdat")?;
        for stored in table.samples {
            output.extend_from_slice(&segment[stored.data]);
        }
        *segment = output;
    }
    Ok(())
}
