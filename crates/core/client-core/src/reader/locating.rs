//! Asks routers where the chunks of a read are, with a hedge to the standby and retries.
//!
//! A session loses no message, so a router is not asked again while it holds a request. A repetition would
//! only lengthen its queue (journal/ordered-overload.md).

use std::time::Duration;

use blindcast_protocol::{
    Priority, RequestId, RouterId, Timestamp,
    capability::RENEWAL_INTERVAL,
    locate::{
        Denial, LOCATE_TIMEOUT, Locate, LocateMessage, Located, MAX_LOCATE_PEER_COUNT, ReadMode,
    },
};

use crate::reader::{
    ReadError, ReadId, Reader, later_segments::LaterSegments, read::PLAYBACK_DEADLINE,
};

/// Added to the expected round trip before a seek also asks the other router.
const SEEK_HEDGE_MARGIN: Duration = Duration::from_millis(20);

/// Bytes of a downlink that take as long as a reply does, with its request on a third of that rate.
const EXCHANGE_BYTES: f64 = 12e3;

/// Least interval between retries, the hedge margin of other reads, and the slack of a hedge.
const RETRY_INTERVAL: Duration = Duration::from_millis(250);

/// Time by which a busy router lets new seeks precede any other request. An overload empties every buffer, so
/// playback that was due at once would delay them by the whole queue.
const SEEK_PRECEDENCE: Duration = Duration::from_secs(2);

