//! Rations router egress among the viewers who could also use data channels.
//!
//! A router relays what peers would deliver after a deadline. It raises that deadline as its budget
//! is spent or its backlog grows, so its egress goes to the slowest seeks, whatever the links and
//! bitrates are (journal/egress-scheduling.md).

use std::time::Duration;

use blindcast_format::BLOCK_LENGTH;
use blindcast_protocol::{Priority, RouterId, Timestamp, locate::EgressLoad, transfer::Read};
use rustc_hash::FxHashMap;

/// Bounds the backlog, from which canceled reads are not removed.
const MAX_BACKLOG: Duration = Duration::from_secs(1);

/// Share of the uplink that is left for payload by the pacer's margin and by the packets' headers.
pub(crate) const PAYLOAD_SHARE: f64 = 0.9;

/// Growth of the backlog after which the other routers are told.
const LOAD_REPORT_STEP: Duration = Duration::from_millis(25);

/// Share of the uplink that the router may use however little its viewers locate.
const MIN_UPLINK_SHARE: f64 = 0.01;

/// Time constant over which `RouterConfig::relay_share` and `MIN_UPLINK_SHARE` are averaged.
const BUDGET_WINDOW: Duration = Duration::from_secs(900);

/// A seek that peers would complete later is relayed even if the budget is spent.
const MAX_BUDGET_DEADLINE: Duration = Duration::from_millis(600);

/// The same for a router with a long backlog.
const MAX_LOAD_DEADLINE: Duration = Duration::from_millis(900);

/// The backlog at which that deadline is half of its maximum.
const HALF_LOAD_BACKLOG: Duration = Duration::from_millis(40);

/// Backlog above which a router is overloaded, so that a seek to the next segment is a rebuffering.
pub(crate) const MAX_PUSH_BACKLOG: Duration = Duration::from_millis(200);

/// Backlog at which the playback of viewers without another path starts to stall.
pub(crate) const STALL_BACKLOG: Duration = Duration::from_millis(600);

/// The most of the playback that is due which counts toward a push's price. An overload that playback causes would
/// otherwise deny the uplink to seeks whose holders are far away, and which need little of it.
const MAX_PRICED_PLAYBACK_BACKLOG: Duration = Duration::from_millis(400);

/// Backlog at which a crowd gets no push. Its seeks can fill any uplink, so a longer queue would serve no more of
/// them, and would delay all others (journal/crowd-caches.md).
const MAX_CROWD_BACKLOG: Duration = Duration::from_millis(60);

/// The playback of cold packs may take this fraction of an overloaded uplink ahead of other playback.
const PROTECTED_SHARE_DIVISOR: u64 = 3;

/// Control messages are a heavy load beyond this fraction of the uplink.
const CONTROL_SHARE_DIVISOR: u32 = 3;

/// Weight of one seek in their mean length.
const SEEK_LENGTH_WEIGHT: f64 = 1.0 / 32.0;

/// A viewer does not relay bytes that new channels deliver by this time.
const MIN_HEDGE_DEADLINE: Duration = Duration::from_millis(420);

/// Reads that are due within this time are the router's backlog.
pub(crate) const BACKLOG_HORIZON: Duration = Duration::from_millis(2500);

/// Backlog up to which the router serves readers that have another path. Beyond it, their reads
/// would delay the fills that end the overload (journal/premiere-overload.md).
pub(crate) const MAX_IDLE_BACKLOG: Duration = Duration::from_millis(100);

/// A forecast of one router's urgent egress.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Uplink {
    pub(crate) bytes_per_s: u64,
    busy_until: Timestamp,
}

impl Uplink {
    pub(crate) fn get_backlog(&self, now: Timestamp) -> Duration {
        self.busy_until - now
    }

    pub(crate) fn reserve_bytes(&mut self, now: Timestamp, byte_count: u32) {
        let duration = self.get_send_duration(byte_count.into());
        self.busy_until = now + (self.get_backlog(now) + duration).min(MAX_BACKLOG);
    }

    pub(crate) fn get_send_duration(&self, byte_count: u64) -> Duration {
        Duration::from_secs_f64(byte_count as f64 / (PAYLOAD_SHARE * self.bytes_per_s as f64))
    }
}

/// Returns a ratio that rises from 0 toward 1, and is one half if `value` is `half_value`.
fn saturate_ratio(value: Duration, half_value: Duration) -> f64 {
    value.div_duration_f64((value + half_value).max(Duration::from_nanos(1)))
}

