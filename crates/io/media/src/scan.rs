//! One pass over a source's packets, without decoding: real extents, keyframes and truncation.

use std::{io::BufRead, path::Path};

use crate::{
    MediaError, SECOND,
    error::check_limit,
    ffmpeg::{FILM_FORMATS, Invocation, strip_log_prefix},
    probe::{Probe, Stream},
    rescale, to_seconds,
};

/// Bounds the memory of the frame index: 24 hours at 120 frames per second.
const MAX_FRAME_COUNT: u64 = 24 * 3600 * 120;

/// Demuxer messages that mean missing data. ffprobe exits with status 0 after them.
const TRUNCATION_MESSAGES: [&str; 3] = ["partial file", "File ended prematurely", "Packet corrupt"];

/// A larger backward step of the decode time is a restart of the clock, not jitter.
const MAX_DECODE_TIME_DECREASE: i64 = SECOND;

#[derive(Clone, Copy)]
pub(crate) struct Packet {
    /// Presentation time on the source's clock.
    pub(crate) time: i64,
    pub(crate) length: u32,
    pub(crate) is_key: bool,
}

#[derive(Clone, Default)]
pub(crate) struct StreamScan {
    pub(crate) packet_count: u64,
    /// Earliest presentation time, including packets that an edit list hides.
    pub(crate) first_time: i64,
    pub(crate) end_time: i64,
    /// Longest interval that no packet covers. Meaningful for audio, which is not reordered.
    pub(crate) max_gap: i64,
    pub(crate) has_hidden_packets: bool,
    pub(crate) lacks_timestamps: bool,
    /// In decode order. Only the scanned video stream has them.
    pub(crate) packets: Vec<Packet>,
    last_decode_time: Option<i64>,
    /// Duration of the stream before its clock first restarts.
    restart_offset: Option<i64>,
}

impl StreamScan {
    /// `fields` are the pts, dts, duration, size and flags columns of ffprobe's CSV output.
    fn add_packet(&mut self, stream: &Stream, fields: [&str; 5], keeps_packets: bool) {
        let [pts, dts, duration, size, flags] = fields;
        let time_base = stream.time_base;
        let parse_time = |text: &str| {
            Some(rescale(text.parse().ok()?, time_base.numerator * SECOND, time_base.denominator))
        };
        self.lacks_timestamps |= parse_time(pts).is_none();
        self.has_hidden_packets |= flags.contains('D');
        let time = parse_time(pts).or_else(|| parse_time(dts)).unwrap_or(self.end_time);
        if self.packet_count == 0 {
            (self.first_time, self.end_time) = (time, time);
        }
        if let Some(decode_time) = parse_time(dts)
            && let Some(previous) = self.last_decode_time.replace(decode_time)
            && previous.saturating_sub(decode_time) > MAX_DECODE_TIME_DECREASE
        {
            self.restart_offset.get_or_insert(self.end_time.saturating_sub(self.first_time));
        }
        self.packet_count += 1;
        self.first_time = self.first_time.min(time);
        self.max_gap = self.max_gap.max(time.saturating_sub(self.end_time));
        if !flags.contains('D') {
            let duration = parse_time(duration).unwrap_or(0).max(1000);
            self.end_time = self.end_time.max(time.saturating_add(duration));
        }
        if keeps_packets {
            let length = size.parse().unwrap_or(0);
            self.packets.push(Packet { time, length, is_key: flags.contains('K') });
        }
    }
}

/// Returns one scan for each of `probe.streams`.
pub(crate) fn scan_packets(
    path: &Path,
    probe: &Probe,
    video: &Stream,
) -> Result<Vec<StreamScan>, MediaError> {
    let mut process = Invocation::new_ffprobe()
        .add_options("-show_entries packet=stream_index,pts,dts,duration,size,flags -of csv=p=0")
        .add_input(path, FILM_FORMATS)
        .spawn(format!("reading {path:?}"))?;
    let mut scans = vec![StreamScan::default(); probe.streams.len()];
    for line in (&mut process.stdout).lines() {
        let line = line?;
        let fields: Vec<_> = line.split(',').collect();
        if let [index, pts, dts, duration, size, flags, ..] = fields[..]
            && let Some(stream) =
                index.parse().ok().and_then(|index: usize| probe.streams.get(index))
        {
            let fields = [pts, dts, duration, size, flags];
            scans[stream.index].add_packet(stream, fields, stream.index == video.index);
            check_limit("the frame count", scans[video.index].packet_count, MAX_FRAME_COUNT)?;
        }
    }
    let diagnostics = process.wait()?;
    // Segments are cut by time, so all frames after a restart would be lost.
    if let Some(offset) = scans[video.index].restart_offset {
        return Err(MediaError::TimestampRestart { path: path.into(), time_s: to_seconds(offset) });
    }
    match find_truncation(&diagnostics, video, &scans[video.index]) {
        Some(cause) => Err(MediaError::Truncated { path: path.into(), cause }),
        None => Ok(scans),
    }
}

fn find_truncation(diagnostics: &str, video: &Stream, scan: &StreamScan) -> Option<String> {
    let duration = scan.end_time.saturating_sub(scan.first_time);
    let end = format!("its video ends after {:.1} s", to_seconds(duration));
    let is_truncation = |line: &&str| TRUNCATION_MESSAGES.iter().any(|text| line.contains(text));
    if let Some(line) = diagnostics.lines().find(is_truncation) {
        return Some(format!("{end} ({})", strip_log_prefix(line)));
    }
    if scan.packet_count == 0 {
        return Some("its video stream has no frames".into());
    }
    // Some muxers count a delayed start in the duration, and some omit the last frame's duration.
    let tolerance = SECOND + 2 * duration / scan.packet_count as i64;
    let declared = video.duration.filter(|_| scan.packet_count > 1)?.0;
    (duration.max(scan.end_time) < declared.saturating_sub(tolerance))
        .then(|| format!("{end}, but its header declares {:.1} s", to_seconds(declared)))
}
