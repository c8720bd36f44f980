//! Measures how many offers and answers a router relays on one core.
//!
//! The router is a child process that `taskset` pins. The load is a closed loop: each generator
//! keeps a fixed number of batches in progress, in which one peer sends offers to random others.

use std::{
    collections::VecDeque,
    io::{BufRead, BufReader},
    net::SocketAddr,
    process::{Command, Stdio},
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use blindcast_bench::read_process_usage;
use blindcast_format::SigningKey;
use blindcast_native::DriverConfig;
use blindcast_process::ports::find_free_ports;
use blindcast_protocol::{
    ConnectionId, Input, Message, Node, Outbox, Output, PeerAddress, RouterId, Timestamp,
    session::{Hello, Role, SessionMessage},
    signal::{OfferId, SessionDescription, SignalBody, SignalMessage},
};
use blindcast_router::{RouterConfig, Secret, bootstrap, create_runtime, start_router};
use clap::Parser;

const GENERATOR_COUNT: usize = 4;
const BATCH_COUNT: usize = 50;
const OFFERS_PER_BATCH: usize = 5;
const ROUTER: RouterId = RouterId(1);

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 5000)]
    connection_count: usize,
    #[arg(long, default_value_t = 15)]
    duration_s: u64,
    /// Bytes. The default is a plain SDP's length; Blindcast's descriptions have about 100.
    #[arg(long, default_value_t = 500)]
    description_length: usize,
    #[arg(long, default_value_t = 0)]
    router_cpu: usize,
    /// Runs the router on this address.
    #[arg(long, hide = true)]
    serve: Option<SocketAddr>,
}

/// Many peers, each with one session. The peer at index `i` has connection `i + 1`.
struct Generator {
    keys: Vec<SigningKey>,
    addresses: Vec<PeerAddress>,
    description: SessionDescription,
    welcomed_count: usize,
    /// Indexed by offer ID, which the offers of a batch share.
    unanswered_counts: [usize; BATCH_COUNT],
    relayed_count: u64,
    failures: VecDeque<String>,
    outbox: Outbox,
}

impl Generator {
    fn new(url: &str, peer_count: usize, description_length: usize) -> Self {
        let mut outbox = Outbox::default();
        let keys: Vec<_> =
            (0..peer_count).map(|_| SigningKey::from_seed(&rand::random())).collect();
        let mut addresses = Vec::new();
        for key in &keys {
            let id = key.get_public_key().to_peer_id();
            addresses.push(PeerAddress { id, gateway: ROUTER, standby: None });
            let connection = outbox.allocate_connection();
            outbox.push(Output::Connect { connection, url: url.to_owned(), early_open: None });
        }
        Self {
            keys,
            addresses,
            description: SessionDescription(vec![b'a'; description_length].into()),
            welcomed_count: 0,
            unanswered_counts: [0; BATCH_COUNT],
            relayed_count: 0,
            failures: VecDeque::new(),
            outbox,
        }
    }

    fn start_batch(&mut self, batch: usize) {
        let index = rand::random_range(0..self.addresses.len());
        self.unanswered_counts[batch] = OFFERS_PER_BATCH;
        for _ in 0..OFFERS_PER_BATCH {
            let offset = rand::random_range(1..self.addresses.len());
            let signal = SignalMessage {
                from: self.addresses[index],
                to: self.addresses[(index + offset) % self.addresses.len()],
                offer: OfferId(batch as u64),
                body: SignalBody::Offer(self.description.clone()),
            };
            self.outbox.send_control(ConnectionId(index as u64 + 1), signal);
        }
    }

    fn handle_message(&mut self, connection: ConnectionId, message: Message) {
        match message {
            Message::Session(SessionMessage::Challenge { router, nonce, .. }) => {
                let hello = Hello { router, nonce, role: Role::Client };
                let hello = self.keys[connection.0 as usize - 1].sign(hello);
                self.outbox.send_control(connection, SessionMessage::Hello(Box::new(hello)));
            }
            Message::Session(SessionMessage::Welcome(_)) => self.welcomed_count += 1,
            Message::Session(SessionMessage::Ping { sequence }) => {
                self.outbox.send_control(connection, SessionMessage::Pong { sequence });
            }
            Message::Signal(SignalMessage {
                from,
                to,
                offer,
                body: SignalBody::Offer(offered),
            }) => {
                self.relayed_count += 1;
                let body = SignalBody::Answer(offered);
                self.outbox
                    .send_control(connection, SignalMessage { from: to, to: from, offer, body });
            }
            Message::Signal(SignalMessage { offer, body: SignalBody::Answer(_), .. }) => {
                self.relayed_count += 1;
                let batch = offer.0 as usize;
                self.unanswered_counts[batch] -= 1;
                if self.unanswered_counts[batch] == 0 {
                    self.start_batch(batch);
                }
            }
            Message::Signal(_) | Message::Session(SessionMessage::Refuse { .. }) => {
                self.failures.push_back(format!("the router has refused a message: {message:?}"));
            }
            _ => {}
        }
    }
}

