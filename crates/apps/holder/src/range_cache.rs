//! Merges concurrent reads of one record, and briefly keeps their bytes, because a bucket charges for
//! each request and takes tens of milliseconds to answer.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::Range,
    sync::{Arc, Mutex, MutexGuard, Weak},
    time::Duration,
};

use blindcast_format::PackRef;
use bytes::Bytes;
use futures_util::{StreamExt, future::select_all, stream::BoxStream};
use tokio::{
    sync::{Mutex as AsyncMutex, OnceCell, OwnedMutexGuard, watch},
    time::{Instant, sleep_until},
};

use crate::{bucket_client::Connection, store::STORE_TIMEOUT};

/// Time for which a batch collects further reads. The reads of one message arrive together.
const BATCH_DELAY: Duration = Duration::from_millis(2);

/// Time for which a batch outlives its latest bytes. It covers one seek. Longer would let challenges
/// pass after the bucket has lost the record.
const LIFETIME: Duration = Duration::from_secs(2);

/// A request is repeated after a silence of this multiple of the usual duration, or `MIN_HEDGE_DELAY`.
const HEDGE_FACTOR: u32 = 4;
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(300);

/// A hedge that is silent for this long is aborted, so that the next one can start.
const HEDGE_TIMEOUT: Duration = Duration::from_secs(5);

/// A slow request and its hedge are compared over this multiple of the hedge delay.
const COMPARISON_FACTOR: u32 = 2;

/// A hedge that is not this many times as fast as a slow request shows that the link is the limit.
/// For `LINK_RATE_LIFETIME`, a request is then slow only below the same fraction of that rate.
const SPEEDUP_FACTOR: u64 = 3;
const LINK_RATE_LIFETIME: Duration = Duration::from_secs(10);

/// Bytes of the batches, beyond which the oldest are forgotten.
const CAPACITY: u64 = 256 << 20;

/// One download for each range of a closed batch.
type Content = Arc<OnceCell<Vec<RangeDownload>>>;

type ResponseBody = BoxStream<'static, object_store::Result<Bytes>>;

struct RangeDownload {
    range: Range<u64>,
    progress: watch::Sender<DownloadProgress>,
    /// The waiting readers own the requests, which are therefore aborted when the last one leaves.
    requests: Mutex<Weak<AsyncMutex<ActiveRequests>>>,
}

struct DownloadProgress {
    /// A prefix of the range.
    bytes: Vec<u8>,
    updated_at: Instant,
    has_failed: bool,
}

struct RangeRequest {
    body: ResponseBody,
    /// The position in the record of the next byte of `body`.
    offset: u64,
    /// `None` once bytes have arrived.
    sent_at: Option<Instant>,
    /// The time and the `offset` from which `measure_rate` measures.
    window_start: Option<(Instant, u64)>,
}

impl RangeRequest {
    /// Returns the bytes per second once a window of `duration` has ended, and starts the next.
    fn measure_rate(&mut self, duration: Duration) -> Option<u64> {
        let window_end = (Instant::now(), self.offset);
        let (time, offset) = *self.window_start.get_or_insert(window_end);
        (time.elapsed() >= duration).then(|| {
            self.window_start = Some(window_end);
            ((self.offset - offset) as f64 / time.elapsed().as_secs_f64()) as u64
        })
    }
}

/// The start of a hedge of a slow request.
struct Comparison {
    offset: u64,
    /// The rate of the slow request until then.
    bytes_per_s: u64,
}

/// The requests for the remainder of a range.
struct ActiveRequests {
    /// A request, and its hedge while `hedge_guard` is `Some`.
    requests: Vec<RangeRequest>,
    silent_since: Instant,
    /// The latest hedge ends by this time, and no silence starts another before it.
    hedge_deadline: Instant,
    hedge_guard: Option<OwnedMutexGuard<()>>,
    /// If `Some`, both requests run until `hedge_deadline`.
    comparison: Option<Comparison>,
}

impl ActiveRequests {
    fn add_hedge(&mut self, request: RangeRequest, guard: OwnedMutexGuard<()>, timeout: Duration) {
        self.requests.push(request);
        (self.hedge_deadline, self.hedge_guard) = (Instant::now() + timeout, Some(guard));
    }

