//! Finds the packs of this coordinator whose tasks may be outdated, although their holders are unchanged.

use blindcast_protocol::Timestamp;
use blindcast_router_directory::{Directory, SCAN_INTERVAL, SerialSet};

#[derive(Default)]
pub(super) struct PackScan {
    pub(super) is_requested: bool,
    last_start: Timestamp,
    pub(super) unevaluated: SerialSet,
}

impl PackScan {
    /// Starts a requested scan once the previous one has ended. The cluster view may change many
    /// times per second.
    pub(super) fn start_due_scan(&mut self, now: Timestamp, directory: &Directory) {
        if self.is_requested
            && self.unevaluated.is_empty()
            && now - self.last_start >= SCAN_INTERVAL
        {
            (self.is_requested, self.last_start) = (false, now);
            self.unevaluated.extend(directory.get_packs().list_masks());
        }
    }
}
