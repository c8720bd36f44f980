//! Only one database acts for a storefront: the one that answers at its public URL, where viewers
//! and the payment provider reach it (journal/one-acting-database.md).
//!
//! Each instance stores a new random token, and asks the public URL whether its database has that.
//! A database that learns of another one stops acting, until the public URL leads to it again.
//!
//! A machine behind a NAT may not reach its own URL. For a *standby*, a restored copy to which the URL
//! has not led yet, a viewer's request therefore replaces a missing reply. A former database still gets
//! requests from stale DNS caches, so they are no evidence for it.

use std::{
    sync::atomic::{AtomicBool, Ordering},
    time::{Duration, Instant},
};

use reqwest::{StatusCode, Url};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::{
    sync::{Notify, watch},
    time::timeout,
};

use crate::{
    error::{ApiError, ApiResult},
    owner::commands::URL_VARIABLE,
    state::Storefront,
    store::Store,
};

const PROBE_INTERVAL: Duration = Duration::from_secs(3);

const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// An older verdict may precede a pause of the process, in which another database has taken over.
const VERDICT_VALIDITY: Duration = Duration::from_secs(10);

#[derive(Clone, Default)]
struct Verdict {
    /// What has been probed.
    url: Option<Url>,
    is_superseded: bool,
    /// The database is a standby, and the probe has had no reply.
    awaits_request: bool,
}

#[derive(Default)]
pub(crate) struct Authority {
    /// When the latest probe ended, and its result.
    verdict: watch::Sender<Option<(Instant, Verdict)>>,
    /// The request that `verdict` awaits has arrived.
    has_public_request: AtomicBool,
    /// Starts the next probe at once.
    wakeup: Notify,
}

#[cfg(test)]
impl Authority {
    /// Returns the state of a storefront without a public URL.
    pub(crate) fn create_acting() -> Self {
        let verdict = watch::Sender::new(Some((Instant::now(), Verdict::default())));
        Self { verdict, ..Self::default() }
    }
}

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

/// Returns whether `host`, the value of a `Host` header, names `url`. A proxy may drop the port.
fn is_host_of(host: &str, url: &Url) -> bool {
    host.parse::<axum::http::uri::Authority>().is_ok_and(|host| {
        url.host_str().is_some_and(|name| name.eq_ignore_ascii_case(host.host()))
            && host.port_u16().is_none_or(|port| Some(port) == url.port_or_known_default())
    })
}

impl Storefront {
    /// Fails if another database serves the storefront. Must precede any sale, any acknowledgment of
    /// an event, and any refund, revocation or mail.
    pub(crate) async fn check_authority(&self) -> ApiResult<()> {
        let mut verdicts = self.authority.verdict.subscribe();
        let verdict = verdicts.wait_for(|verdict| {
            verdict.as_ref().is_some_and(|(time, verdict)| {
                verdict.url.is_none() || time.elapsed() < VERDICT_VALIDITY
            })
        });
        match &*verdict.await.map_err(ApiError::internal)? {
            Some((_, Verdict { url: Some(url), is_superseded: true, .. })) => {
                Err(ApiError::Storage(format!(
                    "another copy of it was the last to answer at {url}, so this one is read-only"
                )))
            }
            _ => Ok(()),
        }
    }

    /// Lets a standby take over if a viewer has sent a request to `host`, and one more probe fails.
    pub(crate) async fn record_request_host(&self, host: &str) {
        let Authority { verdict, has_public_request, wakeup } = &self.authority;
        let is_superseded = match &*verdict.borrow() {
            Some((_, Verdict { url: Some(url), is_superseded, awaits_request: true }))
                if is_host_of(host, url) =>
            {
                *is_superseded
            }
            _ => return,
        };
        let mut verdicts = verdict.subscribe();
        has_public_request.store(true, Ordering::Relaxed);
        if is_superseded {
            wakeup.notify_one();
            _ = verdicts.changed().await;
        }
    }

    /// Returns whether this database answers at `url`, or `None` without a valid reply.
    async fn send_probe(&self, client: &reqwest::Client, url: &Url) -> Option<bool> {
        let (token, instance) = (rand::random(), self.instance);
        self.database.transact(move |store| store.store_token(instance, token)).await.ok()?;
        let url = url.join(&format!("/api/database/{token}")).ok()?;
        let response = client.get(url.clone()).send().await.ok()?;
        if response.status() == StatusCode::NOT_FOUND {
            return self.has_earlier_release(client, &url).await?.then_some(false);
        }
        let reply: ProbeReply = response.json().await.ok()?;
        // A failover can lose the token.
        let verify_reply = self.database.read_rows(move |store| {
            let expected = ProbeReply::create(store, token, reply.has_token);
            Ok((store.has_token(token)? && reply == expected).then_some(reply.has_token))
        });
        verify_reply.await.ok()?
    }

