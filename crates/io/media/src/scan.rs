//! One pass over a source's packets, without decoding: real extents, keyframes and truncation.

use std::{io::BufRead, ops::Range};

use blindcast_packaging::{SECOND, check_limit, plan::Packet, to_seconds};

use crate::{
    MediaError,
    ffmpeg::{Invocation, strip_log_prefix},
    input::Input,
    probe::{Probe, Seconds, Stream},
};

const MAX_DURATION_S: u64 = 24 * 3600;

/// Bounds the memory of the frame index: 24 hours at 120 frames per second.
const MAX_FRAME_COUNT: u64 = 24 * 3600 * 120;

/// Demuxer messages that mean missing data. ffprobe exits with status 0 after them.
const TRUNCATION_MESSAGES: [&str; 3] = ["partial file", "File ended prematurely", "Packet corrupt"];

/// Larger steps of the decode time are jumps of the clock. A step forward is one only in MPEG streams.
const MAX_DECODE_TIME_DECREASE: i64 = SECOND / 10;
const MAX_DECODE_TIME_INCREASE: i64 = 10 * SECOND;

/// Consecutive packets of one stream between jumps of its clock.
#[derive(Clone)]
pub(crate) struct ClockRun {
    pub(crate) first_packet_index: u64,
    /// Positions in the sequence of all streams' packets.
    pub(crate) positions: Range<u64>,
    pub(crate) times: Range<i64>,
}

#[derive(Clone, Default)]
pub(crate) struct StreamScan {
    pub(crate) packet_count: u64,
    /// Earliest presentation time, including packets that an edit list hides.
    pub(crate) first_time: i64,
    pub(crate) end_time: i64,
    /// Latest presentation time.
    pub(crate) last_time: i64,
    /// Whether the container has more than one decoder configuration.
    pub(crate) changes_configuration: bool,
    pub(crate) has_hidden_packets: bool,
    pub(crate) lacks_timestamps: bool,
    /// In decode order. Only the primary stream has them.
    pub(crate) packets: Vec<Packet>,
    pub(crate) clock_runs: Vec<ClockRun>,
    last_decode_time: Option<i64>,
    /// Sum of the steps of the decode time, without jumps.
    continuous_duration: i64,
    byte_count: u64,
}

impl StreamScan {
    pub(crate) fn get_mean_bit_s(&self) -> u32 {
        (self.byte_count as f64 * 8.0 / to_seconds(self.end_time - self.first_time).max(1.0)) as u32
    }

    /// `fields` are the pts, dts, duration, size and flags columns of ffprobe's CSV output.
    fn add_packet(
        &mut self,
        stream: &Stream,
        fields: [&str; 5],
        position: u64,
        allows_jumps: bool,
    ) -> Packet {
        let [pts, dts, duration, size, flags] = fields;
        let parse_time = |text: &str| Some(stream.to_microseconds(text.parse().ok()?));
        self.lacks_timestamps |= parse_time(pts).is_none();
        self.has_hidden_packets |= flags.contains('D');
        let time = parse_time(pts).or_else(|| parse_time(dts)).unwrap_or(self.end_time);
        if self.packet_count == 0 {
            (self.first_time, self.last_time, self.end_time) = (time, time, time);
        }
        let mut is_jump = false;
        if let Some(decode_time) = parse_time(dts)
            && let Some(previous) = self.last_decode_time.replace(decode_time)
        {
            let step = decode_time.saturating_sub(previous);
            is_jump = step < -MAX_DECODE_TIME_DECREASE
                || (allows_jumps && step > MAX_DECODE_TIME_INCREASE);
            if !is_jump {
                self.continuous_duration = self.continuous_duration.saturating_add(step);
            }
        }
        let end_time = time.saturating_add(parse_time(duration).unwrap_or(0).max(1000));
        match self.clock_runs.last_mut() {
            Some(run) if !is_jump => {
                run.positions.end = position + 1;
                run.times = run.times.start.min(time)..run.times.end.max(end_time);
            }
            _ => self.clock_runs.push(ClockRun {
                first_packet_index: self.packet_count,
                positions: position..position + 1,
                times: time..end_time,
            }),
        }
        self.packet_count += 1;
        self.first_time = self.first_time.min(time);
        self.last_time = self.last_time.max(time);
        if !flags.contains('D') {
            self.end_time = self.end_time.max(end_time);
        }
        let length = size.parse().unwrap_or(0);
        self.byte_count += u64::from(length);
        Packet { time, length, is_key: flags.contains('K') }
    }
}

