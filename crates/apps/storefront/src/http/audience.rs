//! Players' reports of their progress. They are added up in memory, so a premiere writes few rows.

use std::time::Duration;

use axum::{
    Json,
    extract::{Path, State, rejection::JsonRejection},
};
use axum_extra::extract::CookieJar;
use blindcast_format::{PublicKey, Ticket, TitleId};
use blindcast_keys::decode_ticket;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep_until, timeout},
};

use super::{
    extract::{SharedState, parse_id},
    session::identify_viewer,
};
use crate::{
    clock::get_unix_seconds,
    error::{ApiError, ApiResult},
    state::Storefront,
    store::{ClientQueues, Progress},
};

/// Anyone can sign a ticket, and each question opens a session, of which routers admit few.
const MIN_OPENING_INTERVAL: Duration = Duration::from_secs(1);
const OPENING_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_QUEUE_DURATION: Duration = Duration::from_secs(6);

/// The reports that wait for a question about their title. Addresses take turns.
pub(crate) struct ScreenerOpenings {
    clients: ClientQueues,
    next_time: Mutex<Option<Instant>>,
}

impl Default for ScreenerOpenings {
    fn default() -> Self {
        Self { clients: ClientQueues::new(1), next_time: Mutex::default() }
    }
}

#[derive(Deserialize)]
pub(super) struct ProgressReport {
    /// That of a screener's link, without its keys. Without one, the viewer must have a rental.
    ticket: Option<String>,
    #[serde(flatten)]
    progress: Progress,
}

/// Asks the routers about a title that the storefront does not know, which proves its owner.
async fn fetch_owner(
    storefront: &Storefront,
    title_id: TitleId,
    ticket: Ticket,
) -> ApiResult<PublicKey> {
    ticket.verify_signatures().map_err(ApiError::invalid)?;
    let wait_for_turn = async {
        let _slot = storefront.screener_openings.clients.acquire_slot().await?;
        let mut next_time = storefront.screener_openings.next_time.lock().await;
        sleep_until(next_time.unwrap_or_else(Instant::now)).await;
        *next_time = Some(Instant::now() + MIN_OPENING_INTERVAL);
        ApiResult::Ok(())
    };
    timeout(MAX_QUEUE_DURATION, wait_for_turn).await.map_err(|_| ApiError::TooManyRequests)??;
    let opening = timeout(OPENING_TIMEOUT, storefront.open_ticket(ticket)).await;
    let (_, header) = opening.map_err(|_| ApiError::Busy)??.map_err(ApiError::Withdrawn)?;
    if header.get_title_id() != title_id {
        return Err(ApiError::invalid("The ticket is for another title."));
    }
    let owner = header.get_owner();
    storefront.database.transact(move |store| store.add_screened_title(title_id, owner)).await?;
    Ok(owner)
}

/// Returns the ID of a ticket that the title's owner has issued, or a storefront for a co-producer.
async fn verify_screener(
    storefront: &Storefront,
    title_id: TitleId,
    text: &str,
) -> ApiResult<String> {
    let ticket = decode_ticket(text).map_err(ApiError::invalid)?;
    let owner = match storefront
        .database
        .read_rows(move |store| store.find_audience_owner(title_id))
        .await?
    {
        Some(owner) => owner,
        None => fetch_owner(storefront, title_id, ticket.clone()).await?,
    };
    match ticket.verify(owner, title_id, get_unix_seconds()) {
        Ok(verified) if verified.get_delegate().is_none() || ticket.is_delegated_screener() => {
            Ok(verified.get_claims().id.to_string())
        }
        _ => Err(ApiError::Forbidden("The ticket is not a screener of this title.".into())),
    }
}

pub(super) async fn report_progress(
    State(storefront): SharedState,
    Path(title_id): Path<String>,
    jar: CookieJar,
    report: Result<Json<ProgressReport>, JsonRejection>,
) -> ApiResult<Json<Value>> {
    let title_id = parse_id(&title_id, "title")?;
    let Json(ProgressReport { ticket, progress }) = report.map_err(ApiError::invalid)?;
    let ticket_id = match ticket {
        Some(text) => verify_screener(&storefront, title_id, &text).await?,
        None => {
            let (viewer, _) = identify_viewer(&storefront, jar);
            let rentals = storefront
                .database
                .read_rows(move |store| store.list_viewer_rentals(viewer, Some(title_id)));
            rentals.await?.first().map(|_| String::new()).ok_or(ApiError::NotFound("rental"))?
        }
    };
    storefront.lock_status().audience_counts.add_progress(
        title_id,
        &ticket_id,
        progress,
        get_unix_seconds(),
    );
    Ok(Json(json!({})))
}

impl Storefront {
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
