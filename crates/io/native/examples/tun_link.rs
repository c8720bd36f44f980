//! Joins two TUN devices by the emulated access link of `blindcast bench`, for programs such as
//! browsers that do not use this driver. Not every kernel has netem.
//!
//! Prints `ready` when both devices exist, and forwards packets after a line on standard input.
//! In between, the caller moves the inner device to the program's network namespace.

use std::{collections::BTreeMap, io, time::Duration};

use blindcast_native::get_time;
use blindcast_testkit::{
    network::AccessLink,
    shaping::{Wire, get_release_time},
};
use blindcast_transport::{ConnectionKind, shaping::Direction};
use clap::Parser;
use tun_rs::DeviceBuilder;

/// Bytes of the IPv4 and UDP headers.
const HEADER_LENGTH: usize = 28;

#[derive(Parser)]
struct Options {
    inner_device: String,
    outer_device: String,
    uplink_mbit_s: f64,
    downlink_mbit_s: f64,
    rtt_ms: f64,
    loss_ratio: f64,
    /// Adds the whole RTT to the packets of peers too.
    #[arg(long)]
    unshaped_peers: bool,
    /// Capacity of the queue in each direction.
    #[arg(long, default_value_t = 50.0)]
    queue_ms: f64,
}

fn is_from_router(packet: &[u8]) -> bool {
    const IP_PROTOCOL_TCP: u8 = 6;
    const STUN_BINDING_SUCCESS: [u8; 2] = [1, 1];
    // Unlike a peer's ICE response, a STUN server's response is too short to be authenticated.
    const MIN_ICE_RESPONSE_LENGTH: usize = 56;
    let payload = packet.get(HEADER_LENGTH..).unwrap_or_default();
    packet.get(9) == Some(&IP_PROTOCOL_TCP)
        || payload.starts_with(&STUN_BINDING_SUCCESS) && payload.len() < MIN_ICE_RESPONSE_LENGTH
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let options = Options::parse();
    let inner = DeviceBuilder::new().name(options.inner_device).build_async()?;
    let outer = DeviceBuilder::new().name(options.outer_device).build_async()?;
    println!("ready");
    io::stdin().read_line(&mut String::new())?;

    let rtt = Duration::from_secs_f64(options.rtt_ms / 1e3);
    let mut wire = Wire::new(AccessLink {
        downlink_bytes_per_s: options.downlink_mbit_s * 1e6 / 8.0,
        loss_ratio: options.loss_ratio,
        buffer_s: options.queue_ms / 1e3,
        seed: rand::random(),
        ..AccessLink::new(options.uplink_mbit_s, options.rtt_ms)
    });
    let (mut sent, mut received) = (vec![0; 1 << 16], vec![0; 1 << 16]);
    let mut pending = BTreeMap::new();
    for sequence in 0_u64.. {
        let timeout = pending.keys().next().map(|&(release_time, _)| release_time - get_time());
        let arrival = tokio::select! {
            length = inner.recv(&mut sent) => Some((Direction::Uplink, &sent[..length?], &outer)),
            length = outer.recv(&mut received) => {
                Some((Direction::Downlink, &received[..length?], &inner))
            }
            () = tokio::time::sleep(timeout.unwrap_or(Duration::MAX)) => None,
        };
        let now = get_time();
        if let Some((direction, packet, target)) = arrival
            && let Some(time) =
                wire.transmit(now, direction, ConnectionKind::DataChannel, packet.len() as u32)
        {
            // Peers delay what they send, but routers do not.
            let is_delayed =
                direction == Direction::Uplink || options.unshaped_peers || is_from_router(packet);
            let release_time = get_release_time(if is_delayed { time + rtt / 2 } else { time });
            pending.insert((release_time, sequence), (target, packet.to_vec()));
        }
        while let Some(entry) = pending.first_entry().filter(|entry| entry.key().0 <= now) {
            let (target, packet) = entry.remove();
            target.send(&packet).await?;
        }
    }
    Ok(())
}
