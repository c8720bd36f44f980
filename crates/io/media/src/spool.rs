//! Sample data in an unlinked temporary file, and tracks that are cut from it.

use std::{
    fs::File,
    io,
    ops::Range,
    os::unix::fs::FileExt,
    sync::atomic::{AtomicU64, Ordering},
};

use crate::{
    MediaError,
    ffmpeg::Invocation,
    mp4::{
        Sample, TrackHeader, parse_fragment, parse_initialization, read_box, write_fragment_header,
        write_initialization,
    },
    plan::find_nearest,
};

/// Makes ffmpeg write one track to standard output in fragments of bounded size.
const FRAGMENT_OPTIONS: &str = "-map_metadata -1 -map_chapters -1 -fflags +bitexact -f mp4 \
    -movflags empty_moov+delay_moov+default_base_moof+skip_trailer -frag_duration 1000000 \
    -frag_size 4000000 -flush_packets 0 pipe:1";

/// The file has no name, so even a killed process leaves no plaintext behind.
pub(crate) struct Spool {
    file: File,
    length: AtomicU64,
}

/// Consecutive samples of one track.
pub(crate) struct SampleRun {
    pub(crate) header: TrackHeader,
    samples: Vec<Sample>,
    /// Position of each sample's data in the spool.
    offsets: Vec<u64>,
}

impl Spool {
    pub(crate) fn create() -> io::Result<Self> {
        Ok(Self { file: tempfile::tempfile()?, length: AtomicU64::new(0) })
    }

    /// Runs `invocation`, which maps one stream, and stores the samples that it produces.
    ///
    /// The earliest sample is presented at `first_time`. `report_progress` receives the duration
    /// of each stored fragment.
    pub(crate) fn capture_samples(
        &self,
        invocation: Invocation,
        action: &str,
        first_time: i64,
        report_progress: &dyn Fn(i64),
    ) -> Result<SampleRun, MediaError> {
        let mut process = invocation.add_options(FRAGMENT_OPTIONS).spawn(action)?;
        let (mut run, mut buffer) = (None, Vec::new());
        while let Some(name) = read_box(&mut process.stdout, &mut buffer)? {
            match (&name, &mut run) {
                (b"moof", _) => continue,
                (b"moov", _) => {
                    let header = TrackHeader { media_time: 0, ..parse_initialization(&buffer)? };
                    run = Some(SampleRun { header, samples: Vec::new(), offsets: Vec::new() });
                }
                (b"mdat", Some(run)) => report_progress(self.append_fragment(run, &buffer)?),
                _ => {}
            }
            buffer.clear();
        }
        let diagnostics = process.wait()?;
        let mut run = run.filter(|run| !run.samples.is_empty()).ok_or_else(|| {
            let diagnostics = format!("no frame was produced. {diagnostics}");
            MediaError::ProgramFailed { program: "ffmpeg", action: action.into(), diagnostics }
        })?;
        let earliest = run.samples.iter().map(Sample::get_presentation_time).min().unwrap_or(0);
        let shift = run.header.to_ticks(first_time) - earliest;
        run.samples.iter_mut().for_each(|sample| sample.decode_time += shift);
        Ok(run)
    }

    /// Returns the duration of `fragment`.
    fn append_fragment(&self, run: &mut SampleRun, fragment: &[u8]) -> Result<i64, MediaError> {
        let (samples, data) = parse_fragment(&run.header, fragment)?;
        let mut offset = self.length.fetch_add(data.len() as u64, Ordering::Relaxed);
        self.file.write_all_at(data, offset)?;
        for sample in &samples {
            run.offsets.push(offset);
            offset += u64::from(sample.length);
        }
        run.samples.extend(&samples);
        Ok(run
            .header
            .to_microseconds(samples.iter().map(|sample| i64::from(sample.duration)).sum()))
    }
}

/// A video or audio track with its segment boundaries.
pub(crate) struct SpooledTrack {
    run: SampleRun,
    /// Index of each segment's first sample, then the sample count.
    boundaries: Vec<usize>,
}

