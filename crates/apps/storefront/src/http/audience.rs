//! Players' reports of their progress. They are added up in memory, so a premiere writes few rows.

use std::{net::IpAddr, num::NonZeroUsize, sync::Arc, time::Duration};

use axum::{
    Json,
    extract::{Path, State, rejection::JsonRejection},
};
use axum_extra::extract::CookieJar;
use blindcast_format::{PublicKey, Ticket, TitleId};
use blindcast_keys::{decode_ticket, encode_ticket};
use lru::LruCache;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::{
    sync::{Mutex, RwLock},
    time::{Instant, sleep_until, timeout},
};

use super::{
    extract::{SharedState, parse_id},
    session::{ClientAddress, identify_viewer},
};
use crate::{
    clock::get_unix_seconds,
    cluster::CHECK_VALIDITY,
    error::{ApiError, ApiResult},
    state::Storefront,
    store::{ClientQueues, Progress, run_for_client},
};

/// Anyone can sign a ticket, and each question opens a session, of which routers admit few.
const MIN_OPENING_INTERVAL: Duration = Duration::from_secs(1);
const OPENING_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_QUEUE_DURATION: Duration = Duration::from_secs(6);

/// How long the report of an owner's ticket waits for the routers. Their previous answer then applies.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(4);
const CACHED_ANSWER_COUNT: NonZeroUsize = NonZeroUsize::new(4096).unwrap();

/// The reports that wait for a question to the routers. Addresses take turns.
struct OpeningQueue {
    clients: ClientQueues,
    next_time: Mutex<Option<Instant>>,
}

impl Default for OpeningQueue {
    fn default() -> Self {
        Self { clients: ClientQueues::new(1), next_time: Mutex::default() }
    }
}

impl OpeningQueue {
    async fn wait_for_interval(&self) {
        let mut next_time = self.next_time.lock().await;
        sleep_until(next_time.unwrap_or_else(Instant::now)).await;
        *next_time = Some(Instant::now() + MIN_OPENING_INTERVAL);
    }
}

/// The title that a ticket opens and its owner, or why the routers refuse it.
type Answer = Result<(TitleId, PublicKey), String>;

pub(crate) struct ScreenerOpenings {
    unknown_titles: OpeningQueue,
    /// For tickets that a title's owner has signed, which no stranger can delay.
    known_titles: OpeningQueue,
    /// By the hash of the encoded ticket.
    answers: Mutex<LruCache<blake3::Hash, (Answer, Instant)>>,
    /// Each report holds a read lock.
    running_reports: Arc<RwLock<()>>,
}

impl Default for ScreenerOpenings {
    fn default() -> Self {
        Self {
            unknown_titles: Default::default(),
            known_titles: Default::default(),
            answers: Mutex::new(LruCache::new(CACHED_ANSWER_COUNT)),
            running_reports: Arc::default(),
        }
    }
}

impl ScreenerOpenings {
    async fn find_answer(&self, ticket: &Ticket, max_age: Duration) -> Option<Answer> {
        let entry = self.answers.lock().await.get(&hash_ticket(ticket)).cloned();
        entry.filter(|(_, time)| time.elapsed() <= max_age).map(|(answer, _)| answer)
    }
}

fn hash_ticket(ticket: &Ticket) -> blake3::Hash {
    blake3::hash(encode_ticket(ticket).as_bytes())
}

#[derive(Deserialize)]
pub(super) struct ProgressReport {
    /// That of a screener's link, without its keys. Without one, the viewer must have a rental.
    ticket: Option<String>,
    #[serde(flatten)]
    progress: Progress,
}

/// Opens `ticket` at the routers, unless they have just answered about it.
async fn fetch_answer(
    storefront: &Storefront,
    queue: &OpeningQueue,
    ticket: &Ticket,
) -> ApiResult<Answer> {
    let openings = &storefront.screener_openings;
    let wait_for_turn = async {
        let slot = queue.clients.acquire_slot().await?;
        let answer = openings.find_answer(ticket, CHECK_VALIDITY).await;
        if answer.is_none() {
            queue.wait_for_interval().await;
        }
        ApiResult::Ok((answer, slot))
    };
    let turn = timeout(MAX_QUEUE_DURATION, wait_for_turn).await;
    let (answer, _slot) = turn.map_err(|_| ApiError::TooManyRequests)??;
    if let Some(answer) = answer {
        return Ok(answer);
    }
    let opening = timeout(OPENING_TIMEOUT, storefront.open_ticket(ticket.clone())).await;
    let opened = opening.map_err(|_| ApiError::Busy)??;
    let answer = opened.map(|(_, header)| (header.get_title_id(), header.get_owner()));
    openings.answers.lock().await.put(hash_ticket(ticket), (answer.clone(), Instant::now()));
    Ok(answer)
}

/// Returns the owner if the ticket opens `title_id`.
fn check_answer(answer: Answer, title_id: TitleId) -> ApiResult<PublicKey> {
    match answer.map_err(ApiError::Withdrawn)? {
        (id, owner) if id == title_id => Ok(owner),
        _ => Err(ApiError::invalid("The ticket is for another title.")),
    }
}

