//! Faults and commands for a host.

use blindcast_testkit::scenario::{Direction, DutyCycle};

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
    /// Runs the process only during a part of each period, or all the time again.
    SetDutyCycle(Option<DutyCycle>),
    /// A host sends it to itself at the end of a stopped phase of its duty cycle.
    StartRunPhase,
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
