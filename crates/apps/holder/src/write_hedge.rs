//! Repeats a bucket's write that takes too long. Its timeout allows for the slowest link, and so
//! outlasts an upload, and a sender cannot observe a write's progress.

use std::{sync::Mutex, time::Duration};

use tokio::{
    sync::Mutex as AsyncMutex,
    time::{Instant, sleep, timeout},
};

use crate::bucket_client::Connection;

/// A write is repeated after this multiple of the usual duration, or `MIN_HEDGE_DELAY`.
const HEDGE_FACTOR: u32 = 2;
const MIN_HEDGE_DELAY: Duration = Duration::from_secs(30);

#[derive(Default)]
pub(crate) struct WriteHedger {
    /// The smoothed duration of the successful requests.
    usual_duration: Mutex<Duration>,
    /// Held during a hedge. On a saturated link all writes are slow at once.
    hedge_lock: AsyncMutex<()>,
}

impl WriteHedger {
    /// Returns the result of the first call of `write`, unless a later one succeeds before it. A
    /// hedge may run for as long as the delay before it, which doubles. `write` must be idempotent.
    pub(crate) async fn run_write<E, F: Future<Output = Result<(), E>>>(
        &self,
        write: impl Fn(Connection) -> F,
    ) -> Result<(), E> {
        let lock_duration = || self.usual_duration.lock().expect("no holder of the lock panics");
        let measure_write = async |connection| {
            let start = Instant::now();
            write(connection).await?;
            let mut usual_duration = lock_duration();
            *usual_duration = (7 * *usual_duration + start.elapsed()) / 8;
            Ok(())
        };
        let send_hedges = async {
            let mut delay = MIN_HEDGE_DELAY.max(HEDGE_FACTOR * *lock_duration());
            loop {
                sleep(delay).await;
                let _guard = self.hedge_lock.lock().await;
                if let Ok(Ok(())) = timeout(delay, measure_write(Connection::New)).await {
                    return;
                }
                delay *= 2;
            }
        };
        tokio::select! {
            biased;
            result = measure_write(Connection::Pooled) => result,
            () = send_hedges => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn unanswered_writes_are_repeated_on_new_connections() {
        let hedger = WriteHedger::default();
        let write = |connection| async move {
            match connection {
                Connection::Pooled => std::future::pending().await,
                Connection::New => Ok::<_, ()>(()),
            }
        };
        let writes = join_all((0..8).map(|_| hedger.run_write(write)));
        assert_eq!(timeout(2 * MIN_HEDGE_DELAY, writes).await, Ok(vec![Ok(()); 8]));
    }

    #[tokio::test(start_paused = true)]
    async fn slow_writes_are_not_aborted_and_stop_being_repeated() {
        let (hedger, request_count) = (WriteHedger::default(), Cell::new(0));
        let duration = 4 * MIN_HEDGE_DELAY - Duration::from_secs(1);
        let write = |_| {
            request_count.set(request_count.get() + 1);
            async move {
                sleep(duration).await;
                Ok::<_, ()>(())
            }
        };
        for expected_count in [8 + 3, 8] {
            let start = Instant::now();
            join_all((0..8).map(|_| hedger.run_write(write))).await;
            assert_eq!((start.elapsed(), request_count.take()), (duration, expected_count));
        }
    }
}
