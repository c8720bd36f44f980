//! The state of an access link that a node's datagrams and WebSockets share.

use std::{
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use blindcast_protocol::Timestamp;
use blindcast_transport::{ConnectionKind, shaping::Direction};
use rand::{RngExt, SeedableRng, rngs::SmallRng};

use crate::network::{AccessLink, LinkQueue};

/// Packets are released this early, which cancels the mean lateness of tokio's millisecond timers
/// and lets one wake-up release a batch.
const RELEASE_ADVANCE: Duration = Duration::from_micros(800);

pub fn get_release_time(arrival_time: Timestamp) -> Timestamp {
    Timestamp(arrival_time.0.saturating_sub(RELEASE_ADVANCE.as_micros() as u64))
}

/// Returns whether `url` is `router_url` with or without a path.
pub(super) fn is_same_router(url: &str, router_url: &str) -> bool {
    url.strip_prefix(router_url).is_some_and(|path| path.is_empty() || path.starts_with('/'))
}

/// Arrays are indexed by [`Direction`].
pub struct Wire {
    pub(super) link: AccessLink,
    queues: [LinkQueue; 2],
    /// Jitter does not reorder, so no packet leaves before the previous one.
    last_exit_times: [Timestamp; 2],
    rng: SmallRng,
    pub(super) unreachable_urls: Vec<String>,
}

impl Wire {
    pub fn new(link: AccessLink) -> Self {
        Self {
            link,
            queues: [Direction::Uplink, Direction::Downlink]
                .map(|direction| LinkQueue::new(&link, direction)),
            last_exit_times: Default::default(),
            rng: SmallRng::seed_from_u64(link.seed.into()),
            unreachable_urls: Vec::new(),
        }
    }

    pub(super) fn get_queue(&mut self, direction: Direction) -> &mut LinkQueue {
        &mut self.queues[direction as usize]
    }

    pub(super) fn is_reachable(&self, url: &str) -> bool {
        !self.unreachable_urls.iter().any(|other| is_same_router(url, other))
    }

    /// Returns when a packet has passed the link, or `None` if it is dropped or lost.
    pub fn transmit(
        &mut self,
        now: Timestamp,
        direction: Direction,
        kind: ConnectionKind,
        length: u32,
    ) -> Option<Timestamp> {
        // A router's queue is in its own kernel, which blocks the sender instead of dropping.
        if !self.link.is_router && self.get_queue(direction).get_free_length(now, kind) == 0 {
            return None;
        }
        let exit_time = self.transmit_reliably(now, direction, kind, length);
        (!self.rng.random_bool(self.link.loss_ratio)).then_some(exit_time)
    }

    pub(super) fn transmit_reliably(
        &mut self,
        now: Timestamp,
        direction: Direction,
        kind: ConnectionKind,
        length: u32,
    ) -> Timestamp {
        let time = self.get_queue(direction).push(now, kind, length)
            + self.link.get_jitter(now, direction);
        let exit_time = &mut self.last_exit_times[direction as usize];
        *exit_time = time.max(*exit_time);
        *exit_time
    }
}

#[derive(Clone)]
pub(super) struct SharedWire(Arc<Mutex<Wire>>);

impl SharedWire {
    pub(super) fn new(link: AccessLink) -> Self {
        Self(Arc::new(Mutex::new(Wire::new(link))))
    }

    pub(super) fn lock(&self) -> MutexGuard<'_, Wire> {
        self.0.lock().expect("no code panics while it holds the link's state")
    }
}
