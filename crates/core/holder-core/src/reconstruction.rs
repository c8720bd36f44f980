//! Fetches other packs of a stripe, a few at a time, to reconstruct one that has no replica.
//!
//! A tab does that alone, or adds up a share of the rows, or adds up other tabs' partial sums.

use std::{collections::BTreeMap, time::Duration};

use blindcast_format::{PackRef, PartialSum, Payload, Reconstruction, RowSum};
use blindcast_protocol::{
    Priority, Timestamp,
    signal::Source,
    storage::{ReconstructionOrder, SumOrder, SumOutput},
};
use blindcast_transfer::{Endpoint, FetchId, FetchRequest};

use crate::slots::sum_uplinks_kbit_s;

/// Rows in progress. Each occupies a pack's length of memory and a data channel per source.
const MAX_FETCH_COUNT: usize = 12;

/// Time for which rows yield to copies of last replicas. Rows that delay those copies cause further
/// losses, and so further reconstructions; see `journal/distributed-reconstruction.md`.
const YIELD_DURATION: Duration = Duration::from_secs(10);

enum Decoder {
    /// Any sufficient set of the stripe's rows will do.
    Stripe(Reconstruction),
    /// Every row is required.
    Sum(RowSum, SumOutput),
}

pub(crate) enum Decoded {
    /// Verified against its ID.
    Pack(Payload),
    PartialSum(PartialSum),
}

pub(crate) struct RowFetches {
    target: PackRef,
    decoder: Decoder,
    /// By row. A row that has no source, or that failed, has an empty list.
    rows: Vec<(PackRef, Vec<Source>)>,
    /// Required rows that have not started, the next one last.
    waiting: Vec<usize>,
    priority: Priority,
    started: Option<Timestamp>,
    fetches: BTreeMap<FetchId, usize>,
}

impl RowFetches {
    /// Returns `None` for a malformed order.
    pub(crate) fn for_stripe(order: ReconstructionOrder) -> Option<Self> {
        let ReconstructionOrder { pack, stripe, sources } = order;
        if stripe.list_packs().count() != sources.len()
            || stripe.list_packs().all(|row| *row != pack)
        {
            return None;
        }
        let reconstruction = Reconstruction::new(&stripe, pack.serial).ok()?;
        let rows = stripe.list_packs().copied().zip(sources).collect();
        Self::new(pack, Decoder::Stripe(reconstruction), rows)
    }

    /// Returns `None` for a malformed order.
    pub(crate) fn for_sum(order: SumOrder) -> Option<Self> {
        let SumOrder { pack, shard_length, terms, sources, output } = order;
        let terms = (terms.len() == sources.len()).then_some(terms)?;
        let rows = terms.iter().map(|term| term.pack).zip(sources).collect();
        Self::new(pack, Decoder::Sum(RowSum::new(shard_length, terms)?, output), rows)
    }

    fn new(target: PackRef, decoder: Decoder, rows: Vec<(PackRef, Vec<Source>)>) -> Option<Self> {
        let mut fetches = Self {
            target,
            decoder,
            rows,
            waiting: Vec::new(),
            priority: Priority::Bulk,
            started: None,
            fetches: BTreeMap::new(),
        };
        fetches.plan_rows().then_some(fetches)
    }

    pub(crate) fn is_partial(&self) -> bool {
        matches!(self.decoder, Decoder::Sum(_, SumOutput::PartialSum))
    }

    pub(crate) fn has_fetch(&self, fetch: FetchId) -> bool {
        self.fetches.contains_key(&fetch)
    }

