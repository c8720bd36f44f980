//! Merges concurrent reads of one record, and briefly keeps their bytes, because a bucket charges for
//! each request and takes tens of milliseconds to answer.

use std::{
    collections::VecDeque,
    ops::Range,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use blindcast_format::PackRef;
use bytes::Bytes;
use futures_util::future::join_all;
use tokio::{sync::OnceCell, time::Instant};

/// Time for which a batch collects further reads. The reads of one message arrive together.
const BATCH_DELAY: Duration = Duration::from_millis(2);

/// Covers one seek. Longer would let challenges pass after the bucket has lost the record.
const LIFETIME: Duration = Duration::from_secs(2);

/// A request is repeated once it has taken this multiple of the usual duration, or `MIN_HEDGE_DELAY`.
const HEDGE_FACTOR: u32 = 4;
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(300);

/// Bytes of the batches, beyond which the oldest are forgotten.
const CAPACITY: u64 = 256 << 20;

/// The ranges that were read, with their bytes.
type Content = Arc<OnceCell<Vec<(Range<u64>, Bytes)>>>;

struct Batch {
    pack: PackRef,
    created: Instant,
    is_open: bool,
    /// Ascending, with gaps between them.
    ranges: Vec<Range<u64>>,
    content: Content,
}

#[derive(Default)]
pub(crate) struct RangeCache {
    batches: Mutex<VecDeque<Batch>>,
    /// The smoothed duration of a request.
    usual_duration: Mutex<Duration>,
    /// Held during a repeated request. On a saturated link all requests are slow, and repeating each
    /// would halve their rate.
    hedge_lock: tokio::sync::Mutex<()>,
}

impl RangeCache {
    /// Returns `range` of the record of `pack`, or `None` if `fetch` failed for it.
    pub(crate) async fn read_range<F: Future<Output = Option<Bytes>>>(
        &self,
        pack: PackRef,
        range: Range<u64>,
        fetch: impl Fn(Range<u64>) -> F,
    ) -> Option<Bytes> {
        let content = self.join_batch(pack, range.clone());
        let fetch_batch = async || {
            tokio::time::sleep(BATCH_DELAY).await;
            let ranges = self.close_batch(&content);
            let requests = ranges.iter().map(|range| self.hedge_request(|| fetch(range.clone())));
            let results = join_all(requests).await;
            let parts =
                ranges.into_iter().zip(results).filter_map(|(range, bytes)| Some((range, bytes?)));
            parts.filter(|(range, bytes)| bytes.len() as u64 == range.end - range.start).collect()
        };
        let parts = content.get_or_init(fetch_batch).await;
        let (outer, bytes) = parts.iter().find(|(outer, _)| contains_range(outer, &range))?;
        Some(bytes.slice((range.start - outer.start) as usize..(range.end - outer.start) as usize))
    }

    /// Returns the first answer to `request`, which is repeated once if it is slow, because every
    /// reader of its range waits for it.
    async fn hedge_request<F: Future>(&self, request: impl Fn() -> F) -> F::Output {
        let lock_duration = || self.usual_duration.lock().expect("no holder of the lock panics");
        let (start, delay) = (Instant::now(), MIN_HEDGE_DELAY.max(HEDGE_FACTOR * *lock_duration()));
        let repeat_request = async {
            tokio::time::sleep(delay).await;
            let _guard = self.hedge_lock.lock().await;
            request().await
        };
        let output = tokio::select! {
            output = request() => output,
            output = repeat_request => output,
        };
        let mut usual_duration = lock_duration();
        *usual_duration = (7 * *usual_duration + start.elapsed()) / 8;
        output
    }

    /// Drops the bytes of a record that was deleted.
    pub(crate) fn forget_pack(&self, pack: PackRef) {
        self.lock_batches().retain(|batch| batch.pack != pack || batch.is_open);
    }

    fn lock_batches(&self) -> MutexGuard<'_, VecDeque<Batch>> {
        self.batches.lock().expect("no holder of the lock panics")
    }

    fn join_batch(&self, pack: PackRef, range: Range<u64>) -> Content {
        let (mut batches, mut byte_count) = (self.lock_batches(), 0);
        batches.retain(|batch| {
            byte_count += batch.ranges.iter().map(|range| range.end - range.start).sum::<u64>();
            // A reader's retry joins its pending request.
            let is_pending = !batch.content.initialized() && Arc::strong_count(&batch.content) > 1;
            batch.is_open
                || is_pending
                || (batch.created.elapsed() < LIFETIME && byte_count <= CAPACITY)
        });
        let has_range = |batch: &&Batch| {
            batch.pack == pack && batch.ranges.iter().any(|outer| contains_range(outer, &range))
        };
        if let Some(batch) = batches.iter().find(has_range) {
            return batch.content.clone();
        }
        let index = batches
            .iter()
            .position(|batch| batch.pack == pack && batch.is_open)
            .unwrap_or_else(|| {
                let (ranges, content) = Default::default();
                batches.push_front(Batch {
                    pack,
                    created: Instant::now(),
                    is_open: true,
                    ranges,
                    content,
                });
                0
            });
        let Batch { ranges, content, .. } = &mut batches[index];
        ranges.push(range);
        ranges.sort_by_key(|range| range.start);
        ranges.dedup_by(|next, previous| {
            let is_adjacent = next.start <= previous.end;
            if is_adjacent {
                previous.end = previous.end.max(next.end);
            }
            is_adjacent
        });
        content.clone()
    }

    fn close_batch(&self, content: &Content) -> Vec<Range<u64>> {
        let mut batches = self.lock_batches();
        let Some(batch) = batches.iter_mut().find(|batch| Arc::ptr_eq(&batch.content, content))
        else {
            return Vec::new();
        };
        batch.is_open = false;
        batch.ranges.clone()
    }
}

