//! The one reliable ordered stream of a data channel, on the `rtc-sctp` library.
//!
//! `journal/webrtc-stack.md` compares the libraries.

#[cfg(test)]
mod tests;

use std::{
    collections::VecDeque,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use blindcast_protocol::Timestamp;
use blindcast_transport::{MAX_FRAME_LENGTH, SctpAssociation, SctpError};
use bytes::{Buf, Bytes};
use rtc_sctp::{
    ClientConfig, DatagramEvent, Endpoint, Event, Payload, PayloadProtocolIdentifier::Binary,
    RtoConfig, ServerConfig, Stream, TimerConfig, TransportConfig,
};

use crate::clock::{to_instant, to_timestamp};

const STREAM_ID: u16 = 0;

/// Bytes, as in Chromium. It allows 200 Mbit/s at an RTT of 200 ms.
const RECEIVE_WINDOW: u32 = 5 << 20;

/// Chromium's initial, minimum and maximum retransmission timeouts.
const INITIAL_RTO: Duration = Duration::from_millis(500);
const MIN_RTO: Duration = Duration::from_millis(400);
const MAX_RTO: Duration = Duration::from_secs(3);

/// The library requires addresses, but the DTLS session identifies the peer.
const UNUSED_ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::UNSPECIFIED), 5000);

pub(crate) struct Association {
    endpoint: Endpoint,
    /// A server has none until the peer's INIT arrives.
    inner: Option<Box<rtc_sctp::Association>>,
    /// A server's answer to a repeated INIT, for which the library would start another association.
    init_ack: Option<Bytes>,
    packets: VecDeque<Bytes>,
    unsent_length: usize,
    highest_sent_tsn: Option<u32>,
}

impl Association {
    /// The library has no simultaneous open, so exactly one of two native ends must be the client.
    /// A browser takes either role.
    pub(crate) fn new(now: Timestamp, is_client: bool) -> Self {
        let config = TransportConfig::default()
            .with_max_receive_buffer_size(RECEIVE_WINDOW)
            .with_max_message_size(MAX_FRAME_LENGTH as u32)
            .with_max_num_inbound_streams(STREAM_ID + 1)
            .with_rto(RtoConfig::new(INITIAL_RTO, MIN_RTO, MAX_RTO))
            // The channel's own timeout ends a handshake.
            .with_timer_config(TimerConfig {
                max_t1_init_retrans: usize::MAX,
                max_t1_cookie_retrans: usize::MAX,
                ..TimerConfig::default()
            })
            .with_rack_tlp(true);
        let server = (!is_client).then(|| Arc::new(ServerConfig::new(config.clone())));
        let mut endpoint =
            Endpoint::new(UNUSED_ADDRESS, Default::default(), Arc::default(), server);
        let inner = is_client.then(|| {
            let client =
                endpoint.connect(to_instant(now), ClientConfig::new(config), UNUSED_ADDRESS);
            Box::new(client.expect("a new endpoint accepts an address with a port").1)
        });
        Self {
            endpoint,
            inner,
            init_ack: None,
            packets: VecDeque::new(),
            unsent_length: 0,
            highest_sent_tsn: None,
        }
    }

    fn get_stream(&mut self) -> Option<Stream<'_>> {
        self.inner.as_mut()?.stream(STREAM_ID).ok()
    }

    /// Subtracts the new DATA chunks of `packet` (RFC 9260, 3.3.1) from `unsent_length`. The
    /// library reports only the sum of the unsent and the unacknowledged bytes.
    fn record_sent_data(&mut self, packet: &[u8]) {
        const COMMON_HEADER_LENGTH: usize = 12;
        const DATA_HEADER_LENGTH: usize = 16;
        const DATA_TYPE: u8 = 0;
        let mut offset = COMMON_HEADER_LENGTH;
        while let Some(mut header) = packet.get(offset..offset + DATA_HEADER_LENGTH) {
            let (chunk_type, _flags) = (header.get_u8(), header.get_u8());
            let (length, tsn) = (usize::from(header.get_u16()), header.get_u32());
            if chunk_type == DATA_TYPE
                && self.highest_sent_tsn.is_none_or(|highest| tsn == highest.wrapping_add(1))
            {
                self.highest_sent_tsn = Some(tsn);
                self.unsent_length = self.unsent_length.saturating_sub(length - DATA_HEADER_LENGTH);
            }
            offset += length.next_multiple_of(4);
        }
    }
}

impl SctpAssociation for Association {
    fn is_established(&self) -> bool {
        self.inner.as_ref().is_some_and(|inner| !inner.is_handshaking())
    }

    fn get_unsent_length(&self) -> usize {
        self.unsent_length
    }

    fn is_idle(&mut self) -> bool {
        self.get_stream().is_none_or(|stream| stream.buffered_amount().unwrap_or(0) == 0)
    }

    fn send_message(&mut self, now: Timestamp, message: Bytes) {
        let write =
            |mut stream: Stream<'_>| stream.write_sctp(to_instant(now), &message, Binary).ok();
        self.unsent_length += self.get_stream().and_then(write).unwrap_or(0);
    }

    fn abort(&mut self) {
        if let Some(inner) = &mut self.inner {
            inner.abort().ok();
        }
    }

    fn handle_packet(
        &mut self,
        now: Timestamp,
        packet: &[u8],
        deliver: &mut dyn FnMut(&[u8]),
    ) -> Result<(), SctpError> {
        let bytes = Bytes::copy_from_slice(packet);
        match (self.endpoint.handle(to_instant(now), UNUSED_ADDRESS, None, bytes), &mut self.inner)
        {
            (Some((_, DatagramEvent::AssociationEvent(event))), Some(inner)) => {
                inner.handle_event(event);
            }
            (Some((_, DatagramEvent::NewAssociation(inner))), _) => {
                self.endpoint.reject_new_associations();
                self.inner = Some(Box::new(inner));
                self.init_ack = self.poll_packet(now);
                self.packets.extend(self.init_ack.clone());
            }
            _ => self.packets.extend(self.init_ack.clone()),
        }
        let Some(inner) = &mut self.inner else { return Ok(()) };
        while let Some(event) = inner.poll() {
            match event {
                Event::Connected => {
                    self.init_ack = None;
                    // It exists already if data arrived before the COOKIE ACK.
                    inner.open_stream(STREAM_ID, Binary).ok();
                }
                Event::HandshakeFailed { .. } | Event::AssociationLost { .. } => {
                    return Err(SctpError::Closed);
                }
                _ => {}
            }
        }
        while !inner.is_handshaking()
            && let Ok(Some(chunks)) = inner.stream(STREAM_ID).and_then(|mut stream| stream.read())
        {
            let message = chunks.to_payload(MAX_FRAME_LENGTH).ok().filter(|_| chunks.ppi == Binary);
            deliver(&message.ok_or(SctpError::InvalidMessage)?);
        }
        Ok(())
    }

    fn handle_timeout(&mut self, now: Timestamp) {
        if let Some(inner) = &mut self.inner {
            inner.handle_timeout(to_instant(now));
        }
    }

    fn get_deadline(&self) -> Option<Timestamp> {
        self.inner.as_ref()?.poll_timeout().map(to_timestamp)
    }

    fn poll_packet(&mut self, now: Timestamp) -> Option<Bytes> {
        if self.packets.is_empty()
            && let Payload::RawEncode(packets) =
                self.inner.as_mut()?.poll_transmit(to_instant(now))?.message
        {
            self.packets = packets.into();
        }
        let packet = self.packets.pop_front()?;
        self.record_sent_data(&packet);
        Some(packet)
    }
}
