//! A conservative parallel discrete-event engine.
//!
//! Actors are partitioned into shards, one per thread. A shard runs until the earliest time at
//! which another shard could still affect it: that shard's clock plus the minimum latency between
//! them. Simultaneous signals are ordered by sender and send count, so results do not depend on
//! the number of shards, or on the moves of actors that balance them.

mod balance;
mod queue;

use std::{
    any::Any,
    sync::{
        Mutex,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};

use blindcast_protocol::Timestamp;
use blindcast_testkit::{Event, EventKind};
use rayon::{ThreadPool, ThreadPoolBuilder};

pub use self::queue::ActorId;
pub(crate) use self::queue::Grouping;
use self::{
    balance::{ShardSample, plan_moves},
    queue::{Envelope, Queue},
};

/// Bits of a signal's order that hold the sender's send count.
const SEND_COUNT_BITS: u32 = 38;

/// Polls of another shard's clock, about a millisecond in all, before a waiting thread sleeps.
/// Yielding instead would give the core away for a whole time slice, and stall every shard.
const MAX_SPIN_COUNT: usize = 40_000;

/// A small world's steps take microseconds, so a longer wait is for a thread that has no core.
const SPIN_COUNT_PER_ACTOR: usize = 16;

/// Signals per shard between two balancings. Fewer would be a noisy sample, and make balancing costly.
const BALANCING_SIGNAL_COUNT: u64 = 50_000;

const SLEEP_DURATION: Duration = Duration::from_micros(20);

pub(crate) trait Actor<S>: Any + Send {
    fn handle_signal(&mut self, context: &mut Context<'_, S>, signal: S);
}

/// An actor's access to the rest of the simulation.
pub(crate) struct Context<'a, S> {
    pub(crate) now: Timestamp,
    pub(crate) actor: ActorId,
    send_count: &'a mut u64,
    placements: &'a [Placement],
    io: &'a mut ShardIo<S>,
}

impl<S> Context<'_, S> {
    /// Delivers `signal` at `time`. For another actor, `time` must respect the minimum latency.
    pub(crate) fn send(&mut self, to: ActorId, time: Timestamp, signal: S) {
        *self.send_count += 1;
        let order = u64::from(self.actor.0 + 1) << SEND_COUNT_BITS | *self.send_count;
        let envelope = Envelope { time: time.max(self.now), order, to, signal };
        match self.placements[to.0 as usize].shard as usize {
            shard if shard == self.io.shard => self.io.queue.push(envelope),
            shard => self.io.outboxes[shard].push(envelope),
        }
    }

    pub(crate) fn schedule(&mut self, time: Timestamp, signal: S) {
        self.send(self.actor, time, signal);
    }

    pub(crate) fn record(&mut self, kind: EventKind) {
        self.io.history.push((self.actor, Event { time: self.now, kind }));
    }
}

#[derive(Clone, Copy)]
struct Placement {
    shard: u32,
    index: u32,
}

struct ShardIo<S> {
    shard: usize,
    queue: Queue<S>,
    outboxes: Vec<Vec<Envelope<S>>>,
    history: Vec<(ActorId, Event)>,
}

struct ActorEntry<S> {
    id: ActorId,
    actor: Box<dyn Actor<S>>,
    send_count: u64,
    /// Signals since the latest balancing.
    recent_signal_count: u32,
}

/// Aligned so that neighbors in `Engine::shards` share no cache line.
#[repr(align(128))]
struct Shard<S> {
    actors: Vec<ActorEntry<S>>,
    io: ShardIo<S>,
    /// The minimum latency from each shard to this one, in microseconds.
    lookaheads_us: Vec<u64>,
    load: ShardLoad,
    /// The value at the latest balancing.
    balanced_load: ShardLoad,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct ShardLoad {
    pub(crate) signal_count: u64,
    /// Real time spent on signals, as opposed to waiting for other shards.
    pub(crate) busy_time: Duration,
}

/// What a shard shares with other threads, aligned so that shards share no cache line.
#[repr(align(128))]
struct Mailbox<S> {
    /// The shard has handled every signal before this time, and has posted their effects.
    clock: AtomicU64,
    inbox: Aligned<Mutex<Vec<Envelope<S>>>>,
}

#[repr(align(128))]
struct Aligned<T>(T);

/// Stops the other threads if its own thread panics, since they would wait for it forever.
struct PanicGuard<'a>(&'a AtomicBool);