impl Reader {
    /// Sends the read's next request, alternating between the routers.
    pub(crate) fn send_locate(&mut self, now: Timestamp, read: ReadId) {
        let downlink_bytes_per_s = self.get_downlink_bytes_per_s().map(|rate| rate as u32);
        let should_await_offers = self.should_await_offers();
        let Some(active) = self.reads.get_mut(&read) else { return };
        let Some(title) = self.titles.get_mut(&active.root) else {
            return self.fail_read(read, Denial::NotOpen.into());
        };
        active.locate_at = Some(now + RETRY_INTERVAL);
        if should_await_offers {
            return self.is_awaiting_offers = true;
        }
        let mut routers = self.endpoint.list_request_routers();
        (active.asked_routers).retain(|(router, sent_at)| {
            routers.contains(router) && now - *sent_at < LOCATE_TIMEOUT
        });
        // A router whose reply failed verification is asked again only if there is no other.
        if routers.iter().any(|router| Some(*router) != active.distrusted_router) {
            routers.retain(|router| Some(*router) != active.distrusted_router);
        }
        let mut rotation = (routers.iter().copied().cycle())
            .skip(active.report.locate_count as usize)
            .take(routers.len());
        let is_unasked =
            |router: &RouterId| active.asked_routers.iter().all(|asked| asked.0 != *router);
        let Some(router) = rotation.find(is_unasked) else {
            // Each timeout pings the routers, so their interval grows with the wait.
            let wait =
                active.asked_routers.last().map_or(Duration::ZERO, |(_, sent_at)| now - *sent_at);
            let is_late = active.asked_routers.len() > 1 || wait >= RETRY_INTERVAL;
            if active.options.mode == ReadMode::Seek && is_late {
                self.endpoint.replace_missing_router(now);
            }
            let retry_at = (now + wait / 2).min(active.fails_at);
            return active.locate_at = active.locate_at.max(Some(retry_at));
        };
        let is_urgent = active.options.mode == ReadMode::Seek && !active.options.is_continuation;
        if let Some(rtt) =
            self.endpoint.get_gateway_rtt().filter(|_| active.report.locate_count == 0)
        {
            let margin = if active.options.mode == ReadMode::Seek {
                SEEK_HEDGE_MARGIN
            } else {
                RETRY_INTERVAL
            };
            let load = self.endpoint.get_router_load(now, router).unwrap_or_default();
            // A request that yields to seeks is expected to wait, and its hedge would only lengthen a second queue.
            let queue_delay = if is_urgent {
                load.request_delay.min(RETRY_INTERVAL)
            } else {
                2 * load.request_delay
            };
            let link_delay = self.endpoint.predict_link_delay(now, EXCHANGE_BYTES);
            active.locate_at = Some(now + rtt.mul_f64(1.25) + margin + queue_delay + link_delay);
        } else if let Some(rtt) =
            self.endpoint.get_gateway_rtt().filter(|_| is_urgent && active.report.locate_count == 1)
        {
            // The pings that accompany this hedge are then late, if both routers are silent.
            active.locate_at = active.locate_at.min(Some(now + 2 * (rtt + SEEK_HEDGE_MARGIN)));
        }
        if active.offers.is_empty() && active.parts.is_empty() && !should_await_offers {
            active.offers = self.endpoint.lend_offers(now);
        }
        active.report.locate_count += 1;
        active.was_relay_only = !self.endpoint.is_direct();
        let slack = match active.options.mode {
            ReadMode::Seek => Duration::ZERO,
            _ => active.started_at + active.options.deadline.unwrap_or(PLAYBACK_DEADLINE) / 2 - now,
        };
        let slack = if is_urgent { slack } else { slack + SEEK_PRECEDENCE };
        let hedge_slack = RETRY_INTERVAL * active.asked_routers.len() as u32;
        // If the first router is only late, two pushes would share a slow downlink.
        let is_pushed = active.parts.is_empty()
            && (active.asked_routers.is_empty() || !self.endpoint.is_downlink_slow());
        active.asked_routers.push((router, now));

        let failed_peers: Vec<_> = self.endpoint.list_failed_peers(now).collect();
        let connected_peers: Vec<_> = self.endpoint.list_connected_peers().collect();
        title.remove_failed_lanes(now, &self.endpoint);
        let lanes = title
            .lanes
            .iter()
            .filter(|_| self.endpoint.is_direct() && !should_await_offers)
            .map(|lane| lane.map(|source| source.get_id()));
        let locate = Locate {
            request: RequestId(read.0),
            root: active.root,
            chunks: active.positions.clone(),
            mode: active.options.mode,
            urgent_percent: is_pushed.then_some(active.options.urgent_percent),
            layout: active.options.layout,
            other_router: routers
                .iter()
                .copied()
                .find(|other| *other != router && active.report.locate_count == 1),
            downlink_bytes_per_s,
            is_downlink_slow: self.endpoint.is_downlink_slow(),
            elapsed: now - active.started_at,
            slack: slack + hedge_slack,
            offers: active.offers.clone(),
            connected_peers: connected_peers
                .into_iter()
                .rev()
                .take(MAX_LOCATE_PEER_COUNT)
                .collect(),
            failed_peers: failed_peers.into_iter().take(MAX_LOCATE_PEER_COUNT).collect(),
            lanes: lanes.collect(),
        };
        self.endpoint.send_to_router(
            router,
            Priority::Control,
            LocateMessage::Locate(Box::new(locate)),
        );
    }

    /// Repeats the requests that were never sent, whose router is gone, or that a seek has long waited for.
    pub(crate) fn resend_lost_locates(&mut self, now: Timestamp) {
        let routers = self.endpoint.list_request_routers();
        let waiting = self.reads.iter().filter(|(_, active)| active.locate_at.is_some());
        let lost = waiting.filter(|(_, active)| {
            active.asked_routers.last().is_none_or(|(_, sent_at)| {
                active.options.mode == ReadMode::Seek && now - *sent_at >= RETRY_INTERVAL
            }) || active.asked_routers.iter().any(|(router, _)| !routers.contains(router))
        });
        for read in lost.map(|(&read, _)| read).collect::<Vec<_>>() {
            self.send_locate(now, read);
        }
    }

