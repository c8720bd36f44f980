//! A host's connection to the network, and which hosts can open a data channel to each other.

use std::time::Duration;

use blindcast_protocol::Timestamp;
use blindcast_transport::{ConnectionKind, shaping::Direction};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::Algorithm;
use crate::{
    Scenario,
    random::{create_rng, hash_to_ratio, sample_index},
    scenario::{LinkClass, convert_mbit_s_to_bytes_per_s},
};

/// Seconds of packets that a typical home gateway queues.
const DEFAULT_BUFFER_S: f64 = 0.05;

const JITTER_INTERVAL: Duration = Duration::from_millis(100);

/// What a data channel's handshake takes in Chromium beyond its round trips.
const BROWSER_HANDSHAKE_DELAY: Duration = Duration::from_millis(35);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Nat {
    /// The host has a public address.
    Absent,
    /// One public port for all destinations, which accepts datagrams from anyone.
    Open,
    /// One public port, which accepts datagrams only from addresses that the host has sent to.
    PortRestricted,
    /// Another public port for each destination, which accepts datagrams only from there.
    Symmetric,
}

/// The program that a planned peer runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PeerKind {
    Tab,
    Viewer,
    Device,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct AccessLink {
    pub uplink_bytes_per_s: f64,
    pub downlink_bytes_per_s: f64,
    /// For a peer, to a router of its region. For a router, to another router of its region.
    pub rtt_s: f64,
    /// The most that jitter adds in each direction.
    pub jitter_s: f64,
    /// The longest wait in the queue of each direction. Later packets are dropped.
    pub buffer_s: f64,
    /// Applies to each packet in each direction.
    pub loss_ratio: f64,
    /// Determines the jitter, and the RTT to each other peer.
    pub seed: u32,
    pub region: u16,
    pub nat: Nat,
    /// In `sim`, hosts with the same value share a public IP address.
    pub household: Option<u8>,
    pub has_ipv6: bool,
    /// All UDP is blocked.
    pub is_relay_only: bool,
    /// Handshakes and data channel rates have Chromium's costs.
    pub is_browser: bool,
    /// Connections have the native driver's congestion control instead of a browser's.
    pub has_native_sctp: bool,
    pub is_router: bool,
}

impl AccessLink {
    /// Returns a lossless, symmetric link of a peer with a public IPv4 address.
    pub fn new(mbit_s: f64, rtt_ms: f64) -> Self {
        let bytes_per_s = convert_mbit_s_to_bytes_per_s(mbit_s);
        Self {
            uplink_bytes_per_s: bytes_per_s,
            downlink_bytes_per_s: bytes_per_s,
            rtt_s: rtt_ms / 1e3,
            jitter_s: 0.0,
            buffer_s: DEFAULT_BUFFER_S,
            loss_ratio: 0.0,
            seed: 0,
            region: 0,
            nat: Nat::Absent,
            household: None,
            has_ipv6: false,
            is_relay_only: false,
            is_browser: false,
            has_native_sctp: false,
            is_router: false,
        }
    }

    /// Returns the link of a router, whose downlink is not limited.
    pub fn for_router(uplink_mbit_s: f64, rtt_ms: f64) -> Self {
        Self {
            downlink_bytes_per_s: f64::INFINITY,
            is_router: true,
            ..Self::new(uplink_mbit_s, rtt_ms)
        }
    }

    /// Returns the link of each edge. It is like a router's.
    pub fn list_for_edges(scenario: &Scenario) -> Vec<Self> {
        let Some(edges) = scenario.edges else { return Vec::new() };
        let link = Self::for_router(edges.uplink_mbit_s, scenario.routers.rtt_ms);
        let regions = (0..scenario.regions.len().max(1) as u16).cycle();
        regions.take(edges.count).map(|region| Self { region, ..link }).collect()
    }

    /// Returns the link of a server in the first region, with the shortest RTT of `scenario`.
    pub fn for_server(scenario: &Scenario, mbit_s: f64) -> Self {
        let rtts_ms = scenario.links.iter().map(|link| link.rtt_ms);
        Self { has_native_sctp: true, ..Self::new(mbit_s, rtts_ms.fold(f64::INFINITY, f64::min)) }
    }

    /// Panics if `scenario` has no archive node.
    pub fn for_archive(scenario: &Scenario, archive: usize) -> Self {
        let mbit_s = scenario.storage.archive_mbit_s.expect("the scenario has an archive node");
        Self { seed: archive as u32, ..Self::for_server(scenario, mbit_s) }
    }

