//! Whether a file ends before its container says that it does.

use std::{fs::File, io, os::unix::fs::FileExt, path::Path};

use blindcast_packaging::{SECOND, matroska::is_complete, to_seconds, zero_fill::is_cut_wave};

use crate::{
    MediaError,
    ffmpeg::strip_log_prefix,
    input::Input,
    probe::{Probe, Stream},
    scan::StreamScan,
};

/// Demuxer messages that mean missing data. ffprobe exits with status 0 after them.
const TRUNCATION_MESSAGES: [&str; 3] = ["partial file", "File ended prematurely", "Packet corrupt"];

/// Bytes per block in the search for the last page of an Ogg file, which has at most 65,307.
const OGG_TAIL_LENGTH: u64 = 1 << 17;

/// Bytes at the end of an MPEG stream that have its last packet, which has at most 65,541.
const MPEG_TAIL_LENGTH: u64 = 1 << 17;

/// What makes a file count as truncated.
#[derive(Clone, Copy, Default)]
pub(crate) struct TruncationRules {
    /// Adds the checks that packaging versions before `INVENTORY_VERSION` lack.
    pub(crate) is_strict: bool,
    /// For a dub, the duration of its film. Its header may declare further sound that it lacks.
    pub(crate) film_duration: Option<i64>,
}

/// Returns what shows that `input` is incomplete. `diagnostics` are the packet scan's messages.
pub(crate) fn find_truncation(
    input: &Input,
    probe: &Probe,
    primary: &Stream,
    scans: &[StreamScan],
    diagnostics: &str,
    TruncationRules { is_strict, film_duration }: TruncationRules,
) -> Result<Option<String>, MediaError> {
    let (scan, kind) = (&scans[primary.index], &primary.codec_type);
    let duration = scan.end_time.saturating_sub(scan.first_time);
    let end = format!("its {kind} ends after {:.1} s", to_seconds(duration));
    // The corrupt packets of an MPEG stream are damage, which decoding finds.
    // A WAV file's short last packet is reported as corrupt too.
    let is_exempt = probe.format.allows_clock_jumps() || primary.codec_name.starts_with("pcm_");
    let is_truncation = |line: &&str| TRUNCATION_MESSAGES.iter().any(|text| line.contains(text));
    if let Some(line) = diagnostics.lines().find(is_truncation).filter(|_| !is_exempt) {
        return Ok(Some(format!("{end} ({})", strip_log_prefix(strip_log_prefix(line)))));
    }
    if scan.packet_count == 0 {
        return Ok(Some(format!("its {kind} stream has no frames")));
    }
    let format_name = &*probe.format.format_name;
    let unreadable = |cause| MediaError::Unreadable { path: input.path.clone(), cause };
    // ffprobe derives the duration of a cut ASF or Ogg file from what remains.
    let is_cut = match format_name {
        "asf" => File::open(&input.path).and_then(|file| is_cut_asf(&file)),
        "ogg" if is_strict || kind == "video" => {
            File::open(&input.path).and_then(|file| is_cut_ogg(&file))
        }
        "wav" if is_strict => File::open(&input.path).and_then(|mut file| is_cut_wave(&mut file)),
        _ => Ok(false),
    };
    if is_cut.map_err(unreadable)? {
        return Ok(Some(format!("{end}, and the end of its container is missing")));
    }
    if is_strict && ends_within_packet(&input.path, format_name).map_err(unreadable)? {
        return Ok(Some(format!(
            "{end}, within a packet; if nothing is missing, remux it with `ffmpeg -c copy`"
        )));
    }
    let covers_film =
        film_duration.is_some_and(|film| duration.min(scan.end_time) >= film - SECOND);
    let checks_audio_duration = (is_strict && !covers_film)
        && (probe.format.is_mp4() || matches!(format_name, "aiff" | "flac" | "mp3" | "w64"));
    let (declared, compared_scans) = match format_name {
        _ if diagnostics.contains("Estimating duration from bitrate") => return Ok(None),
        // Matroska need not store the duration of a last frame that is held.
        "matroska,webm"
            if !diagnostics.contains("[error]")
                && File::open(&input.path)
                    .and_then(|mut file| is_complete(&mut file))
                    .map_err(unreadable)? =>
        {
            return Ok(None);
        }
        // These declare only the duration of the longest stream.
        "matroska,webm" | "flv" | "asf" => (probe.format.duration, scans),
        _ if probe.format.allows_clock_jumps() || !(kind == "video" || checks_audio_duration) => {
            return Ok(None);
        }
        _ => (primary.duration, std::slice::from_ref(scan)),
    };
    // Some muxers count a delayed start in the duration, and some omit the last frame's duration.
    let ends =
        compared_scans.iter().map(|scan| scan.end_time.saturating_sub(scan.first_time.min(0)));
    let tolerance = SECOND + 2 * duration / scan.packet_count as i64;
    let min_duration = ends.max().unwrap_or(0).saturating_add(tolerance);
    let declared = declared.filter(|declared| scan.packet_count > 1 && declared.0 > min_duration);
    // `ffmpeg -c copy` keeps the source's sample count in the header of a FLAC file that it trims.
    let remedy = match format_name {
        "flac" => "; if it was trimmed on purpose, encode it again with `ffmpeg -c:a flac`",
        _ => "",
    };
    let declared_s = declared.map(|time| to_seconds(time.0));
    Ok(declared_s.map(|time_s| format!("{end}, but its header declares {time_s:.1} s{remedy}")))
}

