//! The storefront's requests to routers: whether they deliver a title, and ticket revocation.

use std::{sync::Arc, time::Duration};

use blindcast_client::send_request;
use blindcast_client_core::reader::{Denial, EndpointConfig, ReadError, Reader, ReaderEvent};
use blindcast_format::{SigningKey, TicketId, TitleId};
use blindcast_native::get_time;
use blindcast_protocol::{
    owner::{Request, RequestError},
    session::Role,
};

use crate::{
    access::TitleIssuer,
    error::{ApiError, ApiResult},
    server::Storefront,
    store::StoredTitle,
};

/// Seconds for which the routers' last answer about a title is trusted.
const CHECK_VALIDITY_S: u64 = 5;

/// Pause between background checks, each of which covers one title.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(1);

/// A viewer waits this long for a check, and otherwise gets the previous answer.
const CHECK_TIMEOUT: Duration = Duration::from_secs(2);

const PRUNE_INTERVAL: Duration = Duration::from_secs(3600);

impl Storefront {
    /// Opens the revision as a viewer would, and returns the routers' reason if they refuse.
    ///
    /// Acceptance proves that an enrolled owner saved the revision and delegated it to this key.
    pub(crate) async fn find_denial(&self, title: &TitleIssuer) -> ApiResult<Option<String>> {
        let link = title.issuer.issue_link(&[], TicketId(rand::random()), None);
        let identity = SigningKey::from_seed(&rand::random());
        let router_urls = self.client_config.router_urls.clone();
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

    /// Returns the title with the routers' recent answer. Of concurrent callers, one asks them.
    async fn refresh_title(&self, title_id: TitleId) -> ApiResult<StoredTitle> {
        let read_title = self.database.transact(move |store| {
            let title = store.get_title(title_id)?;
            let is_stale = title.checked_at.abs_diff(store.now_s) >= CHECK_VALIDITY_S;
            if is_stale {
                store.record_check(title_id)?;
            }
            Ok((title, is_stale))
        });
        let (title, is_stale) = read_title.await?;
        if !is_stale {
            return Ok(title);
        }
        let issuer = TitleIssuer::open(&title.delegated, &self.signing_key)?;
        match tokio::time::timeout(CHECK_TIMEOUT, self.find_denial(&issuer)).await {
            Ok(Ok(denial)) if denial != title.denial => {
                tracing::info!(%title_id, ?denial, "a title's availability changed");
                let update = self.database.transact(move |store| {
                    store.set_denial(&title, denial.as_deref())?;
                    store.get_title(title_id)
                });
                update.await
            }
            _ => Ok(title),
        }
    }

    /// Refuses a title that was deleted or taken down, so that nobody rents what cannot play.
    pub(crate) async fn get_available_title(&self, title_id: TitleId) -> ApiResult<StoredTitle> {
        match self.refresh_title(title_id).await? {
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
            let stored = self.database.transact(move |store| store.get_title(title)).await?;
            let delegation = Some(Box::new(stored.delegated.delegation));
            let request = Request::RevokeTicket { title, ticket, delegation };
            match send_request(&self.client_config, self.signing_key.clone(), request).await {
                Err(error) if error.downcast_ref().is_none_or(RequestError::is_transient) => {
                    return Err(ApiError::ClusterUnreachable(format!("{error:#}")));
                }
                // A refusal is final: the title is gone, or the delegation has ended.
                Err(error) => result = Err(ApiError::Withdrawn(format!("{error:#}"))),
                Ok(_) => {}
            }
            self.database.transact(move |store| store.complete_revocation(ticket)).await?;
        }
        result
    }

    /// Retries revocations, checks titles in rotation and prunes old rows. Never returns.
    pub(crate) async fn run_maintenance(self: Arc<Self>) {
        let mut next_prune = tokio::time::Instant::now();
        loop {
            let result = async {
                if next_prune <= tokio::time::Instant::now() {
                    next_prune += PRUNE_INTERVAL;
                    self.database.transact(|store| store.prune_rows()).await?;
                }
                self.send_revocations().await?;
                match self.database.transact(|store| store.find_least_recently_checked()).await? {
                    Some(title_id) => self.refresh_title(title_id).await.map(drop),
                    None => Ok(()),
                }
            };
            if let Err(error) = result.await {
                tracing::warn!(?error, "storefront maintenance failed");
            }
            tokio::time::sleep(MAINTENANCE_INTERVAL).await;
        }
    }
}
