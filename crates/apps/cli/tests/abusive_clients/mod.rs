//! Clients that misbehave toward a test's own routers. Each reconnects when it is refused.

mod channels;
mod session;

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use anyhow::ensure;
use blindcast_format::{BlockRange, SegmentIndex, Ticket, TrackIndex};
use blindcast_keys::Link;
use blindcast_protocol::{
    Message, Priority, RequestId,
    locate::{LANE_COUNT, Locate, LocateMessage, Located, MAX_LOCATE_CHUNK_COUNT, ReadMode},
    session::{Role, SessionMessage},
    signal::{OfferId, PreparedOffer, SessionDescription, SignalBody, SignalMessage},
    transfer::{Read, ReadOrigin, TransferMessage},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    runtime::Runtime,
    time::sleep,
};

pub(crate) use self::channels::{ChannelAbuse, ChannelBehavior};
use self::session::{Reader, Writer, connect_tcp, encode_frames, open_session};

/// Pause after a refusal, and between the rounds of a flood. A round is 100 messages, which keeps
/// a session below its own rate limit.
const PAUSE: Duration = Duration::from_millis(60);
const ROUND_LENGTH: u64 = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Behavior {
    /// The control: sessions that send nothing.
    Idle,
    /// Each `Open` costs a signature check.
    OpenFlood,
    /// The largest seeks, with offers.
    LocateFlood,
    /// The longest offers, to every holder.
    SignalFlood,
    /// Reads with seek priority.
    RelayFlood,
    /// The same, without ever reading the socket.
    UnreadRelayFlood,
    /// 100 MB messages.
    OversizedMessages,
    /// A 1 MB message, one byte at a time.
    SlowMessages,
    /// Sessions that close as soon as they are authenticated.
    ConnectionFlood,
    HttpFlood,
}

impl Behavior {
    pub(crate) const ALL: [Self; 10] = [
        Self::Idle,
        Self::SlowMessages,
        Self::OversizedMessages,
        Self::SignalFlood,
        Self::RelayFlood,
        Self::UnreadRelayFlood,
        Self::OpenFlood,
        Self::LocateFlood,
        Self::ConnectionFlood,
        Self::HttpFlood,
    ];
}

/// The routers, and what a viewer learns about a raw file of at least 32 chunks.
#[derive(Clone)]
pub(crate) struct Target {
    urls: Vec<String>,
    ticket: Ticket,
    located: Located,
}

fn create_runtime() -> Runtime {
    tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap()
}

fn create_open(ticket: &Ticket) -> Message {
    LocateMessage::Open {
        request: RequestId(0),
        ticket: Box::new(ticket.clone()),
        needs_header: true,
    }
    .into()
}

fn create_locate(ticket: &Ticket, mode: ReadMode, offer_count: u64) -> Message {
    let create_offer = |id| PreparedOffer {
        id: OfferId(id),
        description: SessionDescription(vec![0; 100].into()),
    };
    let locate = Locate {
        request: RequestId(1),
        root: ticket.get_root(),
        chunks: (0..MAX_LOCATE_CHUNK_COUNT as u32)
            .map(|index| (TrackIndex(0), SegmentIndex(index)))
            .collect(),
        mode,
        offers: (0..offer_count).map(create_offer).collect(),
        urgent_percent: None,
        layout: None,
        other_router: None,
        downlink_bytes_per_s: None,
        is_downlink_slow: false,
        elapsed: Default::default(),
        slack: Default::default(),
        connected_peers: Vec::new(),
        failed_peers: Vec::new(),
        lanes: vec![None; offer_count as usize],
    };
    LocateMessage::Locate(Box::new(locate)).into()
}

async fn request_location(
    writer: &mut Writer,
    reader: &mut Reader,
    ticket: &Ticket,
    mode: ReadMode,
) -> anyhow::Result<Located> {
    let requests = [create_open(ticket), create_locate(ticket, mode, 0)];
    writer.send_frames(&encode_frames(requests)).await?;
    loop {
        for message in reader.receive().await? {
            match message {
                Message::Locate(LocateMessage::Located(located)) => return Ok(*located),
                Message::Locate(LocateMessage::LocateRefused { denial, .. }) => {
                    return Err(denial.into());
                }
                _ => {}
            }
        }
    }
}

impl Target {
    pub(crate) fn locate(urls: Vec<String>, link: &str) -> Self {
        let ticket = link.parse::<Link>().unwrap().ticket;
        let located = create_runtime().block_on(async {
            let (mut writer, mut reader) = open_session(&urls[0], Role::Client).await.unwrap();
            request_location(&mut writer, &mut reader, &ticket, ReadMode::Download).await.unwrap()
        });
        Self { urls, ticket, located }
    }

    fn create_round(&self, behavior: Behavior) -> Vec<Vec<u8>> {
        encode_frames((0..ROUND_LENGTH).map(|number| self.create_message(behavior, number)))
    }

    fn create_message(&self, behavior: Behavior, number: u64) -> Message {
        let index = number as usize;
        let holders = &self.located.packs[index % self.located.packs.len()].holders;
        let holder = holders[index / self.located.packs.len() % holders.len()].address;
        match behavior {
            Behavior::OpenFlood => create_open(&self.ticket),
            Behavior::LocateFlood => create_locate(&self.ticket, ReadMode::Seek, LANE_COUNT as u64),
            Behavior::SignalFlood => {
                let body = SignalBody::Offer(SessionDescription(
                    vec![0; SessionDescription::MAX_LENGTH].into(),
                ));
                SignalMessage { from: holder, to: holder, offer: OfferId(number), body }.into()
            }
            _ => {
                let chunk = &self.located.chunks[index % self.located.chunks.len()];
                let slices =
                    vec![BlockRange::cover(chunk.offset..chunk.offset + chunk.leaf.length)];
                let (request, priority, origin) =
                    (RequestId(number), Priority::Seek, ReadOrigin::Upstream);
                TransferMessage::Read(Box::new(Read {
                    deadline: Some(Duration::ZERO),
                    request,
                    pack: chunk.pack,
                    slices,
                    priority,
                    origin,
                    capability: Some(self.located.capability.clone()),
                }))
                .into()
            }
        }
    }
}

