//! Data channels between the native driver and Chromium, in both offer directions.

mod support;

use blindcast_native::DriverConfig;
use blindcast_protocol::{ConnectionId, Output};
use serde_json::Value;
use support::{Peer, browser::Browser, create_shape};

const TRANSFER_LENGTH: usize = 1_000_000;

async fn open_channel(
    native: &mut Peer,
    browser: &mut Browser,
    is_native_offer: bool,
) -> ConnectionId {
    browser.reset().await;
    if is_native_offer {
        let (connection, offer) = native.create_offer().await;
        native.push(Output::AcceptAnswer { connection, answer: browser.accept_offer(offer).await });
    } else {
        let offer = browser.create_offer().await;
        assert!(offer.0.len() < 200, "offer has {} bytes", offer.0.len());
        browser.accept_answer(native.accept_offer(offer).await).await;
    }
    native.expect_open().await
}

#[tokio::test]
async fn exchanges_data_with_chromium() {
    let mut browser = Browser::launch().await;
    browser.set_response_length(TRANSFER_LENGTH).await;
    for (is_native_offer, is_lossy) in [(true, false), (false, false), (true, true), (false, true)]
    {
        let config = if is_lossy { create_shape(4, 100, 0.02, 1) } else { DriverConfig::default() };
        let mut native = Peer::start(config);
        let connection = open_channel(&mut native, &mut browser, is_native_offer).await;
        native.download(connection, TRANSFER_LENGTH).await;
        browser.download(Browser::prepare_download(TRANSFER_LENGTH)).await;
        // DTLS 1.3. Version 1.2 would cost a further round trip.
        assert_eq!(browser.run_command("getTlsVersion", Value::Null).await, "FEFC");
    }
}

#[tokio::test]
async fn each_side_notices_that_the_other_closed() {
    let mut browser = Browser::launch().await;
    let mut native = Peer::start(DriverConfig::default());
    open_channel(&mut native, &mut browser, true).await;
    browser.reset().await;
    assert_eq!(native.expect_closed().await, "closed by the remote node");

    let connection = open_channel(&mut native, &mut browser, false).await;
    browser.download(Browser::prepare_download(1)).await;
    native.push(Output::Close { connection });
    browser.run_command("waitUntilClosed", Value::Null).await;
}
