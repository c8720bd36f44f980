//! Background work. Each job has its own loop, so that a router outage delays no other job.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    sync::Arc,
    time::Duration,
};

use blindcast_format::TitleId;
use futures_util::{StreamExt, future::join_all, stream};
use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep, timeout},
};

use crate::{
    clock::{ClockLag, ClockSample, get_unix_seconds},
    cluster::{MAX_CONCURRENT_REQUEST_COUNT, MIN_OUTAGE_DURATION},
    error::{ApiError, ApiResult},
    poster::PosterSize,
    state::Storefront,
    store::Store,
};

/// Pause between runs of a job. A run of the availability check covers one title.
const JOB_INTERVAL: Duration = Duration::from_secs(1);

/// Well below the shortest outage, so that a quick restart is none.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(3);

/// Each run opens a connection to every other PostgreSQL host.
const HOST_INTERVAL: Duration = Duration::from_secs(2);

const RECEIPT_INTERVAL: Duration = Duration::from_secs(3);

const CODE_PRUNE_INTERVAL: Duration = Duration::from_secs(60);

const AUDIENCE_INTERVAL: Duration = Duration::from_secs(5);

const REFUND_INTERVAL: Duration = Duration::from_secs(10);

/// Runs start at multiples of it, so that a month's statement is complete soon after its end.
const RECONCILIATION_INTERVAL_S: u64 = 3600;

/// How long reconciliation fails before the health check reports it.
const RECONCILIATION_TIMEOUT: Duration = Duration::from_secs(60);

const PRUNE_INTERVAL: Duration = Duration::from_secs(3600);

/// Seconds before a showing from which it is announced. Waiting rooms preload in the last ten minutes.
const ANNOUNCEMENT_LEAD_S: u64 = 15 * 60;

/// Routers forget an announcement after 15 minutes, and when they restart.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(60);

/// Seconds after which another instance takes over the job of one that has died.
const JOB_LEASE_S: u64 = 15;

/// Seconds within which all instances have seen a step of the clock.
const CORRECTION_LEASE_S: u64 = 30;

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
        let (wall_s, monotonic_s) = (store.now_s, start.elapsed().as_secs());
        Ok(ClockSample {
            wall_s,
            monotonic_s,
            latest_rental_id: store.get_latest_rental_id()?,
            loss_sequence: store.get_next_loss_sequence()?,
        })
    });
    let sample = read_sample.await?;
    let (lag, lead) = storefront.lock_status().clock.record_correction(sample);
    if let Some(lead) = lead {
        return storefront.database.transact(move |store| store.rewind_times(lead)).await;
    }
    let Some(ClockLag { lag_s, previous_rental_id, loss_sequence, end_s }) = lag else {
        return Ok(());
    };
    let instance = storefront.instance;
    // Every instance sees the step of the database's clock, and the first corrects it.
    let correct_times =
        move |store: &Store| match store.acquire_lease("clock", instance, CORRECTION_LEASE_S)? {
            true => {
                store.correct_start_times(previous_rental_id, loss_sequence, lag_s)?;
                store.correct_rental_times(previous_rental_id, end_s, lag_s)
            }
            false => Ok(()),
        };
    storefront.database.transact(correct_times).await
}

/// `last_read` is when this job last reached the database. A long gap, as in a paused process,
/// stops the heartbeats until a check has compensated it.
async fn record_heartbeat(storefront: &Storefront, last_read: &mut Instant) -> ApiResult<()> {
    let (database, instance) = (&storefront.database, storefront.instance);
    // The heartbeat would overwrite the evidence of a rollback.
    let (file, other_handle) = (database.get_heartbeat_file(), database.get_heartbeat_file());
    if database.read_rows(move |store| store.is_behind_file(&other_handle)).await? {
        database.transact_exclusively(move |store| store.complete_restoration(&file)).await?;
    }
    let read_clock = |store: &Store| Ok((Instant::now(), store.now_s, store.has_outage()?));
    let (time, time_s, has_outage) = database.transact(read_clock).await?;
    let (is_serving, confirmed_s) = {
        let mut status = storefront.lock_status();
        // The outage may be one that another instance has recorded.
        status.is_outage_ended &=
            time - std::mem::replace(last_read, time) < MIN_OUTAGE_DURATION && !has_outage;
        (status.is_outage_ended && status.first_failure.is_none(), status.confirmed_s)
    };
    if !is_serving {
        return Ok(());
    }
    let record = move |store: &Store| {
        store.record_heartbeat(time_s).and_then(|()| store.record_service(instance, confirmed_s))
    };
    let result = database.transact(record).await;
    let (file, other_handle) = (database.get_heartbeat_file(), database.get_heartbeat_file());
    let update =
        database.scan_rows(move |store| store.read_heartbeat_update(&other_handle, time_s)).await?;
    spawn_blocking(move || file.save_update(update)).await.map_err(ApiError::internal)?;
    result
}

