//! One pass over a source's packets, without decoding: real extents, keyframes and truncation.

use std::{io::BufRead, ops::Range};

use blindcast_packaging::{SECOND, check_limit, plan::Packet, to_seconds};

use crate::{
    MediaError,
    ffmpeg::{Invocation, strip_log_prefix},
    input::Input,
    probe::{Probe, Stream},
    truncation::{TruncationRules, find_truncation},
};

const MAX_DURATION_S: u64 = 24 * 3600;

/// Bounds the memory of the frame index: 24 hours at 120 frames per second.
const MAX_FRAME_COUNT: u64 = 24 * 3600 * 120;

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
    /// With reordered frames, presentation times jump some packets before these do.
    pub(crate) decode_times: Range<i64>,
}

/// The result of one pass over a file's packets.
pub(crate) struct FileScan {
    /// One for each stream of the probe.
    pub(crate) streams: Vec<StreamScan>,
    /// Streams that start too late for the probe to list them.
    pub(crate) unlisted_count: usize,
    /// The demuxer's first message about damaged data.
    pub(crate) damage: Option<String>,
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
    /// Packets that no edit list hides.
    pub(crate) visible_count: usize,
    /// The earliest and the latest presentation time of those packets.
    pub(crate) visible_times: Option<[i64; 2]>,
    /// Whether an edit list hides packets between two visible ones.
    pub(crate) has_cuts: bool,
    /// Hidden packets after the last visible one. It is `None` before the first visible one.
    pub(crate) hidden_tail_count: Option<u64>,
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
        let is_hidden = flags.contains('D');
        self.has_hidden_packets |= is_hidden;
        if is_hidden {
            self.hidden_tail_count = self.hidden_tail_count.map(|count| count + 1);
            // The decode times of an edit's hidden packets overlap those of its neighbor.
            self.last_decode_time = None;
        } else {
            self.has_cuts |= self.hidden_tail_count.replace(0) > Some(0);
        }
        let time = parse_time(pts).or_else(|| parse_time(dts)).unwrap_or(self.end_time);
        if self.packet_count == 0 {
            (self.first_time, self.last_time, self.end_time) = (time, time, time);
        }
        let mut is_jump = false;
        if let Some(decode_time) = parse_time(dts).filter(|_| !is_hidden)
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
        let decode_time = parse_time(dts).unwrap_or(time);
        match self.clock_runs.last_mut() {
            Some(run) if !is_jump => {
                run.positions.end = position + 1;
                run.times = run.times.start.min(time)..run.times.end.max(end_time);
                run.decode_times.end = decode_time;
            }
            _ => self.clock_runs.push(ClockRun {
                first_packet_index: self.packet_count,
                positions: position..position + 1,
                times: time..end_time,
                decode_times: decode_time..decode_time,
            }),
        }
        self.packet_count += 1;
        self.first_time = self.first_time.min(time);
        self.last_time = self.last_time.max(time);
        if !is_hidden {
            self.end_time = self.end_time.max(end_time);
            self.visible_count += 1;
            let [first, last] = self.visible_times.unwrap_or([time; 2]);
            self.visible_times = Some([first.min(time), last.max(time)]);
        }
        let length = size.parse().unwrap_or(0);
        self.byte_count += u64::from(length);
        Packet { time, length, is_key: flags.contains('K') }
    }
}

pub(crate) fn check_duration(duration: i64) -> Result<(), MediaError> {
    Ok(check_limit("the duration in seconds", (duration / SECOND).max(0) as u64, MAX_DURATION_S)?)
}

/// Fails if the file is truncated.
pub(crate) fn scan_packets(
    input: &Input,
    probe: &Probe,
    primary: &Stream,
    rules: TruncationRules,
) -> Result<FileScan, MediaError> {
    let entries = "packet=stream_index,pts,dts,duration,size,flags:packet_side_data=side_data_type";
    let mut process = (input.add_to(Invocation::new_ffprobe().add_options("-v level+warning")))
        .add_options(&format!("-show_entries {entries}:format=nb_streams -of csv=p=0"))
        .spawn(format!("reading {:?}", input.original_path))?;
    let allows_jumps = probe.format.allows_clock_jumps();
    let mut scans = vec![StreamScan::default(); probe.streams.len()];
    let mut unlisted_count = 0;
    for (position, line) in (0..).zip((&mut process.stdout).lines()) {
        let line = line?;
        if let Ok(stream_count) = line.parse::<usize>() {
            unlisted_count = stream_count.saturating_sub(scans.len());
        }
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
    let diagnostics = process.wait()?;
    if let Some(cause) = find_truncation(input, probe, primary, &scans, &diagnostics, rules)? {
        return Err(MediaError::Truncated { path: input.original_path.clone(), cause });
    }
    let demuxer_prefix = format!("[{} @ ", probe.format.format_name);
    let find_damage = |line: &str| {
        let message = line.starts_with(&demuxer_prefix).then(|| strip_log_prefix(line))?;
        let is_corrupt = allows_jumps && message.contains("Packet corrupt");
        (message.starts_with("[error]") || is_corrupt).then(|| strip_log_prefix(message).to_owned())
    };
    let damage = diagnostics.lines().find_map(find_damage);
    Ok(FileScan { streams: scans, unlisted_count, damage })
}
