//! Plays the segments that a router has located in advance (journal/locating-ahead.md).

use std::time::Duration;

use blindcast_format::SegmentIndex;
use blindcast_protocol::{
    Priority, RouterId, Timestamp,
    capability::RENEWAL_INTERVAL,
    locate::{ChunkPosition, LOCATION_LIFETIME, Located, MIN_SAFE_BUFFER, ReadMode},
};

use crate::reader::{ReadError, ReadId, Reader};

/// A title's latest reply, if it has `Located::later_chunks`.
#[derive(Debug)]
pub(crate) struct LaterSegments {
    router: RouterId,
    received_at: Timestamp,
    /// The chunks of the request.
    positions: Vec<ChunkPosition>,
    located: Located,
}

impl LaterSegments {
    pub(crate) fn new(
        now: Timestamp,
        router: RouterId,
        positions: &[ChunkPosition],
        located: &Located,
    ) -> Option<Box<Self>> {
        (!located.later_chunks.is_empty()).then(|| {
            let (positions, located) = (positions.to_vec(), located.clone());
            Box::new(Self { router, received_at: now, positions, located })
        })
    }

    /// Returns whether the router was overloaded, so that a further request would be late, and would prolong that.
    pub(crate) fn is_binding(&self) -> bool {
        self.located.load.is_overloaded
    }

    /// Returns the reply for `positions`, if they are one of the later segments and it still applies.
    fn create_reply(&self, now: Timestamp, positions: &[ChunkPosition]) -> Option<Located> {
        let offset = positions.first()?.1.0.checked_sub(self.positions.first()?.1.0)?;
        let expected = (self.positions.iter())
            .map(|&(track, segment)| (track, SegmentIndex(segment.0.wrapping_add(offset))));
        let mut segments = self.located.later_chunks.chunks_exact(self.positions.len());
        let chunks = segments.nth(offset.checked_sub(1)? as usize)?;
        (now - self.received_at < LOCATION_LIFETIME && expected.eq(positions.iter().copied())).then(
            || Located {
                chunks: chunks.to_vec(),
                later_chunks: Vec::new(),
                pushes: Vec::new(),
                channel_pushes: Vec::new(),
                complete_lanes: Default::default(),
                ..self.located.clone()
            },
        )
    }
}

/// Returns the priority for a playback read that is due within `deadline`, which is about half its buffer.
fn get_playback_priority(deadline: Duration) -> Priority {
    if 2 * deadline < MIN_SAFE_BUFFER { Priority::Prefill } else { Priority::Playback }
}

impl Reader {
    /// Starts the fetches of `read` from an earlier reply. Returns false if it needs a request, as it does
    /// to replace a lane, to raise its priority or to rebuffer, unless that reply is binding.
    pub(crate) fn try_start_located_read(&mut self, now: Timestamp, read: ReadId) -> bool {
        let Some(active) = self.reads.get_mut(&read) else { return false };
        let Some(title) = self.titles.get_mut(&active.root) else { return false };
        title.remove_failed_lanes(now, &self.endpoint);
        let (Some(later), Some(header)) = (&title.later_segments, &title.header) else {
            return false;
        };
        let is_binding = later.is_binding();
        if active.options.mode != ReadMode::Playback
            && !(is_binding && active.options.is_continuation)
        {
            return false;
        }
        let Some(mut located) = later.create_reply(now, &active.positions) else { return false };
        let (router, granted) = (later.router, located.capability.get_unverified().grant.priority);
        let priority = active.options.deadline.map_or(Priority::Playback, get_playback_priority);
        if (priority < granted && !is_binding)
            || !self.endpoint.list_request_routers().contains(&router)
        {
            return false;
        }
        (active.max_priority, active.renew_at) = (priority, Some(now + RENEWAL_INTERVAL));
        let (lanes, endpoint) = (&title.lanes, &mut self.endpoint);
        if let Err(cause) = active.start_fetches(now, router, header, &mut located, lanes, endpoint)
        {
            self.retry_read(now, read, ReadError::from_reply(router, cause));
        }
        true
    }
}