    /// Aborts the request that does not have `index`.
    fn keep_request(&mut self, index: usize) {
        self.requests.swap(0, index);
        self.requests.truncate(1);
        self.requests[0].window_start.take_if(|_| self.hedge_guard.is_some());
        (self.hedge_guard, self.comparison) = (None, None);
    }
}

impl RangeDownload {
    fn new(range: Range<u64>) -> Self {
        let bytes = Vec::with_capacity((range.end - range.start) as usize);
        let progress = DownloadProgress { bytes, updated_at: Instant::now(), has_failed: false };
        Self { range, progress: watch::Sender::new(progress), requests: Mutex::default() }
    }

    fn share_requests(&self) -> Arc<AsyncMutex<ActiveRequests>> {
        let mut shared = self.requests.lock().expect("no holder of the lock panics");
        let requests = shared.upgrade().unwrap_or_else(|| {
            Arc::new(AsyncMutex::new(ActiveRequests {
                requests: Vec::new(),
                silent_since: Instant::now(),
                hedge_deadline: Instant::now(),
                hedge_guard: None,
                comparison: None,
            }))
        });
        *shared = Arc::downgrade(&requests);
        requests
    }
}

struct Batch {
    pack: PackRef,
    created: Instant,
    is_open: bool,
    /// Ascending, with gaps between them.
    ranges: Vec<Range<u64>>,
    content: Content,
}

impl Batch {
    fn is_expired(&self) -> bool {
        let downloads = self.content.get().into_iter().flatten();
        let updated_at = downloads.map(|download| download.progress.borrow().updated_at).max();
        updated_at.unwrap_or(self.created).elapsed() >= LIFETIME
    }
}

#[derive(Default)]
struct DownloadStatistics {
    /// The smoothed time to the first bytes of a response.
    usual_duration: Duration,
    byte_count: u64,
    /// When a hedge last failed to outrun a slow request, and that request's bytes per second.
    link_rate: Option<(Instant, u64)>,
    /// When bytes of each record last arrived. An entry stays for at least `STORE_TIMEOUT`.
    arrival_times: BTreeMap<PackRef, Instant>,
}

#[derive(Default)]
pub(crate) struct RangeCache {
    batches: Mutex<VecDeque<Batch>>,
    statistics: Mutex<DownloadStatistics>,
    /// Held while a range has two requests. On a saturated link many requests are silent at once.
    hedge_lock: Arc<AsyncMutex<()>>,
}

impl RangeCache {
    /// Returns `range` of the record of `pack` once it has arrived, or `None` if `fetch` failed for it.
    pub(crate) async fn read_range(
        &self,
        pack: PackRef,
        range: Range<u64>,
        fetch: impl Fn(Range<u64>, Connection) -> ResponseBody,
    ) -> Option<Bytes> {
        let content = self.join_batch(pack, range.clone());
        let create_downloads = async || {
            tokio::time::sleep(BATCH_DELAY).await;
            self.lock_statistics().arrival_times.retain(|_, time| time.elapsed() <= STORE_TIMEOUT);
            self.close_batch(&content).into_iter().map(RangeDownload::new).collect()
        };
        let downloads = content.get_or_init(create_downloads).await;
        let download = downloads.iter().find(|download| contains_range(&download.range, &range))?;
        let [start, end] =
            [range.start, range.end].map(|offset| (offset - download.range.start) as usize);
        let (requests, mut receiver) = (download.share_requests(), download.progress.subscribe());
        tokio::select! {
            biased;
            _ = receiver.wait_for(|progress| progress.has_failed || progress.bytes.len() >= end) => {}
            () = self.drive_download(pack, download, &requests, fetch) => {}
        }
        download.progress.borrow().bytes.get(start..end).map(Bytes::copy_from_slice)
    }

