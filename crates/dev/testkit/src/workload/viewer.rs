//! A viewer that has a title open, seeks at planned times and plays on.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
    time::Duration,
};

use blindcast_client_core::reader::{EndpointConfig, Reader, ReaderEvent};
use blindcast_format::SegmentIndex;
use blindcast_protocol::{Input, Node, Output, Timestamp};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::SliceRandom};

use super::{
    SavedTitle, configure_client, duplicates::DuplicateCounter, player::Player, reads::Client,
};
use crate::{Event, misbehavior::substitute_proofs, plan::ViewerPlan};

/// Delay before a title that failed to open is opened again.
const REOPEN_DELAY: Duration = Duration::from_secs(1);

/// Time after the last read in which the viewer still counts the bytes that arrive.
const LINGER_DURATION: Duration = Duration::from_secs(1);

/// `PEER_DELAY_MS` of the player's page.
const PEER_DELAY: Duration = Duration::from_millis(500);

/// `SESSION_COUNT` of the page's worker.
const MIN_RACED_COUNT: usize = 2;

/// How far a [new viewer](ViewerPlan::is_new), which starts in relay-only mode, has come.
#[derive(Clone, Copy, PartialEq)]
enum PeerAccess {
    Denied,
    /// Only if the routers are busy, until this time or the end of the seek.
    Deferred(Timestamp),
    Allowed,
}

/// Like the page's worker, puts a random router of each site first. `sites` has the site of each router.
fn order_routers(config: &mut EndpointConfig, sites: &[u16]) {
    let mut routers = Vec::from_iter(config.router_urls.drain(..).zip(sites));
    routers.shuffle(&mut StdRng::seed_from_u64(config.seed));
    let mut seen_sites = BTreeSet::new();
    routers.sort_by_cached_key(|(_, site)| !seen_sites.insert(**site));
    config.router_urls = routers.into_iter().map(|(url, _)| url).collect();
    config.raced_count = seen_sites.len().max(MIN_RACED_COUNT);
}

/// Seeks are open loop: one starts on time even if an earlier one has not ended.
pub struct Viewer {
    client: Client,
    plan: ViewerPlan,
    rng: StdRng,
    peer_access: PeerAccess,
    reopen_at: Option<Timestamp>,
    /// Start of the measured period.
    start: Option<Timestamp>,
    next_seek_index: usize,
    /// The last has the latest seek. The others have earlier seeks that have not ended.
    players: Vec<Player>,
    /// Set once the last read has ended.
    finish_at: Option<Timestamp>,
    is_finished: bool,
}

impl Viewer {
    /// Connects and opens the title. The reader learns nothing about the planned seeks.
    pub fn new(
        plan: ViewerPlan,
        title: Arc<SavedTitle>,
        router_urls: Vec<String>,
        now: Timestamp,
    ) -> Self {
        let mut config = EndpointConfig {
            is_caching: plan.is_sharing && !plan.is_new(),
            is_relay_only: plan.is_new(),
            ..configure_client(router_urls, &plan.seed)
        };
        if plan.is_new() {
            order_routers(&mut config, &plan.router_sites);
        }
        let mut reader = Reader::new(config, now);
        reader.open_title(now, title.link.ticket.clone());
        Self {
            client: Client {
                reader,
                title,
                is_title_open: false,
                duplicates: DuplicateCounter::default(),
                events: VecDeque::new(),
            },
            rng: StdRng::from_seed(plan.seed),
            peer_access: if plan.is_new() { PeerAccess::Denied } else { PeerAccess::Allowed },
            plan,
            reopen_at: None,
            start: None,
            next_seek_index: 0,
            players: Vec::new(),
            finish_at: None,
            is_finished: false,
        }
    }

    pub fn is_title_open(&self) -> bool {
        self.client.is_title_open
    }

    /// Sets the time from which the plan's offsets count. No seek starts before this call.
    pub fn set_measurement_start(&mut self, start: Timestamp) {
        self.start = Some(start);
    }

    /// Returns whether every seek and all playback has ended and has been reported.
    pub fn is_finished(&self) -> bool {
        self.is_finished && self.client.events.is_empty()
    }

    fn get_next_seek(&self) -> Option<(Timestamp, SegmentIndex)> {
        let (offset, segment) = *self.plan.seeks.get(self.next_seek_index)?;
        Some((self.start? + offset, segment))
    }

