//! Sends the queued revocations to the routers, so that no title's queue delays another's.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use blindcast_format::{RentalId, TitleId};
use blindcast_protocol::owner::{Request, Response};
use futures_util::{StreamExt, stream};
use rand::seq::SliceRandom;
use serde::Serialize;
use tokio::time::sleep;

use crate::{
    cluster::{CHECK_VALIDITY, MAX_CONCURRENT_REQUEST_COUNT},
    error::{ApiError, ApiResult},
    state::Storefront,
};

/// A run of the job starts no revocation after this time, so that the next one sees later ones.
const RUN_DURATION: Duration = Duration::from_secs(5);

type Revocation = (TitleId, RentalId);

/// Returns one revocation of each title, then another of each, and so on. The order is otherwise
/// random, so that revocations which keep failing hide no others.
fn interleave_titles(mut queue: Vec<Revocation>) -> Vec<Revocation> {
    queue.shuffle(&mut rand::rng());
    let mut counts = BTreeMap::<_, usize>::new();
    queue.sort_by_cached_key(|(title_id, _)| {
        *counts.entry(*title_id).and_modify(|count| *count += 1).or_default()
    });
    queue
}

/// Sends what `send` can start within `duration`, and returns the first failure.
async fn send_for_duration<F: Future<Output = ApiResult<()>>>(
    queue: Vec<Revocation>,
    duration: Duration,
    send: impl FnMut(Revocation) -> F,
) -> ApiResult<()> {
    let requests = stream::iter(interleave_titles(queue)).take_until(sleep(duration)).map(send);
    let results = requests.buffer_unordered(MAX_CONCURRENT_REQUEST_COUNT);
    results.collect::<Vec<_>>().await.into_iter().collect()
}

/// Where revocations that are in effect have not arrived yet.
#[derive(Default, Serialize)]
pub(crate) struct Gaps {
    is_archive_pending: bool,
    skipped_routers: BTreeSet<u16>,
}

impl FromIterator<Self> for Gaps {
    fn from_iter<I: IntoIterator<Item = Self>>(parts: I) -> Self {
        parts.into_iter().fold(Self::default(), |total, part| Self {
            is_archive_pending: total.is_archive_pending || part.is_archive_pending,
            skipped_routers: &total.skipped_routers | &part.skipped_routers,
        })
    }
}

impl Storefront {
    /// Sends queued revocations. Those that fail or are refused stay queued, because a suspended
    /// delegation can return.
    pub(crate) async fn send_revocations(&self) -> ApiResult<()> {
        let queue = self.database.scan_rows(move |store| store.list_pending_revocations(None));
        let send = |(title, id)| async move {
            let steps =
                self.database.read_rows(move |store| store.list_revocation_steps(title, id));
            self.send_revocation_steps(title, steps.await?).await.map(drop)
        };
        send_for_duration(queue.await?, RUN_DURATION, send).await
    }

    pub(crate) async fn send_revocation(&self, title: TitleId, id: RentalId) -> ApiResult<()> {
        self.send_revocation_steps(title, vec![id]).await.map(drop)
    }

    /// Sends each of `ids` once the routers have confirmed the previous one.
    pub(crate) async fn send_revocation_steps(
        &self,
        title: TitleId,
        ids: Vec<RentalId>,
    ) -> ApiResult<Gaps> {
        let ((_, revision), mut parts) = (self.read_revision(title).await?, Vec::new());
        let delegation = revision.issuer.delegation.as_ref().expect("a revision is delegated");
        for rental in ids {
            let request =
                Request::RevokeRental { rental, delegation: Box::new(delegation.clone()) };
            match self.fetch_delegate_response(&revision, request).await {
                Ok(Response::Withdrawn { is_archived, skipped_routers }) => parts.push(Gaps {
                    is_archive_pending: !is_archived,
                    skipped_routers: skipped_routers.iter().map(|id| id.0).collect(),
                }),
                Ok(_) => {
                    return Err(ApiError::internal("the router's response is not a withdrawal's"));
                }
                Err(error) => {
                    // A final denial suspends the title's revocations.
                    self.check_title(title, CHECK_VALIDITY).await?;
                    return Err(error);
                }
            }
            self.database
                .transact(move |store| store.set_revocation_state(title, rental, true))
                .await?;
        }
        let gaps = Gaps::from_iter(parts);
        if !gaps.skipped_routers.is_empty() {
            tracing::warn!(%title, routers = ?gaps.skipped_routers, "these routers may deliver a revoked rental until they reconnect");
        }
        Ok(gaps)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn long_queue_of_one_title_delays_neither_another_title_nor_the_next_run() {
        let create = |title, index: u128| (TitleId([title; 16]), RentalId(index.to_le_bytes()));
        let queue = Vec::from_iter((0..30_000).map(|index| create(1, index)).chain([create(2, 0)]));
        let (mut sent, duration) = (Vec::new(), Duration::from_millis(500));
        assert!(interleave_titles(queue.clone())[..2].contains(&create(2, 0)));
        let send = |revocation| {
            sent.push(revocation);
            async move {
                sleep(2 * duration).await;
                Ok(())
            }
        };
        send_for_duration(queue, duration, send).await.unwrap();
        assert!(sent.len() <= MAX_CONCURRENT_REQUEST_COUNT, "{}", sent.len());
    }
}
