//! Measures delivery times on a data channel between native peers, Chromium, or one of each.
//!
//! Fresh: from sending a prepared offer to the last byte, with half an RTT of signaling each way.
//! Warm: from the request to the last byte, after a 2 MiB transfer and 1 s of idle time.

mod proxy;
#[path = "../../tests/support/mod.rs"]
mod support;

use std::time::{Duration, Instant};

use blindcast_native::DriverConfig;
use blindcast_protocol::{ConnectionId, Input, Output, signal::SessionDescription};
use clap::{Parser, ValueEnum};
use proxy::Proxy;
use support::{Peer, browser::Browser, create_shape};

const WARMUP_LENGTH: usize = 2 << 20;

#[derive(Parser)]
struct Arguments {
    /// Sends the offer and requests the data.
    #[arg(long, default_value = "native")]
    viewer: Implementation,
    #[arg(long, default_value = "native")]
    tab: Implementation,
    #[arg(long, default_value_t = 40)]
    rtt_ms: u64,
    #[arg(long, default_value_t = 0.0)]
    loss_ratio: f64,
    #[arg(long, default_value_t = 100)]
    mbit_s: u64,
    /// Uses the native driver's shaper instead of the proxy.
    #[arg(long)]
    shaper: bool,
    #[arg(long, value_delimiter = ',', default_value = "1,64,256,1024,2048")]
    sizes_kib: Vec<usize>,
    #[arg(long, default_value_t = 5)]
    sample_count: u64,
    /// Prints every datagram that enters the proxy.
    #[arg(long)]
    trace: bool,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
enum Implementation {
    Native,
    Chromium,
}

enum Endpoint {
    Native(Peer, ConnectionId),
    Chromium(Box<Browser>),
}

impl Endpoint {
    async fn start(implementation: Implementation) -> Self {
        match implementation {
            Implementation::Native => {
                Self::Native(Peer::start(DriverConfig::default()), ConnectionId(0))
            }
            Implementation::Chromium => Self::Chromium(Box::new(Browser::launch().await)),
        }
    }

    async fn reset(&mut self, config: DriverConfig) {
        match self {
            Self::Native(peer, _) => *peer = Peer::start(config),
            Self::Chromium(browser) => browser.reset().await,
        }
    }

    async fn set_response_length(&mut self, length: usize) {
        if let Self::Chromium(browser) = self {
            browser.set_response_length(length).await;
        }
    }

    async fn create_offer(&mut self) -> SessionDescription {
        match self {
            Self::Native(peer, connection) => {
                let offer;
                (*connection, offer) = peer.create_offer().await;
                offer
            }
            Self::Chromium(browser) => browser.create_offer().await,
        }
    }

    async fn accept_offer(&mut self, offer: SessionDescription) -> SessionDescription {
        match self {
            Self::Native(peer, _) => peer.accept_offer(offer).await,
            Self::Chromium(browser) => browser.accept_offer(offer).await,
        }
    }

    /// Applies `answer`, if any, downloads `length` bytes and returns how long that took.
    async fn download(&mut self, answer: Option<SessionDescription>, length: usize) -> Duration {
        let prepared = Browser::prepare_download(length);
        let start = Instant::now();
        match self {
            Self::Native(peer, connection) => {
                if let Some(answer) = answer {
                    peer.push(Output::AcceptAnswer { connection: *connection, answer });
                    assert!(matches!(peer.receive_input().await, Input::Opened { .. }));
                }
                peer.download(*connection, length).await;
            }
            Self::Chromium(browser) => {
                if let Some(answer) = answer {
                    browser.accept_answer(answer).await;
                }
                browser.download(prepared).await;
            }
        }
        start.elapsed()
    }
}

/// Returns the fresh and the warm delivery time of `length` bytes.
async fn measure_delivery(
    arguments: &Arguments,
    [viewer, tab]: &mut [Endpoint; 2],
    length: usize,
    seed: u64,
) -> [Duration; 2] {
    let &Arguments { rtt_ms, loss_ratio, mbit_s, shaper, .. } = arguments;
    let rtt = Duration::from_millis(rtt_ms);
    let create_config = |loss_ratio| match shaper {
        true => create_shape(rtt_ms, mbit_s, loss_ratio, seed),
        false => DriverConfig::default(),
    };
    viewer.reset(create_config(loss_ratio)).await;
    tab.reset(create_config(0.0)).await;
    tab.set_response_length(length).await;
    let offer = viewer.create_offer().await;
    // Lets a browser's pooled candidates complete, and the last connection close.
    tokio::time::sleep(Duration::from_millis(200)).await;

    let proxy = (!shaper).then(|| Proxy::start(arguments, seed));
    let signal = |index, description: SessionDescription| {
        let description = proxy
            .as_ref()
            .map_or(description.clone(), |proxy| proxy.intercept(index, &description));
        // The thread's sleep is more precise than tokio's, and the peers run on other threads.
        std::thread::sleep(rtt / 2);
        description
    };
    let start = Instant::now();
    let answer = signal(1, tab.accept_offer(signal(0, offer)).await);
    let fresh = start.elapsed() + viewer.download(Some(answer), length).await;

    tab.set_response_length(WARMUP_LENGTH).await;
    viewer.download(None, WARMUP_LENGTH).await;
    tab.set_response_length(length).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    [fresh, viewer.download(None, length).await]
}

#[tokio::main(worker_threads = 2)]
async fn main() {
    let arguments = Arguments::parse();
    let mut endpoints =
        [Endpoint::start(arguments.viewer).await, Endpoint::start(arguments.tab).await];
    println!("| KiB | Fresh, ms: median (range) | Warm, ms: median (range) |");
    for size_kib in &arguments.sizes_kib {
        let mut samples = Vec::new();
        for seed in 0..arguments.sample_count {
            samples.push(measure_delivery(&arguments, &mut endpoints, size_kib * 1024, seed).await);
        }
        let [fresh, warm] = [0, 1].map(|column| {
            let mut times: Vec<_> = samples.iter().map(|row| row[column].as_millis()).collect();
            times.sort_unstable();
            format!("{} ({}-{})", times[times.len() / 2], times[0], times[times.len() - 1])
        });
        println!("| {size_kib} | {fresh} | {warm} |");
    }
}
