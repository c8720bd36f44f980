//! STUN binding messages (RFC 8489), and the server that routers run.

use std::net::SocketAddr;

use stun_types::{
    attribute::{RawAttribute, Username, XorMappedAddress},
    message::{
        BINDING, IntegrityAlgorithm, Message, MessageClass, MessageIntegrityCredentials,
        MessageType, MessageWriteVec, ShortTermCredentials,
    },
    prelude::*,
};
use tokio::net::UdpSocket;

use super::udp::to_canonical;

const PRIORITY: u16 = 0x0024;
const USE_CANDIDATE: u16 = 0x0025;
const ICE_CONTROLLED: u16 = 0x8029;
const ICE_CONTROLLING: u16 = 0x802a;

/// The priority of a peer-reflexive candidate (RFC 8445, section 5.1.2).
const PEER_REFLEXIVE_PRIORITY: u32 = 110 << 24 | 0xff_ffff;

/// Answers binding requests on `socket` until the future is dropped.
pub async fn serve_stun(socket: UdpSocket) {
    let mut buffer = [0; 1280];
    loop {
        // An error concerns one datagram or one client, which retries.
        if let Ok((length, source)) = socket.recv_from(&mut buffer).await
            && let Some(request) = Binding::parse(&buffer[..length]).filter(Binding::is_request)
        {
            let _ =
                socket.send_to(&request.create_response(to_canonical(source), None), source).await;
        }
    }
}

/// The first 4 bytes identify the sender's link and the rest is random.
pub(super) type TransactionId = [u8; 12];

/// A binding request or success response.
pub(super) struct Binding<'a>(Message<'a>);

impl<'a> Binding<'a> {
    pub(super) fn parse(datagram: &'a [u8]) -> Option<Self> {
        let message = Message::from_bytes(datagram).ok()?;
        let is_supported = matches!(message.class(), MessageClass::Request | MessageClass::Success);
        (is_supported && message.has_method(BINDING)).then_some(Self(message))
    }

    pub(super) fn is_request(&self) -> bool {
        self.0.has_class(MessageClass::Request)
    }

    pub(super) fn get_transaction_id(&self) -> TransactionId {
        let bytes = u128::from(self.0.transaction_id()).to_be_bytes();
        *bytes.last_chunk().expect("a u128 has more than 12 bytes")
    }

    pub(super) fn get_receiver_ufrag(&self) -> Option<[u8; 4]> {
        let username = self.0.attribute::<Username>().ok()?;
        username.username().split_once(':')?.0.as_bytes().try_into().ok()
    }

    pub(super) fn get_mapped_address(&self) -> Option<SocketAddr> {
        Some(self.0.attribute::<XorMappedAddress>().ok()?.addr(self.0.transaction_id()))
    }

    pub(super) fn is_nomination(&self) -> bool {
        self.0.has_attribute(USE_CANDIDATE.into())
    }

    pub(super) fn verify(&self, password: &str) -> bool {
        self.0.validate_integrity(&create_credentials(password)).is_ok()
    }

    pub(super) fn create_response(&self, source: SocketAddr, password: Option<&str>) -> Vec<u8> {
        let address = XorMappedAddress::new(source, self.0.transaction_id());
        finish_message(
            Message::builder_success(&self.0, MessageWriteVec::new()),
            &[&address],
            password,
        )
    }
}

/// Returns a request for a STUN server.
pub(super) fn create_request(transaction: TransactionId) -> Vec<u8> {
    finish_message(start_request(transaction), &[], None)
}

/// Returns an ICE connectivity check. Every check of the controlling agent nominates its path.
pub(super) fn create_check(
    transaction: TransactionId,
    username: &str,
    password: &str,
    is_controlling: bool,
) -> Vec<u8> {
    let username = Username::new(username).expect("a validated ufrag has at most 256 bytes");
    let priority = PEER_REFLEXIVE_PRIORITY.to_be_bytes();
    let priority = RawAttribute::new(PRIORITY.into(), &priority);
    // The offerer always controls, so the tie-breaker value is never compared.
    let role = if is_controlling { ICE_CONTROLLING } else { ICE_CONTROLLED };
    let role = RawAttribute::new(role.into(), &[1; 8]);
    let nomination = RawAttribute::new(USE_CANDIDATE.into(), &[]);
    let attributes: [&dyn AttributeWrite; 4] = [&username, &priority, &role, &nomination];
    let attribute_count = if is_controlling { 4 } else { 3 };
    finish_message(start_request(transaction), &attributes[..attribute_count], Some(password))
}

fn start_request(transaction: TransactionId) -> MessageWriteVec {
    let id = transaction.iter().fold(0, |id, byte| id << 8 | u128::from(*byte));
    let kind = MessageType::from_class_method(MessageClass::Request, BINDING);
    Message::builder(kind, id.into(), MessageWriteVec::new())
}

fn create_credentials(password: &str) -> MessageIntegrityCredentials {
    ShortTermCredentials::new(password.to_owned()).into()
}

fn finish_message(
    mut message: MessageWriteVec,
    attributes: &[&dyn AttributeWrite],
    password: Option<&str>,
) -> Vec<u8> {
    const INVARIANT: &str = "attributes are distinct and precede the integrity and the fingerprint";
    for attribute in attributes {
        message.add_attribute(*attribute).expect(INVARIANT);
    }
    if let Some(password) = password {
        let credentials = create_credentials(password);
        message.add_message_integrity(&credentials, IntegrityAlgorithm::Sha1).expect(INVARIANT);
    }
    message.add_fingerprint().expect(INVARIANT);
    message.finish()
}
