//! Decodes one block range of the lost packs of a stripe, and serves the parts from memory.

use std::collections::BTreeMap;

use blindcast_format::{BLOCK_LENGTH, BlockRange, DecodedPart, PackRef, Payload, Reconstruction};
use blindcast_protocol::{
    Priority, RequestId, Timestamp, capability,
    signal::Source,
    storage::{DecodingOrder, DecodingStatus, TabMessage},
};
use blindcast_transfer::{Endpoint, FetchId, FetchRequest};

use crate::Tab;

/// Rows in progress, and their bytes, which are held in memory.
const MAX_FETCH_COUNT: usize = 32;
const MAX_FETCH_BYTES: usize = 192 << 20;

/// Rows in progress from one source, which all helpers of the stripe read.
const MAX_SOURCE_ROW_COUNT: u32 = 2;

/// Blocks of a row that justify the handshake with a further source.
const BLOCKS_PER_SOURCE: u32 = 256;

/// Failed fetches after which a row is replaced, which may take all other rows of the stripe.
const MAX_ROW_FAILURE_COUNT: u8 = 2;

pub(crate) struct Decoding {
    request: RequestId,
    pub(crate) expiry: Timestamp,
    stage: Stage,
}

enum Stage {
    Reading(Box<RowFetches>),
    Serving(Vec<DecodedPart>),
}

#[derive(Clone, Default)]
struct Row {
    sources: Vec<Source>,
    /// Those that its fetch reads.
    selected_sources: Vec<Source>,
    failure_count: u8,
    /// Its fetch failed, and resumes when the order is repeated.
    is_suspended: bool,
}

struct RowFetches {
    reconstruction: Reconstruction,
    rows: Vec<Row>,
    priority: Priority,
    fetches: BTreeMap<FetchId, usize>,
    max_fetch_count: usize,
    added_bytes: u64,
}

impl RowFetches {
    /// Returns `None` for a malformed order.
    fn new(order: &DecodingOrder) -> Option<Self> {
        Some(Self {
            reconstruction: Reconstruction::new(&order.stripe, &order.targets, order.blocks)
                .ok()?,
            rows: vec![Row::default(); order.stripe.list_packs().count()],
            priority: order.priority,
            fetches: BTreeMap::new(),
            max_fetch_count: (MAX_FETCH_BYTES / (order.blocks.len() * BLOCK_LENGTH) as usize)
                .min(MAX_FETCH_COUNT),
            added_bytes: 0,
        })
    }

    fn update_order(&mut self, now: Timestamp, order: DecodingOrder, endpoint: &mut Endpoint) {
        self.priority = order.priority;
        for (row, sources) in self.rows.iter_mut().zip(order.sources) {
            (row.sources, row.is_suspended) = (sources, false);
        }
        for (fetch, _) in self.fetches.extract_if(.., |_, row| self.rows[*row].sources.is_empty()) {
            endpoint.cancel_fetch(fetch);
        }
        for (&fetch, &row) in &self.fetches {
            endpoint.set_fetch_priority(fetch, self.priority);
            let Row { sources, selected_sources, .. } = &mut self.rows[row];
            let is_listed =
                |used: &Source| sources.iter().any(|source| source.address == used.address);
            if !selected_sources.iter().all(is_listed) {
                selected_sources.clone_from(sources);
                endpoint.replace_sources(now, fetch, sources.clone());
            }
        }
    }

    fn count_rows(&self, source: &Source) -> u32 {
        let in_use = self.fetches.values().flat_map(|row| &self.rows[*row].selected_sources);
        in_use.filter(|used| used.get_id() == source.get_id()).count() as u32
    }

    /// Returns the sources of `row` with the most uplink per row in progress, or all after a failure.
    fn select_sources(&self, row: usize, blocks: BlockRange, endpoint: &Endpoint) -> Vec<Source> {
        let mut sources = self.rows[row].sources.clone();
        sources.sort_by_cached_key(|source| {
            let row_count = self.count_rows(source);
            let is_costly = !source.is_direct
                || source.get_id() == endpoint.get_peer_id()
                || !source.nat.can_connect(endpoint.get_nat());
            (
                source.is_fallback,
                is_costly,
                std::cmp::Reverse(source.uplink_kbit_s / (row_count + 1)),
            )
        });
        if self.rows[row].failure_count == 0 {
            sources.truncate(blocks.len().div_ceil(BLOCKS_PER_SOURCE) as usize);
        }
        sources
    }