/// Runs `job` when no other instance runs the job `name`. An instance that loses its lease, as in a
/// pause, stops the job at its next renewal, so each of the job's steps must be idempotent.
async fn run_with_lease(
    storefront: &Storefront,
    name: &'static str,
    job: impl Future<Output = ApiResult<()>>,
) -> ApiResult<()> {
    let (database, instance) = (&storefront.database, storefront.instance);
    storefront.check_authority().await?;
    if !database.is_shared() || storefront.stripe.is_none() {
        return job.await;
    }
    let acquire_lease =
        || database.transact(move |store| store.acquire_lease(name, instance, JOB_LEASE_S));
    while !acquire_lease().await? {
        sleep(JOB_INTERVAL).await;
    }
    let renew_lease = async {
        loop {
            sleep(HEARTBEAT_INTERVAL).await;
            if !acquire_lease().await? {
                return Err(ApiError::Busy);
            }
        }
    };
    let result = tokio::select! {
        biased;
        result = renew_lease => result,
        result = job => result,
    };
    result.and(database.transact(move |store| store.release_lease(name, instance)).await)
}

pub(crate) async fn send_refunds(storefront: &Storefront) -> ApiResult<()> {
    run_with_lease(storefront, "refund", storefront.send_refunds()).await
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

/// Asks the routers again, however recent their previous answers are.
async fn check_titles(
    storefront: &Storefront,
    title_ids: impl IntoIterator<Item = TitleId>,
) -> ApiResult<()> {
    let checks = stream::iter(title_ids)
        .map(|title_id| storefront.check_title(title_id, Duration::ZERO))
        .buffer_unordered(MAX_CONCURRENT_REQUEST_COUNT);
    checks.collect::<Vec<_>>().await.into_iter().collect()
}

/// Repeats all reads at once whose failures are no outage yet. Each stays so for only about 10 s,
/// so the rate of the other checks bounds their number.
async fn repeat_failed_reads(storefront: &Storefront) -> ApiResult<()> {
    let title_ids = storefront.lock_status().failed_reads.list_undecided_titles();
    let checks = title_ids.into_iter().map(|id| storefront.check_title(id, Duration::ZERO));
    join_all(checks).await.into_iter().collect()
}

/// While any read fails, checks every other title that can lose time by the same fault.
async fn check_rented_titles(storefront: &Storefront) -> ApiResult<()> {
    let mut failed_ids = storefront.lock_status().failed_reads.list_titles();
    if failed_ids.is_empty() {
        return Ok(());
    }
    let mut title_ids = storefront.database.transact(|store| store.list_rented_titles()).await?;
    title_ids.iter().for_each(|id| _ = failed_ids.remove(id));
    title_ids.extend(failed_ids);
    let undecided_ids = storefront.lock_status().failed_reads.list_undecided_titles();
    title_ids.retain(|id| !undecided_ids.contains(id));
    check_titles(storefront, title_ids).await
}

/// Opens each title once, which tells the routers that it is delegated. `publish` does that too,
/// but routers of earlier releases did not record it.
async fn register_delegations(storefront: &Storefront) {
    let mut cursor = None;
    loop {
        let open_next = async {
            let next = storefront.database.transact(move |store| store.find_next_title(cursor));
            let Some(title_id) = next.await? else { return ApiResult::Ok(None) };
            storefront.find_denial(&storefront.read_revision(title_id).await?.1).await?;
            Ok(Some(title_id))
        };
        match open_next.await {
            Ok(None) => return,
            Ok(next) => cursor = next,
            Err(error) => tracing::debug!(?error, "cannot open a title"),
        }
        sleep(JOB_INTERVAL).await;
    }
}

/// Has the routers prepare their caches for the showings that start soon. `announced` has the time
/// of each one's latest announcement.
async fn announce_showings(
    storefront: &Storefront,
    announced: &mut BTreeMap<u64, Instant>,
) -> ApiResult<()> {
    announced.retain(|_, time| time.elapsed() < ANNOUNCEMENT_INTERVAL);
    let showings =
        storefront.database.transact(|store| store.list_upcoming_showings(ANNOUNCEMENT_LEAD_S));
    let mut result = Ok(());
    for showing in showings.await? {
        if let Entry::Vacant(entry) = announced.entry(showing.release_key.derive_name()) {
            let announcement = storefront.announce_title(showing.title_id).await;
            result = result.and(announcement.map(|()| _ = entry.insert(Instant::now())));
        }
    }
    result
}

/// Asks the routers about the titles whose showings or refunds wait for their answer after a restore.
async fn confirm_titles(storefront: &Storefront) -> ApiResult<()> {
    let title_ids = storefront.database.read_rows(|store| store.list_unconfirmed_titles()).await?;
    check_titles(storefront, title_ids).await
}

async fn is_recovering_payments(storefront: &Storefront) -> bool {
    storefront.stripe.as_ref().is_some_and(|stripe| !stripe.is_test)
        && storefront.database.read_rows(|store| store.is_recovering_payments()).await == Ok(true)
}

/// PostgreSQL can fail over to an older copy while the instances run.
async fn wait_for_restore(storefront: &Storefront) {
    loop {
        sleep(JOB_INTERVAL).await;
        if is_recovering_payments(storefront).await {
            return;
        }
    }
}

/// Reconciles with Stripe at the start, after a restore and periodically. Never returns.
async fn repeat_reconciliation(storefront: &Storefront) {
    let mut first_failure = None;
    loop {
        let (start_s, is_recovery) = (get_unix_seconds(), is_recovering_payments(storefront).await);
        let error = run_with_lease(storefront, "reconciliation", storefront.reconcile_payments())
            .await
            .err();
        if let (Some(error), None) = (&error, first_failure) {
            tracing::warn!(?error, "cannot reconcile the orders with Stripe");
        }
        first_failure = error.as_ref().map(|_| first_failure.unwrap_or_else(Instant::now));
        let next_s = (start_s + 1).next_multiple_of(RECONCILIATION_INTERVAL_S);
        let delay_s = next_s.saturating_sub(get_unix_seconds()).min(RECONCILIATION_INTERVAL_S);
        let has_failed = error.is_some();
        storefront.lock_status().reconciliation_error = error
            .filter(|_| first_failure.is_some_and(|time| time.elapsed() >= RECONCILIATION_TIMEOUT))
            .map(|error| format!("The orders are not reconciled with Stripe. {error}"));
        match (has_failed, is_recovery) {
            (true, _) => sleep(REFUND_INTERVAL).await,
            // The next run applies the payments whose events were refused during this one.
            (false, true) => sleep(JOB_INTERVAL).await,
            (false, false) => {
                _ = timeout(Duration::from_secs(delay_s), wait_for_restore(storefront)).await;
            }
        }
    }
}

/// Never returns.
pub(crate) async fn run_maintenance(storefront: Arc<Storefront>) {
    let (start, database) = (Instant::now(), &storefront.database);
    let (mut cursor, mut last_read) = (None, start);
    let mut announced = BTreeMap::new();
    tokio::join!(
        repeat_job("announcement", JOB_INTERVAL, async || announce_showings(
            &storefront,
            &mut announced
        )
        .await),
        repeat_job("confirmation", JOB_INTERVAL, async || confirm_titles(&storefront).await),
        repeat_job("release", JOB_INTERVAL, async || {
            storefront.releases.discard_obsolete_entries(database).await
        }),
        scale_posters(&storefront),
        repeat_job("clock", JOB_INTERVAL, async || monitor_clock(&storefront, start).await),
        repeat_job("heartbeat", HEARTBEAT_INTERVAL, async || record_heartbeat(
            &storefront,
            &mut last_read
        )
        .await),
        repeat_job("hosts", HOST_INTERVAL, async || database.discard_other_hosts().await),
        repeat_job("revocation", JOB_INTERVAL, async || {
            storefront.check_authority().await?;
            storefront.send_revocations().await
        }),
        repeat_job("refund", REFUND_INTERVAL, async || send_refunds(&storefront).await),
        repeat_job("receipt", RECEIPT_INTERVAL, async || {
            storefront.check_authority().await?;
            storefront.send_receipts().await
        }),
        repeat_job("TV codes", CODE_PRUNE_INTERVAL, async || {
            database.transact(|store| store.prune_television_codes()).await
        }),
        repeat_job("audience", AUDIENCE_INTERVAL, async || storefront.save_audience_counts().await),
        register_delegations(&storefront),
        repeat_reconciliation(&storefront),
        repeat_job("failed reads", JOB_INTERVAL, async || repeat_failed_reads(&storefront).await),
        repeat_job("rented titles", JOB_INTERVAL, async || check_rented_titles(&storefront).await),
        repeat_job("pruning", PRUNE_INTERVAL, async || {
            let (instance, interval_s) = (storefront.instance, PRUNE_INTERVAL.as_secs());
            // Each run adds to the uptime, which concurrent instances must count once.
            let prune_rows =
                move |store: &Store| match store.acquire_lease("pruning", instance, interval_s)? {
                    true => store
                        .prune_rows(interval_s)
                        .and_then(|()| store.prune_tokens())
                        .and_then(|()| store.prune_addresses())
                        .and_then(|()| store.prune_device_leases()),
                    false => Ok(()),
                };
            database.transact(prune_rows).await
        }),
        repeat_job("availability", JOB_INTERVAL, async || {
            let find_next = move |store: &Store| match store.find_next_title(cursor)? {
                None => store.find_next_title(None),
                next => Ok(next),
            };
            cursor = database.read_rows(find_next).await?;
            let Some(title_id) = cursor else { return Ok(()) };
            storefront.check_title(title_id, JOB_INTERVAL).await
        }),
    );
}