pub(crate) struct EgressBudget {
    /// See `RouterConfig::relay_share`.
    relay_share: f64,
    pub(crate) uplink: Uplink,
    /// The part of `uplink` for seeks and fills.
    pub(crate) seek_uplink: Uplink,
    /// The playback that `try_protect_playback` has admitted, on its share of the uplink.
    protected_uplink: Uplink,
    /// `uplink` and `seek_uplink` of other routers.
    pub(crate) remote_uplinks: FxHashMap<RouterId, [Uplink; 2]>,
    /// The end of the backlog in the latest report.
    reported_until: Timestamp,
    /// Totals that decay with `BUDGET_WINDOW`.
    located_bytes: f64,
    sent_bytes: f64,
    mean_seek_bytes: Option<f64>,
    /// Since the router started.
    sent_control_bytes: u64,
    /// When those would end on their share of the uplink. Only requests start such a backlog.
    control_until: Timestamp,
}

impl EgressBudget {
    pub(crate) fn new(relay_share: f64, bytes_per_s: u64) -> Self {
        let uplink = Uplink { bytes_per_s, busy_until: Timestamp::default() };
        Self {
            relay_share,
            uplink,
            seek_uplink: uplink,
            protected_uplink: Uplink {
                bytes_per_s: bytes_per_s.div_ceil(PROTECTED_SHARE_DIVISOR),
                ..uplink
            },
            remote_uplinks: FxHashMap::default(),
            reported_until: Timestamp::default(),
            located_bytes: 0.0,
            sent_bytes: 0.0,
            mean_seek_bytes: None,
            sent_control_bytes: 0,
            control_until: Timestamp::default(),
        }
    }

    pub(crate) fn record_demand(&mut self, byte_count: u64) {
        self.located_bytes += byte_count as f64;
    }

    pub(crate) fn record_seek(&mut self, byte_count: f64) {
        let mean = self.mean_seek_bytes.get_or_insert(byte_count);
        *mean += SEEK_LENGTH_WEIGHT * (byte_count - *mean);
    }

    pub(crate) fn record_egress(&mut self, byte_count: usize) {
        self.sent_bytes += byte_count as f64;
    }

    pub(crate) fn decay_totals(&mut self, elapsed: Duration) {
        let factor = (-elapsed.div_duration_f64(BUDGET_WINDOW)).exp();
        self.located_bytes *= factor;
        self.sent_bytes *= factor;
    }

    /// Adds `read` to the backlog if it is urgent. Full buffers and downloads delay no waiting viewer.
    pub(crate) fn reserve_egress(&mut self, now: Timestamp, read: &Read) {
        let byte_count = read.get_block_count() * BLOCK_LENGTH;
        if read.deadline.is_some_and(|deadline| deadline <= BACKLOG_HORIZON) {
            self.uplink.reserve_bytes(now, byte_count);
        }
        if read.priority <= Priority::Seek {
            self.seek_uplink.reserve_bytes(now, byte_count);
        }
    }

    /// Returns whether the playback `read` of a cold pack precedes other playback. Overdue readers take turns, so the
    /// hundreds that a premiere has would otherwise stall the viewers of all other titles too.
    pub(crate) fn try_protect_playback(&mut self, now: Timestamp, read: &Read) -> bool {
        let is_protected = self.uplink.get_backlog(now) > MAX_PUSH_BACKLOG
            && self.seek_uplink.get_backlog(now) <= MAX_PUSH_BACKLOG
            && self.protected_uplink.get_backlog(now) <= MAX_BACKLOG
            && read.deadline.is_some_and(|deadline| deadline <= BACKLOG_HORIZON);
        if is_protected {
            // `reserve_bytes` would stop counting at that limit.
            let (share, byte_count) =
                (&mut self.protected_uplink, read.get_block_count() * BLOCK_LENGTH);
            share.busy_until =
                share.busy_until.max(now) + share.get_send_duration(byte_count.into());
        }
        is_protected
    }

    /// Control messages precede all blocks, so they delay the end of the backlog. On an idle uplink that
    /// end stays in the past.
    pub(crate) fn set_sent_control_bytes(&mut self, total_bytes: u64) {
        let previous_bytes = std::mem::replace(&mut self.sent_control_bytes, total_bytes);
        let duration = self.uplink.get_send_duration(total_bytes.saturating_sub(previous_bytes));
        for uplink in [&mut self.uplink, &mut self.seek_uplink] {
            uplink.busy_until += duration;
        }
        self.control_until += CONTROL_SHARE_DIVISOR * duration;
    }

    pub(crate) fn record_request(&mut self, now: Timestamp) {
        self.control_until = self.control_until.clamp(now, now + MAX_BACKLOG);
    }

    pub(crate) fn is_control_heavy(&self, now: Timestamp) -> bool {
        self.control_until - now > MAX_IDLE_BACKLOG
    }

    /// Returns whether to serve a reader of `priority` that has another path. A seek precedes playback,
    /// unless so much of that is due that viewers without another path would stall.
    pub(crate) fn is_idle(&self, now: Timestamp, priority: Priority) -> bool {
        let uplink = if priority <= Priority::Seek { self.seek_uplink } else { self.uplink };
        uplink.get_backlog(now) <= MAX_IDLE_BACKLOG
            && self.uplink.get_backlog(now) <= MAX_BACKLOG / 2
    }

