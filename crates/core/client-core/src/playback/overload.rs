//! How a stream relieves busy routers: first it reads later and less far ahead, then it reads smaller
//! renditions (journal/start-rendition.md).

use std::time::Duration;

use blindcast_protocol::Timestamp;

use crate::reader::ReadReport;

/// A router's delay from which it has no uplink to spare for buffers.
const BUSY_DELAY: Duration = Duration::from_millis(100);

/// Its delay from which it cannot carry the renditions that its viewers play.
const OVERLOAD_DELAY: Duration = Duration::from_millis(200);

/// Longer delays count as this one, so that a report is forgotten within about 10 s.
const MAX_DELAY: Duration = Duration::from_secs(1);

/// Time constant of a report. A backlog comes and goes within the time between two reads.
const REPORT_MEMORY: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct RouterPressure {
    /// The highest delay that routers have reported, decayed until `updated_at`.
    delay: Duration,
    updated_at: Timestamp,
    /// Whether routers carried most of the latest read that was not a seek's start.
    is_relayed: bool,
    /// The latest reply had `RouterLoad::is_overloaded`. A better rendition would need a further request.
    is_variant_held: bool,
}

impl RouterPressure {
    pub(super) fn record_delay(&mut self, now: Timestamp, delay: Duration) {
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        self.delay = delay
            .min(MAX_DELAY)
            .max(self.delay.mul_f64((-elapsed.div_duration_f64(REPORT_MEMORY)).exp()));
    }

    pub(super) fn record_read(&mut self, report: &ReadReport, is_start: bool) {
        self.is_variant_held = report.router.is_some_and(|(_, load)| load.is_overloaded);
        if !is_start {
            self.is_relayed = report.relayed_bytes > report.direct_bytes;
        }
    }

    pub(super) fn is_busy(&self) -> bool {
        self.delay >= BUSY_DELAY
    }

    /// Returns whether the stream's own reads are a cause of the delay.
    pub(super) fn is_contributing(&self) -> bool {
        self.is_busy() && self.is_relayed
    }

    /// Returns whether a variant of `peak_bit_s` may follow one of `previous_bit_s`.
    pub(super) fn allows_variant(&self, peak_bit_s: f64, previous_bit_s: f64) -> bool {
        if self.is_relayed && self.delay >= OVERLOAD_DELAY {
            return peak_bit_s < previous_bit_s;
        }
        !self.is_variant_held || peak_bit_s <= previous_bit_s
    }
}
