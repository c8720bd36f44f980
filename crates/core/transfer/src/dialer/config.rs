//! The tunables of the dialer. Tabs and clients each have one set.

use std::{ops::Range, time::Duration};

use blindcast_protocol::session::Role;

#[derive(Debug)]
pub(super) struct DialerConfig {
    /// Round trips from an answer to an open channel, until one is measured: ICE, DTLS and SCTP.
    pub(super) handshake_rtt_count: f64,
    /// Allows for a lost DTLS or SCTP handshake packet, which is retransmitted after a second.
    pub(super) open_timeout: Duration,
    /// An unanswered offer is sent through both routers after this time, and again whenever its age
    /// has doubled: a busy router needs longer to notice that the next router has failed.
    pub(super) resend_delay: Duration,
    /// A prepared offer that was given to a router is not used elsewhere for this long.
    pub(super) lend_duration: Duration,
    /// A NAT may drop the mapping of a prepared offer without any sign.
    pub(super) offer_lifetime: Duration,
    pub(super) outgoing_idle_timeout: Duration,
    /// Longer than any requester's timeout, so that the requester closes first.
    pub(super) incoming_idle_timeout: Duration,
    /// At `max_incoming_count`, an offer displaces a peer's second channel that has been idle this long.
    pub(super) surplus_idle_timeout: Duration,
    /// Browsers slow down with more than a few dozen connections.
    pub(super) max_incoming_count: usize,
    pub(super) max_idle_outgoing_count: usize,
    /// Outgoing channels up to which copies open several to one source.
    pub(super) max_outgoing_count: usize,
    /// The same for copies of last replicas.
    pub(super) max_urgent_outgoing_count: usize,
    /// Time for a router to name tabs for the reachability test, and for a channel to one to open.
    pub(super) reachability_timeout: Duration,
    /// The interval between failed reachability tests doubles within this range.
    pub(super) reachability_intervals: Range<Duration>,
    /// Consecutive failed handshakes after which a working network is tested again.
    pub(super) max_failure_count: u32,
    /// Time from the first local description to the test of the NAT's filter.
    pub(super) filter_test_delay: Duration,
    /// Requests for a target of that test. A small cluster has none that this peer never contacted.
    /// With `EndpointConfig::is_filter_test_repeated`, it limits the failed tests instead.
    pub(super) max_filter_test_count: u32,
}

/// A tab rarely reads twice from the same peer.
const TAB: DialerConfig = DialerConfig {
    handshake_rtt_count: 3.0,
    open_timeout: Duration::from_secs(4),
    resend_delay: Duration::from_millis(500),
    lend_duration: Duration::from_secs(1),
    offer_lifetime: Duration::from_secs(120),
    outgoing_idle_timeout: Duration::from_secs(3),
    incoming_idle_timeout: Duration::from_secs(60),
    surplus_idle_timeout: Duration::from_secs(5),
    max_incoming_count: 96,
    max_idle_outgoing_count: 24,
    max_outgoing_count: 64,
    max_urgent_outgoing_count: 80,
    reachability_timeout: Duration::from_millis(1500),
    reachability_intervals: Duration::from_secs(2)..Duration::from_secs(300),
    max_failure_count: 4,
    filter_test_delay: Duration::ZERO,
    max_filter_test_count: 4,
};

/// A viewer returns to the same holders as it scrubs, and its first seek precedes its filter test.
const CLIENT: DialerConfig = DialerConfig {
    outgoing_idle_timeout: Duration::from_secs(30),
    filter_test_delay: Duration::from_secs(3),
    ..TAB
};

impl DialerConfig {
    pub(super) fn for_role(role: Role) -> &'static Self {
        match role {
            Role::Tab => &TAB,
            Role::Client => &CLIENT,
        }
    }
}