impl Drop for PanicGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_or(std::thread::panicking(), Ordering::Relaxed);
    }
}

pub(crate) struct Engine<S> {
    now: Timestamp,
    shards: Vec<Shard<S>>,
    placements: Vec<Placement>,
    grouping: Grouping,
    /// One per shard. They outlive each run, so that a shard keeps its core and its heap.
    threads: Option<ThreadPool>,
    external_send_count: u64,
}

/// Recorded events in no particular order.
#[derive(Default)]
pub(crate) struct HistoryBatch(Vec<(ActorId, Event)>);

impl From<Event> for HistoryBatch {
    fn from(event: Event) -> Self {
        Self(vec![(ActorId(0), event)])
    }
}

impl HistoryBatch {
    pub(crate) fn into_sorted(mut self) -> impl Iterator<Item = Event> {
        self.0.sort_by_key(|(actor, event)| (event.time, *actor));
        self.0.into_iter().map(|(_, event)| event)
    }
}

impl<S: Send + 'static> Engine<S> {
    /// `get_lookahead(from, to)` is the minimum latency between two shards, and is not zero.
    pub(crate) fn new(
        now: Timestamp,
        shard_count: usize,
        grouping: Grouping,
        get_lookahead: impl Fn(usize, usize) -> Duration,
    ) -> Self {
        let create_shard = |shard| Shard {
            actors: Vec::new(),
            io: ShardIo {
                shard,
                queue: Queue::new(grouping),
                outboxes: (0..shard_count).map(|_| Vec::new()).collect(),
                history: Vec::new(),
            },
            lookaheads_us: (0..shard_count)
                .map(|from| get_lookahead(from, shard).as_micros() as u64)
                .collect(),
            load: ShardLoad::default(),
            balanced_load: ShardLoad::default(),
        };
        let shards = (0..shard_count).map(create_shard).collect();
        Self {
            now,
            shards,
            placements: Vec::new(),
            grouping,
            threads: None,
            external_send_count: 0,
        }
    }

    pub(crate) fn get_time(&self) -> Timestamp {
        self.now
    }

    pub(crate) fn get_next_actor(&self) -> ActorId {
        ActorId(self.placements.len() as u32)
    }

    pub(crate) fn list_loads(&self) -> Vec<ShardLoad> {
        self.shards.iter().map(|shard| shard.load).collect()
    }

    pub(crate) fn add_actor(&mut self, shard: usize, actor: impl Actor<S>) -> ActorId {
        let (id, actors) = (self.get_next_actor(), &mut self.shards[shard].actors);
        self.placements.push(Placement { shard: shard as u32, index: actors.len() as u32 });
        actors.push(ActorEntry {
            id,
            actor: Box::new(actor),
            send_count: 0,
            recent_signal_count: 0,
        });
        id
    }

    pub(crate) fn send(&mut self, to: ActorId, time: Timestamp, signal: S) {
        self.external_send_count += 1;
        let envelope =
            Envelope { time: time.max(self.now), order: self.external_send_count, to, signal };
        self.shards[self.placements[to.0 as usize].shard as usize].io.queue.push(envelope);
    }

    /// Runs `action` on an actor, whose type must be `A`, at the current time.
    pub(crate) fn call<A: Actor<S>, R>(
        &mut self,
        id: ActorId,
        action: impl FnOnce(&mut A, &mut Context<'_, S>) -> R,
    ) -> R {
        let shard = self.placements[id.0 as usize].shard as usize;
        let (actor, mut context) = self.shards[shard].borrow_actor(self.now, id, &self.placements);
        let actor: &mut dyn Any = actor;
        let result = action(actor.downcast_mut().expect("the actor has type A"), &mut context);
        for to in 0..self.shards.len() {
            for envelope in std::mem::take(&mut self.shards[shard].io.outboxes[to]) {
                self.shards[to].io.queue.push(envelope);
            }
        }
        result
    }

    /// Handles every signal before `end`.
    pub(crate) fn run_until(&mut self, end: Timestamp) {
        let (start, placements) = (self.now, &self.placements[..]);
        self.now = start.max(end);
        if let [shard] = &mut self.shards[..] {
            return shard.run_window(end, placements);
        }
        let create_mailbox =
            |_| Mailbox { clock: AtomicU64::new(start.0), inbox: Aligned(Mutex::default()) };
        let mailboxes: Vec<_> = self.shards.iter().map(create_mailbox).collect();
        let has_panicked = AtomicBool::new(false);
        let shards = Vec::from_iter(self.shards.iter_mut().map(Mutex::new));
        let threads = self.threads.get_or_insert_with(|| {
            ThreadPoolBuilder::new()
                .num_threads(shards.len())
                .build()
                .expect("the system can start a thread for each shard")
        });
        threads.broadcast(|thread| {
            let mut shard = shards[thread.index()].lock().expect("only one thread locks a shard");
            shard.run_in_parallel(end, placements, &mailboxes, &has_panicked)
        });
        for (shard, mailbox) in self.shards.iter_mut().zip(&mailboxes) {
            shard.drain_inbox(mailbox, self.now, &mut Vec::new());
        }
        let counts = self
            .shards
            .iter()
            .map(|shard| shard.load.signal_count - shard.balanced_load.signal_count);
        if counts.sum::<u64>() >= BALANCING_SIGNAL_COUNT * self.shards.len() as u64 {
            self.balance_shards();
        }
    }

    fn balance_shards(&mut self) {
        // Several shards with shared actors take short steps and wait for each other, so they get no others.
        let last_shared_actor = self.grouping.last_shared_actor;
        let shared = self.placements.iter().take(last_shared_actor.0 as usize + 1);
        let last_shared_shard = shared.map(|placement| placement.shard as usize).max();
        let first_shard = last_shared_shard.filter(|shard| *shard > 0).map_or(0, |shard| shard + 1);
        let samples = self.shards.iter_mut().map(|shard| shard.take_sample(last_shared_actor));
        for (id, index) in plan_moves(Vec::from_iter(samples).split_off(first_shard)) {
            let (old, shard) = (self.placements[id.0 as usize], first_shard + index);
            let actors = &mut self.shards[old.shard as usize].actors;
            let entry = actors.swap_remove(old.index as usize);
            if let Some(swapped) = actors.get(old.index as usize) {
                self.placements[swapped.id.0 as usize] = old;
            }
            let actors = &mut self.shards[shard].actors;
            self.placements[id.0 as usize] =
                Placement { shard: shard as u32, index: actors.len() as u32 };
            actors.push(entry);
        }
        let get_shard = |id: ActorId| self.placements[id.0 as usize].shard as usize;
        for shard in 0..self.shards.len() {
            for envelope in self.shards[shard].io.queue.remove_signals(|to| get_shard(to) != shard)
            {
                self.shards[get_shard(envelope.to)].io.queue.push(envelope);
            }
        }
    }

    pub(crate) fn take_history(&mut self) -> HistoryBatch {
        HistoryBatch(self.shards.iter_mut().flat_map(|shard| shard.io.history.drain(..)).collect())
    }
}

