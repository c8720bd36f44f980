//! Prints lower bounds of seek latency for a scenario's links and segment sizes.
//!
//! The bounds assume idle links, no loss, no CPU time, no router bytes and a perfect division of
//! the segment among its sources. Usage: `cargo run --release --example roofline SCENARIO.toml`.

use std::{env, error::Error, fs};

use blindcast_protocol::locate::LANE_COUNT;
use blindcast_testkit::{Scenario, TitleContent, random::create_rng, scenario::LinkClass};
use rand::{RngExt, seq::IndexedRandom};

const SAMPLE_COUNT: usize = 20_000;

/// Chromium's data channel: payload share of a packet, first window in bytes, growth per round trip.
const PAYLOAD_SHARE: f64 = 1160.0 / 1238.0;
const INITIAL_WINDOW: f64 = 11_600.0;
const WINDOW_GROWTH: f64 = 1.5;

/// Round trips from the seek to the first byte: two of signaling, three of handshake, one request.
const COLD_RTT_COUNT: f64 = 6.0;

/// Returns the milliseconds until `byte_count` bytes have arrived from `sources`. With a
/// `channel_count`, that many new channels to each source pay a handshake and slow start.
fn compute_latency(
    viewer: &LinkClass,
    sources: &[&LinkClass],
    byte_count: f64,
    channel_count: Option<f64>,
) -> u32 {
    let get_rate = |mbit_s: f64| mbit_s * 125.0 * PAYLOAD_SHARE;
    let mut received = 0.0;
    for elapsed_ms in 1.. {
        let offered = sources.iter().map(|source| {
            let rtt = (viewer.rtt_ms + source.rtt_ms) / 2.0;
            let round = f64::from(elapsed_ms) / rtt - channel_count.map_or(1.0, |_| COLD_RTT_COUNT);
            let window_rate = channel_count.map_or(f64::MAX, |count| {
                count * INITIAL_WINDOW * WINDOW_GROWTH.powf(round + 0.5) / rtt
            });
            if round < 0.0 { 0.0 } else { window_rate.min(get_rate(source.uplink_mbit_s)) }
        });
        received += offered.sum::<f64>().min(get_rate(viewer.downlink_mbit_s));
        if received >= byte_count {
            return elapsed_ms;
        }
    }
    unreachable!("the loop ends when the bytes have arrived")
}

fn main() -> Result<(), Box<dyn Error>> {
    let path = env::args().nth(1).ok_or("usage: roofline SCENARIO.toml")?;
    let scenario = Scenario::parse(&fs::read_to_string(path)?, &[])?;
    let content =
        TitleContent::new(&scenario, 0, SAMPLE_COUNT as f64 * scenario.catalog.segment_duration_s);
    let (tracks, played_tracks) = (content.generate_tracks(), content.get_played_tracks());
    let links: Vec<&LinkClass> = scenario.links.iter().filter(|link| !link.relay_only).collect();
    let fastest = *links
        .iter()
        .max_by(|left, right| left.uplink_mbit_s.total_cmp(&right.uplink_mbit_s))
        .ok_or("every link is relay-only")?;
    let cases = [
        ("3 random holders, open channels", false, None),
        ("3 random holders, 1 new channel each", false, Some(1.0)),
        ("3 random holders, 3 new channels each", false, Some(3.0)),
        ("lanes on the fastest links, open channels", true, None),
        ("lanes on the fastest links, new channels", true, Some(1.0)),
    ];
    println!("{:<44}{:>8}{:>8}", "sources", "p50 ms", "p99 ms");
    for (name, is_hot, channel_count) in cases {
        let mut rng = create_rng(scenario.seed, "roofline", &[]);
        let mut latencies = Vec::from_iter((0..SAMPLE_COUNT).map(|_| {
            let segment = rng.random_range(0..SAMPLE_COUNT);
            let lengths = played_tracks
                .iter()
                .map(|track| f64::from(tracks[usize::from(track.0)].segments[segment].length));
            let mut draw_link = || {
                *links.choose_weighted(&mut rng, |link| link.share).expect("shares are positive")
            };
            let sources = if is_hot {
                vec![fastest; LANE_COUNT]
            } else {
                vec![draw_link(), draw_link(), draw_link()]
            };
            compute_latency(draw_link(), &sources, lengths.sum(), channel_count)
        }));
        latencies.sort_unstable();
        println!(
            "{name:<44}{:>8}{:>8}",
            latencies[SAMPLE_COUNT / 2],
            latencies[SAMPLE_COUNT * 99 / 100]
        );
    }
    Ok(())
}
