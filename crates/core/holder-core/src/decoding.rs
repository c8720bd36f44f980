//! Decodes one block range of the lost packs of a stripe, and serves the parts from memory.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use blindcast_format::{BLOCK_LENGTH, BlockRange, DecodedPart, PackRef, PeerId, Reconstruction};
use blindcast_protocol::{
    Priority, RequestId, Timestamp, capability,
    signal::Source,
    storage::{DecodingOrder, DecodingStatus, TabMessage},
};
use blindcast_transfer::{Endpoint, FetchId, FetchRequest};

use crate::{Tab, block_repair::BlockRepair, download::FetchResult};

/// Rows in progress, and their bytes, which are held in memory.
const MAX_FETCH_COUNT: usize = 32;
const MAX_FETCH_BYTES: usize = 192 << 20;

/// Rows in progress from one source, which all helpers of the stripe read.
const MAX_SOURCE_ROW_COUNT: u32 = 2;

/// Blocks of a row that justify the handshake with a further source.
const BLOCKS_PER_SOURCE: u32 = 256;

/// Failed fetches after which a row is replaced, which may take all other rows of the stripe.
const MAX_ROW_FAILURE_COUNT: u8 = 2;

/// A row that takes this many times as long as the mean of the finished ones gets other sources.
const MAX_ROW_SLOWDOWN_FACTOR: u32 = 4;

/// Time for which a decoding, and each of its rows, relies on the sources' recorded uplinks.
const UPLINK_TRUST_DURATION: Duration = Duration::from_secs(3);

pub(crate) struct Decoding {
    request: RequestId,
    pub(crate) expiry: Timestamp,
    stage: Stage,
}

enum Stage {
    Reading(Box<dyn Decoder>),
    Serving(Vec<DecodedPart>),
}

/// Reads the inputs of a `DecodingOrder`, and computes its parts.
pub(crate) trait Decoder: Send {
    fn update_order(&mut self, now: Timestamp, order: DecodingOrder, endpoint: &mut Endpoint);
    /// Returns the verified bytes so far.
    fn measure_progress(&mut self, endpoint: &Endpoint) -> u64;
    /// Ignores a `fetch` that this decoder did not start.
    fn record_result(&mut self, now: Timestamp, fetch: FetchId, result: FetchResult);
    /// Starts the next fetches. Returns false once the inputs are complete or cannot suffice.
    fn continue_reading(&mut self, now: Timestamp, endpoint: &mut Endpoint) -> bool;
    fn cancel_fetches(&self, endpoint: &mut Endpoint);
    /// Returns the part of each target, or `None` if the inputs did not suffice.
    fn finish(self: Box<Self>) -> Option<Vec<DecodedPart>>;
}

#[derive(Clone, Default)]
struct Row {
    sources: Vec<Source>,
    /// Those that its fetch reads.
    selected_sources: Vec<Source>,
    started: Timestamp,
    has_moved: bool,
    failure_count: u8,
    /// Its fetch failed, and resumes when the order is repeated.
    is_suspended: bool,
}

pub(crate) struct RowFetches {
    reconstruction: Reconstruction,
    rows: Vec<Row>,
    priority: Priority,
    fetches: BTreeMap<FetchId, usize>,
    max_fetch_count: usize,
    added_bytes: u64,
    /// The time of the first fetch.
    started: Option<Timestamp>,
    /// Of the rows that have arrived.
    row_durations: Vec<Duration>,
    /// The sources that a slow row has left. Their recorded uplinks would attract the next rows.
    slow_sources: BTreeSet<PeerId>,
    is_block_repair: bool,
}

impl RowFetches {
    /// Returns `None` for a malformed order.
    pub(crate) fn new(order: &DecodingOrder, blocks: BlockRange) -> Option<Self> {
        Some(Self {
            reconstruction: Reconstruction::new(&order.stripe, &order.targets, blocks).ok()?,
            rows: vec![Row::default(); order.stripe.list_packs().count()],
            priority: order.priority,
            fetches: BTreeMap::new(),
            max_fetch_count: (MAX_FETCH_BYTES / (blocks.len() * BLOCK_LENGTH) as usize)
                .min(MAX_FETCH_COUNT),
            added_bytes: 0,
            started: None,
            row_durations: Vec::new(),
            slow_sources: BTreeSet::new(),
            is_block_repair: order.is_block_repair,
        })
    }

