//! Periods in which a saved pack has no replica, and whether its stripe can still restore it.

use blindcast_format::{PackSerial, ParityCode};
use blindcast_protocol::Timestamp;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;

use crate::{
    history::SavedStripe,
    report::{OutageReport, Percentiles},
};

struct StripeState {
    stripe: SavedStripe,
    absent_count: usize,
    max_absent_count: usize,
}

#[derive(Default)]
pub(super) struct Outages {
    stripes: Vec<StripeState>,
    /// Revisions may share a pack, and each has its own stripes.
    stripe_indices: FxHashMap<PackSerial, SmallVec<[u32; 2]>>,
    /// Start of each outage in progress.
    absent_packs: FxHashMap<PackSerial, Timestamp>,
    max_absent_count: usize,
    durations_s: Vec<f64>,
}

impl Outages {
    pub(super) fn add_stripe(&mut self, stripe: SavedStripe) {
        let list_stripes = |serial| self.stripe_indices.get(serial).into_iter().flatten();
        let mut known = stripe.packs.last().into_iter().flat_map(list_stripes);
        if known.any(|index| self.stripes[*index as usize].stripe == stripe) {
            return;
        }
        for serial in &stripe.packs {
            self.stripe_indices.entry(*serial).or_default().push(self.stripes.len() as u32);
        }
        let absent_count =
            stripe.packs.iter().filter(|serial| self.absent_packs.contains_key(serial)).count();
        self.stripes.push(StripeState { stripe, absent_count, max_absent_count: absent_count });
    }

    pub(super) fn start_outage(&mut self, now: Timestamp, serial: PackSerial) {
        if self.absent_packs.insert(serial, now).is_some() {
            return;
        }
        self.max_absent_count = self.max_absent_count.max(self.absent_packs.len());
        for index in self.stripe_indices.get(&serial).into_iter().flatten() {
            let state = &mut self.stripes[*index as usize];
            state.absent_count += 1;
            state.max_absent_count = state.max_absent_count.max(state.absent_count);
        }
    }

    pub(super) fn end_outage(&mut self, now: Timestamp, serial: PackSerial) {
        let Some(start) = self.absent_packs.remove(&serial) else { return };
        self.durations_s.push((now - start).as_secs_f64());
        for index in self.stripe_indices.get(&serial).into_iter().flatten() {
            self.stripes[*index as usize].absent_count -= 1;
        }
    }

    /// Returns whether the packs of one stripe that `is_present` accepts determine the pack.
    pub(super) fn is_recoverable(
        &self,
        serial: PackSerial,
        is_present: impl Fn(PackSerial) -> bool,
    ) -> bool {
        self.stripe_indices.get(&serial).into_iter().flatten().any(|index| {
            let SavedStripe { packs, parity_count } = &self.stripes[*index as usize].stripe;
            let code =
                ParityCode { data_count: packs.len() - parity_count, parity_count: *parity_count };
            let row = packs.iter().position(|other| *other == serial);
            row.is_some_and(|row| code.is_recoverable(row, |other| is_present(packs[other])))
        })
    }

    pub(super) fn has_absent_pack(&self) -> bool {
        !self.absent_packs.is_empty()
    }

    pub(super) fn get_count(&self) -> u64 {
        (self.durations_s.len() + self.absent_packs.len()) as u64
    }

    pub(super) fn summarize(&self) -> OutageReport {
        let open = self.absent_packs.values().map(|_| f64::INFINITY);
        let durations = Percentiles::new(self.durations_s.iter().copied().chain(open));
        let mut stripe_counts = Vec::new();
        for state in &self.stripes {
            stripe_counts.resize(stripe_counts.len().max(state.max_absent_count + 1), 0);
            stripe_counts[state.max_absent_count] += 1;
        }
        OutageReport {
            p50_s: durations.get(0.5),
            p99_s: durations.get(0.99),
            max_s: durations.get(1.0),
            max_absent_pack_count: self.max_absent_count,
            stripe_counts_by_max_absent_count: stripe_counts,
        }
    }
}
