//! The SCTP wire format (RFC 9260, section 3), for the chunks that one reliable stream needs.

use bytes::{Buf, BufMut, TryGetError};

/// Bytes. The unit of the congestion window.
pub(super) const MTU: usize = 1191;
pub(super) const MAX_PACKET_LENGTH: usize = MTU / 4 * 4;

/// Both ends of a WebRTC association use this port.
const PORT: u16 = 5000;
const COMMON_HEADER_LENGTH: usize = 12;
const STATE_COOKIE_PARAMETER: u16 = 7;

pub(super) const DATA_HEADER_LENGTH: usize = 16;

pub(super) mod chunk_type {
    pub(crate) const DATA: u8 = 0;
    pub(crate) const INIT: u8 = 1;
    pub(crate) const INIT_ACK: u8 = 2;
    pub(crate) const SACK: u8 = 3;
    pub(crate) const HEARTBEAT: u8 = 4;
    pub(crate) const HEARTBEAT_ACK: u8 = 5;
    pub(crate) const ABORT: u8 = 6;
    pub(crate) const SHUTDOWN: u8 = 7;
    pub(crate) const COOKIE_ECHO: u8 = 10;
    pub(crate) const COOKIE_ACK: u8 = 11;
}

pub(super) mod data_flag {
    pub(crate) const END: u8 = 1;
    pub(crate) const BEGINNING: u8 = 2;
    /// Asks for an acknowledgement without delay (RFC 7053).
    pub(crate) const IMMEDIATE: u8 = 8;
}

/// The payload protocol identifier of a binary data channel message (RFC 8831).
pub(super) const BINARY_PROTOCOL: u32 = 53;

/// A chunk, or a parameter of a chunk. Both have a 2-byte tag, a length, and padding to 4 bytes.
pub(super) struct Element<'a> {
    /// Chunk type and flags, or parameter type.
    pub(super) tag: [u8; 2],
    pub(super) value: &'a [u8],
}

/// Iterates up to the first malformed element.
fn list_elements(mut bytes: &[u8]) -> impl Iterator<Item = Element<'_>> {
    std::iter::from_fn(move || {
        let &[first, second, length_high, length_low] = bytes.first_chunk()?;
        let length = usize::from(u16::from_be_bytes([length_high, length_low]));
        let value = bytes.get(4..length)?;
        bytes = bytes.get(length.next_multiple_of(4)..).unwrap_or_default();
        Some(Element { tag: [first, second], value })
    })
}

/// DTLS has authenticated the packet and carries one association, so the checksum and the
/// verification tag add nothing.
pub(super) fn list_chunks(packet: &[u8]) -> impl Iterator<Item = Element<'_>> {
    list_elements(packet.get(COMMON_HEADER_LENGTH..).unwrap_or_default())
}

pub(super) fn start_packet(packet: &mut Vec<u8>, verification_tag: u32) {
    packet.clear();
    packet.put_u16(PORT);
    packet.put_u16(PORT);
    packet.put_u32(verification_tag);
    packet.put_u32(0);
}

/// Sets the checksum. Returns false if the packet has no chunk.
pub(super) fn finish_packet(packet: &mut [u8]) -> bool {
    if packet.len() == COMMON_HEADER_LENGTH {
        return false;
    }
    let checksum = crc32c::crc32c(packet);
    packet[8..COMMON_HEADER_LENGTH].copy_from_slice(&checksum.to_le_bytes());
    true
}

pub(super) fn write_element(
    packet: &mut Vec<u8>,
    tag: [u8; 2],
    write_value: impl FnOnce(&mut Vec<u8>),
) {
    let start = packet.len();
    packet.put_slice(&[tag[0], tag[1], 0, 0]);
    write_value(packet);
    let length = (packet.len() - start) as u16;
    packet[start + 2..start + 4].copy_from_slice(&length.to_be_bytes());
    packet.resize(packet.len().next_multiple_of(4), 0);
}

/// The fixed part of an INIT or INIT ACK chunk.
#[derive(Clone, Copy, Debug)]
pub(super) struct Init {
    pub(super) verification_tag: u32,
    pub(super) receive_window: u32,
    pub(super) first_tsn: u32,
}

impl Init {
    pub(super) fn read(bytes: &mut &[u8]) -> Result<Self, TryGetError> {
        let (verification_tag, receive_window) = (bytes.try_get_u32()?, bytes.try_get_u32()?);
        let _stream_counts = bytes.try_get_u32()?;
        Ok(Self { verification_tag, receive_window, first_tsn: bytes.try_get_u32()? })
    }

    pub(super) fn write(&self, packet: &mut Vec<u8>) {
        packet.put_u32(self.verification_tag);
        packet.put_u32(self.receive_window);
        packet.put_u16(u16::MAX);
        packet.put_u16(u16::MAX);
        packet.put_u32(self.first_tsn);
    }

    /// Writes this value as a state cookie. The peer is authenticated, so it needs no signature.
    pub(super) fn write_cookie(&self, packet: &mut Vec<u8>) {
        write_element(packet, STATE_COOKIE_PARAMETER.to_be_bytes(), |packet| self.write(packet));
    }
}

pub(super) fn find_cookie(parameters: &[u8]) -> Option<&[u8]> {
    list_elements(parameters)
        .find(|parameter| parameter.tag == STATE_COOKIE_PARAMETER.to_be_bytes())
        .map(|parameter| parameter.value)
}