    /// Returns whether every source of `row` may lack blocks, so that one fetch from all is conclusive.
    fn is_damaged(&self, row: usize) -> bool {
        self.is_block_repair && self.rows[row].sources.iter().all(|source| source.is_fallback)
    }

    fn count_rows(&self, source: &Source) -> u32 {
        let in_use = self.fetches.values().flat_map(|row| &self.rows[*row].selected_sources);
        in_use.filter(|used| used.get_id() == source.get_id()).count() as u32
    }

    /// Returns the sources of `row` with the most uplink per row in progress, or all after a failure.
    fn select_sources(
        &self,
        now: Timestamp,
        row: usize,
        blocks: BlockRange,
        endpoint: &Endpoint,
    ) -> Vec<Source> {
        let mut sources = self.rows[row].sources.clone();
        let avoids_waiting = self.started.is_some_and(|time| now - time >= UPLINK_TRUST_DURATION);
        sources.sort_by_cached_key(|source| {
            let row_count = self.count_rows(source);
            let is_costly = !source.is_direct
                || source.get_id() == endpoint.get_peer_id()
                || !source.nat.can_connect(endpoint.get_nat());
            (
                source.is_fallback,
                is_costly,
                self.slow_sources.contains(&source.get_id()),
                avoids_waiting && row_count >= MAX_SOURCE_ROW_COUNT,
                std::cmp::Reverse(source.uplink_kbit_s / (row_count + 1)),
            )
        });
        if self.rows[row].failure_count == 0 && !self.is_damaged(row) {
            sources.truncate(blocks.len().div_ceil(BLOCKS_PER_SOURCE) as usize);
        }
        sources
    }

    /// Moves a slow row to its other holders, and then to all. A fetch would keep waiting for the
    /// blocks that it has requested from a source that stays.
    fn move_slow_rows(&mut self, now: Timestamp, endpoint: &mut Endpoint) {
        let total: Duration = self.row_durations.iter().sum();
        let Some(mean) = total.checked_div(self.row_durations.len() as u32) else { return };
        let limit = UPLINK_TRUST_DURATION.max(MAX_ROW_SLOWDOWN_FACTOR * mean);
        for (&fetch, &row) in &self.fetches {
            let row = &mut self.rows[row];
            if row.selected_sources.len() >= row.sources.len() || now - row.started <= limit {
                continue;
            }
            let is_alternative = |source: &&Source| {
                !(row.has_moved || source.is_fallback)
                    && row.selected_sources.iter().all(|used| used.get_id() != source.get_id())
            };
            let others = Vec::from_iter(row.sources.iter().filter(is_alternative).copied());
            if !others.is_empty() {
                self.slow_sources.extend(row.selected_sources.iter().map(Source::get_id));
            }
            row.selected_sources = if others.is_empty() { row.sources.clone() } else { others };
            (row.started, row.has_moved) = (now, true);
            endpoint.replace_sources(now, fetch, row.selected_sources.clone());
        }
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
                let sources = self.select_sources(now, row, blocks, endpoint);
                if self.count_rows(&sources[0]) >= MAX_SOURCE_ROW_COUNT {
                    continue;
                }
                self.rows[row].selected_sources.clone_from(&sources);
                self.rows[row].started = now;
                let request = FetchRequest { pack, blocks, sources, priority: self.priority };
                self.fetches.insert(endpoint.start_fetch(now, request), row);
            }
        }
        Some(required.len())
    }
}

impl Decoder for RowFetches {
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

    fn measure_progress(&mut self, endpoint: &Endpoint) -> u64 {
        let pending = self.fetches.keys().map(|fetch| endpoint.get_fetch_progress(*fetch));
        self.added_bytes + pending.sum::<u64>()
    }

