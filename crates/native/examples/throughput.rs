//! Measures one unshaped link between two nodes, each on its own thread.

#[path = "../tests/support/mod.rs"]
mod support;

use std::time::Instant;

use blindcast_native::DriverConfig;
use blindcast_protocol::Priority;
use support::{Peer, SLICE_LENGTH, create_request};

const REQUEST_LENGTH: usize = 4 << 20;
const REQUEST_COUNT: usize = 512;
const PIPELINE_DEPTH: usize = 4;

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let remote_runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    for kind in ["data channel", "WebSocket"] {
        let mut local = Peer::start(DriverConfig::default());
        let mut remote =
            remote_runtime.spawn(async { Peer::start(DriverConfig::default()) }).await.unwrap();
        let (link, _) = match kind {
            "data channel" => local.open_channel(&mut remote).await,
            _ => local.open_websocket(&mut remote).await,
        };
        let start = Instant::now();
        for index in 0..REQUEST_COUNT + PIPELINE_DEPTH {
            if index < REQUEST_COUNT {
                local.send(link, Priority::Control, create_request(REQUEST_LENGTH));
            }
            if index >= PIPELINE_DEPTH {
                for _ in 0..REQUEST_LENGTH / SLICE_LENGTH {
                    local.expect_data().await;
                }
            }
        }
        let rate = (REQUEST_COUNT * REQUEST_LENGTH) as f64 / start.elapsed().as_secs_f64();
        println!("{kind}: {:.0} MB/s", rate / 1e6);
    }
    remote_runtime.shutdown_background();
}
