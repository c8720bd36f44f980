//! Unauthenticated STUN binding messages (RFC 8489), and the server that routers run.

use std::net::SocketAddr;

use stun_types::{
    attribute::XorMappedAddress,
    message::{BINDING, Message, MessageClass, MessageWriteVec, TransactionId},
    prelude::*,
};
use tokio::net::UdpSocket;

use super::udp::to_canonical;

/// Answers binding requests on `socket` until the future is dropped.
pub async fn serve_stun(socket: UdpSocket) {
    let mut buffer = [0; 1280];
    loop {
        // An error concerns one datagram or one client, which retries.
        if let Ok((length, source)) = socket.recv_from(&mut buffer).await
            && let Some(response) = create_response(&buffer[..length], to_canonical(source))
        {
            let _ = socket.send_to(&response, source).await;
        }
    }
}

fn parse_binding(datagram: &[u8], class: MessageClass) -> Option<Message<'_>> {
    let message = Message::from_bytes(datagram).ok()?;
    (message.has_class(class) && message.has_method(BINDING)).then_some(message)
}

fn create_response(datagram: &[u8], source: SocketAddr) -> Option<Vec<u8>> {
    let request = parse_binding(datagram, MessageClass::Request)?;
    let mut response = Message::builder_success(&request, MessageWriteVec::new());
    response.add_attribute(&XorMappedAddress::new(source, request.transaction_id())).ok()?;
    Some(response.finish())
}

/// A client's request for its own address.
pub(super) struct BindingRequest {
    transaction: TransactionId,
    pub(super) bytes: Vec<u8>,
}

impl BindingRequest {
    pub(super) fn generate() -> Self {
        let request = Message::builder_request(BINDING, MessageWriteVec::new());
        Self { transaction: request.transaction_id(), bytes: request.finish() }
    }

    /// Returns the client's address if `datagram` is a response to this request.
    pub(super) fn read_response(&self, datagram: &[u8]) -> Option<SocketAddr> {
        let response = parse_binding(datagram, MessageClass::Success)
            .filter(|response| response.transaction_id() == self.transaction)?;
        Some(response.attribute::<XorMappedAddress>().ok()?.addr(self.transaction))
    }
}