/// Asks the routers about a title that the storefront does not know, which proves its owner.
async fn fetch_owner(
    storefront: &Storefront,
    title_id: TitleId,
    ticket: &Ticket,
) -> ApiResult<PublicKey> {
    ticket.verify_signatures().map_err(ApiError::invalid)?;
    let answer = fetch_answer(storefront, &storefront.screener_openings.unknown_titles, ticket);
    let owner = check_answer(answer.await?, title_id)?;
    storefront.database.transact(move |store| store.add_screened_title(title_id, owner)).await?;
    Ok(owner)
}

/// Refuses a ticket that is revoked or for another of its owner's titles, which only routers can tell.
async fn check_access(
    storefront: &Storefront,
    title_id: TitleId,
    ticket: &Ticket,
) -> ApiResult<()> {
    let openings = &storefront.screener_openings;
    if openings.find_answer(ticket, CHECK_VALIDITY).await.is_none() {
        let renewal = fetch_answer(storefront, &openings.known_titles, ticket);
        if let Ok(Err(error @ ApiError::TooManyRequests)) = timeout(RENEWAL_TIMEOUT, renewal).await
        {
            return Err(error);
        }
    }
    let answer = openings.find_answer(ticket, Duration::MAX).await;
    answer.map_or(Ok(()), |answer| check_answer(answer, title_id).map(drop))
}

/// Returns the ID of a ticket that the title's owner has issued, or a storefront for a co-producer.
async fn verify_screener(
    storefront: &Storefront,
    title_id: TitleId,
    text: &str,
) -> ApiResult<String> {
    let ticket = decode_ticket(text).map_err(ApiError::invalid)?;
    let read_owner =
        storefront.database.read_rows(move |store| store.find_audience_owner(title_id));
    let owner = match read_owner.await? {
        Some(owner) => owner,
        None => fetch_owner(storefront, title_id, &ticket).await?,
    };
    match ticket.verify(owner, title_id, get_unix_seconds()) {
        Ok(verified) if verified.get_delegate().is_none() || ticket.is_delegated_screener() => {
            check_access(storefront, title_id, &ticket).await?;
            Ok(verified.get_claims().id.to_string())
        }
        _ => Err(ApiError::Forbidden("The ticket is not a screener of this title.".into())),
    }
}

pub(super) async fn report_progress(
    State(storefront): SharedState,
    Path(title_id): Path<String>,
    ClientAddress(address): ClientAddress,
    jar: CookieJar,
    report: Result<Json<ProgressReport>, JsonRejection>,
) -> ApiResult<Json<Value>> {
    let title_id = parse_id(&title_id, "title")?;
    let Json(ProgressReport { ticket, progress }) = report.map_err(ApiError::invalid)?;
    if let Some(ticket) = ticket {
        storefront.count_screener_report(address, title_id, ticket, progress).await?;
    } else {
        let (viewer, _) = identify_viewer(&storefront, jar);
        let rentals = storefront
            .database
            .read_rows(move |store| store.list_viewer_rentals(viewer, Some(title_id)));
        rentals.await?.first().ok_or(ApiError::NotFound("rental"))?;
        storefront.add_progress(title_id, "", progress);
    }
    Ok(Json(json!({})))
}

impl Storefront {
    fn add_progress(&self, title_id: TitleId, ticket_id: &str, progress: Progress) {
        self.lock_status().audience_counts.add_progress(
            title_id,
            ticket_id,
            progress,
            get_unix_seconds(),
        );
    }

    /// Continues if the request is dropped, because a browser that quits does not repeat its report.
    pub(crate) async fn count_screener_report(
        self: Arc<Self>,
        address: IpAddr,
        title_id: TitleId,
        ticket: String,
        progress: Progress,
    ) -> ApiResult<()> {
        let guard = self.screener_openings.running_reports.clone().read_owned().await;
        let count = run_for_client(Some(address.into()), async move {
            let (_guard, ticket_id) = (guard, verify_screener(&self, title_id, &ticket).await?);
            self.add_progress(title_id, &ticket_id, progress);
            Ok(())
        });
        tokio::spawn(count).await.map_err(ApiError::internal)?
    }

    /// Waits for the running reports, for longer than one about a known title can take.
    pub(crate) async fn finish_screener_reports(&self) {
        _ = timeout(2 * RENEWAL_TIMEOUT, self.screener_openings.running_reports.write()).await;
    }

    /// Moves the counts from memory to the database. A crash loses those since the last call.
    pub(crate) async fn save_audience_counts(&self) -> ApiResult<()> {
        let counts = std::mem::take(&mut self.lock_status().audience_counts);
        if counts.is_empty() {
            return Ok(());
        }
        let copy = counts.clone();
        let result = self.database.transact(move |store| store.add_audience_counts(&copy)).await;
        result.inspect_err(|_| self.lock_status().audience_counts.add_counts(counts))
    }
}
