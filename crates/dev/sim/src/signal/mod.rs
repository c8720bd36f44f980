//! Everything that can happen to an actor.

pub(crate) mod consensus;
mod control;
pub(crate) mod packet;

use blindcast_protocol::{ConnectionId, Message, Timestamp};

pub use self::control::Control;
use self::{
    consensus::ConsensusSignal,
    packet::{Deferred, Packet},
};
use crate::engine::ActorId;

/// Virtual time starts on 1 January 2030.
pub const START_TIME: Timestamp = Timestamp(1_893_456_000_000_000);

pub(crate) type Context<'a> = crate::engine::Context<'a, Signal>;

/// Sees each message that a host sends or receives, may alter it, and returns false to drop it.
pub(crate) type Interceptor = Box<dyn FnMut(Timestamp, &mut Message) -> bool + Send>;

pub(crate) enum Signal {
    NodeTimer,
    PacerTimer,
    CoreThreadTimer,
    /// A timer of the application around a node.
    ApplicationTimer,
    Packet(Packet),
    Deferred {
        incarnation: u32,
        connection: ConnectionId,
        action: Deferred,
    },
    Control(Control),
    /// Sets the routers whose packets do not reach this one.
    SetUnreachable(Vec<ActorId>),
    InterceptSent(Interceptor),
    InterceptReceived(Interceptor),
    Consensus(Box<ConsensusSignal>),
}

impl From<ConsensusSignal> for Signal {
    fn from(signal: ConsensusSignal) -> Self {
        Self::Consensus(Box::new(signal))
    }
}

/// The earliest signal of one kind that an actor has scheduled for itself.
///
/// Scheduled signals cannot be canceled, so a timer may fire early, and ignores superseded ones.
#[derive(Default)]
pub(crate) struct Timer(Option<Timestamp>);

impl Timer {
    pub(crate) fn arm(
        &mut self,
        context: &mut Context<'_>,
        time: Timestamp,
        create_signal: fn() -> Signal,
    ) {
        let time = time.max(context.now);
        if self.0.is_none_or(|armed| time < armed) {
            self.0 = Some(time);
            context.schedule(time, create_signal());
        }
    }

    /// Returns whether the timer is due, and disarms it if so.
    pub(crate) fn fire(&mut self, now: Timestamp) -> bool {
        self.0.take_if(|armed| *armed <= now).is_some()
    }
}
