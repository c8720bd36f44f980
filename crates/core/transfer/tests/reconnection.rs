//! A peer whose connection dies without a reset, as after a change of its address.

use blindcast_format::{ClusterId, SigningKey};
use blindcast_protocol::{
    Input, Message, Node, Output, RouterId, Timestamp,
    session::{ClusterView, Role, RouterInfo, SessionMessage},
};
use blindcast_transfer::{Endpoint, EndpointConfig, EndpointEvent};

#[test]
fn new_session_with_the_same_gateway_is_reported_as_a_change() {
    let (mut now, router) = (Timestamp::from_seconds(1000), RouterId(0));
    let identity = SigningKey::from_seed(&[1; 32]);
    let config = EndpointConfig::new(vec!["ws://alias".into()], identity, Role::Tab, 1);
    let mut endpoint = Endpoint::new(EndpointConfig { is_relay_only: true, ..config }, now);
    let info = RouterInfo {
        id: router,
        url: "ws://router".into(),
        stun_address: None,
        is_live: true,
        rtt_ms: 0,
    };
    let view = ClusterView { routers: vec![info], is_degraded: false };
    let (mut session_count, mut gateways) = (0, Vec::new());
    // The router completes each handshake, and then nothing more arrives on that connection.
    while session_count < 2 {
        let (connection, message) = match endpoint.poll_output() {
            Some(Output::Connect { connection, .. }) => {
                endpoint.handle_input(now, Input::Opened { connection });
                let cluster = ClusterId([0; 16]);
                (
                    connection,
                    SessionMessage::Challenge {
                        cluster,
                        router,
                        nonce: [0; 16],
                        stun_address: None,
                    },
                )
            }
            Some(Output::Send {
                connection,
                message: Message::Session(SessionMessage::Hello(_)),
                ..
            }) => {
                session_count += 1;
                (connection, SessionMessage::Welcome(view.clone()))
            }
            Some(_) => continue,
            None => {
                now = endpoint.poll_timeout().unwrap().max(now);
                endpoint.handle_timeout(now);
                continue;
            }
        };
        endpoint.handle_input(now, Input::Received { connection, message: message.into() });
    }
    while let Some(event) = endpoint.poll_event() {
        if let EndpointEvent::SessionsChanged { address } = event {
            gateways.push(address.map(|address| address.gateway));
        }
    }
    assert_eq!(gateways, [Some(router), None, Some(router)]);
}
