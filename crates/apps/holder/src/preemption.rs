//! Lets seeks overtake repair on the link to a bucket, where every request gets an equal share.
//!
//! While a seek is slow, repair's reads are aborted. They resume from the bytes that have arrived.
//! See `journal/bugs/bucket-repair-starves-seeks.md`.

use std::{pin::pin, time::Duration};

use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

/// A read that takes longer than a bucket's latency is probably waiting for the link.
const SLOW_SEEK_DURATION: Duration = Duration::from_millis(200);

/// The longest pause of repair. Each second in which it runs earns it one second of pause, so it
/// keeps half of the time even if seeks are slow for another reason.
const MAX_PAUSE_DURATION: Duration = Duration::from_secs(8);

/// Time for which repair runs after a pause that has used all of its credit.
const MIN_RUN_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Preemption {
    slow_seek_count: watch::Sender<usize>,
    is_paused: watch::Sender<bool>,
}

struct SlowSeek<'a>(&'a watch::Sender<usize>);

impl Drop for SlowSeek<'_> {
    fn drop(&mut self) {
        self.0.send_modify(|count| *count -= 1);
    }
}

impl Preemption {
    /// Never returns.
    pub(crate) async fn schedule_pauses(&self) {
        let (mut seeks, mut credit) = (self.slow_seek_count.subscribe(), MAX_PAUSE_DURATION);
        loop {
            let run_start = Instant::now();
            if credit.is_zero() {
                sleep(MIN_RUN_DURATION).await;
            }
            seeks.wait_for(|count| *count > 0).await.ok();
            credit = (credit + run_start.elapsed()).min(MAX_PAUSE_DURATION);
            let pause_start = Instant::now();
            self.is_paused.send_replace(true);
            timeout(credit, seeks.wait_for(|count| *count == 0)).await.ok();
            self.is_paused.send_replace(false);
            credit = credit.saturating_sub(pause_start.elapsed());
        }
    }

    pub(crate) async fn run_seek<T>(&self, read: impl Future<Output = T>) -> T {
        let mut read = pin!(read);
        if let Ok(result) = timeout(SLOW_SEEK_DURATION, &mut read).await {
            return result;
        }
        self.slow_seek_count.send_modify(|count| *count += 1);
        let _guard = SlowSeek(&self.slow_seek_count);
        read.await
    }

    /// Calls `start_read` again after each pause.
    pub(crate) async fn run_repair<F: Future>(&self, start_read: impl Fn() -> F) -> F::Output {
        let mut pauses = self.is_paused.subscribe();
        loop {
            pauses.wait_for(|is_paused| !is_paused).await.ok();
            tokio::select! {
                result = start_read() => return result,
                _ = pauses.wait_for(|is_paused| *is_paused) => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// Returns the seconds until a repair read has run for 20 s beside a seek of `seek_ms`.
    async fn measure_repair_s(seek_ms: u64) -> u64 {
        let (preemption, start) = (Preemption::default(), Instant::now());
        let remaining_count = Cell::new(2000);
        let start_read = || async {
            while remaining_count.get() > 0 {
                sleep(Duration::from_millis(10)).await;
                remaining_count.set(remaining_count.get() - 1);
            }
        };
        let seek = preemption.run_seek(sleep(Duration::from_millis(seek_ms)));
        tokio::select! {
            _ = async { tokio::join!(preemption.schedule_pauses(), seek) } => unreachable!(),
            () = preemption.run_repair(start_read) => start.elapsed().as_secs(),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn repair_yields_to_slow_seeks_but_keeps_half_of_the_time() {
        assert_eq!(measure_repair_s(150).await, 20);
        assert_eq!(measure_repair_s(3300).await, 23);
        assert!((45..=49).contains(&measure_repair_s(1_000_000).await));
    }
}