    /// Returns whether the other routers underestimate the backlog.
    pub(crate) fn is_report_due(&self, now: Timestamp) -> bool {
        self.uplink.busy_until - self.reported_until.max(now) >= LOAD_REPORT_STEP
    }

    pub(crate) fn create_report(&mut self, now: Timestamp) -> EgressLoad {
        self.reported_until = self.uplink.busy_until;
        EgressLoad {
            bytes_per_s: self.uplink.bytes_per_s,
            backlog: self.uplink.get_backlog(now),
            seek_backlog: self.seek_uplink.get_backlog(now),
        }
    }

    pub(crate) fn record_report(&mut self, now: Timestamp, router: RouterId, load: EgressLoad) {
        let create_uplink = |backlog: Duration| Uplink {
            bytes_per_s: load.bytes_per_s.max(1),
            busy_until: now + backlog.min(MAX_BACKLOG),
        };
        self.remote_uplinks.insert(router, [load.backlog, load.seek_backlog].map(create_uplink));
    }

    /// Returns the share of the budget that is spent, which may exceed 1.
    pub(crate) fn get_usage(&self) -> f64 {
        let min_bytes =
            MIN_UPLINK_SHARE * self.uplink.bytes_per_s as f64 * BUDGET_WINDOW.as_secs_f64();
        self.sent_bytes / (self.relay_share * self.located_bytes).max(min_bytes).max(1.0)
    }

    /// Returns the time from the start of a seek after which its bytes are worth relaying behind
    /// `backlog`. The first half of the budget is spent freely.
    pub(crate) fn get_relay_deadline(&self, backlog: Duration) -> Duration {
        let scarcity = (2.0 * self.get_usage() - 1.0).clamp(0.0, 1.0);
        let load = saturate_ratio(backlog, HALF_LOAD_BACKLOG);
        MAX_BUDGET_DEADLINE.mul_f64(scarcity).max(MAX_LOAD_DEADLINE.mul_f64(load))
    }

    /// Returns the price of a byte that is sent behind `backlog`, in the squared seconds of a seek's
    /// cost. A seek of the mean length costs as much as a wait of `get_relay_deadline`. The price has
    /// no bound as the backlog nears `STALL_BACKLOG`.
    pub(crate) fn get_price(&self, backlog: Duration) -> f64 {
        let headroom = 1.0 - backlog.div_duration_f64(STALL_BACKLOG);
        self.get_relay_deadline(backlog).as_secs_f64().powi(2)
            / self.mean_seek_bytes.unwrap_or(1.0)
            / headroom.max(1e-6)
    }

    /// Returns `get_price` for a push of `duration`, behind the backlogs of `uplink` and of `seek_uplink`.
    pub(crate) fn get_push_price(
        &self,
        [total_backlog, seek_backlog]: [Duration; 2],
        duration: Duration,
        is_in_crowd: bool,
    ) -> f64 {
        let backlog = total_backlog.min(MAX_PRICED_PLAYBACK_BACKLOG).max(seek_backlog);
        let headroom = 1.0 - backlog.div_duration_f64(MAX_CROWD_BACKLOG);
        self.get_price(backlog + duration / 2) / if is_in_crowd { headroom.max(1e-6) } else { 1.0 }
    }

    /// Returns `Located::seek_deadline` for a viewer that opens new channels.
    pub(crate) fn get_hedge_deadline(&self, now: Timestamp) -> Duration {
        self.get_relay_deadline(self.uplink.get_backlog(now)).max(MIN_HEDGE_DEADLINE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn control_messages_prolong_a_backlog_and_start_none() {
        let mut budget = EgressBudget::new(0.2, 1_000_000);
        let (now, duration) = (Timestamp(10_000_000), Duration::from_millis(500));
        budget.set_sent_control_bytes(450_000);
        assert_eq!(budget.uplink.get_backlog(now), Duration::ZERO);
        budget.uplink.reserve_bytes(now, 450_000);
        budget.set_sent_control_bytes(675_000);
        assert_eq!(budget.uplink.get_backlog(now + duration), duration / 2);
    }

    #[test]
    fn deadline_rises_as_the_budget_is_spent_and_falls_with_demand_and_time() {
        let mut budget = EgressBudget::new(0.2, 1_000_000);
        budget.record_egress(1_000_000);
        assert_eq!(budget.get_relay_deadline(Duration::ZERO), Duration::ZERO);
        budget.record_demand(500_000_000);
        budget.record_egress(100_000_000);
        assert_eq!(budget.get_relay_deadline(Duration::ZERO), MAX_BUDGET_DEADLINE);
        budget.record_demand(600_000_000);
        assert_eq!(budget.get_relay_deadline(Duration::ZERO), Duration::ZERO);
        budget.record_egress(200_000_000);
        budget.decay_totals(5 * BUDGET_WINDOW);
        assert_eq!(budget.get_relay_deadline(Duration::ZERO), Duration::ZERO);
    }
}