/// Runs until it is dropped.
pub(crate) struct Abuse {
    client: Arc<Client>,
    _runtime: Runtime,
}

struct Client {
    target: Target,
    behavior: Behavior,
    /// Sent once, and then repeatedly.
    first_frames: Vec<Vec<u8>>,
    round_frames: Vec<Vec<u8>>,
    connection_count: AtomicU64,
    refusal_count: AtomicU64,
}

/// Returns the frame that starts a message of `length` bytes, and one with `part_length` more.
fn encode_long_message(length: u32, part_length: usize) -> (Vec<Vec<u8>>, Vec<Vec<u8>>) {
    const CONTROL_FRAME_HEADER: [u8; 1] = [0x10];
    let create_frame = |bytes: &[u8]| vec![[&CONTROL_FRAME_HEADER, bytes].concat()];
    (create_frame(&length.to_le_bytes()), create_frame(&vec![0; part_length]))
}

impl Abuse {
    /// Starts `session_count` clients for each router.
    pub(crate) fn start(target: &Target, behavior: Behavior, session_count: usize) -> Self {
        let create_round = || target.create_round(behavior);
        let (first_frames, round_frames) = match behavior {
            Behavior::Idle | Behavior::ConnectionFlood | Behavior::HttpFlood => Default::default(),
            Behavior::SlowMessages => encode_long_message(1_000_000, 1),
            Behavior::OversizedMessages => {
                let (first_frames, frames) = encode_long_message(100_000_000, 16_000);
                (first_frames, vec![frames[0].clone(); ROUND_LENGTH as usize])
            }
            Behavior::LocateFlood => (encode_frames([create_open(&target.ticket)]), create_round()),
            _ => (Vec::new(), create_round()),
        };
        let (connection_count, refusal_count) = Default::default();
        let client = Arc::new(Client {
            target: target.clone(),
            behavior,
            first_frames,
            round_frames,
            connection_count,
            refusal_count,
        });
        let runtime = create_runtime();
        for url in target.urls.iter().cycle().take(target.urls.len() * session_count) {
            runtime.spawn(client.clone().run(url.clone()));
        }
        Self { client, _runtime: runtime }
    }

    pub(crate) fn is_active(&self) -> bool {
        self.client.connection_count.load(Ordering::Relaxed) > 0
    }

    /// Counts the requests and the established connections that the routers refused. Connections
    /// that were refused at once count only for the behavior that floods them.
    pub(crate) fn get_refusal_count(&self) -> u64 {
        self.client.refusal_count.load(Ordering::Relaxed)
    }
}

impl Client {
    async fn run(self: Arc<Self>, url: String) {
        loop {
            let is_refused = match self.behavior {
                Behavior::HttpFlood => self.flood_http(&url).await.unwrap_or(false),
                behavior => match open_session(&url, Role::Tab).await {
                    Ok((writer, reader)) => self.misbehave(writer, reader).await.is_err(),
                    Err(_) if behavior == Behavior::ConnectionFlood => true,
                    Err(_) => {
                        sleep(PAUSE).await;
                        false
                    }
                },
            };
            if is_refused {
                self.refusal_count.fetch_add(1, Ordering::Relaxed);
                sleep(PAUSE).await;
            }
        }
    }

    /// Returns true when the router answers "too many requests".
    async fn flood_http(&self, url: &str) -> anyhow::Result<bool> {
        let (mut stream, mut response) = (connect_tcp(url).await?, [0; 4096]);
        while !response.starts_with(b"HTTP/1.1 429") {
            stream.write_all(b"GET /ready HTTP/1.1\r\nHost: router\r\n\r\n").await?;
            ensure!(stream.read(&mut response).await? > 0, "the router closed the connection");
            self.connection_count.fetch_add(1, Ordering::Relaxed);
        }
        Ok(true)
    }

    /// Fails when the router ends the session.
    async fn misbehave(&self, mut writer: Writer, mut reader: Reader) -> anyhow::Result<()> {
        self.connection_count.fetch_add(1, Ordering::Relaxed);
        if self.behavior == Behavior::ConnectionFlood {
            return Ok(());
        }
        let round_frames = match self.behavior {
            // Each session needs its own capability.
            Behavior::RelayFlood | Behavior::UnreadRelayFlood => {
                let ticket = &self.target.ticket;
                let located =
                    request_location(&mut writer, &mut reader, ticket, ReadMode::Seek).await?;
                &Target { located, ..self.target.clone() }.create_round(self.behavior)
            }
            _ => &self.round_frames,
        };
        let write_rounds = async {
            writer.send_frames(&self.first_frames).await?;
            loop {
                writer.send_frames(round_frames).await?;
                sleep(PAUSE).await;
            }
        };
        let read_replies = async {
            loop {
                for message in reader.receive().await? {
                    ensure!(!matches!(message, Message::Session(SessionMessage::Refuse { .. })));
                    let is_refusal =
                        matches!(message, Message::Transfer(TransferMessage::Refuse { .. }));
                    self.refusal_count.fetch_add(is_refusal.into(), Ordering::Relaxed);
                }
            }
        };
        tokio::select! {
            result = write_rounds => result,
            result = read_replies, if self.behavior != Behavior::UnreadRelayFlood => result,
        }
    }
}