pub(crate) fn check_duration(duration: i64) -> Result<(), MediaError> {
    Ok(check_limit("the duration in seconds", (duration / SECOND).max(0) as u64, MAX_DURATION_S)?)
}

/// Returns one scan for each of `probe.streams`. Fails if `primary` is truncated.
pub(crate) fn scan_packets(
    input: &Input,
    probe: &Probe,
    primary: &Stream,
) -> Result<Vec<StreamScan>, MediaError> {
    let entries = "packet=stream_index,pts,dts,duration,size,flags:packet_side_data=side_data_type";
    let mut process = (input.add_to(Invocation::new_ffprobe()))
        .add_options(&format!("-show_entries {entries} -of csv=p=0"))
        .spawn(format!("reading {:?}", input.original_path))?;
    let allows_jumps = probe.format.allows_clock_jumps();
    let mut scans = vec![StreamScan::default(); probe.streams.len()];
    for (position, line) in (0..).zip((&mut process.stdout).lines()) {
        let line = line?;
        let fields: Vec<_> = line.split(',').collect();
        if let [index, pts, dts, duration, size, flags, ..] = fields[..]
            && let Some(stream) =
                index.parse().ok().and_then(|index: usize| probe.streams.get(index))
        {
            let scan = &mut scans[stream.index];
            scan.changes_configuration |= scan.packet_count > 0 && line.contains("New Extradata");
            let packet =
                scan.add_packet(stream, [pts, dts, duration, size, flags], position, allows_jumps);
            if stream.index == primary.index {
                scan.packets.push(packet);
                check_limit("the frame count", scan.packet_count, MAX_FRAME_COUNT)?;
                check_duration(scan.continuous_duration)?;
            }
        }
    }
    let mut diagnostics = process.wait()?;
    // An MPEG stream has no end to miss. Its corrupt packets are damage, which decoding finds.
    // A WAV file's short last packet is reported as corrupt too.
    if allows_jumps || primary.codec_name.starts_with("pcm_") {
        diagnostics.clear();
    }
    let declared = primary.duration.filter(|_| !allows_jumps && primary.codec_type == "video");
    match find_truncation(&diagnostics, primary, &scans[primary.index], declared) {
        Some(cause) => Err(MediaError::Truncated { path: input.original_path.clone(), cause }),
        None => Ok(scans),
    }
}

fn find_truncation(
    diagnostics: &str,
    stream: &Stream,
    scan: &StreamScan,
    declared: Option<Seconds>,
) -> Option<String> {
    let duration = scan.end_time.saturating_sub(scan.first_time);
    let end = format!("its {} ends after {:.1} s", stream.codec_type, to_seconds(duration));
    let is_truncation = |line: &&str| TRUNCATION_MESSAGES.iter().any(|text| line.contains(text));
    if let Some(line) = diagnostics.lines().find(is_truncation) {
        return Some(format!("{end} ({})", strip_log_prefix(line)));
    }
    if scan.packet_count == 0 {
        return Some(format!("its {} stream has no frames", stream.codec_type));
    }
    // Some muxers count a delayed start in the duration, and some omit the last frame's duration.
    let tolerance = SECOND + 2 * duration / scan.packet_count as i64;
    let declared = declared.filter(|_| scan.packet_count > 1)?.0;
    (duration.max(scan.end_time) < declared.saturating_sub(tolerance))
        .then(|| format!("{end}, but its header declares {:.1} s", to_seconds(declared)))
}