    /// Draws the link of the peer with `index` in the plan's list of `kind`, whose class is `link`.
    pub fn for_peer(scenario: &Scenario, kind: PeerKind, index: usize, link: usize) -> Self {
        let rng = &mut create_rng(scenario.seed, "access link", &[kind as u64, index as u64]);
        let (network, nats) = (&scenario.network, list_nat_shares(scenario));
        Self {
            jitter_s: network.jitter_ms / 1e3,
            seed: rng.random(),
            region: sample_index(scenario.regions.iter().map(|region| region.share), rng) as u16,
            nat: nats[sample_index(nats.iter().map(|(_, share)| *share), rng)].0,
            has_ipv6: rng.random_bool(network.ipv6_ratio),
            is_browser: network.browser_costs && kind != PeerKind::Device,
            has_native_sctp: kind == PeerKind::Device,
            ..Self::from(&scenario.links[link])
        }
    }

    /// Returns the congestion control with which this host sends.
    pub fn get_algorithm(&self, kind: ConnectionKind) -> Algorithm {
        match (kind, self.is_router || self.has_native_sctp) {
            (ConnectionKind::WebSocket, true) => Algorithm::Bbr,
            (ConnectionKind::WebSocket, false) => Algorithm::Cubic,
            (ConnectionKind::DataChannel, true) => Algorithm::NativeSctp,
            (ConnectionKind::DataChannel, false) => Algorithm::Sctp,
        }
    }

    /// Returns the delay that jitter adds to a packet that passes this link at `now`.
    pub fn get_jitter(&self, now: Timestamp, direction: Direction) -> Duration {
        if self.jitter_s == 0.0 {
            return Duration::ZERO;
        }
        let interval = (now.0 + u64::from(self.seed)) / JITTER_INTERVAL.as_micros() as u64;
        let ratio = hash_to_ratio(self.seed, (interval as u32) << 1 | direction as u32);
        Duration::from_micros((self.jitter_s * ratio * 1e6) as u64)
    }

    pub fn get_handshake_delay(&self, remote: &Self) -> Duration {
        if self.is_browser || remote.is_browser { BROWSER_HANDSHAKE_DELAY } else { Duration::ZERO }
    }

    /// Returns whether ICE finds an IPv4 path. `has_candidates` tells whether this host has the
    /// public address of `remote`, and whether `remote` has that of this host.
    pub fn can_connect_over_ipv4(&self, remote: &Self, has_candidates: [bool; 2]) -> bool {
        let has_path = (has_candidates[0] && remote.nat <= Nat::Open)
            || (has_candidates[1] && self.nat <= Nat::Open)
            || (has_candidates == [true; 2] && self.nat.max(remote.nat) < Nat::Symmetric);
        has_path && !self.is_relay_only && !remote.is_relay_only
    }

    /// Returns whether ICE finds an IPv6 path if both hosts offer their addresses.
    pub fn can_connect_over_ipv6(&self, remote: &Self) -> bool {
        [self, remote].iter().all(|link| link.has_ipv6 && !link.is_relay_only)
    }
}

impl From<&LinkClass> for AccessLink {
    fn from(class: &LinkClass) -> Self {
        Self {
            downlink_bytes_per_s: convert_mbit_s_to_bytes_per_s(class.downlink_mbit_s),
            buffer_s: class.queue_ms.map_or(DEFAULT_BUFFER_S, |queue_ms| queue_ms / 1e3),
            loss_ratio: class.loss_ratio,
            is_relay_only: class.relay_only,
            ..Self::new(class.uplink_mbit_s, class.rtt_ms)
        }
    }
}

fn list_nat_shares(scenario: &Scenario) -> [(Nat, f64); 3] {
    let nat = scenario.network.nat;
    [
        (Nat::Open, nat.open),
        (Nat::PortRestricted, nat.port_restricted),
        (Nat::Symmetric, nat.symmetric),
    ]
}

/// Returns the probability that two peers of `scenario` cannot open a data channel.
pub fn compute_failed_pair_ratio(scenario: &Scenario) -> f64 {
    let (ipv6_ratio, mut groups) = (scenario.network.ipv6_ratio, Vec::new());
    for class in &scenario.links {
        for (nat, nat_share) in list_nat_shares(scenario) {
            for (has_ipv6, ipv6_share) in [(true, ipv6_ratio), (false, 1.0 - ipv6_ratio)] {
                let link = AccessLink { nat, has_ipv6, ..class.into() };
                groups.push((link, class.share * nat_share * ipv6_share));
            }
        }
    }
    let mut ratio = 0.0;
    for (left, left_share) in &groups {
        for (right, right_share) in &groups {
            if !left.can_connect_over_ipv4(right, [true; 2]) && !left.can_connect_over_ipv6(right) {
                ratio += left_share * right_share;
            }
        }
    }
    ratio
}
