//! Prints the seek latencies of an ideal system on a scenario's network, for each load.
//!
//! It has idle links, no loss and no CPU time, and divides a segment perfectly among its paths. A
//! seek reads from three holders, one from each third of the uplinks. A premiere reads from the
//! routers' memory, and from connectable caches of the fastest class in the viewer's region.
//! Usage: `cargo run --release --example roofline SCENARIO.toml`.

use std::{env, error::Error, fs, time::Duration};

use blindcast_protocol::Timestamp;
use blindcast_testkit::{
    Scenario, TitleContent,
    network::{AccessLink, Internet, LinkQueue, Nat, PeerKind, get_wire_length},
    random::create_rng,
    report::Percentiles,
    scenario::Load,
    workload::compute_playable_ratio,
};
use blindcast_transport::{ConnectionKind, shaping::Direction};
use rand::seq::IndexedRandom;

const SAMPLE_COUNT: usize = 12_000;
const HOLDER_COUNT: usize = 3;
const CHANNELS_PER_HOLDER: f64 = 4.0;
const SESSION_COUNT: f64 = 2.0;

/// TCP, TLS 1.3 and the upgrade; or ICE, DTLS 1.3 and SCTP.
const SETUP_RTT_COUNT: f64 = 3.0;

/// Connections in slow start, which send one window per round trip.
struct Window {
    next_round_ms: f64,
    rtt_ms: f64,
    length: f64,
    gain: f64,
    credit: f64,
}

impl Window {
    fn new(kind: ConnectionKind, connection_count: f64, first_byte_ms: f64, rtt_ms: f64) -> Self {
        let (length, gain) =
            if kind == ConnectionKind::WebSocket { (14_480.0, 1.0) } else { (11_600.0, 0.5) };
        Self {
            next_round_ms: first_byte_ms,
            rtt_ms,
            length: length * connection_count,
            gain,
            credit: 0.0,
        }
    }

    /// Returns the bytes that arrive in the millisecond before `now_ms`, at most `limit`.
    fn send_bytes(&mut self, now_ms: f64, limit: f64) -> f64 {
        if self.next_round_ms <= now_ms {
            (self.credit, self.next_round_ms) = (self.length, self.next_round_ms + self.rtt_ms);
        }
        let byte_count = self.credit.min(limit);
        (self.credit, self.length) =
            (self.credit - byte_count, self.length + byte_count * self.gain);
        byte_count
    }
}

/// Returns the payload bytes per millisecond.
fn get_rate(link: &AccessLink, direction: Direction, kind: ConnectionKind) -> f64 {
    const LENGTH: usize = 100_000_000;
    let time =
        LinkQueue::new(link, direction).push(Timestamp(0), kind, get_wire_length(kind, LENGTH));
    LENGTH as f64 * 1e3 / time.0 as f64
}

struct Model {
    internet: Internet,
    router: AccessLink,
    segment_duration: Duration,
    is_premiere: bool,
    is_cold_start: bool,
}

impl Model {
    fn get_rtt_ms(&self, left: &AccessLink, right: &AccessLink) -> f64 {
        let rtt_s =
            self.internet.get_latency_s(left, right) + self.internet.get_latency_s(right, left);
        (rtt_s + left.jitter_s + right.jitter_s) * 1e3
    }

    /// Returns the milliseconds until `length` bytes are whole, and until they are playable.
    fn compute_latencies(
        &self,
        viewer: &AccessLink,
        holders: [AccessLink; HOLDER_COUNT],
        length: u32,
    ) -> [f64; 2] {
        let router = AccessLink { region: viewer.region, ..self.router };
        let viewer_rtt_ms = self.get_rtt_ms(viewer, &router);
        let reply_ms = viewer_rtt_ms * (1.0 + SETUP_RTT_COUNT * f64::from(self.is_cold_start));
        let mut sources = holders.map(|holder| {
            let (rtt_ms, peer_rtt_ms) =
                (self.get_rtt_ms(&holder, &router), self.get_rtt_ms(&holder, viewer));
            let can_connect = viewer.can_connect_over_ipv4(&holder, [true; 2])
                || viewer.can_connect_over_ipv6(&holder);
            let first_byte_ms = reply_ms
                + rtt_ms
                + (SETUP_RTT_COUNT + 1.0) * peer_rtt_ms
                + viewer.get_handshake_delay(&holder).as_secs_f64() * 1e3;
            let cache_count = if self.is_premiere { CHANNELS_PER_HOLDER } else { 1.0 };
            (
                Window::new(
                    ConnectionKind::DataChannel,
                    CHANNELS_PER_HOLDER * f64::from(can_connect),
                    first_byte_ms,
                    peer_rtt_ms,
                ),
                Window::new(ConnectionKind::WebSocket, 1.0, reply_ms + rtt_ms, rtt_ms),
                get_rate(&holder, Direction::Uplink, ConnectionKind::DataChannel) * cache_count,
            )
        });
        let upstream_ms =
            sources.iter().map(|source| source.1.next_round_ms).fold(f64::MAX, f64::min);
        let first_byte_ms = if self.is_premiere { reply_ms } else { upstream_ms };
        let mut relay =
            Window::new(ConnectionKind::WebSocket, SESSION_COUNT, first_byte_ms, viewer_rtt_ms);
        let downlink_rate = get_rate(viewer, Direction::Downlink, ConnectionKind::WebSocket);
        let router_rate =
            SESSION_COUNT * get_rate(&router, Direction::Uplink, ConnectionKind::WebSocket);
        let (mut received, mut buffered) = (0.0, f64::from(length) * f64::from(self.is_premiere));
        let (mut now_ms, mut playable_ms) = (0.0, 0.0_f64);
        while received < f64::from(length) {
            now_ms += 1.0;
            let playable_ratio = compute_playable_ratio(received / f64::from(length), true);
            let buffered_ms = self.segment_duration.as_secs_f64() * 1e3 * playable_ratio;
            playable_ms = playable_ms.max(now_ms - buffered_ms);
            let mut capacity = downlink_rate;
            for (direct, upstream, uplink_rate) in &mut sources {
                let byte_count = direct.send_bytes(now_ms, capacity.min(*uplink_rate));
                capacity -= byte_count;
                buffered += upstream.send_bytes(now_ms, *uplink_rate - byte_count);
            }
            let relayed = relay.send_bytes(now_ms, capacity.min(buffered).min(router_rate));
            buffered -= relayed;
            received += downlink_rate - capacity + relayed;
        }
        [now_ms, playable_ms]
    }
}

