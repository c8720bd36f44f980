//! The storefront's requests to routers: whether they deliver a title, and ticket revocation.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use blindcast_client::send_request;
use blindcast_client_core::reader::{Denial, EndpointConfig, ReadError, Reader, ReaderEvent};
use blindcast_format::{SigningKey, TicketId, TitleId};
use blindcast_native::get_time;
use blindcast_protocol::{
    owner::{Request, RequestError},
    session::Role,
};

use crate::{
    error::{ApiError, ApiResult},
    revision::Revision,
    state::Storefront,
    store::StoredTitle,
};

/// Age up to which the routers' answer about a title serves requests that spend nothing.
pub(crate) const CHECK_VALIDITY: Duration = Duration::from_secs(5);

/// A viewer waits this long for a check, and otherwise gets the previous answer.
const CHECK_TIMEOUT: Duration = Duration::from_secs(2);

impl Storefront {
    /// Opens the revision as a viewer would, and returns the routers' reason if they refuse.
    ///
    /// Acceptance proves that an enrolled owner saved the revision and delegated it to this key.
    pub(crate) async fn find_denial(&self, revision: &Revision) -> ApiResult<Option<String>> {
        let link = revision.issuer.issue_link(&[], TicketId(rand::random()), None);
        let identity = SigningKey::from_seed(&rand::random());
        let router_urls = self.client_config.list_router_urls();
        let config = EndpointConfig::new(router_urls, identity, Role::Client, rand::random());
        let mut reader = Reader::new(EndpointConfig { is_relay_only: true, ..config }, get_time());
        reader.open_title(get_time(), link.map_err(ApiError::internal)?.ticket);
        let driver_config =
            self.client_config.create_driver_config().map_err(ApiError::internal)?;
        let (_handle, mut events) =
            blindcast_native::spawn(reader, driver_config).map_err(ApiError::internal)?;
        match events.recv().await {
            Some(ReaderEvent::TitleOpened { .. }) => Ok(None),
            Some(ReaderEvent::OpenFailed { error, .. }) => match error {
                ReadError::Denied(Denial::Revoked | Denial::Expired { .. }) => {
                    Ok(Some("its owner has ended the storefront's delegation".into()))
                }
                ReadError::Denied(
                    denial @ (Denial::NotFound | Denial::TakenDown | Denial::InvalidTicket(_)),
                ) => Ok(Some(denial.to_string())),
                error => Err(ApiError::ClusterUnreachable(error.to_string())),
            },
            _ => Err(ApiError::internal("the reader stopped before it opened the title")),
        }
    }

    /// Refuses changes to a title that is frozen: its owner has been removed, or it is taken down.
    pub(crate) async fn check_owner(&self, revision: &Revision) -> ApiResult<()> {
        let delegation = revision.issuer.delegation.clone().expect("a revision is delegated");
        self.send_delegate_request(
            revision,
            Request::CheckOwner { delegation: Box::new(delegation) },
        )
        .await
    }

    /// A refusal, which is final, is [`ApiError::Withdrawn`].
    async fn send_delegate_request(&self, revision: &Revision, request: Request) -> ApiResult<()> {
        match send_request(&self.client_config, revision.issuer.signing_key.clone(), request).await
        {
            Err(error) if error.downcast_ref().is_none_or(RequestError::is_transient) => {
                Err(ApiError::ClusterUnreachable(format!("{error:#}")))
            }
            Err(error) => Err(ApiError::Withdrawn(format!("{error:#}"))),
            Ok(_) => Ok(()),
        }
    }

    /// Returns a title and its revision on sale.
    pub(crate) async fn read_revision(
        &self,
        title_id: TitleId,
    ) -> ApiResult<(StoredTitle, Arc<Revision>)> {
        let read = self.database.transact(move |store| {
            let title = store.get_title(title_id)?;
            store.get_revision(title.revision_id).map(|revision| (title, revision))
        });
        read.await
    }

    /// Returns the title with an answer that the routers gave at most `max_age` before this call.
    /// Concurrent callers share one question.
    pub(crate) async fn refresh_title(
        &self,
        title_id: TitleId,
        max_age: Duration,
    ) -> ApiResult<StoredTitle> {
        let start = Instant::now();
        let read_title = || self.database.transact(move |store| store.get_title(title_id));
        let title = read_title().await?;
        let check_time = self.lock_status().check_times.entry(title_id).or_default().clone();
        let mut check_time = match check_time.try_lock() {
            Ok(guard) => guard,
            Err(_) if !max_age.is_zero() => return Ok(title),
            Err(_) => check_time.lock().await,
        };
        if check_time.is_some_and(|time| time + max_age > start) {
            drop(check_time);
            return read_title().await;
        }
        let question_time = Instant::now();
        let (title, revision) = self.read_revision(title_id).await?;
        let answer = tokio::time::timeout(CHECK_TIMEOUT, self.find_denial(&revision)).await;
        let answer = answer.unwrap_or_else(|_| {
            Err(ApiError::ClusterUnreachable(format!("no answer within {CHECK_TIMEOUT:?}")))
        });
        self.lock_status().router_error = answer.as_ref().err().map(ApiError::to_string);
        let denial = answer.unwrap_or_else(|_| title.denial.clone());
        if denial != title.denial {
            tracing::info!(%title_id, ?denial, "a title's availability changed");
            let (denial, revision_id) = (denial.clone(), title.revision_id);
            self.database
                .transact(move |store| store.set_denial(title_id, revision_id, denial.as_deref()))
                .await?;
        }
        *check_time = Some(question_time);
        Ok(StoredTitle { denial, ..title })
    }

    /// Refuses a title that was deleted or taken down, so that nobody rents what cannot play.
    pub(crate) async fn get_available_title(
        &self,
        title_id: TitleId,
        max_age: Duration,
    ) -> ApiResult<StoredTitle> {
        match self.refresh_title(title_id, max_age).await? {
            StoredTitle { denial: Some(denial), .. } => Err(ApiError::Withdrawn(denial)),
            title => Ok(title),
        }
    }

    /// Sends the queued ticket revocations. Those that fail stay queued.
    pub(crate) async fn send_revocations(&self) -> ApiResult<()> {
        let mut result = Ok(());
        for (title, ticket) in
            self.database.transact(|store| store.list_pending_revocations()).await?
        {
            let (_, revision) = self.read_revision(title).await?;
            let delegation = revision.issuer.delegation.clone().map(Box::new);
            let request = Request::RevokeTicket { title, ticket, delegation };
            match self.send_delegate_request(&revision, request).await {
                // The title is gone, or the delegation has ended.
                refusal @ Err(ApiError::Withdrawn(_)) => result = refusal,
                outcome => outcome?,
            }
            self.database.transact(move |store| store.complete_revocation(ticket)).await?;
        }
        result
    }
}
