//! Announced premieres. The scene is unknown, so routers connect the title's viewers to their
//! caches in advance, and treat every pack of the title as hot.

use std::{collections::BTreeMap, time::Duration};

use blindcast_format::MerkleRoot;
use blindcast_protocol::{ConnectionId, Timestamp, locate::LocateMessage};

use crate::{Delivery, context::Context};

const ANNOUNCEMENT_DURATION: Duration = Duration::from_secs(15 * 60);

/// Announced revisions at once. A further one replaces the one that expires first.
const MAX_ANNOUNCEMENT_COUNT: usize = 16;

/// Expiry time by revision.
#[derive(Default)]
pub(crate) struct Announcements(BTreeMap<MerkleRoot, Timestamp>);

impl Announcements {
    pub(crate) fn contains(&self, root: MerkleRoot) -> bool {
        self.0.contains_key(&root)
    }

    pub(crate) fn remove_expired(&mut self, now: Timestamp) {
        self.0.retain(|_, expires_at| *expires_at > now);
    }
}

impl Delivery {
    /// Announces `root` on every router.
    pub fn announce(&mut self, context: &mut Context, root: MerkleRoot) {
        context.broadcast(&LocateMessage::Announce { root });
        self.warm_premiere(context, root);
    }

    pub(crate) fn warm_premiere(&mut self, context: &mut Context, root: MerkleRoot) {
        let announcements = &mut self.announcements.0;
        announcements.insert(root, context.now + ANNOUNCEMENT_DURATION);
        if announcements.len() > MAX_ANNOUNCEMENT_COUNT
            && let Some((&oldest, _)) =
                announcements.iter().min_by_key(|(_, expires_at)| **expires_at)
        {
            announcements.remove(&oldest);
        }
        for connection in self.access.list_viewers(root) {
            self.notify_premiere(context, connection, root);
        }
    }

    /// Tells a viewer of an announced title to keep channels to its lanes open.
    pub(crate) fn notify_premiere(
        &self,
        context: &mut Context,
        connection: ConnectionId,
        root: MerkleRoot,
    ) {
        if let Some(&expires_at) =
            self.announcements.0.get(&root).filter(|_| self.access.is_open(connection, root))
        {
            context.network.send_control(
                connection,
                LocateMessage::Premiere { root, duration: expires_at - context.now },
            );
        }
    }
}
