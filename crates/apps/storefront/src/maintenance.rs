//! Background work. Each job has its own loop, so that a router outage delays no other job.

use std::{sync::Arc, time::Duration};

use tokio::time::{Instant, sleep};

use crate::{
    clock::{ClockLag, ClockSample},
    cluster::CHECK_VALIDITY,
    error::ApiResult,
    poster::PosterSize,
    state::Storefront,
};

/// Pause between runs of a job. A run of the availability check covers one title.
const JOB_INTERVAL: Duration = Duration::from_secs(1);

const REFUND_INTERVAL: Duration = Duration::from_secs(10);
const PRUNE_INTERVAL: Duration = Duration::from_secs(3600);

/// Logs a failure once, however often it repeats.
async fn repeat_job(
    name: &str,
    interval: Duration,
    mut run_job: impl AsyncFnMut() -> ApiResult<()>,
) {
    let mut previous_result = Ok(());
    loop {
        sleep(interval).await;
        let result = run_job().await;
        if let Err(error) = &result
            && result != previous_result
        {
            tracing::warn!(name, ?error, "a background job failed");
        }
        previous_result = result;
    }
}

async fn monitor_clock(storefront: &Storefront, start: Instant) -> ApiResult<()> {
    let read_sample = storefront.database.transact(move |store| {
        let (wall_s, monotonic_s) = (crate::clock::get_unix_seconds(), start.elapsed().as_secs());
        Ok(ClockSample { wall_s, monotonic_s, latest_rental_id: store.get_latest_rental_id()? })
    });
    let sample = read_sample.await?;
    let lag = storefront.lock_status().clock.record_sample(sample);
    let Some(ClockLag { lag_s, previous_rental_id, end_s }) = lag else { return Ok(()) };
    storefront
        .database
        .transact(move |store| store.correct_rental_times(previous_rental_id, end_s, lag_s))
        .await
}

/// Scales the posters of an earlier release, those of the front page first.
async fn scale_posters(storefront: &Storefront) {
    let database = &storefront.database;
    for title_id in
        database.transact(|store| store.list_unscaled_posters()).await.unwrap_or_default()
    {
        // After a failure, the poster's next request tries again.
        let _ = database.find_scaled_poster(title_id, PosterSize::Card).await;
    }
}

/// Never returns.
pub(crate) async fn run_maintenance(storefront: Arc<Storefront>) {
    let (start, database) = (Instant::now(), &storefront.database);
    let mut cursor = None;
    tokio::join!(
        scale_posters(&storefront),
        repeat_job("clock", JOB_INTERVAL, async || monitor_clock(&storefront, start).await),
        repeat_job("revocation", JOB_INTERVAL, async || storefront.send_revocations().await),
        repeat_job("refund", REFUND_INTERVAL, async || storefront.send_refunds().await),
        repeat_job("pruning", PRUNE_INTERVAL, async || {
            database.transact(|store| store.prune_rows(PRUNE_INTERVAL.as_secs())).await
        }),
        repeat_job("availability", JOB_INTERVAL, async || {
            cursor = database.transact(move |store| store.find_next_title(cursor)).await?;
            let Some(title_id) = cursor else { return Ok(()) };
            storefront.refresh_title(title_id, CHECK_VALIDITY).await.map(drop)
        }),
    );
}
