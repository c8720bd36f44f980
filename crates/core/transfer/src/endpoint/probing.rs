//! A viewer's STUN requests to all routers, as soon as it may use peers.
//!
//! One round trip names the nearest running router, classifies the NAT and shows whether UDP works. The first
//! request for a seek can then carry offers (journal/first-seek.md).

use std::time::Duration;

use blindcast_protocol::{ConnectionId, Output, Timestamp, session::MAX_SITE_RTT};

use super::Endpoint;

/// A symmetric NAT adds a candidate for each, and a description has at most 16.
const MAX_PROBED_ROUTER_COUNT: usize = 12;

/// Covers the answer of a second router on another continent, and a retransmission.
const PROBE_DURATION: Duration = Duration::from_secs(2);

/// The least wait for an answer, from the time at which the driver has sent the requests.
const MIN_SILENCE_DURATION: Duration = Duration::from_millis(100);

/// Round trips to a running router after which its answer is overdue.
const SILENCE_RTT_COUNT: u32 = 2;

/// A session starts four round trips after the first answer. The router may have failed if it takes these and
/// `SESSION_MARGIN`.
const SESSION_RTT_COUNT: u32 = 4;
const SESSION_MARGIN: Duration = Duration::from_millis(60);

#[derive(Debug)]
pub(super) struct RouterProbe {
    connection: ConnectionId,
    started_at: Timestamp,
    /// Each router's STUN address and URL.
    routers: Vec<(String, String)>,
    is_answered: bool,
    /// When the driver had sent the requests. A browser may need hundreds of milliseconds for that.
    sent_at: Option<Timestamp>,
    /// Time from `sent_at` after which the answer of a router that runs is overdue. Without any answer, UDP is then
    /// presumed to be blocked.
    answer_timeout: Option<Duration>,
    /// Until when the second answer, which reveals a symmetric NAT, is likely to follow the first.
    second_answer_deadline: Option<Timestamp>,
    /// When a viewer without a session probes the routers that it has not tried.
    repeat_at: Option<Timestamp>,
}

impl RouterProbe {
    fn get_answer_deadline(&self) -> Option<Timestamp> {
        Some(self.sent_at? + self.answer_timeout?)
    }

    pub(super) fn get_timeout(&self) -> Timestamp {
        let deadlines = [self.get_answer_deadline(), self.second_answer_deadline, self.repeat_at];
        deadlines.into_iter().flatten().fold(self.started_at + PROBE_DURATION, Timestamp::min)
    }
}

impl Endpoint {
    /// Returns whether the NAT's class or further offers are expected within about a round trip.
    pub fn is_gathering_candidates(&self) -> bool {
        self.probe.as_ref().is_some_and(|probe| {
            probe.answer_timeout.is_some()
                && (!probe.is_answered
                    || probe.second_answer_deadline.is_some()
                    || self.dialer.channels.has_undescribed_offer())
        })
    }

    /// Does nothing unless this is a viewer that may use peers, and knows nothing about its network yet.
    pub(super) fn start_probe(&mut self, now: Timestamp) {
        if self.is_relay_only
            || self.prepared_offer_count == 0
            || self.probe.is_some()
            || self.get_reachability().is_some()
        {
            return;
        }
        let urls = self.sessions.sample_urls(MAX_PROBED_ROUTER_COUNT);
        self.send_probe(now, urls, false);
        if let (Some(address), Some(rtt)) =
            (self.sessions.get_stun_address(), self.get_gateway_rtt())
        {
            self.expect_stun_answer(address.clone(), rtt);
        }
    }

    /// Records that the STUN server at `address` runs, `rtt` away. Offers then need not wait for the probe.
    pub(super) fn expect_stun_answer(&mut self, address: String, rtt: Duration) {
        let Some(probe) = self.probe.as_mut().filter(|probe| {
            !probe.is_answered && probe.routers.iter().any(|(probed, _)| *probed == address)
        }) else {
            return;
        };
        probe.answer_timeout.get_or_insert(MIN_SILENCE_DURATION.max(SILENCE_RTT_COUNT * rtt));
        if self.sessions.get_stun_address().is_none() {
            self.sessions.set_stun_servers([address].into_iter(), &mut self.outbox);
        }
    }

    /// `is_answered` is true if an earlier probe was.
    fn send_probe(&mut self, now: Timestamp, urls: Vec<String>, is_answered: bool) {
        let routers = urls.into_iter().filter_map(|url| Some((get_stun_address(&url)?, url)));
        let (routers, connection) = (Vec::from_iter(routers), self.outbox.allocate_connection());
        let addresses = routers.iter().map(|(address, _)| address.clone()).collect();
        self.outbox.push(Output::ProbeStunServers { connection, addresses });
        self.dialer.unsent_probe = Some(connection);
        let probe = RouterProbe {
            connection,
            started_at: now,
            routers,
            is_answered,
            sent_at: None,
            answer_timeout: None,
            second_answer_deadline: None,
            repeat_at: None,
        };
        if let Some(previous) = self.probe.replace(probe) {
            self.outbox.push(Output::Close { connection: previous.connection });
        }
    }

