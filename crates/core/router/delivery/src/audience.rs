//! Recognizes a coming premiere from the sessions that have a title open and have not started it.
//!
//! Their scene is unknown, so they are only connected to caches, and the caches to each other
//! (journal/warm-audience.md).

use std::{collections::BTreeMap, time::Duration};

use blindcast_format::MerkleRoot;
use blindcast_protocol::locate::LocateMessage;

use crate::{Delivery, context::Context};

/// An audience is warmed once each of its viewers has less of the router's uplink than this, which
/// is the rate of one HD stream. The router can relay to a smaller audience until channels open.
const MIN_VIEWER_BYTES_PER_S: u64 = 500_000;
const MIN_VIEWER_COUNT: u64 = 8;

/// Time for which one notification keeps a viewer's lanes connected.
const WARM_DURATION: Duration = Duration::from_secs(20);

/// A notification is repeated this long before it ends, and its requests are accepted as long after.
const WARM_MARGIN: Duration = Duration::from_secs(4);

/// Notifications per title and sweep. Each may start a handshake for every lane.
const MAX_NOTIFICATION_COUNT: usize = 2000;

impl Delivery {
    pub(crate) fn warm_audiences(&mut self, context: &mut Context) {
        let min_count = (context.network.get_uplink_bytes_per_s() / MIN_VIEWER_BYTES_PER_S)
            .max(MIN_VIEWER_COUNT);
        let mut audiences: BTreeMap<MerkleRoot, Vec<_>> = BTreeMap::new();
        for (connection, title) in
            self.access.list_open_titles().filter(|(_, title)| title.playhead.is_waiting())
        {
            audiences.entry(title.get_root()).or_default().push((connection, title));
        }
        for (root, mut viewers) in audiences {
            if (viewers.len() as u64) < min_count {
                continue;
            }
            viewers.retain(|(_, title)| title.warm_until - context.now <= 2 * WARM_MARGIN);
            viewers.sort_unstable_by_key(|(connection, title)| (title.warm_until, *connection));
            for (connection, title) in viewers.into_iter().take(MAX_NOTIFICATION_COUNT) {
                title.warm_until = context.now + WARM_DURATION + WARM_MARGIN;
                context.network.send_control(
                    connection,
                    LocateMessage::Premiere { root, duration: WARM_DURATION },
                );
            }
        }
    }
}