    /// Returns whether this database is a restored copy of one with which a release without probes
    /// answers at `url`.
    async fn has_earlier_release(&self, client: &reqwest::Client, url: &Url) -> Option<bool> {
        let is_standby = self.database.read_rows(|store| store.is_standby()).await.ok()?;
        let response = client.get(url.join("/config.json").ok()?).send().await.ok()?;
        let (config, key): (Value, _) =
            (response.json().await.ok()?, self.database.get_public_key().await.ok()?);
        Some(is_standby && config["public_key"] == json!(key) && config["answers_probes"].is_null())
    }

    /// Without a valid reply, the stored state stays as it is, unless viewers reach a standby.
    async fn decide_authority(&self, client: &reqwest::Client, url: &Url) -> ApiResult<Verdict> {
        let reply = self.send_probe(client, url).await;
        let read_state = |store: &Store| Ok((store.is_superseded()?, store.is_standby()?));
        let (was_superseded, is_standby) = self.database.read_rows(read_state).await?;
        let has_request = self.authority.has_public_request.swap(false, Ordering::Relaxed);
        let is_reached = reply.or((is_standby && has_request).then_some(true));
        let is_superseded = is_reached.map_or(was_superseded, |is_reached| !is_reached);
        if is_superseded != was_superseded {
            tracing::warn!(%url, is_superseded, "the database that serves the public URL has changed");
            let file = self.database.get_heartbeat_file();
            let record = move |store: &Store| store.set_superseded(&file, is_superseded);
            self.database.transact_exclusively(record).await?;
        }
        if is_reached == Some(true) {
            self.database.transact(|store| store.mark_reached()).await?;
        }
        let awaits_request = is_standby && is_reached.is_none();
        Ok(Verdict { url: Some(url.clone()), is_superseded, awaits_request })
    }

    /// A database adopts another public URL, or none, unless another copy answers at its previous one.
    async fn update_authority(&self, client: &reqwest::Client) -> ApiResult<Verdict> {
        let read_state = |store: &Store| Ok((store.find_public_url()?, store.is_standby()?));
        let (stored, is_standby) = self.database.read_rows(read_state).await?;
        let parse_url = |text: String| Url::parse(&text).ok();
        let stored = stored.and_then(parse_url);
        // An earlier release's backup has no URL, but the machine may be configured with the storefront's.
        let configured =
            std::env::var(URL_VARIABLE).ok().or(self.client_config.storefront_url.clone());
        let previous = stored.clone().or(configured.filter(|_| is_standby).and_then(parse_url));
        if stored != self.public_url || previous != stored {
            if let Some(url) =
                previous.as_ref().filter(|url| Some(*url) != self.public_url.as_ref())
                && let verdict @ Verdict { is_superseded: true, .. } =
                    self.decide_authority(client, url).await?
            {
                return Ok(verdict);
            }
            let url = self.public_url.clone().map(String::from);
            // On a full disk, the next probe repeats the write.
            _ = self.database.transact(move |store| store.set_public_url(url.as_deref())).await;
        }
        match &self.public_url {
            Some(url) => self.decide_authority(client, url).await,
            None => Ok(Verdict::default()),
        }
    }

    /// Returns only with an error.
    pub(crate) async fn monitor_authority(&self) -> anyhow::Result<()> {
        let builder = blindcast_process::http::create_client_builder();
        // A kept connection would outlast a change of the address.
        let client = builder.no_proxy().timeout(PROBE_TIMEOUT).pool_max_idle_per_host(0).build()?;
        let mut verdict = Verdict::default();
        loop {
            verdict = self.update_authority(&client).await.unwrap_or(verdict);
            self.authority.verdict.send_replace(Some((Instant::now(), verdict.clone())));
            _ = timeout(PROBE_INTERVAL, self.authority.wakeup.notified()).await;
        }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn host_names_the_public_url_with_its_port_or_without_any() {
        let url = "https://films.example.org".parse().unwrap();
        let hosts = [
            "Films.example.org",
            "films.example.org:443",
            "films.example.org:8091",
            "10.0.0.1",
            "",
        ];
        assert_eq!(
            hosts.map(|host| super::is_host_of(host, &url)),
            [true, true, false, false, false]
        );
    }
}
