//! Peers that are avoided for a while after a failure.

use std::{collections::VecDeque, time::Duration};

use blindcast_format::PeerId;
use blindcast_protocol::Timestamp;

const FAILURE_MEMORY_DURATION: Duration = Duration::from_secs(30);
const MAX_FAILURE_COUNT: usize = 32;

/// Peers that failed recently.
#[derive(Debug, Default)]
pub(crate) struct RecentFailures(VecDeque<(PeerId, Timestamp)>);

impl RecentFailures {
    pub(crate) fn insert(&mut self, now: Timestamp, peer: PeerId) {
        if self.0.len() == MAX_FAILURE_COUNT {
            self.0.pop_front();
        }
        self.0.push_back((peer, now + FAILURE_MEMORY_DURATION));
    }

    pub(crate) fn list(&self, now: Timestamp) -> impl Iterator<Item = PeerId> {
        self.0.iter().filter(move |(_, until)| *until > now).map(|(peer, _)| *peer)
    }

    pub(crate) fn contains(&self, now: Timestamp, peer: PeerId) -> bool {
        self.list(now).any(|failed| failed == peer)
    }
}
