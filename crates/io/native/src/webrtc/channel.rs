//! One data channel: SCTP over DTLS over an ICE path.

use std::{net::SocketAddr, time::Duration};

use blindcast_protocol::{ConnectionId, Input, Timestamp};
use blindcast_transport::{
    Candidate, Description, DescriptionError, DtlsRole, MAX_BUFFERED_LENGTH, SctpAssociation,
    SctpError,
};
use is::{IceCreds, stun::StunMessage};

use super::{
    dtls::{BUFFER_LENGTH, DtlsError, DtlsEvent, DtlsSession, Identity},
    ice::{IceAgent, Ufrag},
    udp::DatagramQueue,
};
use crate::{clock::find_earliest, context::ConnectionContext, sctp::Association};

/// Starts a datagram that has the receiver's ufrag before its DTLS records. STUN and DTLS do not
/// use this value (RFC 7983).
pub(super) const TAG_MARKER: u8 = 0xff;

/// From the remote description until the channel is open.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(15);

/// Spans several of ICE's periodic checks, which an idle peer still answers.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(15);

/// How long a closing channel may take to deliver its control messages.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

/// A ClientHello arrives before the local check has succeeded, in one or two datagrams.
const MAX_EARLY_DATAGRAM_COUNT: usize = 4;

#[derive(Debug, thiserror::Error)]
pub(super) enum ChannelError {
    #[error(transparent)]
    Description(#[from] DescriptionError),
    #[error("no connection within {CONNECT_TIMEOUT:?}")]
    ConnectTimeout,
    #[error("nothing received for {SILENCE_TIMEOUT:?}")]
    SilenceTimeout,
    #[error(transparent)]
    Dtls(#[from] DtlsError),
    #[error(transparent)]
    Sctp(#[from] SctpError),
}

/// What the channels of a node share.
#[derive(Default)]
pub(super) struct Resources {
    identity: Option<Identity>,
    pub(super) outbound: DatagramQueue,
    dtls_buffer: Option<Box<[u8; BUFFER_LENGTH]>>,
}

impl Resources {
    pub(super) fn get_identity(&mut self) -> &Identity {
        self.identity.get_or_insert_with(Identity::generate)
    }
}

struct Remote {
    fingerprint: [u8; 32],
    is_dtls_client: bool,
    /// Precedes each DTLS datagram. Empty for a browser.
    tag: Vec<u8>,
    connect_deadline: Timestamp,
}

/// Until it has a remote description, a channel holds only its ICE credentials.
pub(super) struct Channel {
    connection: ConnectionId,
    ice: IceAgent,
    is_offerer: bool,
    remote: Option<Remote>,
    early_datagrams: Vec<Vec<u8>>,
    dtls: Option<Box<DtlsSession>>,
    sctp: Option<Box<dyn SctpAssociation>>,
    is_open: bool,
    /// The time of the last authenticated datagram.
    last_receive_time: Timestamp,
    close_deadline: Option<Timestamp>,
    /// The multiplexer has no further frames.
    is_sending_finished: bool,
    pub(super) armed_time: Option<Timestamp>,
}

impl Channel {
    pub(super) fn new(connection: ConnectionId, ufrag: Ufrag, is_offerer: bool) -> Self {
        Self {
            connection,
            ice: IceAgent::new(ufrag, is_offerer),
            is_offerer,
            remote: None,
            early_datagrams: Vec::new(),
            dtls: None,
            sctp: None,
            is_open: false,
            last_receive_time: Timestamp::default(),
            close_deadline: None,
            is_sending_finished: false,
            armed_time: None,
        }
    }

    pub(super) fn get_ice(&self) -> &IceAgent {
        &self.ice
    }

    pub(super) fn describe(
        &self,
        fingerprint: [u8; 32],
        candidates: Vec<Candidate>,
    ) -> Description {
        let IceCreds { ufrag, pass: password } = self.ice.get_credentials();
        let role = match &self.remote {
            Some(remote) if remote.is_dtls_client => DtlsRole::Server,
            Some(_) => DtlsRole::Client,
            None => DtlsRole::Either,
        };
        Description { ufrag, password, fingerprint, role, is_socket_shared: true, candidates }
    }

    /// Starts the connectivity checks. A later description only adds candidates.
    pub(super) fn set_remote(
        &mut self,
        now: Timestamp,
        description: &Description,
        addresses: impl Iterator<Item = SocketAddr>,
    ) {
        self.ice.add_remote(now, description, addresses);
        if self.remote.is_some() {
            return;
        }
        // A decoded description has a ufrag of at least 4 bytes.
        let tag = [&[TAG_MARKER], &description.ufrag.as_bytes()[..size_of::<Ufrag>()]].concat();
        self.remote = Some(Remote {
            fingerprint: description.fingerprint,
            // The answerer's check succeeds first, so as the client it saves a round trip.
            is_dtls_client: match description.role {
                DtlsRole::Either => self.is_offerer,
                role => role == DtlsRole::Client,
            },
            tag: if description.is_socket_shared { tag } else { Vec::new() },
            connect_deadline: now + CONNECT_TIMEOUT,
        });
    }

    /// Returns whether `message` proves that `source` is the remote peer.
    pub(super) fn handle_stun(
        &mut self,
        now: Timestamp,
        source: SocketAddr,
        message: StunMessage<'_>,
    ) -> bool {
        let is_authentic = self.ice.handle_message(now, source, message);
        if is_authentic {
            self.last_receive_time = now;
        }
        is_authentic
    }

    pub(super) fn handle_dtls(
        &mut self,
        now: Timestamp,
        source: SocketAddr,
        datagram: &[u8],
    ) -> Result<(), ChannelError> {
        if !self.ice.get_addresses().contains(&source) {
            return Ok(());
        }
        if let Some(dtls) = &mut self.dtls {
            dtls.handle_datagram(now, datagram)?;
        } else if self.early_datagrams.len() < MAX_EARLY_DATAGRAM_COUNT
            && datagram.len() <= BUFFER_LENGTH
        {
            self.early_datagrams.push(datagram.to_vec());
        }
        Ok(())
    }

    pub(super) fn send_frame(&mut self, now: Timestamp, frame: Vec<u8>) {
        if let Some(sctp) = &mut self.sctp {
            sctp.send_message(now, frame.into());
        }
    }

    pub(super) fn begin_closing(&mut self, now: Timestamp) {
        let timeout = if self.is_open { CLOSE_TIMEOUT } else { Duration::ZERO };
        self.close_deadline.get_or_insert(now + timeout);
    }

    pub(super) fn finish_sending(&mut self) {
        self.is_sending_finished = true;
    }

    /// Returns whether a closing channel has delivered everything or has run out of time.
    pub(super) fn is_finished(&mut self, now: Timestamp) -> bool {
        self.close_deadline.is_some_and(|deadline| deadline <= now)
            || (self.is_sending_finished && self.sctp.as_mut().is_none_or(|sctp| sctp.is_idle()))
    }

    /// Notifies the peer, which otherwise notices only the silence.
    pub(super) fn close(mut self, context: &mut ConnectionContext, resources: &mut Resources) {
        if let Some(sctp) = &mut self.sctp {
            sctp.abort();
            // The session may be the reason for closing, so errors are expected.
            let _ = self.exchange_packets(context, resources);
        }
        if self.dtls.as_mut().is_some_and(|dtls| dtls.close().is_ok()) {
            self.sctp = None;
            let _ = self.exchange_packets(context, resources);
        }
    }

    fn get_failure_deadline(&self) -> Option<Timestamp> {
        if self.is_open {
            Some(self.last_receive_time + SILENCE_TIMEOUT)
        } else {
            self.remote.as_ref().map(|remote| remote.connect_deadline)
        }
    }

    pub(super) fn get_deadline(&self) -> Option<Timestamp> {
        find_earliest([
            self.ice.get_deadline(),
            self.dtls.as_ref().map(|dtls| dtls.get_deadline()),
            self.sctp.as_ref().and_then(|sctp| sctp.get_deadline()),
            self.get_failure_deadline(),
            self.close_deadline,
        ])
    }

    pub(super) fn handle_timeout(&mut self, now: Timestamp) -> Result<(), ChannelError> {
        if self.get_failure_deadline().is_some_and(|deadline| deadline <= now) {
            return Err(match self.is_open {
                true => ChannelError::SilenceTimeout,
                false => ChannelError::ConnectTimeout,
            });
        }
        self.ice.handle_timeout(now);
        if let Some(sctp) = &mut self.sctp {
            sctp.handle_timeout(now);
        }
        self.dtls.as_mut().map_or(Ok(()), |dtls| Ok(dtls.handle_timeout(now)?))
    }

    /// Moves data between the layers. Called after every other method that changes the channel.
    pub(super) fn advance(
        &mut self,
        context: &mut ConnectionContext,
        resources: &mut Resources,
    ) -> Result<(), ChannelError> {
        while let Some((address, message)) = self.ice.poll_transmit() {
            resources.outbound.send(context, address, &[], &message);
        }
        if let (None, Some(remote), Some((_, rtt))) =
            (&self.dtls, &self.remote, self.ice.get_selected_path())
        {
            let (identity, is_client) = (resources.get_identity(), !remote.is_dtls_client);
            let mut dtls =
                DtlsSession::new(context.now, identity, remote.fingerprint, is_client, rtt)?;
            for datagram in std::mem::take(&mut self.early_datagrams) {
                dtls.handle_datagram(context.now, &datagram)?;
            }
            self.dtls = Some(Box::new(dtls));
        }
        self.exchange_packets(context, resources)?;
        if let Some(sctp) = self.sctp.as_ref().filter(|_| self.is_open) {
            let has_capacity = sctp.get_unsent_length() < MAX_BUFFERED_LENGTH;
            context.multiplexer.set_writable(self.connection, has_capacity);
        }
        Ok(())
    }

    fn exchange_packets(
        &mut self,
        context: &mut ConnectionContext,
        resources: &mut Resources,
    ) -> Result<(), ChannelError> {
        let (Some(dtls), Some(remote), Some((address, _))) =
            (&mut self.dtls, &self.remote, self.ice.get_selected_path())
        else {
            return Ok(());
        };
        let Resources { outbound, dtls_buffer, .. } = resources;
        let buffer = dtls_buffer.get_or_insert_with(|| Box::new([0; BUFFER_LENGTH]));
        let (now, connection) = (context.now, self.connection);
        // The DTLS client completes its handshake first, so its INIT is the earlier one.
        let start_sctp = |context: &ConnectionContext| {
            let emulated =
                context.shaper.as_ref().and_then(|shaper| shaper.create_association(now));
            emulated.unwrap_or_else(|| Box::new(Association::new(now, !remote.is_dtls_client)))
        };
        loop {
            match dtls.poll_event(buffer)? {
                Some(DtlsEvent::Transmit(datagram)) => {
                    outbound.send(context, address, &remote.tag, datagram);
                }
                Some(DtlsEvent::Connected) => {
                    self.sctp.get_or_insert_with(|| start_sctp(context));
                }
                Some(DtlsEvent::Received(packet)) => {
                    self.last_receive_time = now;
                    let sctp = self.sctp.get_or_insert_with(|| start_sctp(context));
                    let input_count = context.inputs.len();
                    sctp.handle_packet(now, packet, &mut |frame| {
                        context.receive_frame(connection, frame)
                    })?;
                    if sctp.is_established() && !std::mem::replace(&mut self.is_open, true) {
                        // The packet that completes the handshake may also carry a message.
                        context.inputs.insert(input_count, Input::Opened { connection });
                    }
                }
                Some(DtlsEvent::Progress) => {}
                // One packet at a time, so that each has its own datagram, as in a browser.
                None => match self.sctp.as_mut().and_then(|sctp| sctp.poll_packet(now)) {
                    Some(packet) => dtls.send(&packet)?,
                    None => return Ok(()),
                },
            }
        }
    }
}