    /// Returns false once no row is left to fetch.
    pub(crate) fn start_fetches(&mut self, now: Timestamp, endpoint: &mut Endpoint) -> bool {
        // Partial sums are few, and the helpers have done the rest of the work.
        let is_last_stage = matches!(self.decoder, Decoder::Sum(..)) && !self.is_partial();
        let is_urgent = is_last_stage || now - *self.started.get_or_insert(now) >= YIELD_DURATION;
        if is_urgent && self.priority == Priority::Bulk {
            self.priority = Priority::UrgentRepair;
            self.fetches
                .keys()
                .for_each(|fetch| endpoint.set_fetch_priority(*fetch, self.priority));
        }
        while self.fetches.len() < MAX_FETCH_COUNT
            && let Some(row) = self.waiting.pop()
        {
            let (pack, sources) = self.rows[row].clone();
            let request = FetchRequest {
                pack,
                blocks: pack.get_all_blocks(),
                sources,
                priority: self.priority,
            };
            self.fetches.insert(endpoint.start_fetch(now, request), row);
        }
        !self.fetches.is_empty()
    }

    pub(crate) fn add_row(&mut self, fetch: FetchId, payload: &Payload) {
        if let Some(row) = self.fetches.remove(&fetch) {
            let result = match &mut self.decoder {
                Decoder::Stripe(stripe) => stripe.add_pack(self.rows[row].0.serial, payload),
                Decoder::Sum(sum, _) => sum.add_term(row, payload),
            };
            result.expect("each row is fetched once and whole");
        }
    }

    /// Replaces a failed row by others, or gives up if they do not suffice.
    pub(crate) fn replace_row(&mut self, fetch: FetchId, endpoint: &mut Endpoint) {
        if let Some(row) = self.fetches.remove(&fetch) {
            self.rows[row].1.clear();
            self.replan_rows(endpoint);
        }
    }

    /// Takes the gateway's current view of the stripe.
    pub(crate) fn update_sources(
        &mut self,
        now: Timestamp,
        sources: Vec<Vec<Source>>,
        endpoint: &mut Endpoint,
    ) {
        for ((_, known), current) in self.rows.iter_mut().zip(sources) {
            *known = current;
        }
        for (fetch, _) in self.fetches.extract_if(.., |_, row| self.rows[*row].1.is_empty()) {
            endpoint.cancel_fetch(fetch);
        }
        for (fetch, row) in &self.fetches {
            endpoint.replace_sources(now, *fetch, self.rows[*row].1.clone());
        }
        self.replan_rows(endpoint);
    }

    fn replan_rows(&mut self, endpoint: &mut Endpoint) {
        if !self.plan_rows() {
            self.cancel(endpoint);
        }
    }

    pub(crate) fn cancel(&mut self, endpoint: &mut Endpoint) {
        self.waiting.clear();
        std::mem::take(&mut self.fetches)
            .into_keys()
            .for_each(|fetch| endpoint.cancel_fetch(fetch));
    }

    pub(crate) fn finish(self) -> Option<Decoded> {
        let result = match self.decoder {
            Decoder::Stripe(stripe) => stripe.finish().map(Decoded::Pack),
            Decoder::Sum(sum, SumOutput::PartialSum) => {
                sum.finish_partial_sum(self.target.serial).map(Decoded::PartialSum)
            }
            Decoder::Sum(sum, output) => {
                sum.finish_pack(&self.target, output == SumOutput::ParityPack).map(Decoded::Pack)
            }
        };
        result.ok()
    }

    /// Returns false if the available rows do not determine the pack.
    fn plan_rows(&mut self) -> bool {
        let is_available = |row: usize| !self.rows[row].1.is_empty();
        let required = match &self.decoder {
            Decoder::Stripe(stripe) => stripe.list_required_rows(is_available),
            Decoder::Sum(sum, _) => Some(sum.list_pending_terms())
                .filter(|pending| pending.iter().copied().all(is_available)),
        };
        let Some(required) = required else { return false };
        self.waiting = required;
        self.waiting.retain(|row| self.fetches.values().all(|started| started != row));
        // Slow rows start first, so that none trails, unless repair is about to add a source.
        self.waiting.sort_by_key(|row| {
            let sources = &self.rows[*row].1;
            (sources.len() > 1, std::cmp::Reverse(sum_uplinks_kbit_s(sources)))
        });
        true
    }
}
