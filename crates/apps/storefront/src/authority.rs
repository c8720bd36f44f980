//! Only one database acts for a storefront: the one that answers at its public URL, where viewers
//! and the payment provider reach it (journal/one-acting-database.md).
//!
//! Each instance stores a new random token, and asks the public URL whether its database has that.
//! A database that learns of another one stops acting, until the public URL leads to it again.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tokio::{sync::watch, time::sleep};

use crate::{
    error::{ApiError, ApiResult},
    state::Storefront,
    store::Store,
};

const PROBE_INTERVAL: Duration = Duration::from_secs(3);

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// An older verdict may precede a pause of the process, in which another database has taken over.
const VERDICT_VALIDITY: Duration = Duration::from_secs(10);

/// When the latest probe ended, and whether the database was superseded then.
pub(crate) type Verdict = watch::Sender<Option<(Instant, bool)>>;

#[derive(Serialize, Deserialize, PartialEq)]
pub(crate) struct ProbeReply {
    has_token: bool,
    /// Shows that the reply is for this token, and from a database with the storefront's key.
    mac: String,
}

impl ProbeReply {
    fn create(store: &Store, token: i64, has_token: bool) -> Self {
        let message = [&token.to_le_bytes()[..], &[has_token.into()]].concat();
        Self {
            has_token,
            mac: store.compute_mac("blindcast v1 database probe", &message).to_string(),
        }
    }

    pub(crate) fn answer_probe(store: &Store, token: i64) -> ApiResult<Self> {
        Ok(Self::create(store, token, store.has_token(token)?))
    }
}

impl Storefront {
    /// Fails if another database serves the storefront. Must precede any sale, any acknowledgment of
    /// an event, and any refund, revocation or mail.
    pub(crate) async fn check_authority(&self) -> ApiResult<()> {
        let Some(url) = &self.public_url else { return Ok(()) };
        let mut verdicts = self.verdict.subscribe();
        let verdict = verdicts
            .wait_for(|verdict| verdict.is_some_and(|(time, _)| time.elapsed() < VERDICT_VALIDITY));
        match *verdict.await.map_err(ApiError::internal)? {
            Some((_, true)) => Err(ApiError::Storage(format!(
                "another copy of it serves {url}, so this one is read-only"
            ))),
            _ => Ok(()),
        }
    }

    /// Returns whether the database is superseded. Without a valid reply, that stays as it is.
    async fn probe_public_url(
        &self,
        client: &reqwest::Client,
        url: &reqwest::Url,
    ) -> ApiResult<bool> {
        let (token, instance) = (rand::random(), self.instance);
        let store_token = self.database.transact(move |store| store.store_token(instance, token));
        let fetch_reply = async {
            store_token.await.ok()?;
            let url = url.join(&format!("/api/database/{token}")).ok()?;
            client.get(url).send().await.ok()?.json::<ProbeReply>().await.ok()
        };
        let reply = fetch_reply.await;
        let read_states = self.database.read_rows(move |store| {
            // A failover can lose the token.
            let is_stored = store.has_token(token)?;
            let reply = (reply.as_ref()).filter(|reply| {
                is_stored && **reply == ProbeReply::create(store, token, reply.has_token)
            });
            Ok((store.is_superseded()?, reply.map(|reply| !reply.has_token)))
        });
        let (was_superseded, is_superseded) = read_states.await?;
        let is_superseded = is_superseded.unwrap_or(was_superseded);
        if is_superseded != was_superseded {
            tracing::warn!(%url, is_superseded, "the database that serves the public URL has changed");
            let file = self.database.get_heartbeat_file();
            let record = move |store: &Store| store.set_superseded(&file, is_superseded);
            self.database.transact_exclusively(record).await?;
        }
        Ok(is_superseded)
    }

    /// Never returns if the storefront has a public URL.
    pub(crate) async fn monitor_authority(&self) -> anyhow::Result<()> {
        let Some(url) = &self.public_url else { return Ok(()) };
        let builder = blindcast_process::http::create_client_builder();
        // A kept connection would outlast a change of the address.
        let client = builder.no_proxy().timeout(PROBE_TIMEOUT).pool_max_idle_per_host(0).build()?;
        let mut is_superseded = false;
        loop {
            is_superseded = self.probe_public_url(&client, url).await.unwrap_or(is_superseded);
            self.verdict.send_replace(Some((Instant::now(), is_superseded)));
            sleep(PROBE_INTERVAL).await;
        }
    }
}
