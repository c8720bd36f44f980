//! Gives concatenated MPEG recordings one continuous clock.
//!
//! ffmpeg's own correction has one offset for all streams. It inserts seconds of silence when one
//! stream's last packet arrives after another stream has jumped, so each stream is shifted here.

use std::{collections::BTreeMap, ops::Range, path::Path};

use blindcast_packaging::{SECOND, rescale};

use crate::{
    MediaError,
    ffmpeg::{Invocation, create_lookup},
    input::Input,
    probe::Probe,
    scan::{ClockRun, StreamScan},
};

/// Ticks per second of all timestamps in MPEG streams.
const MPEG_TICK_RATE: i64 = 90_000;

/// Remuxes the stream at `primary_index` and all audio of `input` to `output_path`.
pub(crate) fn join_recordings(
    input: &Input,
    probe: &Probe,
    scans: &[StreamScan],
    primary_index: usize,
    output_path: &Path,
) -> Result<(), MediaError> {
    let runs: BTreeMap<_, _> = (probe.streams.iter())
        .filter(|stream| stream.index == primary_index || stream.channels > 0)
        .map(|stream| (stream.index, &scans[stream.index].clock_runs[..]))
        .filter(|(_, runs)| !runs.is_empty())
        .collect();
    let all_runs: Vec<_> = runs.values().copied().flatten().collect();
    let starts = list_recording_starts(runs[&primary_index], &all_runs);
    let find_recording = |run: &ClockRun| {
        starts.partition_point(|start| *start <= run.positions.start.midpoint(run.positions.end))
    };
    let mut extents: BTreeMap<usize, Range<i64>> = BTreeMap::new();
    for run in all_runs {
        let extent = extents.entry(find_recording(run)).or_insert(run.times.clone());
        *extent = extent.start.min(run.times.start)..extent.end.max(run.times.end);
    }
    let (mut offsets, mut previous_end) = (BTreeMap::new(), None);
    for (recording, extent) in extents {
        let offset = previous_end.map_or(0, |end| end - extent.start);
        offsets.insert(recording, rescale(offset, MPEG_TICK_RATE, SECOND).to_string());
        previous_end = Some(extent.end + offset);
    }

    let mut invocation = input.add_to(Invocation::new_ffmpeg().add_options("-copyts"));
    for (output_index, (stream_index, runs)) in runs.into_iter().enumerate() {
        let cases: Vec<_> = (runs.iter())
            .map(|run| (run.first_packet_index as i64, offsets[&find_recording(run)].clone()))
            .collect();
        let offset = create_lookup("N", &cases);
        let [pts, dts] =
            ["PTS", "DTS"].map(|time| format!("if(eq({time},NOPTS),{time},{time}+{offset})"));
        let filter = format!("setts=pts={pts}:dts={dts}").replace(',', "\\,");
        invocation =
            invocation.add_options(&format!("-map 0:{stream_index} -bsf:{output_index} {filter}"));
    }
    let has_codec = |name| probe.streams.iter().any(|stream| stream.codec_name == name);
    let muxer = match &*probe.format.format_name {
        "mpeg" => "vob",
        _ if has_codec("pcm_bluray") => "mpegts -mpegts_m2ts_mode 1",
        _ => "mpegts",
    };
    (invocation.add_options(&format!("-c copy -copyinkf -f {muxer}")).add_output(output_path))
        .run("joining concatenated recordings")
        .map(drop)
}

/// Returns the packet position at which each recording after the first one starts. A pause of the
/// primary stream through which another stream continues starts none.
fn list_recording_starts(primary_runs: &[ClockRun], all_runs: &[&ClockRun]) -> Vec<u64> {
    let is_pause = |[previous, next]: &[ClockRun; 2]| {
        let middle = previous.times.end.midpoint(next.times.start);
        let continues = |run: &&ClockRun| {
            run.positions.contains(&next.positions.start) && run.times.contains(&middle)
        };
        previous.times.end < next.times.start && all_runs.iter().any(continues)
    };
    let jumps = primary_runs.array_windows().filter(|pair| !is_pause(pair));
    jumps.map(|[_, next]| next.positions.start).collect()
}