impl SpooledTrack {
    /// Joins `runs`, of which there is at least one, and cuts them at `segment_starts`.
    ///
    /// Video is cut at the nearest keyframe, and audio before the sample that covers the time.
    pub(crate) fn cut_segments(
        runs: Vec<SampleRun>,
        segment_starts: &[i64],
    ) -> Result<Self, MediaError> {
        let run = join_runs(runs)?;
        let get_time = |&index: &usize| run.samples[index].get_presentation_time();
        let sync_indices: Vec<_> = (0..run.samples.len())
            .filter(|&index| index == 0 || run.samples[index].is_sync)
            .collect();
        let mut boundaries = vec![0];
        for &start in &segment_starts[1..] {
            let ticks = run.header.to_ticks(start);
            let position = if run.header.is_video {
                find_nearest(&sync_indices, ticks, get_time)
            } else {
                sync_indices.partition_point(|index| get_time(index) <= ticks).saturating_sub(1)
            };
            boundaries.push(sync_indices[position]);
        }
        boundaries.push(run.samples.len());
        if let Some(segment) = boundaries.windows(2).position(|pair| pair[0] >= pair[1]) {
            return Err(MediaError::MalformedMp4(format!("segment {segment} has no samples")));
        }
        Ok(Self { run, boundaries })
    }

    pub(crate) fn get_header(&self) -> &TrackHeader {
        &self.run.header
    }

    pub(crate) fn create_initialization(&self) -> Vec<u8> {
        write_initialization(&[(&self.run.header, "und")])
    }

    fn get_sample_indices(&self, segment: usize) -> Range<usize> {
        self.boundaries[segment]..self.boundaries[segment + 1]
    }

    fn create_fragment_header(&self, segment: usize) -> Vec<u8> {
        let samples = &self.run.samples[self.get_sample_indices(segment)];
        write_fragment_header(&self.run.header, 1, segment as u32 + 1, samples)
    }

    pub(crate) fn get_segment_length(&self, segment: usize) -> usize {
        let samples = &self.run.samples[self.get_sample_indices(segment)];
        let data_length: usize = samples.iter().map(|sample| sample.length as usize).sum();
        self.create_fragment_header(segment).len() + data_length
    }

    pub(crate) fn read_segment(&self, spool: &Spool, segment: usize) -> io::Result<Vec<u8>> {
        let mut extents: Vec<Range<u64>> = Vec::new();
        for index in self.get_sample_indices(segment) {
            let start = self.run.offsets[index];
            let end = start + u64::from(self.run.samples[index].length);
            match extents.last_mut() {
                Some(extent) if extent.end == start => extent.end = end,
                _ => extents.push(start..end),
            }
        }
        let header = self.create_fragment_header(segment);
        let mut bytes = vec![0; self.get_segment_length(segment)];
        bytes[..header.len()].copy_from_slice(&header);
        let mut position = header.len();
        for extent in extents {
            let end = position + (extent.end - extent.start) as usize;
            spool.file.read_exact_at(&mut bytes[position..end], extent.start)?;
            position = end;
        }
        Ok(bytes)
    }
}

fn join_runs(runs: Vec<SampleRun>) -> Result<SampleRun, MediaError> {
    let mut runs = runs.into_iter();
    let mut joined = runs.next().expect("a track has at least one run");
    for run in runs {
        if run.header != joined.header {
            let cause = "the decoder configuration changes within the video stream";
            return Err(MediaError::MalformedMp4(cause.into()));
        }
        joined.samples.extend(run.samples);
        joined.offsets.extend(run.offsets);
    }
    // ffmpeg estimates the duration of the last sample of each of its fragments.
    for index in 1..joined.samples.len() {
        let interval = joined.samples[index].decode_time - joined.samples[index - 1].decode_time;
        joined.samples[index - 1].duration = u32::try_from(interval).map_err(|_| {
            MediaError::MalformedMp4(format!("the decode time decreases at sample {index}"))
        })?;
    }
    // hls.js ignores edit lists, so reordered video uses negative composition offsets instead.
    let shift = joined.samples[0].composition_offset.max(0);
    joined.samples.iter_mut().for_each(|sample| sample.shift_decode_time(shift));
    joined.header.composition_shift = shift;
    joined.header.media_time = (-joined.samples[0].decode_time).max(0);
    Ok(joined)
}
