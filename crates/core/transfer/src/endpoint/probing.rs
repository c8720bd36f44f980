//! A new viewer's STUN requests to all routers, while its first connection opens.
//!
//! One round trip names the nearest running router, classifies the NAT and shows whether UDP works. The first
//! request for a seek can then carry offers (journal/first-seek.md).

use std::time::Duration;

use blindcast_protocol::{ConnectionId, Output, Timestamp};

use super::Endpoint;

/// A symmetric NAT adds a candidate for each, and a description has at most 16.
const MAX_PROBED_ROUTER_COUNT: usize = 12;

/// Covers the answer of a second router on another continent, and a retransmission.
const PROBE_DURATION: Duration = Duration::from_secs(2);

/// Time that a driver may need before it sends the requests.
const MIN_SILENCE_DURATION: Duration = Duration::from_millis(100);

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
    /// When the lack of an answer shows that UDP is blocked.
    silence_deadline: Option<Timestamp>,
    /// When a viewer without a session probes the routers that it has not tried.
    repeat_at: Option<Timestamp>,
}

impl RouterProbe {
    pub(super) fn is_answered(&self) -> bool {
        self.is_answered
    }

    pub(super) fn get_timeout(&self) -> Timestamp {
        self.silence_deadline.or(self.repeat_at).unwrap_or(self.started_at + PROBE_DURATION)
    }

    /// A challenge takes three round trips, so the answer of the STUN server at `stun_address` is overdue.
    pub(super) fn record_challenge(&mut self, stun_address: &str) {
        if !self.is_answered && self.routers.iter().any(|(address, _)| address == stun_address) {
            self.silence_deadline = Some(self.started_at + MIN_SILENCE_DURATION);
        }
    }
}

impl Endpoint {
    /// Does nothing unless this is a viewer that may use peers and has no session yet.
    pub(super) fn start_probe(&mut self, now: Timestamp) {
        if self.is_relay_only
            || self.prepared_offer_count == 0
            || self.probe.is_some()
            || self.get_address().is_some()
        {
            return;
        }
        let urls = self.sessions.sample_urls(MAX_PROBED_ROUTER_COUNT);
        self.send_probe(now, urls, false);
    }

    /// `is_answered` is true if an earlier probe was.
    fn send_probe(&mut self, now: Timestamp, urls: Vec<String>, is_answered: bool) {
        let routers = urls.into_iter().filter_map(|url| Some((get_stun_address(&url)?, url)));
        let (routers, connection) = (Vec::from_iter(routers), self.outbox.allocate_connection());
        let addresses = routers.iter().map(|(address, _)| address.clone()).collect();
        self.outbox.push(Output::ProbeStunServers { connection, addresses });
        let (started_at, silence_deadline, repeat_at) = (now, None, None);
        let probe = RouterProbe {
            connection,
            started_at,
            routers,
            is_answered,
            silence_deadline,
            repeat_at,
        };
        if let Some(previous) = self.probe.replace(probe) {
            self.outbox.push(Output::Close { connection: previous.connection });
        }
    }

    pub(super) fn handle_probed(&mut self, now: Timestamp, first_address: Option<String>) {
        let Some(probe) = &mut self.probe else { return };
        let is_repeated = std::mem::replace(&mut probe.is_answered, true);
        let repeat_at = now + SESSION_RTT_COUNT * (now - probe.started_at) + SESSION_MARGIN;
        probe.silence_deadline = None;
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
        if probe.silence_deadline.take_if(|deadline| *deadline <= now).is_some() {
            self.dialer.reachability.handle_stun_silence(now);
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
    use super::*;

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
