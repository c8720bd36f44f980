//! What a device remembers of a title's epochs, so that no router can make it reuse retired keys.

use blindcast_format::Epoch;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownEpochs {
    /// Lower epochs are retired.
    pub current: Epoch,
    /// Lower epochs have been used.
    pub unused: Epoch,
    /// The epoch of a key rotation that is not confirmed. The next rotation finishes that one.
    pub pending_rotation: Option<Epoch>,
}

impl KnownEpochs {
    pub fn record_revision(&mut self, epoch: Epoch) {
        self.current = self.current.max(epoch);
        self.unused = self.unused.max(epoch.get_next());
    }
}