fn draw_links(scenario: &Scenario, kind: PeerKind) -> Vec<AccessLink> {
    let (classes, rng) = (
        Vec::from_iter(0..scenario.links.len()),
        &mut create_rng(scenario.seed, "roofline", &[kind as u64]),
    );
    let fixed_class = scenario.tabs.link_index.filter(|_| kind == PeerKind::Tab);
    let draw_link = |index| {
        let class = classes
            .choose_weighted(rng, |class| scenario.links[*class].share)
            .expect("the shares sum to 1");
        AccessLink::for_peer(scenario, kind, index, fixed_class.unwrap_or(*class))
    };
    (0..SAMPLE_COUNT).map(draw_link).collect()
}

fn main() -> Result<(), Box<dyn Error>> {
    let path = env::args().nth(1).ok_or("usage: roofline SCENARIO.toml")?;
    let scenario = Scenario::parse(&fs::read_to_string(path)?, &[])?;
    let content =
        TitleContent::new(&scenario, 0, SAMPLE_COUNT as f64 * scenario.catalog.segment_duration_s);
    let mut tracks = content.generate_tracks();
    tracks.truncate(content.get_main_tracks().len());
    let get_length =
        |segment: usize| tracks.iter().map(|track| track.segments[segment].length).sum::<u32>();
    let mean_length = (0..SAMPLE_COUNT).map(|segment| f64::from(get_length(segment))).sum::<f64>()
        / SAMPLE_COUNT as f64;
    let (viewers, mut tabs) =
        (draw_links(&scenario, PeerKind::Viewer), draw_links(&scenario, PeerKind::Tab));
    tabs.retain(|tab| !tab.is_relay_only);
    tabs.sort_by(|left, right| left.uplink_bytes_per_s.total_cmp(&right.uplink_bytes_per_s));
    let [_, _, .., fastest] = tabs[..] else { return Err("every link is relay-only".into()) };
    println!("load  p50 ms  p99 ms  playable p50  playable p99");
    for (index, load) in scenario.loads.iter().enumerate() {
        let (is_premiere, is_cold_start) = match load {
            Load::Seek(load) => (false, load.cold_start),
            Load::Premiere(load) => (true, load.cold_start),
            Load::Upload(_) => continue,
        };
        let model = Model {
            internet: Internet::new(&scenario),
            router: AccessLink::for_router(scenario.routers.uplink_mbit_s, 0.0),
            segment_duration: content.get_segment_duration(),
            is_premiere,
            is_cold_start,
        };
        let (rng, group_length) =
            (&mut create_rng(scenario.seed, "holders", &[]), tabs.len() / HOLDER_COUNT);
        let latencies = Vec::from_iter(viewers.iter().enumerate().map(|(segment, viewer)| {
            let holders = std::array::from_fn(|group| match is_premiere {
                true => AccessLink {
                    nat: Nat::Open,
                    region: viewer.region,
                    seed: group as u32,
                    ..fastest
                },
                false => *tabs[group * group_length..][..group_length]
                    .choose(rng)
                    .expect("no group is empty"),
            });
            model.compute_latencies(
                viewer,
                holders,
                if is_premiere { mean_length as u32 } else { get_length(segment) },
            )
        }));
        let [whole, playable] = [0, 1]
            .map(|column| Percentiles::new(latencies.iter().map(|row| row[column])).summarize());
        println!(
            "{index:<4}{:>8}{:>8}{:>14.0}{:>14.0}",
            whole.p50, whole.p99, playable.p50, playable.p99
        );
    }
    Ok(())
}