fn contains_range(outer: &Range<u64>, inner: &Range<u64>) -> bool {
    outer.start <= inner.start && inner.end <= outer.end
}

#[cfg(test)]
mod tests {
    use blindcast_format::{PackId, PackSerial};

    use super::*;

    #[tokio::test]
    async fn reads_a_hash_tree_and_forty_adjacent_slices_with_two_requests() {
        let record = Bytes::from_iter((0..4_000_000u32).map(|offset| (offset % 251) as u8));
        let pack = PackRef { serial: PackSerial(1), id: PackId([0; 32]), length: 1 };
        let (cache, requests) = (RangeCache::default(), Mutex::new(Vec::new()));
        let get_bytes = |range: &Range<u64>| record.slice(range.start as usize..range.end as usize);
        let fetch = async |range: Range<u64>| {
            requests.lock().unwrap().push(range.clone());
            Some(get_bytes(&range))
        };
        let starts = (0..40).map(|index| 500_000 + index * 7 % 40 * 30_000);
        let ranges: Vec<_> = starts.flat_map(|start| [0..65_000, start..start + 30_000]).collect();
        let actual =
            join_all(ranges.iter().map(|range| cache.read_range(pack, range.clone(), fetch))).await;
        assert!(actual.into_iter().eq(ranges.iter().map(|range| Some(get_bytes(range)))));
        assert_eq!(*requests.lock().unwrap(), [0..65_000, 500_000..1_700_000]);

        cache.forget_pack(pack);
        assert_eq!(cache.read_range(pack, 0..10, async |_| None).await, None);
    }

    #[tokio::test]
    async fn slow_requests_are_not_multiplied_by_hedges_and_retries() {
        let (cache, request_count) = (&RangeCache::default(), &Mutex::new(0));
        let end = Instant::now() + 2 * LIFETIME;
        let read_pack = async |(serial, delay)| {
            tokio::time::sleep(delay).await;
            let pack = PackRef { serial: PackSerial(serial), id: PackId([0; 32]), length: 1 };
            let fetch = async |_| {
                *request_count.lock().unwrap() += u32::from(Instant::now() < end);
                tokio::time::sleep_until(end).await;
                Some(Bytes::from_static(b"a"))
            };
            cache.read_range(pack, 0..1, fetch).await.unwrap()
        };
        let delays = [Duration::ZERO, LIFETIME * 5 / 4];
        let reads = (0..8).flat_map(|serial| delays.map(|delay| (serial, delay)));
        join_all(reads.map(read_pack)).await;
        let request_count = *request_count.lock().unwrap();
        assert!(request_count <= 9, "request_count={request_count}");
    }

    #[tokio::test]
    async fn request_that_never_ends_is_repeated() {
        let pack = PackRef { serial: PackSerial(1), id: PackId([0; 32]), length: 1 };
        let (cache, is_first) = (RangeCache::default(), Mutex::new(true));
        let fetch = async |_| {
            if std::mem::take(&mut *is_first.lock().unwrap()) {
                std::future::pending::<()>().await;
            }
            Some(Bytes::from_static(b"a"))
        };
        let read =
            tokio::time::timeout(Duration::from_secs(30), cache.read_range(pack, 0..1, fetch));
        assert_eq!(read.await, Ok(Some(Bytes::from_static(b"a"))));
    }
}
