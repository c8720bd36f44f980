//! Limits repair's downloads from a bucket. TCP shares a link equally among requests, so a seek
//! overtakes repair only if repair has few bytes in flight and starts no more.

use std::{
    collections::VecDeque,
    sync::{Arc, Mutex, MutexGuard, Weak},
    time::Duration,
};

use tokio::{
    sync::Mutex as AsyncMutex,
    time::{Instant, sleep},
};

const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// Repair downloads that may always run, unless another download is late.
const MIN_REPAIR_COUNT: usize = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReadClass {
    Foreground,
    Repair,
}

/// A download that counts until this value is dropped.
pub(crate) struct Admission(Arc<Mutex<Transfer>>);

#[derive(Clone, Copy)]
struct Transfer {
    is_repair: bool,
    remaining_bytes: u64,
    started_at: Instant,
    updated_at: Instant,
}

#[derive(Default)]
pub(crate) struct RepairGate {
    /// Admits repair downloads in the order of their arrival.
    queue: AsyncMutex<()>,
    transfers: Mutex<Vec<Weak<Mutex<Transfer>>>>,
    /// The times and lengths of the recent arrivals of repair's bytes.
    arrivals: Mutex<VecDeque<(Instant, u64)>>,
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder of the lock panics")
}

impl RepairGate {
    /// Returns at once unless `class` is `Repair`. `get_window` must exceed the bucket's usual latency.
    pub(crate) async fn admit_download(
        &self,
        class: ReadClass,
        length: u64,
        get_window: impl Fn() -> Duration,
    ) -> Admission {
        let is_repair = class == ReadClass::Repair;
        let _turn = if is_repair { Some(self.queue.lock().await) } else { None };
        while is_repair && !self.has_room(get_window()) {
            sleep(POLL_INTERVAL).await;
        }
        let now = Instant::now();
        let transfer =
            Transfer { is_repair, remaining_bytes: length, started_at: now, updated_at: now };
        let (transfer, mut transfers) =
            (Arc::new(Mutex::new(transfer)), lock_mutex(&self.transfers));
        transfers.retain(|transfer| transfer.strong_count() > 0);
        transfers.push(Arc::downgrade(&transfer));
        Admission(transfer)
    }

    pub(crate) fn record_arrival(&self, admission: &Admission, byte_count: u64) {
        let (mut transfer, now) = (lock_mutex(&admission.0), Instant::now());
        transfer.remaining_bytes = transfer.remaining_bytes.saturating_sub(byte_count);
        transfer.updated_at = now;
        if transfer.is_repair {
            lock_mutex(&self.arrivals).push_back((now, byte_count));
        }
    }

    /// Repair may have as many bytes in flight as it received during `window`. While another
    /// download is older than `window`, it has one download.
    fn has_room(&self, window: Duration) -> bool {
        let (mut repair_count, mut repair_bytes, mut has_late_download) = (0, 0, false);
        for transfer in lock_mutex(&self.transfers).iter().filter_map(Weak::upgrade) {
            let Transfer { is_repair, remaining_bytes, started_at, updated_at } =
                *lock_mutex(&transfer);
            if !is_repair {
                has_late_download |= started_at.elapsed() > window;
            } else if updated_at.elapsed() <= 2 * window {
                // A silent download uses no bandwidth, and must not block the queue.
                repair_count += 1;
                repair_bytes += remaining_bytes;
            }
        }
        let mut arrivals = lock_mutex(&self.arrivals);
        let expired_count = arrivals.partition_point(|(time, _)| time.elapsed() > window);
        arrivals.drain(..expired_count);
        if has_late_download {
            return repair_count == 0;
        }
        repair_count < MIN_REPAIR_COUNT
            || repair_bytes < arrivals.iter().map(|(_, length)| length).sum()
    }
}