    fn record_result(&mut self, now: Timestamp, fetch: FetchId, result: FetchResult) {
        let Some(index) = self.fetches.remove(&fetch) else { return };
        if let Ok((payload, _)) = result {
            self.row_durations.push(now - self.rows[index].started);
            self.added_bytes += payload.len() as u64;
            self.reconstruction
                .add_row(index, &payload)
                .expect("each input is fetched once and whole");
        } else if self.is_damaged(index) {
            self.rows[index].failure_count = MAX_ROW_FAILURE_COUNT;
        } else {
            self.rows[index].failure_count += 1;
            self.rows[index].is_suspended = true;
        }
    }

    fn continue_reading(&mut self, now: Timestamp, endpoint: &mut Endpoint) -> bool {
        self.started.get_or_insert(now);
        self.move_slow_rows(now, endpoint);
        self.start_fetches(now, endpoint).is_some_and(|row_count| row_count > 0)
    }

    fn cancel_fetches(&self, endpoint: &mut Endpoint) {
        self.fetches.keys().for_each(|fetch| endpoint.cancel_fetch(*fetch));
    }

    fn finish(self: Box<Self>) -> Option<Vec<DecodedPart>> {
        self.reconstruction.finish().ok()
    }
}

impl Tab {
    pub(crate) fn handle_decoding_order(&mut self, now: Timestamp, order: DecodingOrder) {
        let (request, expiry) = (order.request, now + capability::LIFETIME);
        self.endpoint.add_capability(now, order.capability.clone());
        if self.decoding.as_ref().is_none_or(|decoding| decoding.request != request) {
            self.cancel_decoding();
            let rows: Option<Box<dyn Decoder>> = match order.is_block_repair {
                true => BlockRepair::new(&order).map(|repair| Box::new(repair) as _),
                false => RowFetches::new(&order, order.blocks).map(|rows| Box::new(rows) as _),
            };
            self.decoding = rows.filter(|_| self.is_serving()).map(|rows| Decoding {
                request,
                expiry,
                stage: Stage::Reading(rows),
            });
        }
        let Some(decoding) = &mut self.decoding else {
            return self
                .send_to_gateway(TabMessage::Decoding { request, status: DecodingStatus::Failed });
        };
        decoding.expiry = expiry;
        if let Stage::Reading(rows) = &mut decoding.stage {
            let status =
                DecodingStatus::Reading { byte_count: rows.measure_progress(&self.endpoint) };
            rows.update_order(now, order, &mut self.endpoint);
            self.send_to_gateway(TabMessage::Decoding { request, status });
            self.advance_decoding(now);
        }
    }

    pub(crate) fn complete_row(&mut self, now: Timestamp, fetch: FetchId, result: FetchResult) {
        let Some(Decoding { stage: Stage::Reading(rows), .. }) = &mut self.decoding else { return };
        rows.record_result(now, fetch, result);
        self.advance_decoding(now);
    }

    pub(crate) fn cancel_decoding(&mut self) {
        if let Some(Decoding { stage: Stage::Reading(rows), .. }) = self.decoding.take() {
            rows.cancel_fetches(&mut self.endpoint);
        }
    }

    pub(crate) fn find_decoded_part(&self, pack: &PackRef) -> Option<&DecodedPart> {
        let Stage::Serving(parts) = &self.decoding.as_ref()?.stage else { return None };
        parts.iter().find(|part| part.get_pack() == *pack)
    }

    pub(crate) fn advance_decoding(&mut self, now: Timestamp) {
        let is_reading = |decoding: &mut Decoding| matches!(decoding.stage, Stage::Reading(_));
        let Some(Decoding { request, expiry, stage: Stage::Reading(mut rows) }) =
            self.decoding.take_if(is_reading)
        else {
            return;
        };
        if rows.continue_reading(now, &mut self.endpoint) {
            self.decoding = Some(Decoding { request, expiry, stage: Stage::Reading(rows) });
            return;
        }
        rows.cancel_fetches(&mut self.endpoint);
        let status = rows.finish().map_or(DecodingStatus::Failed, |parts| {
            let packs = parts.iter().map(DecodedPart::get_pack).collect();
            self.decoding = Some(Decoding { request, expiry, stage: Stage::Serving(parts) });
            DecodingStatus::Finished(packs)
        });
        self.send_to_gateway(TabMessage::Decoding { request, status });
    }
}
