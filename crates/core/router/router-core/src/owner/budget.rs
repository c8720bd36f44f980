//! The bytes of the owner requests that a router holds, from the first part to the result.

use std::collections::BTreeMap;

use blindcast_format::PublicKey;
use blindcast_protocol::{ConnectionId, RequestId, owner::MAX_REQUEST_LENGTH};

use crate::job::Caller;

/// Encoded bytes of all members' requests. A decoded request takes up to four times its length.
pub(super) const MAX_MEMBER_BYTES: usize = MAX_REQUEST_LENGTH + (32 << 20);

/// Encoded bytes of the requests of all other keys.
pub(super) const MAX_NON_MEMBER_BYTES: usize = 16 << 20;

/// Bytes of one request of such a key. A ticket with the most ranges fits.
pub(super) const MAX_NON_MEMBER_REQUEST_LENGTH: usize = 16 << 10;

/// Shorter requests are limited by their number alone, so a full budget stops no revocation.
pub(super) const MIN_CHARGED_LENGTH: usize = 1 << 10;

struct Charge {
    key: PublicKey,
    length: usize,
    /// A complete request may be in a job or a proposal, which outlives its session.
    is_complete: bool,
}

/// Why a request's length cannot be charged.
pub(super) enum Shortage {
    /// The caller may try again after it has dropped this incomplete request of a larger user.
    Evict(Caller),
    Full,
}

pub(super) struct RequestBudget {
    max_bytes: usize,
    total_bytes: usize,
    charges: BTreeMap<(ConnectionId, RequestId), Charge>,
    bytes_by_key: BTreeMap<PublicKey, usize>,
}

impl RequestBudget {
    pub(super) fn new(max_bytes: usize) -> Self {
        Self { max_bytes, total_bytes: 0, charges: BTreeMap::new(), bytes_by_key: BTreeMap::new() }
    }

    /// Replaces the charge of `caller`. After an error it has none.
    pub(super) fn set_charge(
        &mut self,
        caller: Caller,
        length: usize,
        is_complete: bool,
    ) -> Result<(), Shortage> {
        self.release_charge(caller);
        let key_bytes = self.bytes_by_key.get(&caller.key).copied().unwrap_or(0) + length;
        if key_bytes > MAX_REQUEST_LENGTH {
            return Err(Shortage::Full);
        }
        if self.total_bytes + length > self.max_bytes {
            return Err(self.find_eviction(key_bytes).map_or(Shortage::Full, Shortage::Evict));
        }
        self.total_bytes += length;
        self.bytes_by_key.insert(caller.key, key_bytes);
        let charge = Charge { key: caller.key, length, is_complete };
        self.charges.insert((caller.connection, caller.request), charge);
        Ok(())
    }

    /// Returns the longest incomplete request of the key that uses the most, if above `key_bytes`.
    fn find_eviction(&self, key_bytes: usize) -> Option<Caller> {
        let (&(connection, request), charge) = (self.charges.iter())
            .filter(|(_, charge)| !charge.is_complete && self.bytes_by_key[&charge.key] > key_bytes)
            .max_by_key(|(_, charge)| (self.bytes_by_key[&charge.key], charge.length))?;
        Some(Caller { connection, request, key: charge.key })
    }

    pub(super) fn release_charge(&mut self, caller: Caller) {
        let Some(charge) = self.charges.remove(&(caller.connection, caller.request)) else {
            return;
        };
        self.total_bytes -= charge.length;
        match self.bytes_by_key.remove(&charge.key) {
            Some(key_bytes) if key_bytes > charge.length => {
                self.bytes_by_key.insert(charge.key, key_bytes - charge.length);
            }
            _ => {}
        }
    }
}
