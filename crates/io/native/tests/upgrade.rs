//! The request that travels with a WebSocket's upgrade.

mod support;

use blindcast_format::{MerkleRoot, SigningKey, Ticket, TicketClaims, TicketId};
use blindcast_native::DriverConfig;
use blindcast_protocol::{Input, Output, RequestId, upgrade::EarlyOpen};
use support::Peer;
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    net::{TcpListener, TcpStream},
};

/// Passes one HTTP head from `source` to `destination`, as a proxy does, and returns its lines.
async fn forward_head(source: &mut TcpStream, destination: &mut TcpStream) -> Vec<String> {
    let (mut reader, mut head) = (BufReader::new(source), String::new());
    while !head.ends_with("\r\n\r\n") {
        assert_ne!(reader.read_line(&mut head).await.unwrap(), 0, "{head}");
    }
    destination.write_all(head.as_bytes()).await.unwrap();
    head.lines().map(str::to_owned).collect()
}

#[tokio::test]
async fn ticket_passes_a_proxy_only_in_the_subprotocol_header_of_the_request() {
    let claims = TicketClaims {
        id: TicketId(1),
        root: MerkleRoot([1; 32]),
        ranges: Vec::new(),
        expiry_s: None,
    };
    let ticket = Ticket::issue(&SigningKey::from_seed(&[2; 32]), None, claims);
    let expected = Box::new(EarlyOpen { request: RequestId(1), ticket });
    let [mut client, mut server] = [(); 2].map(|()| Peer::start(DriverConfig::default()));
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (url, early_open) =
        (format!("ws://{}/", proxy.local_addr().unwrap()), Some(expected.clone()));
    client.create_connection(|connection| Output::Connect { connection, url, early_open });
    let (mut downstream, _) = proxy.accept().await.unwrap();
    let server_url = server.listen();
    let mut upstream =
        TcpStream::connect(server_url["ws://".len()..].trim_end_matches('/')).await.unwrap();
    let request = forward_head(&mut downstream, &mut upstream).await;
    let response = forward_head(&mut upstream, &mut downstream).await;

    client.expect_open().await;
    let input = server.receive_input().await;
    assert!(
        matches!(&input, Input::Accepted { early_open: Some(actual), .. } if *actual == expected),
        "{input:?}"
    );
    assert_eq!(request[0], "GET / HTTP/1.1");
    let encoded = expected.to_protocols().pop().unwrap();
    let lines = request.iter().chain(&response).filter(|line| line.contains(&encoded));
    let names = lines.map(|line| line.split(':').next().unwrap().to_lowercase());
    assert_eq!(Vec::from_iter(names), ["sec-websocket-protocol"]);
    assert!(response.contains(&"sec-websocket-protocol: blindcast".to_owned()), "{response:?}");
}