    /// Returns the number of rows that have yet to arrive, or `None` if the available ones do not suffice.
    fn start_fetches(&mut self, now: Timestamp, endpoint: &mut Endpoint) -> Option<usize> {
        let is_available = |row: usize| {
            !self.rows[row].sources.is_empty()
                && self.rows[row].failure_count < MAX_ROW_FAILURE_COUNT
        };
        let mut required = self.reconstruction.list_required_rows(is_available)?;
        // Slow rows start first, so that none trails. Tabs that share the stripe start at different rows.
        let offset = usize::from(endpoint.get_peer_id().0[0]) * required.len() / 256;
        required.rotate_left(offset);
        required.sort_by_cached_key(|row| {
            self.rows[*row].sources.iter().map(|source| source.uplink_kbit_s.checked_ilog2()).max()
        });
        for &row in &required {
            let (pack, blocks) = self.reconstruction.get_input(row);
            if self.fetches.len() < self.max_fetch_count
                && !self.rows[row].is_suspended
                && self.fetches.values().all(|started| *started != row)
            {
                let sources = self.select_sources(row, blocks, endpoint);
                if self.count_rows(&sources[0]) >= MAX_SOURCE_ROW_COUNT {
                    continue;
                }
                self.rows[row].selected_sources.clone_from(&sources);
                let request = FetchRequest { pack, blocks, sources, priority: self.priority };
                self.fetches.insert(endpoint.start_fetch(now, request), row);
            }
        }
        Some(required.len())
    }
}

impl Tab {
    pub(crate) fn handle_decoding_order(&mut self, now: Timestamp, order: DecodingOrder) {
        let (request, expiry) = (order.request, now + capability::LIFETIME);
        self.endpoint.add_capability(now, order.capability.clone());
        if self.decoding.as_ref().is_none_or(|decoding| decoding.request != request) {
            self.cancel_decoding();
            let rows = RowFetches::new(&order).filter(|_| self.is_serving());
            self.decoding = rows.map(|rows| Decoding {
                request,
                expiry,
                stage: Stage::Reading(Box::new(rows)),
            });
        }
        let Some(decoding) = &mut self.decoding else {
            return self
                .send_to_gateway(TabMessage::Decoding { request, status: DecodingStatus::Failed });
        };
        decoding.expiry = expiry;
        if let Stage::Reading(rows) = &mut decoding.stage {
            let pending = rows.fetches.keys().map(|fetch| self.endpoint.get_fetch_progress(*fetch));
            let status =
                DecodingStatus::Reading { byte_count: rows.added_bytes + pending.sum::<u64>() };
            rows.update_order(now, order, &mut self.endpoint);
            self.send_to_gateway(TabMessage::Decoding { request, status });
            self.advance_decoding(now);
        }
    }

    /// `payload` is `None` if the fetch failed. Ignores a fetch that is not of a row.
    pub(crate) fn complete_row(
        &mut self,
        now: Timestamp,
        fetch: FetchId,
        payload: Option<Payload>,
    ) {
        let Some(Decoding { stage: Stage::Reading(rows), .. }) = &mut self.decoding else { return };
        let Some(index) = rows.fetches.remove(&fetch) else { return };
        if let Some(payload) = payload {
            rows.added_bytes += payload.len() as u64;
            rows.reconstruction
                .add_row(index, &payload)
                .expect("each input is fetched once and whole");
        } else {
            rows.rows[index].failure_count += 1;
            rows.rows[index].is_suspended = true;
        }
        self.advance_decoding(now);
    }

    pub(crate) fn cancel_decoding(&mut self) {
        if let Some(Decoding { stage: Stage::Reading(rows), .. }) = self.decoding.take() {
            rows.fetches.keys().for_each(|fetch| self.endpoint.cancel_fetch(*fetch));
        }
    }

    pub(crate) fn find_decoded_part(&self, pack: &PackRef) -> Option<&DecodedPart> {
        let Stage::Serving(parts) = &self.decoding.as_ref()?.stage else { return None };
        parts.iter().find(|part| part.get_pack() == *pack)
    }

    fn advance_decoding(&mut self, now: Timestamp) {
        let is_reading = |decoding: &mut Decoding| matches!(decoding.stage, Stage::Reading(_));
        let Some(Decoding { request, expiry, stage: Stage::Reading(mut rows) }) =
            self.decoding.take_if(is_reading)
        else {
            return;
        };
        let remaining_count = rows.start_fetches(now, &mut self.endpoint);
        if remaining_count.is_some_and(|count| count > 0) {
            self.decoding = Some(Decoding { request, expiry, stage: Stage::Reading(rows) });
            return;
        }
        rows.fetches.keys().for_each(|fetch| self.endpoint.cancel_fetch(*fetch));
        let status = rows.reconstruction.finish().map_or(DecodingStatus::Failed, |parts| {
            let packs = parts.iter().map(DecodedPart::get_pack).collect();
            self.decoding = Some(Decoding { request, expiry, stage: Stage::Serving(parts) });
            DecodingStatus::Finished(packs)
        });
        self.send_to_gateway(TabMessage::Decoding { request, status });
    }
}