/// The formats that declare no length consist of packets or frames, of which the last is whole.
fn ends_within_packet(path: &Path, format_name: &str) -> io::Result<bool> {
    let file = File::open(path)?;
    let file_length = file.metadata()?.len();
    let read_tail = || {
        let mut tail = vec![0; file_length.min(MPEG_TAIL_LENGTH) as usize];
        let offset = file_length - tail.len() as u64;
        file.read_exact_at(&mut tail, offset).map(|()| tail)
    };
    Ok(match format_name {
        "mpegts" => !ends_with_transport_packets(&read_tail()?),
        "mpeg" => {
            let tail = read_tail()?;
            !(0..tail.len()).any(|offset| has_only_program_packets(&tail[offset..]))
        }
        "dv" => {
            let (mut offset, mut header, mut frame_length) = (0, [0; 4], 120_000);
            while offset + 4 <= file_length {
                file.read_exact_at(&mut header, offset)?;
                // The flag `DSF` selects 12 or 10 sequences for each channel (IEC 61834).
                if let [0x1f, _, _, flags] = header {
                    frame_length = if flags & 0x80 != 0 { 144_000 } else { 120_000 };
                }
                offset += frame_length;
            }
            offset != file_length
        }
        _ => false,
    })
}

/// A packet has 188 bytes from its sync byte on. M2TS adds 4 bytes before it, and DVB 16 after it.
fn ends_with_transport_packets(tail: &[u8]) -> bool {
    [(188, 188), (192, 188), (204, 204)].into_iter().any(|(packet_length, sync_distance)| {
        let sync_bytes = tail.iter().rev().skip(sync_distance - 1).step_by(packet_length);
        sync_bytes.take(3).all(|byte| *byte == 0x47)
    })
}

/// Returns whether `bytes` are one or more whole packets of a program stream (ISO/IEC 13818-1,
/// 2.5.3), and then only the zeros that fill a disc's sector.
fn has_only_program_packets(mut bytes: &[u8]) -> bool {
    loop {
        let length = match *bytes {
            [0, 0, 1, 0xb9, ..] => 4,
            [0, 0, 1, 0xba, marker, _, _, _, _, _, _, _, _, stuffing, ..] if marker >> 6 == 1 => {
                14 + usize::from(stuffing & 7)
            }
            [0, 0, 1, 0xba, ..] => 12,
            [0, 0, 1, 0xbb..=0xff, high, low, ..] => {
                6 + usize::from(u16::from_be_bytes([high, low]))
            }
            _ => return false,
        };
        let Some(rest) = bytes.get(length..) else { return false };
        if rest.iter().all(|byte| *byte == 0) {
            return true;
        }
        bytes = rest;
    }
}

/// An ASF file starts with its header and data objects, each with a GUID and a 64-bit length.
fn is_cut_asf(file: &File) -> io::Result<bool> {
    let (file_length, mut offset) = (file.metadata()?.len(), 0_u64);
    for _ in 0..2 {
        let mut object_length = [0; 8];
        if offset.saturating_add(24) > file_length {
            return Ok(true);
        }
        file.read_exact_at(&mut object_length, offset + 16)?;
        offset = offset.saturating_add(u64::from_le_bytes(object_length));
    }
    Ok(offset > file_length)
}

/// Returns the offset of the last block of `OGG_TAIL_LENGTH` bytes that is not all zeros.
fn find_last_nonzero_block(file: &File, file_length: u64) -> io::Result<u64> {
    let mut end = file_length;
    loop {
        let start = end.saturating_sub(OGG_TAIL_LENGTH);
        let mut block = vec![0; (end - start) as usize];
        file.read_exact_at(&mut block, start)?;
        if start == 0 || block.iter().any(|byte| *byte != 0) {
            return Ok(start);
        }
        end = start;
    }
}

/// The last page of an Ogg file is whole, and has the end-of-stream flag. Zeros may follow it.
fn is_cut_ogg(file: &File) -> io::Result<bool> {
    let file_length = file.metadata()?.len();
    // The page may start before that block, and its own last bytes may be zeros after the block.
    let offset = find_last_nonzero_block(file, file_length)?.saturating_sub(OGG_TAIL_LENGTH);
    let mut tail = vec![0; (file_length - offset).min(3 * OGG_TAIL_LENGTH) as usize];
    file.read_exact_at(&mut tail, offset)?;
    let is_final_page = || {
        let page = &tail[tail.windows(5).rposition(|signature| signature == b"OggS\0")?..];
        let (header, rest) = page.split_first_chunk::<27>()?;
        let (segment_lengths, body) = rest.split_at_checked(header[26].into())?;
        let body_length: usize = segment_lengths.iter().map(|length| usize::from(*length)).sum();
        Some(header[5] & 4 != 0 && body.len() >= body_length)
    };
    Ok(is_final_page() != Some(true))
}