    /// Receives bytes until `download` is complete or has failed. If this future is dropped, that of
    /// another reader continues. A silent request is repeated, because every reader of its range
    /// waits for it, and only the first of the two that delivers bytes is kept. A slow request is
    /// repeated too, and the one that is ahead after a comparison is kept.
    async fn drive_download(
        &self,
        pack: PackRef,
        download: &RangeDownload,
        active: &AsyncMutex<ActiveRequests>,
        fetch: impl Fn(Range<u64>, Connection) -> ResponseBody,
    ) {
        let RangeDownload { range, progress, .. } = download;
        let active = &mut *active.lock().await;
        let get_offset = || range.start + progress.borrow().bytes.len() as u64;
        let send_request = |connection| RangeRequest {
            body: fetch(get_offset()..range.end, connection),
            offset: get_offset(),
            sent_at: Some(Instant::now()),
            window_start: None,
        };
        while get_offset() < range.end && !progress.borrow().has_failed {
            if active.requests.is_empty() {
                active.requests.push(send_request(Connection::Pooled));
            }
            let delay = MIN_HEDGE_DELAY.max(HEDGE_FACTOR * self.lock_statistics().usual_duration);
            let acquire_hedge_lock = async {
                sleep_until(active.hedge_deadline.max(active.silent_since + delay)).await;
                self.hedge_lock.clone().lock_owned().await
            };
            let (item, index) = tokio::select! {
                biased;
                (item, index, _) = select_all(active.requests.iter_mut().map(|request| request.body.next())) => (item, index),
                guard = acquire_hedge_lock, if active.hedge_guard.is_none() => {
                    active.add_hedge(send_request(Connection::New), guard, HEDGE_TIMEOUT);
                    continue;
                }
                () = sleep_until(active.hedge_deadline), if active.hedge_guard.is_some() => {
                    self.conclude_hedge(active);
                    continue;
                }
            };
            let Some(Ok(bytes)) = item else {
                if active.requests.len() == 1 {
                    return progress.send_modify(|progress| progress.has_failed = true);
                }
                active.keep_request(1 - index);
                continue;
            };
            let request = &mut active.requests[index];
            self.record_arrival(
                pack,
                bytes.len(),
                request.sent_at.take().map(|time| time.elapsed()),
            );
            let new_bytes =
                bytes.get((get_offset() - request.offset) as usize..).unwrap_or_default();
            request.offset += bytes.len() as u64;
            active.silent_since = Instant::now();
            progress.send_modify(|progress| {
                progress.bytes.extend_from_slice(new_bytes);
                progress.updated_at = active.silent_since;
            });
            if active.comparison.is_some() {
                continue;
            }
            active.keep_request(index);
            let (offset, duration) = (get_offset(), COMPARISON_FACTOR * delay);
            if let Some(bytes_per_s) = active.requests[0].measure_rate(delay)
                && range.end.saturating_sub(offset) as f64
                    > bytes_per_s as f64 * (duration + delay).as_secs_f64()
                && self.is_below_link_rate(bytes_per_s)
                && let Ok(guard) = self.hedge_lock.clone().try_lock_owned()
            {
                active.add_hedge(send_request(Connection::New), guard, duration);
                active.comparison = Some(Comparison { offset, bytes_per_s });
            }
        }
    }

    /// Keeps the request that is ahead, or else the older one.
    fn conclude_hedge(&self, active: &mut ActiveRequests) {
        let [request_offset, hedge_offset] = [0, 1].map(|index| active.requests[index].offset);
        if let Some(Comparison { offset, bytes_per_s }) = active.comparison
            && hedge_offset - offset <= SPEEDUP_FACTOR * request_offset.saturating_sub(offset)
        {
            self.lock_statistics().link_rate = Some((Instant::now(), bytes_per_s));
        }
        active.keep_request(usize::from(hedge_offset > request_offset));
    }

    /// Returns false if a recent comparison explains `bytes_per_s` as a share of the link.
    fn is_below_link_rate(&self, bytes_per_s: u64) -> bool {
        self.lock_statistics().link_rate.is_none_or(|(time, link_bytes_per_s)| {
            time.elapsed() > LINK_RATE_LIFETIME || bytes_per_s < link_bytes_per_s / SPEEDUP_FACTOR
        })
    }

    /// `latency` is `Some` for the first bytes of a response.
    fn record_arrival(&self, pack: PackRef, byte_count: usize, latency: Option<Duration>) {
        let mut statistics = self.lock_statistics();
        statistics.byte_count += byte_count as u64;
        statistics.arrival_times.insert(pack, Instant::now());
        if let Some(latency) = latency {
            statistics.usual_duration = (7 * statistics.usual_duration + latency) / 8;
        }
    }