impl Node for Generator {
    /// A failure.
    type Event = String;

    fn handle_input(&mut self, _: Timestamp, input: Input) {
        match input {
            Input::Received { connection, message } => self.handle_message(connection, message),
            Input::Closed { reason, .. } => self.failures.push_back(reason),
            _ => {}
        }
    }

    fn handle_timeout(&mut self, _: Timestamp) {}

    fn poll_output(&mut self) -> Option<Output> {
        self.outbox.pop()
    }

    fn poll_event(&mut self) -> Option<String> {
        self.failures.pop_front()
    }

    fn poll_timeout(&self) -> Option<Timestamp> {
        None
    }
}

/// Prints a line when the router serves, and ends when standard input closes.
async fn serve(address: SocketAddr) -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let config = RouterConfig::new(ROUTER, directory.path().into(), address, Secret::generate());
    bootstrap(&config, Secret::generate().to_signing_key().get_public_key())?;
    let router = start_router(config).await?;
    while !router.get_status().is_ready {
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    println!("ready");
    tokio::task::spawn_blocking(|| std::io::stdin().lines().count()).await?;
    Ok(())
}

async fn measure(arguments: Arguments) -> anyhow::Result<()> {
    let address = SocketAddr::from(([127, 0, 0, 1], find_free_ports(1)?[0]));
    let mut router = Command::new("taskset")
        .args(["-c", &arguments.router_cpu.to_string()])
        .arg(std::env::current_exe()?)
        .args(["--serve", &address.to_string()])
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .spawn()?;
    let output = BufReader::new(router.stdout.take().context("the output is piped")?);
    output.lines().next().context("the router did not start")??;
    let pid = router.id();
    let read_usage = || read_process_usage(pid).context("the router has ended");
    let empty = read_usage()?;

    let peer_count = arguments.connection_count / GENERATOR_COUNT;
    let mut generators = Vec::new();
    for _ in 0..GENERATOR_COUNT {
        let node =
            Generator::new(&format!("ws://{address}/"), peer_count, arguments.description_length);
        let (handle, mut failures) = blindcast_native::spawn(node, DriverConfig::default())?;
        while handle.call(|node, _| node.welcomed_count < peer_count) {
            ensure!(failures.is_empty(), "cannot open a session: {}", failures.try_recv()?);
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        generators.push((handle, failures));
    }

    let (start, connected) = (Instant::now(), read_usage()?);
    for (handle, _) in &generators {
        handle.call(|node, _| (0..BATCH_COUNT).for_each(|batch| node.start_batch(batch)));
    }
    tokio::time::sleep(Duration::from_secs(arguments.duration_s)).await;
    let mut relayed_count = 0;
    for (handle, failures) in &mut generators {
        relayed_count += handle.call(|node, _| node.relayed_count);
        ensure!(failures.is_empty(), "a session failed: {}", failures.try_recv()?);
    }
    let (elapsed_s, loaded) = (start.elapsed().as_secs_f64(), read_usage()?);
    println!(
        "{:.0} offers and answers per second on {:.2} cores, {:.1} KiB per connection",
        relayed_count as f64 / elapsed_s,
        (loaded.cpu_s - connected.cpu_s) / elapsed_s,
        (loaded.rss_bytes - empty.rss_bytes) as f64 / 1024.0 / arguments.connection_count as f64,
    );
    router.wait()?;
    Ok(())
}

fn main() -> anyhow::Result<()> {
    rlimit::increase_nofile_limit(u64::MAX)?;
    let arguments = Arguments::parse();
    let runtime = create_runtime()?;
    match arguments.serve {
        Some(address) => runtime.block_on(serve(address)),
        None => runtime.block_on(measure(arguments)),
    }
}
