//! The lost packs that wait for tabs to decode their stripes.

use std::collections::BTreeMap;

use blindcast_format::PackSerial;
use blindcast_protocol::Timestamp;

/// A stripe that can restore a lost pack.
#[derive(Clone, Copy)]
pub(crate) struct StripeStatus {
    pub(crate) first_serial: PackSerial,
    /// Its parity packs less its lost packs: how many more it may lose at most.
    pub(crate) spare_count: usize,
}

#[derive(Default)]
pub(crate) struct DecodingQueue {
    /// Each with the time since which the pack waits.
    requests: BTreeMap<PackSerial, (StripeStatus, Timestamp)>,
}

impl DecodingQueue {
    /// A pack that already waits keeps its position among the stripes with its `spare_count`.
    pub(crate) fn insert_pack(&mut self, now: Timestamp, serial: PackSerial, stripe: StripeStatus) {
        self.requests.entry(serial).or_insert((stripe, now)).0 = stripe;
    }

    pub(crate) fn remove_pack(&mut self, serial: PackSerial) {
        self.requests.remove(&serial);
    }

    /// Removes and returns the packs of the stripe that is nearest to loss, with its first serial.
    pub(crate) fn take_stripe(&mut self) -> Option<(PackSerial, Vec<PackSerial>)> {
        let requests = self.requests.values();
        let (first, _) = *requests.min_by_key(|(stripe, start)| (stripe.spare_count, *start))?;
        let packs = (self.requests)
            .extract_if(.., |_, (stripe, _)| stripe.first_serial == first.first_serial);
        Some((first.first_serial, packs.map(|(serial, _)| serial).collect()))
    }
}
