//! Everything that can happen to an actor.

use blindcast_protocol::{ConnectionId, Timestamp};
use blindcast_testkit::scenario::Direction;

use crate::{
    consensus::ConsensusSignal,
    engine::ActorId,
    host::Interceptor,
    network::{Deferred, Packet},
};

/// Virtual time starts on 1 January 2030.
pub const START_TIME: Timestamp = Timestamp(1_893_456_000_000_000);

pub(crate) type Context<'a> = crate::engine::Context<'a, Signal>;

pub(crate) enum Signal {
    NodeTimer,
    PacerTimer,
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

/// What the outside world does to a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Control {
    /// Starts the process on the disk that it left, unless it is running.
    Start,
    /// Ends the process. A silent stop closes no socket.
    Stop {
        is_silent: bool,
    },
    /// Ends the process and erases its disk.
    Wipe,
    /// Makes one block of each pack on the disk unreadable.
    DamageDisk,
    /// Makes every read of the disk fail with an I/O error, or succeed again.
    SetReadsFailing(bool),
    Pause,
    Resume,
    Partition(Direction),
    Heal,
    /// Gives a running host the public address of a household. Its connections stay open.
    MoveToHousehold(u8),
    /// Sets the host's wall clock ahead of the true time, or behind it.
    SetWallClockOffset {
        seconds: i32,
    },
    /// Records the traffic since the previous sample.
    Sample,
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
