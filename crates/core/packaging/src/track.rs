//! The sample table of a video or audio track, cut into segments. The caller stores the data.

use std::ops::Range;

use blindcast_title::{Metadata, Timeline, Track, TrackKind};

use crate::{
    PackagingError, check_limit, get_max_segment_length,
    mp4::{Sample, TrackHeader, write_fragment_header, write_initialization},
    plan::find_nearest,
};

pub struct SegmentedTrack {
    header: TrackHeader,
    samples: Vec<Sample>,
    /// Index of each segment's first sample, then the sample count.
    boundaries: Vec<usize>,
    disposable_flags: Vec<bool>,
}

impl SegmentedTrack {
    /// Cuts `samples`, which are in decode order and in film time, at `segment_starts`.
    ///
    /// Video is cut at the nearest keyframe, and audio before the sample that covers the time.
    pub fn cut_segments(
        mut header: TrackHeader,
        mut samples: Vec<Sample>,
        segment_starts: &[i64],
    ) -> Result<Self, PackagingError> {
        let malformed = PackagingError::MalformedMp4;
        let first = *samples.first().ok_or_else(|| malformed("a track has no samples".into()))?;
        // Muxers estimate the duration of the last sample of each of their fragments.
        for index in 1..samples.len() {
            let interval = samples[index].decode_time - samples[index - 1].decode_time;
            samples[index - 1].duration = u32::try_from(interval)
                .map_err(|_| malformed(format!("the decode time decreases at sample {index}")))?;
        }
        // hls.js ignores edit lists, so reordered video uses negative composition offsets instead.
        let shift = first.composition_offset.max(0);
        samples.iter_mut().for_each(|sample| sample.shift_decode_time(shift));
        header.composition_shift =
            samples.iter().map(|sample| -sample.composition_offset).fold(shift, i32::max);
        header.media_time = (-samples[0].decode_time).max(0);

        let get_time = |&index: &usize| samples[index].get_presentation_time();
        let sync_indices: Vec<_> =
            (0..samples.len()).filter(|&index| index == 0 || samples[index].is_sync).collect();
        let mut boundaries = vec![0];
        for &start in &segment_starts[1..] {
            let ticks = header.to_ticks(start);
            let position = if header.is_video {
                find_nearest(&sync_indices, ticks, get_time)
            } else {
                sync_indices.partition_point(|index| get_time(index) <= ticks).saturating_sub(1)
            };
            boundaries.push(sync_indices[position]);
        }
        boundaries.push(samples.len());
        if let Some(segment) = boundaries.windows(2).position(|pair| pair[0] >= pair[1]) {
            return Err(malformed(format!("segment {segment} has no samples")));
        }
        Ok(Self { header, samples, boundaries, disposable_flags: Vec::new() })
    }

    /// Records `TrackHeader::is_disposable` of each video sample, for the stored layout.
    pub fn set_disposable_flags(&mut self, flags: Vec<bool>) {
        self.disposable_flags = flags;
    }

    pub(crate) fn get_disposable_flags(&self) -> &[bool] {
        &self.disposable_flags
    }

    pub fn get_header(&self) -> &TrackHeader {
        &self.header
    }

    pub fn get_samples(&self) -> &[Sample] {
        &self.samples
    }

    pub fn create_initialization(&self) -> Vec<u8> {
        write_initialization(&[(&self.header, "und")])
    }

    pub fn get_sample_indices(&self, segment: usize) -> Range<usize> {
        self.boundaries[segment]..self.boundaries[segment + 1]
    }

    /// Returns the bytes of `segment` that precede its sample data.
    pub fn create_fragment_header(&self, segment: usize) -> Vec<u8> {
        let samples = &self.samples[self.get_sample_indices(segment)];
        write_fragment_header(&self.header, 1, segment as u32 + 1, samples)
    }

    pub fn get_segment_length(&self, segment: usize) -> usize {
        let samples = &self.samples[self.get_sample_indices(segment)];
        let data_length: usize = samples.iter().map(|sample| sample.length as usize).sum();
        self.create_fragment_header(segment).len() + data_length
    }

    pub fn describe_video(
        &self,
        name: String,
        [width, height]: [u32; 2],
        Metadata { timeline, packaging_version, .. }: &Metadata,
    ) -> Result<Track, PackagingError> {
        let (codec, peak_bit_s) = (
            self.header.get_video_codec()?,
            self.measure_peak_bit_s(timeline, *packaging_version)?,
        );
        let kind = TrackKind::Video { codec, peak_bit_s, width, height };
        let suffix = if self.header.is_hdr() { " HDR" } else { "" };
        Ok(Track { name, label: format!("{}p{suffix}", width.min(height)), language: None, kind })
    }

    /// Returns the bit rate of the densest segment. Fails if one exceeds its version's limit.
    pub fn measure_peak_bit_s(
        &self,
        timeline: &Timeline,
        packaging_version: u32,
    ) -> Result<u32, PackagingError> {
        let mut peak_bit_s = 0;
        for (segment, times_ms) in timeline.iter().enumerate() {
            let length = self.get_segment_length(segment) as u64;
            let subject = format!("the size in bytes of segment {segment}");
            check_limit(&subject, length, get_max_segment_length(packaging_version))?;
            // A short last segment that is mostly a keyframe does not represent the track.
            let duration_ms = (times_ms.end - times_ms.start).max(1000);
            peak_bit_s = peak_bit_s.max((length * 8000 / duration_ms) as u32);
        }
        Ok(peak_bit_s)
    }
}
