//! Lets a viewer change its gateway until its first read (journal/viewer-balance.md).

use blindcast_protocol::Timestamp;

use crate::reader::{Reader, titles::LaneStage};

impl Reader {
    pub(crate) fn keep_gateway(&mut self) {
        self.idle_gateway = None;
        self.endpoint.cancel_gateway_return();
    }

    /// Requests new lanes after a move. The previous gateway would no longer count this viewer toward its caches.
    pub(crate) fn replace_idle_lanes(&mut self, now: Timestamp) {
        let Some(gateway) = &mut self.idle_gateway else { return };
        let routers = self.endpoint.list_routers();
        let previous = std::mem::replace(gateway, routers.first().copied());
        if previous.is_none_or(|previous| routers.get(1) != Some(&previous)) {
            return;
        }
        Vec::from_iter(self.reads.keys().copied()).into_iter().for_each(|read| self.cancel(read));
        for title in self.titles.values_mut() {
            title.lanes.fill(None);
            if let Some(premiere) = &mut title.premiere {
                (premiere.warm_at, premiere.stage) = (now, LaneStage::Unrequested);
            }
        }
    }
}
