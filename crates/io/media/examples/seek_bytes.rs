//! Prints the mean bytes that a seek needs for its first frame in each segment layout.
//!
//! Usage: `cargo run --example seek_bytes FILM...`

use blindcast_format::{BLOCK_LENGTH, SegmentIndex, TrackIndex};
use blindcast_media::{PackageOptions, WorkDirectory, package_film};
use blindcast_packaging::layout::{SeekIndex, SegmentTable};

/// Microseconds past its target that a decoder needs, and between the sampled targets.
const DECODER_LEAD: i64 = 100_000;
const TARGET_INTERVAL: usize = 50_000;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    println!("segment KB, deferred %, first frame KB in decode order, exact, planned; skipped %");
    for path in std::env::args().skip(1) {
        let options = PackageOptions { no_renditions: true, ..Default::default() };
        let film =
            package_film(path.as_ref(), &options, &WorkDirectory::create_temporary()?, &|_| ())?;
        let track = film.get_table(TrackIndex(0)).ok_or("the first track is not video")?;
        let (header, index) = (track.get_header(), SeekIndex::create(track, &film.metadata, 0));
        let mut rows = Vec::new();
        for (segment, times_ms) in
            (0..).map(SegmentIndex).zip(film.metadata.timeline.iter()).skip(1)
        {
            let bytes = film.read_segment(TrackIndex(0), segment)?;
            let table = SegmentTable::parse(header, &bytes)?.ok_or("a segment is truncated")?;
            let [start, end] = [times_ms.start, times_ms.end].map(|time_ms| time_ms as i64 * 1000);
            let sum_disposable = |end| -> f64 {
                let earlier = table
                    .samples
                    .iter()
                    .filter(|stored| stored.sample.get_presentation_time() < end);
                let frames = earlier.map(|stored| &bytes[stored.data.clone()]);
                frames
                    .filter(|frame| header.is_disposable(frame))
                    .map(|frame| frame.len() as f64)
                    .sum()
            };
            for target in (start..end).step_by(TARGET_INTERVAL) {
                let (length, half_block) = (bytes.len() as f64, f64::from(BLOCK_LENGTH) / 2.0);
                let due = header.to_ticks(target + DECODER_LEAD);
                let last = table
                    .samples
                    .iter()
                    .rfind(|stored| stored.sample.get_presentation_time() <= due);
                let prefix = last.map_or(0, |stored| stored.data.end) as f64 + half_block;
                let exact = prefix - sum_disposable(table.get_preroll_end(header.to_ticks(target)));
                let get_fraction = |time| (time - start) as f64 / (end - start) as f64;
                let times = get_fraction(target)..get_fraction(target + DECODER_LEAD);
                let get_length = |range: std::ops::Range<f64>| (range.end - range.start) * length;
                let (planned, skipped) =
                    match index.as_ref().and_then(|index| index.plan_seek(segment, times)) {
                        Some(shares) => (
                            shares.urgent.map(get_length).iter().sum::<f64>() + 3.0 * half_block,
                            get_length(shares.skipped),
                        ),
                        None => (prefix, 0.0),
                    };
                rows.push([length, sum_disposable(i64::MAX), prefix, exact, planned, skipped]);
            }
        }
        let [length, deferred, prefix, exact, planned, skipped] = std::array::from_fn(|column| {
            rows.iter().map(|row| row[column]).sum::<f64>() / rows.len() as f64 / 1e3
        });
        let [deferred, skipped] = [deferred, skipped].map(|part| 100.0 * part.abs() / length);
        println!(
            "{length:5.0} {deferred:3.0} {prefix:5.0} {exact:5.0} {planned:5.0} {skipped:3.0}  {path}: {}",
            film.notes[0]
        );
    }
    Ok(())
}
