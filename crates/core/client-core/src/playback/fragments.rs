//! Rewrites the received prefix of a segment as complete fragments, which every browser can append.
//!
//! Frames before a seek's target (the preroll) are decoded and never shown. Those that no frame
//! refers to are dropped, and the others' times are free to change. See journal/media-source.md.

use blindcast_packaging::{
    PackagingError, TrackHeader,
    mp4::{Sample, parse_fragment_prefix, write_fragment_header},
};

pub(super) struct FragmentWriter {
    header: TrackHeader,
    /// A seek's target in ticks, if the preroll may be rewritten.
    target: Option<i64>,
    /// Empty until the sample table has arrived.
    samples: Vec<Sample>,
    /// The first sample that is neither written nor dropped, and the offset of its data.
    next_index: usize,
    next_offset: usize,
    /// Later decode times move back by this much, because Media Source waits for a keyframe after
    /// a gap in them.
    dropped_ticks: i32,
}

impl FragmentWriter {
    /// With `target_us`, the preroll of an H.264 track is rewritten for Chromium's decoder.
    pub(super) fn new(header: TrackHeader, target_us: Option<i64>) -> Self {
        let target = target_us.filter(|_| header.is_h264()).map(|time| header.to_ticks(time));
        Self {
            header,
            target,
            samples: Vec::new(),
            next_index: 0,
            next_offset: 0,
            dropped_ticks: 0,
        }
    }

    /// Returns the keyframe's time in microseconds, if it was written with a longer duration.
    pub(super) fn get_extended_keyframe_us(&self) -> Option<i64> {
        let keyframe =
            self.samples.first().filter(|_| self.next_index > 0 && self.is_extended())?;
        Some(self.header.to_microseconds(keyframe.get_presentation_time()))
    }

    /// Returns the samples of `prefix` that earlier calls did not return.
    pub(super) fn write_fragments(&mut self, prefix: &[u8]) -> Result<Vec<u8>, PackagingError> {
        if self.samples.is_empty() {
            let Some(table) = parse_fragment_prefix(&self.header, prefix)? else {
                return Ok(Vec::new());
            };
            (self.samples, self.next_offset) = table;
        }
        let mut remaining = &prefix[self.next_offset.min(prefix.len())..];
        let received: Vec<_> = (self.samples[self.next_index..].iter())
            .map_while(|sample| Some((*sample, remaining.split_off(..sample.length as usize)?)))
            .collect();
        let is_extended = self.is_extended();
        if is_extended && self.next_index + received.len() < 2 {
            return Ok(Vec::new());
        }
        let (preroll_end, mut kept) = (self.get_preroll_end(), Vec::new());
        for (mut sample, data) in received {
            let index = self.next_index;
            (self.next_index, self.next_offset) = (index + 1, self.next_offset + data.len());
            if is_extended && index < 2 {
                self.extend_keyframe(index, &mut sample);
            } else if sample.get_presentation_time() < preroll_end
                && self.header.is_disposable(data)
            {
                self.dropped_ticks = self.dropped_ticks.saturating_add_unsigned(sample.duration);
                continue;
            }
            sample.shift_decode_time(-self.dropped_ticks);
            kept.push((sample, data));
        }
        let mut output = Vec::new();
        let get_end = |sample: &Sample| sample.decode_time.saturating_add(sample.duration.into());
        for run in kept.chunk_by(|(first, _), (second, _)| get_end(first) == second.decode_time) {
            let samples: Vec<_> = run.iter().map(|(sample, _)| *sample).collect();
            output.extend(write_fragment_header(&self.header, 1, 1, &samples));
            run.iter().for_each(|(_, data)| output.extend_from_slice(data));
        }
        Ok(output)
    }

    /// Returns the time of the last frame that starts before the target. A tick of margin covers
    /// the browser's rounding of the target.
    fn get_preroll_end(&self) -> i64 {
        let times = self.samples.iter().map(Sample::get_presentation_time);
        times.filter(|time| Some(*time) < self.target).max().unwrap_or(i64::MIN)
    }

    fn is_extended(&self) -> bool {
        let second = self.samples.get(1);
        second.is_some_and(|sample| sample.get_presentation_time() < self.get_preroll_end())
    }

    /// Chromium decodes nothing until the buffer covers the target, so the keyframe is given a
    /// duration that does. Chromium would then show it, but it looks up a decoded frame's duration
    /// by timestamp: the second sample takes the keyframe's timestamp and restores the duration.
    fn extend_keyframe(&self, index: usize, sample: &mut Sample) {
        let start = self.samples[0].get_presentation_time();
        if index == 0 {
            let end = self.target.unwrap_or(start).saturating_add(sample.duration.into());
            sample.duration = end.saturating_sub(start) as u32;
        } else {
            sample.composition_offset = start.saturating_sub(sample.decode_time) as i32;
        }
    }
}