    pub(crate) fn handle_locate_timeouts(&mut self, now: Timestamp) {
        while let Some((&read, active)) = self
            .reads
            .iter_mut()
            .find(|(_, active)| active.get_locate_time().is_some_and(|at| at <= now))
        {
            // A running fetch has its own timeout.
            if active.fails_at <= now && active.parts.is_empty() {
                let error =
                    active.last_error.take().unwrap_or_else(|| self.create_unreachable_error());
                self.fail_read(read, error);
                continue;
            }
            if !active.asked_routers.is_empty() {
                self.endpoint.check_routers(now);
            }
            self.send_locate(now, read);
        }
    }

    pub(crate) fn handle_denial(
        &mut self,
        now: Timestamp,
        router: RouterId,
        read: ReadId,
        denial: Denial,
    ) {
        let Some(active) = self.reads.get_mut(&read) else { return };
        if !matches!(denial, Denial::NotOpen | Denial::Unavailable) {
            return self.fail_read(read, denial.into());
        }
        active.remove_request(router);
        if denial == Denial::Unavailable {
            self.endpoint.check_routers(now);
        }
        active.last_error = Some(denial.into());
        let root = active.root;
        self.reopen_title(now, root, router);
    }

    /// Removes from `located` the pushes that the read uses.
    pub(crate) fn handle_located(
        &mut self,
        now: Timestamp,
        router: RouterId,
        located: &mut Located,
    ) {
        let read = ReadId(located.request.0);
        let Some(active) = self.reads.get_mut(&read) else { return };
        let sent_at = active.remove_request(router).unwrap_or(now);
        if active.locate_at.is_none() {
            return;
        }
        let Some(title) = self.titles.get_mut(&active.root) else { return };
        let Some(header) = &title.header else { return };
        active.cancel_requests(read, &mut self.endpoint);
        for &(offer, peer) in &located.forwarded_offers {
            self.endpoint.bind_offer(sent_at, offer, router, peer);
        }
        active.offers.drain(..).for_each(|offer| self.endpoint.release_offer(offer.id));
        for (lane, replacement) in title.lanes.iter_mut().zip(&located.lanes) {
            *lane = replacement.or(*lane);
        }
        header.restore_proofs(&located.chunks, &mut located.later_chunks);
        title.later_segments = LaterSegments::new(now, router, &active.positions, located);
        (active.locate_at, active.renew_at) = (None, Some(now + RENEWAL_INTERVAL));
        // During a failover the holders register again within a few round trips.
        let is_needed = |serial| located.chunks.iter().any(|chunk| chunk.pack.serial == serial);
        let mut packs = located.packs.iter().filter(|sources| is_needed(sources.serial));
        if packs.any(|sources| sources.holders.is_empty()) && now < active.fails_at {
            // A longer absence takes a repair. The read's fetch still asks whenever it is starved.
            active.locate_at = Some(now + RETRY_INTERVAL.max((now - active.started_at) / 2));
            self.endpoint.check_routers(now);
        }
        self.endpoint.add_capability(now, located.capability.clone());
        self.endpoint.add_range_offers(now, located);
        match active.start_fetches(now, router, header, located, &title.lanes, &mut self.endpoint) {
            Ok(()) if active.options.mode == ReadMode::Prepare => {
                let root = active.root;
                self.cancel(read);
                self.warm_up_lanes(now, root, located);
            }
            Ok(()) => {}
            Err(cause) => self.retry_read(now, read, ReadError::from_reply(router, cause)),
        }
    }

    /// Locates the read again, or fails it with `error` if its time is over.
    pub(crate) fn retry_read(&mut self, now: Timestamp, read: ReadId, error: ReadError) {
        let Some(active) = self.reads.get_mut(&read) else { return };
        if active.fails_at <= now {
            return self.fail_read(read, error);
        }
        active.cancel_fetches(&mut self.endpoint);
        if let ReadError::InvalidReply { router, .. } = error {
            active.distrusted_router = Some(router);
        }
        active.locate_at = Some(now + RETRY_INTERVAL);
        if active.last_error.replace(error).is_none() {
            self.send_locate(now, read);
        }
    }
}
