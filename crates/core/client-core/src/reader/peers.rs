//! The change from relay-only reading to data channels, which a page makes at the first play or seek.
//!
//! In a crowd the routers cannot carry the first seeks. The change then comes at once, and a seek that
//! is already running gets lanes too (journal/browsers-on-real-machines.md).

use std::time::Duration;

use blindcast_protocol::{Timestamp, locate::RouterLoad};

use crate::reader::{ReadId, Reader};

/// About the least time in which a new data channel delivers. A lower price leaves peers nothing to send.
const MAX_IDLE_PRICE: Duration = Duration::from_millis(300);

impl Reader {
    /// Lets a reader that started as relay-only open data channels, and sets whether it shares.
    pub fn allow_peers(&mut self, now: Timestamp, is_caching: bool) {
        self.deferred_caching = None;
        self.endpoint.allow_peers(now, is_caching);
        self.offer_sharing();
        for read in Vec::from_iter(self.reads.keys().copied()) {
            self.request_missing_lanes(now, read);
        }
        self.process_endpoint_events(now);
    }

    /// Calls [`Self::allow_peers`] as soon as [`Self::is_router_busy`].
    pub fn allow_peers_if_busy(&mut self, now: Timestamp, is_caching: bool) {
        self.deferred_caching = Some(is_caching);
        self.apply_deferred_peers(now);
    }

    /// Returns whether the latest reply of a router has a price that favors data channels.
    pub fn is_router_busy(&self) -> bool {
        self.is_router_busy
    }

    pub(crate) fn record_uplink_price(&mut self, now: Timestamp, load: &RouterLoad) {
        self.is_router_busy = load.relay_deadline > MAX_IDLE_PRICE;
        self.apply_deferred_peers(now);
    }

    fn apply_deferred_peers(&mut self, now: Timestamp) {
        if let Some(is_caching) = self.deferred_caching.filter(|_| self.is_router_busy) {
            self.allow_peers(now, is_caching);
        }
    }

    /// A busy router leaves a seek to peers. A request without the NAT's class would get some that the viewer cannot
    /// reach, and their handshakes could not start before the offers exist either (journal/page-start.md).
    pub(crate) fn should_await_offers(&self) -> bool {
        (self.is_router_busy || self.is_awaiting_offers) && self.endpoint.is_gathering_candidates()
    }

    pub(crate) fn send_awaiting_locates(&mut self, now: Timestamp) {
        if self.is_awaiting_offers && !self.should_await_offers() {
            self.is_awaiting_offers = false;
            self.resend_lost_locates(now);
        }
    }

    /// Locates `read` again if it fetches hot content, and could not use lanes when it last asked.
    pub(crate) fn request_missing_lanes(&mut self, now: Timestamp, read: ReadId) {
        let is_missing = self.reads.get(&read).is_some_and(|active| {
            active.was_relay_only && active.report.is_cached && !active.parts.is_empty()
        });
        if is_missing && self.endpoint.is_direct() {
            self.send_locate(now, read);
        }
    }
}
