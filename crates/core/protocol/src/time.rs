//! The two clocks that drivers supply to state machines.

use std::{
    ops::{Add, AddAssign, Sub},
    time::Duration,
};

use serde::{Deserialize, Serialize};

const MICROSECONDS_PER_SECOND: u64 = 1_000_000;

/// Microseconds on a process's monotonic clock, for timeouts and measurements.
///
/// It never decreases, ignores changes of the wall clock, and stops while the machine is suspended.
/// Its origin is unspecified, so the values of two processes are not comparable.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Timestamp(pub u64);

impl Timestamp {
    pub fn from_seconds(seconds: u64) -> Self {
        Self(seconds.saturating_mul(MICROSECONDS_PER_SECOND))
    }

    pub fn to_seconds(self) -> u64 {
        self.0 / MICROSECONDS_PER_SECOND
    }
}

/// Microseconds since the Unix epoch, for the expiry of links, rentals and tokens.
///
/// It may step in either direction, so it is read for each use and never causes a deletion.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct WallTime(pub u64);

impl WallTime {
    /// Later than every expiry.
    pub const MAX: Self = Self(u64::MAX);

    pub fn from_unix_seconds(seconds: u64) -> Self {
        Self(seconds.saturating_mul(MICROSECONDS_PER_SECOND))
    }

    pub fn to_unix_seconds(self) -> u64 {
        self.0 / MICROSECONDS_PER_SECOND
    }
}

macro_rules! implement_arithmetic {
    ($time:ty) => {
        impl Add<Duration> for $time {
            type Output = Self;

            fn add(self, duration: Duration) -> Self {
                Self(self.0.saturating_add(duration.as_micros().try_into().unwrap_or(u64::MAX)))
            }
        }

        impl AddAssign<Duration> for $time {
            fn add_assign(&mut self, duration: Duration) {
                *self = *self + duration;
            }
        }

        impl Sub for $time {
            type Output = Duration;

            /// Returns the time from `earlier` to `self`, or zero if `earlier` is later.
            fn sub(self, earlier: Self) -> Duration {
                Duration::from_micros(self.0.saturating_sub(earlier.0))
            }
        }
    };
}

implement_arithmetic!(Timestamp);
implement_arithmetic!(WallTime);