impl<S: 'static> Shard<S> {
    fn borrow_actor<'a>(
        &'a mut self,
        now: Timestamp,
        id: ActorId,
        placements: &'a [Placement],
    ) -> (&'a mut dyn Actor<S>, Context<'a, S>) {
        let ActorEntry { actor, send_count, recent_signal_count, .. } =
            &mut self.actors[placements[id.0 as usize].index as usize];
        *recent_signal_count = recent_signal_count.saturating_add(1);
        (&mut **actor, Context { now, actor: id, send_count, placements, io: &mut self.io })
    }

    fn take_sample(&mut self, last_shared_actor: ActorId) -> ShardSample<ActorId> {
        let earlier = std::mem::replace(&mut self.balanced_load, self.load);
        let load_s = (self.load.busy_time - earlier.busy_time).as_secs_f64();
        let signal_s = load_s / (self.load.signal_count - earlier.signal_count).max(1) as f64;
        let actors =
            self.actors.iter_mut().filter(|entry| entry.id > last_shared_actor).map(|entry| {
                (entry.id, signal_s * f64::from(std::mem::take(&mut entry.recent_signal_count)))
            });
        ShardSample { load_s, actors: actors.collect() }
    }

    fn run_window(&mut self, end: Timestamp, placements: &[Placement]) {
        let started_at = Instant::now();
        while let Some(Envelope { time, to, signal, .. }) = self.io.queue.pop_before(end) {
            let (actor, mut context) = self.borrow_actor(time, to, placements);
            actor.handle_signal(&mut context, signal);
            self.load.signal_count += 1;
        }
        self.load.busy_time += started_at.elapsed();
    }

    fn run_in_parallel(
        &mut self,
        end: Timestamp,
        placements: &[Placement],
        mailboxes: &[Mailbox<S>],
        has_panicked: &AtomicBool,
    ) {
        let _guard = PanicGuard(has_panicked);
        let (own, mailbox) = (self.io.shard, &mailboxes[self.io.shard]);
        let others = || (0..mailboxes.len()).filter(move |other| *other != own);
        // Steps of half the lookahead let neighbors overlap, and cannot deadlock.
        let step_us =
            others().map(|other| self.lookaheads_us[other]).min().unwrap_or(0).div_ceil(2);
        let spin_count = MAX_SPIN_COUNT.min(SPIN_COUNT_PER_ACTOR * placements.len());
        let mut horizons = vec![0; mailboxes.len()];
        let mut buffer = Vec::new();
        let mut clock = mailbox.clock.load(Ordering::Relaxed);
        while clock < end.0 {
            let target = end.0.min(clock + step_us);
            for other in others() {
                let mut poll_count = 0;
                while horizons[other] < target {
                    horizons[other] =
                        mailboxes[other].clock.load(Ordering::Acquire) + self.lookaheads_us[other];
                    poll_count += 1;
                    if poll_count < spin_count {
                        std::hint::spin_loop();
                    } else if has_panicked.load(Ordering::Relaxed) {
                        return;
                    } else {
                        std::thread::sleep(SLEEP_DURATION);
                    }
                }
            }
            self.drain_inbox(mailbox, Timestamp(clock), &mut buffer);
            self.run_window(Timestamp(target), placements);
            for (outbox, mailbox) in self.io.outboxes.iter_mut().zip(mailboxes) {
                if !outbox.is_empty() {
                    mailbox.inbox.0.lock().expect("no thread panics in this lock").append(outbox);
                }
            }
            clock = target;
            mailbox.clock.store(clock, Ordering::Release);
        }
    }

    fn drain_inbox(
        &mut self,
        mailbox: &Mailbox<S>,
        clock: Timestamp,
        buffer: &mut Vec<Envelope<S>>,
    ) {
        std::mem::swap(buffer, &mut mailbox.inbox.0.lock().expect("no thread panics in this lock"));
        for envelope in buffer.drain(..) {
            assert!(envelope.time >= clock, "a signal to {:?} violates the lookahead", envelope.to);
            self.io.queue.push(envelope);
        }
    }
}
