//! Measures bulk transfers between pairs of nodes. Senders share one thread and receivers another.

#[path = "../tests/support/mod.rs"]
mod support;

use std::time::Instant;

use blindcast_protocol::Priority;
use clap::Parser;
use support::{Peer, SLICE_LENGTH, create_request, create_shape};
use tokio::{runtime, task::JoinSet};

const REQUEST_LENGTH: usize = 1 << 20;
const PIPELINE_DEPTH: usize = 16;

#[derive(Clone, Copy, Parser)]
struct Arguments {
    #[arg(long)]
    websocket: bool,
    #[arg(long, default_value_t = 1)]
    pair_count: usize,
    /// MiB that each pair transfers.
    #[arg(long, default_value_t = 2048)]
    size_mib: usize,
    /// Shapes every node's link to this rate and a 30 ms RTT.
    #[arg(long)]
    mbit_s: Option<u64>,
}

async fn run_transfer(arguments: Arguments, sender_runtime: runtime::Handle) {
    let start_peer = move || {
        let shaped_config = arguments.mbit_s.map(|mbit_s| create_shape(30, mbit_s, 0.0, 0));
        Peer::start(shaped_config.unwrap_or_default())
    };
    let mut sender = sender_runtime.spawn(async move { start_peer() }).await.unwrap();
    let mut receiver = start_peer();
    let (connection, _) = match arguments.websocket {
        true => receiver.open_websocket(&mut sender).await,
        false => receiver.open_channel(&mut sender).await,
    };
    for index in 0..arguments.size_mib + PIPELINE_DEPTH {
        if index < arguments.size_mib {
            receiver.send(connection, Priority::Control, create_request(REQUEST_LENGTH));
        }
        if index >= PIPELINE_DEPTH {
            for _ in 0..REQUEST_LENGTH / SLICE_LENGTH {
                receiver.expect_data().await;
            }
        }
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let arguments = Arguments::parse();
    let sender_runtime =
        runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let start = Instant::now();
    let transfers =
        (0..arguments.pair_count).map(|_| run_transfer(arguments, sender_runtime.handle().clone()));
    JoinSet::from_iter(transfers).join_all().await;
    let length = arguments.pair_count * arguments.size_mib * REQUEST_LENGTH;
    println!("{:.0} MB/s", length as f64 / 1e6 / start.elapsed().as_secs_f64());
    sender_runtime.shutdown_background();
}