    pub(super) fn handle_probed(&mut self, now: Timestamp, first_address: Option<String>) {
        let Some(probe) = &mut self.probe else { return };
        let is_repeated = std::mem::replace(&mut probe.is_answered, true);
        let repeat_at = now + SESSION_RTT_COUNT * (now - probe.started_at) + SESSION_MARGIN;
        probe.second_answer_deadline = Some(now + MAX_SITE_RTT);
        probe.repeat_at =
            Some(repeat_at).filter(|at| !is_repeated && *at < probe.started_at + PROBE_DURATION);
        self.dialer.reachability.handle_stun_answer();
        let first =
            probe.routers.iter().position(|(address, _)| Some(address) == first_address.as_ref());
        if let Some(index) = first {
            probe.routers.swap(0, index);
            self.sessions.prefer_router(now, &probe.routers[0].1, is_repeated, &mut self.outbox);
        }
        if self.sessions.list().is_empty() {
            let addresses = probe.routers.iter().map(|(address, _)| address.clone());
            self.sessions.set_stun_servers(addresses, &mut self.outbox);
        }
    }

    pub(super) fn update_probe(&mut self, now: Timestamp) {
        let Some(probe) = &mut self.probe else { return };
        probe.second_answer_deadline.take_if(|deadline| *deadline <= now);
        if self.dialer.unsent_probe.is_none() {
            probe.sent_at.get_or_insert(now);
        }
        if probe.get_answer_deadline().is_some_and(|deadline| deadline <= now) {
            probe.answer_timeout = None;
            if !probe.is_answered {
                self.dialer.reachability.handle_stun_silence(now);
            }
        }
        // A further connection at random would probably reach a distant router.
        if probe.repeat_at.take_if(|repeat_at| *repeat_at <= now).is_some()
            && self.sessions.list().is_empty()
        {
            let urls = probe.routers.iter().map(|(_, url)| url.clone());
            let urls = Vec::from_iter(urls.filter(|url| self.sessions.is_untried(now, url)));
            if !urls.is_empty() {
                self.send_probe(now, urls, true);
            }
        }
        if let Some(probe) = self.probe.take_if(|probe| probe.started_at + PROBE_DURATION <= now) {
            self.outbox.push(Output::Close { connection: probe.connection });
        }
    }
}

/// A router serves STUN on the host and port of its `url`, unless that is a proxy's.
fn get_stun_address(url: &str) -> Option<String> {
    let (scheme, rest) = url.split_once("://")?;
    let authority = rest.split(['/', '?']).next()?;
    let has_port = authority.rsplit_once(':').is_some_and(|(_, port)| port.parse::<u16>().is_ok());
    let default_port = if scheme == "wss" { 443 } else { 80 };
    Some(if has_port { authority.to_owned() } else { format!("{authority}:{default_port}") })
}

#[cfg(test)]
mod tests {
    use blindcast_format::SigningKey;
    use blindcast_protocol::{Input, Node, session::Role, signal::SessionDescription};

    use super::*;
    use crate::EndpointConfig;

    #[test]
    fn silence_counts_from_the_time_at_which_a_slow_driver_sends_the_requests() {
        let (urls, identity) = (vec!["ws://router:80".to_owned()], SigningKey::from_seed(&[1; 32]));
        let config = EndpointConfig::new(urls, identity, Role::Client, 1);
        let mut endpoint = Endpoint::new(config, Timestamp(0));
        endpoint.set_prepared_offer_count(Timestamp(0), 1);
        endpoint.expect_stun_answer("router:80".to_owned(), Duration::from_millis(40));
        let connection = endpoint.probe.as_ref().unwrap().connection;
        for (time_ms, is_waiting) in [(300, true), (399, true), (400, false)] {
            let now = Timestamp(time_ms * 1000);
            endpoint.handle_timeout(now);
            let state = [endpoint.is_direct(), endpoint.is_gathering_candidates()];
            assert_eq!(state, [is_waiting; 2], "time_ms {time_ms}");
            let description = SessionDescription(Default::default());
            endpoint.handle_input(now, Input::Described { connection, description });
        }
    }

    #[test]
    fn stun_address_has_the_port_of_the_url_or_of_its_scheme() {
        for (url, expected) in [
            ("wss://router.example/path", "router.example:443"),
            ("ws://127.0.0.1:7700", "127.0.0.1:7700"),
            ("ws://[::1]/", "[::1]:80"),
            ("wss://[::1]:8443/", "[::1]:8443"),
        ] {
            assert_eq!(get_stun_address(url).as_deref(), Some(expected));
        }
    }
}
