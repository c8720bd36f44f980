//! Orders the reads of a directory that wait for a disk thread (journal/overload-bounds.md).

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use blindcast_protocol::Priority;
use tokio::{sync::oneshot, task::spawn_blocking, time::Instant};

/// A read overtakes those of the next lower priority that have waited for less than this. Strict priorities would let
/// a read time out behind seeks, and its intact record would be reported as unavailable.
const PRIORITY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Default)]
struct Jobs {
    /// By the time at which each is due, and then in the order of arrival.
    waiting: BTreeMap<(Instant, u64), Box<dyn FnOnce() + Send>>,
    total_count: u64,
}

#[derive(Clone, Default)]
pub(crate) struct DiskQueue(Arc<Mutex<Jobs>>);

impl DiskQueue {
    fn lock_jobs(&self) -> MutexGuard<'_, Jobs> {
        self.0.lock().expect("no job runs under the lock")
    }

    /// Runs `job` on a blocking thread of the runtime, unless the returned future is dropped first.
    pub(crate) fn run_job<T: Send + 'static, J: FnOnce() -> T + Send + 'static>(
        &self,
        priority: Priority,
        job: J,
    ) -> impl Future<Output = T> + use<T, J> {
        let (sender, receiver) = oneshot::channel();
        let mut jobs = self.lock_jobs();
        jobs.total_count += 1;
        let key = (Instant::now() + PRIORITY_INTERVAL * priority as u32, jobs.total_count);
        let run = move || {
            if !sender.is_closed() {
                sender.send(job()).ok();
            }
        };
        jobs.waiting.insert(key, Box::new(run));
        drop(jobs);
        // The runtime starts its tasks in their order of arrival, so each takes the job that is first by then.
        let queue = self.clone();
        spawn_blocking(move || {
            let first = queue.lock_jobs().waiting.pop_first();
            first.into_iter().for_each(|(_, run)| run());
        });
        async { receiver.await.expect("a disk job does not panic") }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn seeks_overtake_recent_reads_and_dropped_reads_are_skipped() {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_time().start_paused(true).max_blocking_threads(1).build();
        runtime.unwrap().block_on(async {
            let (queue, (sender, order)) = (DiskQueue::default(), mpsc::channel());
            let (release, released) = mpsc::channel::<()>();
            spawn_blocking(move || released.recv());
            let start_job = |priority, name| {
                let sender = sender.clone();
                queue.run_job(priority, move || sender.send(name).unwrap())
            };
            let mut jobs = vec![start_job(Priority::Bulk, "old repair")];
            tokio::time::advance(Duration::from_secs(3)).await;
            jobs.push(start_job(Priority::Bulk, "repair"));
            jobs.push(start_job(Priority::Playback, "playback"));
            drop(start_job(Priority::Seek, "dropped seek"));
            jobs.push(start_job(Priority::Seek, "seek"));
            drop(release);
            futures_util::future::join_all(jobs).await;
            let order = Vec::from_iter(order.try_iter());
            assert_eq!(order, ["old repair", "seek", "playback", "repair"]);
        });
    }
}