    fn start_seek(&mut self, now: Timestamp, seek: (Timestamp, SegmentIndex)) {
        self.next_seek_index += 1;
        if self.peer_access == PeerAccess::Denied {
            self.client.reader.allow_peers_if_busy(now, self.plan.is_sharing);
        }
        let reused = self.players.pop_if(|player| !player.is_seeking());
        self.players.iter_mut().for_each(|player| player.is_superseded = true);
        let mut player = reused.unwrap_or_else(|| Player::new(&self.plan, &self.client));
        player.start_seek(now, &mut self.client, &self.plan, seek);
        self.players.push(player);
    }

    fn handle_reader_event(&mut self, now: Timestamp, event: &ReaderEvent) {
        if let Some(kind) = self.client.title.check_denial(event) {
            self.client.record(now, kind);
        }
        match event {
            ReaderEvent::TitleOpened { .. } => self.client.is_title_open = true,
            ReaderEvent::OpenFailed { .. } => self.reopen_at = Some(now + REOPEN_DELAY),
            _ => {}
        }
        self.players.retain_mut(|player| {
            player.handle_event(now, &mut self.client, event);
            !(player.is_superseded && player.is_idle())
        });
    }

    /// Runs the page's timer, which starts when the title is open. Returns whether the access changed.
    fn try_extend_peer_access(&mut self, now: Timestamp) -> bool {
        let (reader, is_sharing) = (&mut self.client.reader, self.plan.is_sharing);
        self.peer_access = match self.peer_access {
            PeerAccess::Denied if self.client.is_title_open && self.next_seek_index > 0 => {
                PeerAccess::Deferred(now + PEER_DELAY)
            }
            PeerAccess::Deferred(end)
                if end <= now || !self.players.iter().any(Player::is_seeking) =>
            {
                reader.allow_peers(now, is_sharing);
                PeerAccess::Allowed
            }
            _ => return false,
        };
        true
    }

    /// Handles the reader's events and starts the reads that are due.
    fn advance(&mut self, now: Timestamp) {
        let is_due = |player: &&mut Player| player.poll_timeout().is_some_and(|time| time <= now);
        loop {
            if let Some(event) = self.client.reader.poll_event() {
                self.handle_reader_event(now, &event);
            } else if let Some(seek) = self.get_next_seek().filter(|(time, _)| *time <= now) {
                self.start_seek(now, seek);
            } else if let Some(player) = self.players.iter_mut().find(is_due) {
                player.handle_timeout(now, &mut self.client);
            } else if !self.try_extend_peer_access(now) {
                return self.finish_if_idle(now);
            }
        }
    }

    fn finish_if_idle(&mut self, now: Timestamp) {
        let is_idle = self.next_seek_index == self.plan.seeks.len()
            && self.players.iter().all(Player::is_idle);
        if is_idle
            && !self.is_finished
            && *self.finish_at.get_or_insert(now + LINGER_DURATION) <= now
        {
            (self.finish_at, self.is_finished) = (None, true);
            self.client.record(now, self.client.duplicates.to_event());
        }
    }
}

impl Node for Viewer {
    type Event = Event;

    fn handle_input(&mut self, now: Timestamp, mut input: Input) {
        let Client { reader, title, duplicates, .. } = &mut self.client;
        if let Input::Received { message, .. } = &mut input {
            duplicates.received_bytes += message.get_payload_length().unwrap_or(0) as u64;
            if self.rng.random_bool(self.plan.wrong_proof_ratio) {
                substitute_proofs(&title.revision, message);
            }
        }
        reader.handle_input(now, input);
        self.advance(now);
    }

    fn handle_timeout(&mut self, now: Timestamp) {
        let Client { reader, title, .. } = &mut self.client;
        reader.handle_timeout(now);
        if self.reopen_at.take_if(|time| *time <= now).is_some() {
            reader.open_title(now, title.link.ticket.clone());
        }
        self.advance(now);
    }

    fn poll_output(&mut self) -> Option<Output> {
        self.client.reader.poll_output()
    }

    fn poll_event(&mut self) -> Option<Event> {
        self.client.events.pop_front()
    }

    fn poll_timeout(&self) -> Option<Timestamp> {
        let next_seek = self.get_next_seek().map(|(time, _)| time);
        let peer_time = match self.peer_access {
            PeerAccess::Deferred(end) => Some(end),
            PeerAccess::Denied | PeerAccess::Allowed => None,
        };
        [self.client.reader.poll_timeout(), self.reopen_at, self.finish_at, next_seek, peer_time]
            .into_iter()
            .chain(self.players.iter().map(Player::poll_timeout))
            .flatten()
            .min()
    }
}
