//! A blocking WebSocket session with one router on the loopback interface.

use std::{
    collections::VecDeque,
    io::ErrorKind,
    net::{Ipv4Addr, SocketAddr, TcpStream},
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use blindcast_format::{ClusterId, PeerId, SigningKey};
use blindcast_protocol::{
    Message, RequestId, RouterId,
    owner::{
        Authorization, MAX_PART_LENGTH, OwnerMessage, Part, PartAssembler, Request, RequestResult,
    },
    session::{Hello, Role, SessionMessage},
};
use bytes::Bytes;
use socket2::{Domain, Socket, Type};
use tungstenite::WebSocket;

/// Frame version 1 and `Priority::Control`.
const FRAME_HEADER: u8 = 0x10;
const MAX_FRAME_LENGTH: usize = 16 * 1024;

pub(crate) struct Session {
    socket: WebSocket<TcpStream>,
    streams: [Vec<u8>; 16],
    messages: VecDeque<Message>,
    url: String,
    pub cluster: ClusterId,
    pub router: RouterId,
    pub peer: PeerId,
}

pub(crate) fn generate_key() -> SigningKey {
    let mut seed = [0; 32];
    let mut source = std::fs::File::open("/dev/urandom").expect("/dev/urandom exists");
    std::io::Read::read_exact(&mut source, &mut seed).expect("/dev/urandom is readable");
    SigningKey::from_seed(&seed)
}

impl Session {
    /// Any `source_ip` other than 127.0.0.1 has the router's per-address limits.
    pub(crate) fn open(
        url: &str,
        source_ip: Ipv4Addr,
        identity: &SigningKey,
        role: Role,
    ) -> Result<Self> {
        let address: SocketAddr = url.trim_start_matches("ws://").trim_end_matches('/').parse()?;
        ensure!(address.ip().is_loopback(), "router {url} is not on the loopback interface");
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
        socket.bind(&SocketAddr::from((source_ip, 0)).into())?;
        socket.connect(&address.into())?;
        let stream = TcpStream::from(socket);
        stream.set_nodelay(true)?;
        let (socket, _) =
            tungstenite::client(url, stream).map_err(|error| anyhow::anyhow!("{error}"))?;
        let mut session = Self {
            socket,
            streams: Default::default(),
            messages: VecDeque::new(),
            url: url.to_owned(),
            cluster: ClusterId([0; 16]),
            router: RouterId(0),
            peer: identity.get_public_key().to_peer_id(),
        };
        let (cluster, router, nonce) = session.wait_for(|message| match message {
            Message::Session(SessionMessage::Challenge { cluster, router, nonce, .. }) => {
                Some((cluster, router, nonce))
            }
            _ => None,
        })?;
        (session.cluster, session.router) = (cluster, router);
        session.send(SessionMessage::Hello(Box::new(identity.sign(Hello {
            router,
            nonce,
            role,
        }))))?;
        session.wait_for(|message| {
            matches!(message, Message::Session(SessionMessage::Welcome(_))).then_some(())
        })?;
        Ok(session)
    }

    pub(crate) fn send(&mut self, message: impl Into<Message>) -> Result<()> {
        self.send_batch([message.into()])
    }

    pub(crate) fn send_batch(&mut self, messages: impl IntoIterator<Item = Message>) -> Result<()> {
        let mut frame = vec![FRAME_HEADER];
        for message in messages {
            let encoding = message.encode();
            if frame.len() + 5 > MAX_FRAME_LENGTH {
                self.write_frame(&mut frame)?;
            }
            frame.extend((encoding.len() as u32).to_le_bytes());
            let mut remainder = &encoding[..];
            while !remainder.is_empty() {
                if frame.len() == MAX_FRAME_LENGTH {
                    self.write_frame(&mut frame)?;
                }
                let length = remainder.len().min(MAX_FRAME_LENGTH - frame.len());
                frame.extend(&remainder[..length]);
                remainder = &remainder[length..];
            }
        }
        if frame.len() > 1 {
            self.write_frame(&mut frame)?;
        }
        Ok(self.socket.flush()?)
    }

    fn write_frame(&mut self, frame: &mut Vec<u8>) -> Result<()> {
        Ok(self.socket.write(std::mem::replace(frame, vec![FRAME_HEADER]).into())?)
    }

    /// Returns `None` at `deadline`. Answers pings, and fails if the router refuses the session.
    pub(crate) fn receive(&mut self, deadline: Instant) -> Result<Option<Message>> {
        loop {
            match self.messages.pop_front() {
                Some(Message::Session(SessionMessage::Ping { sequence })) => {
                    self.send(SessionMessage::Pong { sequence })?;
                    continue;
                }
                Some(Message::Session(SessionMessage::Refuse { reason })) => {
                    bail!("session refused: {reason}")
                }
                Some(message) => return Ok(Some(message)),
                None => {}
            }
            let timeout = deadline.saturating_duration_since(Instant::now());
            if timeout.is_zero() {
                return Ok(None);
            }
            self.socket.get_ref().set_read_timeout(Some(timeout))?;
            match self.socket.read() {
                Ok(tungstenite::Message::Binary(frame)) => self.decode_frame(&frame)?,
                Ok(_) => {}
                Err(tungstenite::Error::Io(error)) if error.kind() == ErrorKind::WouldBlock => {}
                Err(error) => return Err(error.into()),
            }
        }
    }

    fn decode_frame(&mut self, frame: &[u8]) -> Result<()> {
        let stream = &mut self.streams[usize::from(frame[0] & 15)];
        stream.extend(&frame[1..]);
        let mut offset = 0;
        while let Some((prefix, remainder)) = stream[offset..].split_first_chunk::<4>() {
            let Some(encoding) = remainder.get(..u32::from_le_bytes(*prefix) as usize) else {
                break;
            };
            self.messages.push_back(Message::decode(encoding)?);
            offset += 4 + encoding.len();
        }
        stream.drain(..offset);
        Ok(())
    }

    pub(crate) fn wait_for<T>(
        &mut self,
        mut select: impl FnMut(Message) -> Option<T>,
    ) -> Result<T> {
        let deadline = Instant::now() + Duration::from_secs(40);
        loop {
            if let Some(value) = select(self.receive(deadline)?.context("no reply within 40 s")?) {
                return Ok(value);
            }
        }
    }

    /// Answers pings and discards all other messages for `duration`.
    pub(crate) fn discard_messages(&mut self, duration: Duration) -> Result<()> {
        let deadline = Instant::now() + duration;
        while self.receive(deadline)?.is_some() {}
        Ok(())
    }

    /// Sends the parts of an encoded owner request. Unless `is_complete`, none is marked as the last.
    pub(crate) fn send_parts(
        &mut self,
        owner: &SigningKey,
        id: u64,
        encoding: &Bytes,
        is_complete: bool,
    ) -> Result<()> {
        let authorization =
            Authorization { cluster: self.cluster, router_url: self.url.clone(), peer: self.peer };
        let authorization = Box::new(owner.sign(authorization));
        let part_count = encoding.len().div_ceil(MAX_PART_LENGTH);
        for (index, bytes) in encoding.chunks(MAX_PART_LENGTH).enumerate() {
            let is_last = is_complete && index + 1 == part_count;
            let part = Part { is_first: index == 0, is_last, bytes: encoding.slice_ref(bytes) };
            self.send(OwnerMessage::Request {
                id: RequestId(id),
                authorization: authorization.clone(),
                part,
            })?;
        }
        Ok(())
    }

    pub(crate) fn wait_for_response(&mut self) -> Result<RequestResult> {
        let mut assembler = PartAssembler::default();
        let result = self.wait_for(|message| match message {
            Message::Owner(OwnerMessage::Response { id, part }) => {
                assembler.add_part(id, part, usize::MAX)
            }
            _ => None,
        })?;
        result.map_err(anyhow::Error::msg)
    }

    pub(crate) fn execute_request(
        &mut self,
        owner: &SigningKey,
        request: &Request,
    ) -> Result<RequestResult> {
        self.send_parts(owner, 1, &postcard::to_vec(request)?.into(), true)?;
        self.wait_for_response()
    }
}