    pub(crate) fn get_downloaded_bytes(&self) -> u64 {
        self.lock_statistics().byte_count
    }

    /// Returns when bytes of the record of `pack` last arrived, if that was recently.
    pub(crate) fn get_arrival_time(&self, pack: PackRef) -> Option<Instant> {
        self.lock_statistics().arrival_times.get(&pack).copied()
    }

    fn lock_statistics(&self) -> MutexGuard<'_, DownloadStatistics> {
        self.statistics.lock().expect("no holder of the lock panics")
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
            let is_pending = Arc::strong_count(&batch.content) > 1;
            batch.is_open || is_pending || (!batch.is_expired() && byte_count <= CAPACITY)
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
    use futures_util::{future::join_all, stream};

    use super::*;

    #[tokio::test]
    async fn reads_a_hash_tree_and_forty_adjacent_slices_with_two_requests() {
        let record = Bytes::from_iter((0..4_000_000u32).map(|offset| (offset % 251) as u8));
        let pack = PackRef { serial: PackSerial(1), id: PackId([0; 32]), length: 1 };
        let (cache, requests) = (RangeCache::default(), Mutex::new(Vec::new()));
        let get_bytes = |range: &Range<u64>| record.slice(range.start as usize..range.end as usize);
        let fetch = |range: Range<u64>, _| {
            requests.lock().unwrap().push(range.clone());
            stream::iter([Ok(get_bytes(&range))]).boxed()
        };
        let starts = (0..40).map(|index| 500_000 + index * 7 % 40 * 30_000);
        let ranges: Vec<_> = starts.flat_map(|start| [0..65_000, start..start + 30_000]).collect();
        let actual =
            join_all(ranges.iter().map(|range| cache.read_range(pack, range.clone(), fetch))).await;
        assert!(actual.into_iter().eq(ranges.iter().map(|range| Some(get_bytes(range)))));
        assert_eq!(*requests.lock().unwrap(), [0..65_000, 500_000..1_700_000]);

        cache.forget_pack(pack);
        assert_eq!(cache.read_range(pack, 0..10, |_, _| stream::empty().boxed()).await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn request_is_aborted_with_its_last_reader_and_resumed_by_the_next() {
        let pack = PackRef { serial: PackSerial(1), id: PackId([0; 32]), length: 2 };
        let (cache, offsets) = (RangeCache::default(), Arc::new(Mutex::new(Vec::new())));
        // Each body delivers one byte, and owns a reference to `offsets` until it is dropped.
        let fetch = |range: Range<u64>, _| {
            let offsets = offsets.clone();
            let create_item = move |offset| {
                offsets.lock().unwrap().push(offset);
                Ok(Bytes::from(vec![offset as u8]))
            };
            stream::iter([range.start]).chain(stream::pending()).map(create_item).boxed()
        };
        let read = tokio::time::timeout(MIN_HEDGE_DELAY / 2, cache.read_range(pack, 0..2, fetch));
        assert!(read.await.is_err());
        assert_eq!(Arc::strong_count(&offsets), 1);
        assert_eq!(cache.read_range(pack, 0..2, fetch).await, Some(vec![0, 1].into()));
        assert_eq!(*offsets.lock().unwrap(), [0, 1]);
    }

    #[tokio::test]
    async fn slow_requests_are_not_multiplied_by_hedges_and_retries() {
        let (cache, request_count) = (&RangeCache::default(), &Mutex::new(0));
        let end = Instant::now() + 2 * LIFETIME;
        let read_pack = async |(serial, delay)| {
            tokio::time::sleep(delay).await;
            let pack = PackRef { serial: PackSerial(serial), id: PackId([0; 32]), length: 1 };
            let fetch = |_, _| {
                *request_count.lock().unwrap() += u32::from(Instant::now() < end);
                stream::once(sleep_until(end)).map(|()| Ok(Bytes::from_static(b"a"))).boxed()
            };
            cache.read_range(pack, 0..1, fetch).await.unwrap()
        };
        let delays = [Duration::ZERO, LIFETIME * 5 / 4];
        let reads = (0..8).flat_map(|serial| delays.map(|delay| (serial, delay)));
        join_all(reads.map(read_pack)).await;
        let request_count = *request_count.lock().unwrap();
        assert!(request_count <= 9, "request_count={request_count}");
    }

    #[tokio::test(start_paused = true)]
    async fn dead_pooled_connections_delay_each_read_by_one_hedge_delay() {
        let cache = RangeCache::default();
        let fetch = |_, connection| match connection {
            Connection::Pooled => stream::pending().boxed(),
            Connection::New => stream::iter([Ok(Bytes::from_static(b"a"))]).boxed(),
        };
        for serial in 0..20 {
            let pack = PackRef { serial: PackSerial(serial), id: PackId([0; 32]), length: 1 };
            let read =
                tokio::time::timeout(2 * MIN_HEDGE_DELAY, cache.read_range(pack, 0..1, fetch));
            assert!(matches!(read.await, Ok(Some(_))), "serial={serial}");
        }
    }

    /// Reads 1 MB in chunks of 1,000 bytes, each after `get_interval(request_index)`. Returns the
    /// duration and the number of requests.
    async fn measure_paced_read(get_interval: fn(u32) -> Duration) -> (Duration, u32) {
        let record = Bytes::from_iter((0..1_000_000u32).map(|offset| (offset % 251) as u8));
        let pack = PackRef { serial: PackSerial(1), id: PackId([0; 32]), length: 1 };
        let (cache, request_count, start) = (RangeCache::default(), Mutex::new(0), Instant::now());
        let fetch = |range: Range<u64>, _| {
            let mut request_count = request_count.lock().unwrap();
            let interval = get_interval(*request_count);
            *request_count += 1;
            let chunks = Vec::from_iter(
                record[range.start as usize..].chunks(1000).map(Bytes::copy_from_slice),
            );
            let delay_chunk = move |chunk| async move {
                tokio::time::sleep(interval).await;
                Ok(chunk)
            };
            stream::iter(chunks).then(delay_chunk).boxed()
        };
        assert!(cache.read_range(pack, 0..1_000_000, fetch).await == Some(record.clone()));
        (start.elapsed(), *request_count.lock().unwrap())
    }

    #[tokio::test(start_paused = true)]
    async fn slow_response_is_replaced_by_a_fast_one() {
        let get_interval = |index| Duration::from_millis(if index == 0 { 20 } else { 1 });
        let (duration, request_count) = measure_paced_read(get_interval).await;
        assert!(duration < Duration::from_secs(2), "duration={duration:?}");
        assert_eq!(request_count, 2);
    }

    #[tokio::test(start_paused = true)]
    async fn responses_on_a_slow_link_are_rarely_compared() {
        let (duration, request_count) = measure_paced_read(|_| Duration::from_millis(20)).await;
        assert_eq!(duration.as_secs(), 20);
        assert!(request_count <= 3, "request_count={request_count}");
    }

    #[tokio::test(start_paused = true)]
    async fn silent_hedge_is_replaced() {
        let pack = PackRef { serial: PackSerial(1), id: PackId([0; 32]), length: 1 };
        let (cache, recovery_time) = (RangeCache::default(), Instant::now() + HEDGE_TIMEOUT / 2);
        let fetch = |_, _| match Instant::now() < recovery_time {
            true => stream::pending().boxed(),
            false => stream::iter([Ok(Bytes::from_static(b"a"))]).boxed(),
        };
        let read = tokio::time::timeout(2 * HEDGE_TIMEOUT, cache.read_range(pack, 0..1, fetch));
        assert!(matches!(read.await, Ok(Some(_))));
    }

    #[tokio::test]
    async fn request_that_never_ends_is_repeated() {
        let pack = PackRef { serial: PackSerial(1), id: PackId([0; 32]), length: 1 };
        let (cache, is_first) = (RangeCache::default(), Mutex::new(true));
        let fetch = |_, _| {
            if std::mem::take(&mut *is_first.lock().unwrap()) {
                return stream::pending().boxed();
            }
            stream::iter([Ok(Bytes::from_static(b"a"))]).boxed()
        };
        let read =
            tokio::time::timeout(Duration::from_secs(30), cache.read_range(pack, 0..1, fetch));
        assert_eq!(read.await, Ok(Some(Bytes::from_static(b"a"))));
    }
}
