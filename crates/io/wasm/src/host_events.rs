//! The calls with which the host reports its timer and its connections to a driver.

use std::rc::Rc;

use blindcast_protocol::{ConnectionId, RequestId};
use wasm_bindgen::prelude::*;

/// The conversion is exact, because a node's own connection IDs are below 2^48.
pub(crate) fn encode_connection(connection: ConnectionId) -> f64 {
    connection.0 as f64
}

fn decode_connection(connection: f64) -> ConnectionId {
    ConnectionId(connection as u64)
}

pub(crate) enum HostEvent<'a> {
    Timeout,
    Described(ConnectionId, &'a str),
    Probed(ConnectionId, Option<String>),
    Opened(ConnectionId),
    Writable(ConnectionId),
    Frame(ConnectionId, &'a [u8]),
    /// The next bytes of a range response, or `None` at its end.
    Response(ConnectionId, RequestId, Option<Vec<u8>>),
    Failed(ConnectionId, String),
}

/// Erases the node type, because an exported class cannot be generic.
pub(crate) trait HostEventHandler {
    fn dispatch_event(self: Rc<Self>, event: HostEvent<'_>);
}

/// The host's calls into the driver.
#[wasm_bindgen]
pub struct ConnectionEvents(pub(crate) Rc<dyn HostEventHandler>);

#[wasm_bindgen]
impl ConnectionEvents {
    #[wasm_bindgen(js_name = handleTimeout)]
    pub fn handle_timeout(&self) {
        self.0.clone().dispatch_event(HostEvent::Timeout);
    }

    #[wasm_bindgen(js_name = handleDescribed)]
    pub fn handle_described(&self, connection: f64, sdp: &str) {
        self.0.clone().dispatch_event(HostEvent::Described(decode_connection(connection), sdp));
    }

    #[wasm_bindgen(js_name = handleProbed)]
    pub fn handle_probed(&self, connection: f64, address: Option<String>) {
        self.0.clone().dispatch_event(HostEvent::Probed(decode_connection(connection), address));
    }

    #[wasm_bindgen(js_name = handleOpened)]
    pub fn handle_opened(&self, connection: f64) {
        self.0.clone().dispatch_event(HostEvent::Opened(decode_connection(connection)));
    }

    #[wasm_bindgen(js_name = handleWritable)]
    pub fn handle_writable(&self, connection: f64) {
        self.0.clone().dispatch_event(HostEvent::Writable(decode_connection(connection)));
    }

    #[wasm_bindgen(js_name = handleFrame)]
    pub fn handle_frame(&self, connection: f64, frame: &[u8]) {
        self.0.clone().dispatch_event(HostEvent::Frame(decode_connection(connection), frame));
    }

    /// `bytes` is absent at the end of the response.
    #[wasm_bindgen(js_name = handleResponse)]
    pub fn handle_response(&self, connection: f64, request: f64, bytes: Option<Vec<u8>>) {
        let (connection, request) = (decode_connection(connection), RequestId(request as u64));
        self.0.clone().dispatch_event(HostEvent::Response(connection, request, bytes));
    }

    #[wasm_bindgen(js_name = handleFailed)]
    pub fn handle_failed(&self, connection: f64, reason: String) {
        self.0.clone().dispatch_event(HostEvent::Failed(decode_connection(connection), reason));
    }
}
