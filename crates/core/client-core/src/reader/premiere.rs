//! Keeps a viewer's lanes ready for a premiere (journal/warm-audience.md).

use std::time::Duration;

use blindcast_format::{BlockRange, MerkleRoot, SegmentIndex};
use blindcast_protocol::{
    Priority, Timestamp,
    locate::{LANE_COUNT, Located, get_chunk_blocks},
};
use blindcast_transfer::{SourceSet, UNIT_BLOCK_COUNT};

use crate::reader::{
    Reader,
    titles::{LaneStage, Premiere},
};

/// Interval between requests for lanes. It is shorter than the timeout after which a router
/// releases an idle viewer's lanes.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(6);

/// Least time from the first request for lanes to the second, in which their channels open.
const CONNECT_DURATION: Duration = Duration::from_secs(1);

/// Blocks of the title's opening that a viewer reads once and discards: one unit from each lane.
const WARM_UP_BLOCK_COUNT: u32 = LANE_COUNT as u32 * UNIT_BLOCK_COUNT;

/// Deadline of the warm-up read. It is long so that the read does not fall back to a relay.
const WARM_UP_DEADLINE: Duration = Duration::from_secs(60);

impl Reader {
    pub(crate) fn handle_premiere(&mut self, now: Timestamp, root: MerkleRoot, duration: Duration) {
        if let Some(title) = self.titles.get_mut(&root) {
            let new = Premiere { warm_at: now, ends_at: now, stage: LaneStage::Unrequested };
            title.premiere.get_or_insert(new).ends_at = now + duration;
        }
    }

    /// Renews the lanes of awaited titles. A router assigns them to any request for the title.
    pub(crate) fn warm_premieres(&mut self, now: Timestamp) {
        let mut requests = Vec::new();
        for (&root, title) in &mut self.titles {
            title.premiere.take_if(|premiere| premiere.ends_at <= now);
            let Some(premiere) = title.premiere.as_mut().filter(|premiere| premiere.warm_at <= now)
            else {
                continue;
            };
            premiere.warm_at = now + RENEWAL_INTERVAL;
            match premiere.stage {
                LaneStage::Unrequested => {
                    // Spreads the requests of an audience, which is notified together.
                    let phase = f64::from(self.endpoint.get_peer_id().0[0]) / 255.0;
                    premiere.warm_at = now
                        + CONNECT_DURATION
                        + (RENEWAL_INTERVAL - CONNECT_DURATION).mul_f64(phase);
                    premiere.stage = LaneStage::Connecting;
                }
                LaneStage::Connecting => premiere.stage = LaneStage::Connected,
                LaneStage::Connected | LaneStage::Warm => {}
            }
            let range = title.ticket.get_unverified_claims().ranges.first();
            requests.extend(range.map(|range| (root, (range.track, SegmentIndex(range.start)))));
        }
        for (root, position) in requests {
            self.prepare(now, root, &[position]);
        }
    }

    /// Takes the lanes through the first rounds of slow start. `located` must have been validated.
    pub(crate) fn warm_up_lanes(&mut self, now: Timestamp, root: MerkleRoot, located: &Located) {
        if let Some(title) = self.titles.get_mut(&root).filter(|_| !located.lanes.is_empty())
            && let Some(premiere @ Premiere { stage: LaneStage::Connected, .. }) =
                &mut title.premiere
            && let Some(chunk) = located.chunks.first()
        {
            premiere.stage = LaneStage::Warm;
            let BlockRange { start, end } = get_chunk_blocks(chunk);
            let blocks = BlockRange { start, end: end.min(start + WARM_UP_BLOCK_COUNT) };
            let sources =
                SourceSet { lanes: title.lanes.clone(), is_hot: true, ..SourceSet::default() };
            let deadline = Some(now + WARM_UP_DEADLINE);
            self.endpoint.start_fetch_with_deadline(
                now,
                chunk.pack,
                blocks,
                Priority::Playback,
                sources,
                deadline,
            );
        }
    }
}
