//! A DTLS session whose peer is pinned by a certificate fingerprint.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use blindcast_protocol::Timestamp;
use dimpl::{Config, Dtls, DtlsCertificate, NamedGroup, Output, certificate};

use crate::clock::{to_instant, to_timestamp};

/// Bytes of a datagram: one full SCTP packet in one record.
const MTU: usize = 1228;

/// Bytes. Holds any record or certificate that a browser sends.
pub(super) const BUFFER_LENGTH: usize = 4096;

#[derive(Debug, thiserror::Error)]
pub(super) enum DtlsError {
    #[error("DTLS failed: {0}")]
    Protocol(#[from] dimpl::Error),
    #[error("the peer's certificate does not match the fingerprint in its description")]
    FingerprintMismatch,
    #[error("DTLS record of {0} bytes exceeds the limit of {BUFFER_LENGTH}")]
    RecordTooLong(usize),
    #[error("closed by the remote node")]
    Closed,
}

/// Chromium retransmits a flight after twice the RTT, and after no less than 50 ms. Connections
/// share configurations, so the timeout is rounded up to one of these.
const FLIGHT_TIMEOUTS_MS: [u64; 10] = [50, 70, 100, 140, 200, 280, 400, 800, 1600, 3000];

fn get_config(rtt: Duration) -> Arc<Config> {
    static CONFIGS: [OnceLock<Arc<Config>>; FLIGHT_TIMEOUTS_MS.len()] =
        [const { OnceLock::new() }; _];
    let timeouts = FLIGHT_TIMEOUTS_MS.map(Duration::from_millis);
    let index = timeouts.partition_point(|timeout| *timeout < rtt * 2).min(timeouts.len() - 1);
    let create_config = || {
        let builder = Config::builder()
            .mtu(MTU)
            // ICE has proved the client's address, so a cookie would only add a round trip.
            .use_server_cookie(false)
            // Preferring a group for which the client sent no share would add one too.
            .kx_groups(&[NamedGroup::X25519, NamedGroup::Secp256r1])
            .flight_start_rto(timeouts[index])
            .flight_retries(8);
        Arc::new(builder.build().expect("the DTLS settings are valid"))
    };
    CONFIGS[index].get_or_init(create_config).clone()
}

/// A node's self-signed certificate.
pub(super) struct Identity {
    certificate: DtlsCertificate,
    pub(super) fingerprint: [u8; 32],
}

impl Identity {
    pub(super) fn generate() -> Self {
        let certificate = certificate::generate_self_signed_certificate()
            .expect("the built-in crypto provider generates P-256 certificates");
        Self { fingerprint: compute_fingerprint(&certificate.certificate), certificate }
    }
}

fn compute_fingerprint(certificate: &[u8]) -> [u8; 32] {
    certificate::calculate_fingerprint(certificate).try_into().expect("SHA-256 has 32 bytes")
}

pub(super) enum DtlsEvent<'a> {
    Transmit(&'a [u8]),
    Connected,
    Received(&'a [u8]),
    /// Nothing to act on, but further events may follow.
    Progress,
}

pub(super) struct DtlsSession {
    dtls: Dtls,
    remote_fingerprint: [u8; 32],
    is_peer_verified: bool,
    /// The last time that `dtls` was given.
    clock_time: Timestamp,
    deadline: Timestamp,
}

impl DtlsSession {
    /// Negotiates DTLS 1.3, or 1.2 with a peer that lacks it.
    pub(super) fn new(
        now: Timestamp,
        identity: &Identity,
        remote_fingerprint: [u8; 32],
        is_client: bool,
        rtt: Duration,
    ) -> Result<Self, DtlsError> {
        let instant = to_instant(now);
        let mut dtls = Dtls::new_auto(get_config(rtt), identity.certificate.clone(), instant);
        dtls.set_active(is_client);
        dtls.handle_timeout(instant)?;
        Ok(Self {
            dtls,
            remote_fingerprint,
            is_peer_verified: false,
            clock_time: now,
            deadline: now,
        })
    }

    pub(super) fn get_deadline(&self) -> Timestamp {
        self.deadline
    }

    pub(super) fn handle_timeout(&mut self, now: Timestamp) -> Result<(), DtlsError> {
        self.clock_time = now;
        Ok(self.dtls.handle_timeout(to_instant(now))?)
    }

    pub(super) fn handle_datagram(
        &mut self,
        now: Timestamp,
        datagram: &[u8],
    ) -> Result<(), DtlsError> {
        if now > self.clock_time {
            self.handle_timeout(now)?;
        }
        Ok(self.dtls.handle_packet(datagram)?)
    }

    pub(super) fn send(&mut self, plaintext: &[u8]) -> Result<(), DtlsError> {
        self.dtls.send_application_data(plaintext)?;
        Ok(())
    }

    pub(super) fn close(&mut self) -> Result<(), DtlsError> {
        Ok(self.dtls.close()?)
    }

    pub(super) fn poll_event<'a>(
        &mut self,
        buffer: &'a mut [u8; BUFFER_LENGTH],
    ) -> Result<Option<DtlsEvent<'a>>, DtlsError> {
        let event = match self.dtls.poll_output(buffer) {
            Output::Timeout(instant) => {
                self.deadline = to_timestamp(instant);
                return Ok(None);
            }
            Output::Packet(datagram) => DtlsEvent::Transmit(datagram),
            Output::PeerCert(der) if compute_fingerprint(der) == self.remote_fingerprint => {
                self.is_peer_verified = true;
                DtlsEvent::Progress
            }
            Output::Connected if self.is_peer_verified => DtlsEvent::Connected,
            Output::ApplicationData(data) if self.is_peer_verified => DtlsEvent::Received(data),
            Output::PeerCert(_) | Output::Connected | Output::ApplicationData(_) => {
                return Err(DtlsError::FingerprintMismatch);
            }
            Output::BufferTooSmall { needed } => return Err(DtlsError::RecordTooLong(needed)),
            Output::CloseNotify => return Err(DtlsError::Closed),
            _ => DtlsEvent::Progress,
        };
        Ok(Some(event))
    }
}
