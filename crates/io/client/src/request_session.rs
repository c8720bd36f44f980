//! Router sessions that carry one key's requests.

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use anyhow::anyhow;
use blindcast_authoring::summary::{REQUEST_TIMEOUT, create_timeout_error};
use blindcast_client_core::owner::{ClientEvent, OwnerClient, OwnerClientConfig};
use blindcast_format::{ClusterId, SigningKey};
use blindcast_native::{Driver, Handle};
use blindcast_protocol::{
    RequestId,
    owner::{Request, RequestError, RequestResult, Response},
};
use tokio::{sync::mpsc, time::Instant};

use crate::ClientConfig;

/// Times without progress after which a request fails.
#[derive(Clone, Copy)]
pub(crate) struct Timeouts {
    /// Until a router first answers, even with a transient error.
    pub(crate) unanswered: Duration,
    pub(crate) answered: Duration,
}

impl From<Duration> for Timeouts {
    fn from(timeout: Duration) -> Self {
        Self { unanswered: timeout, answered: timeout }
    }
}

enum Progress {
    Completed(Box<RequestResult>),
    Receiving,
    Retrying,
}

type PendingRequests = BTreeMap<RequestId, mpsc::UnboundedSender<Progress>>;

pub(crate) struct RequestSession {
    handle: Handle<OwnerClient>,
    pending: Arc<Mutex<PendingRequests>>,
}

impl RequestSession {
    /// Signs only for `cluster`, or else for the first cluster that answers.
    pub(crate) fn open(
        config: &ClientConfig,
        cluster: Option<ClusterId>,
        signing_key: SigningKey,
    ) -> anyhow::Result<Self> {
        let client_config =
            OwnerClientConfig { is_relay_only: true, ..config.create_owner_client_config() };
        let mut client =
            OwnerClient::new(&client_config, signing_key, blindcast_native::get_time());
        client.set_cluster_id(cluster);
        let (driver, handle) = Driver::new(client, config.create_driver_config()?)?;
        let session = Self { handle, pending: Arc::default() };
        let pending = session.pending.clone();
        tokio::spawn(driver.run(move |_, _, event| dispatch_event(&mut lock(&pending), event)));
        Ok(session)
    }

    /// Repeats `request` across router failures until a timeout. A refusal is a [`RequestError`].
    pub(crate) async fn send_request(
        &self,
        request: Request,
        timeouts: Timeouts,
    ) -> anyhow::Result<Response> {
        let (sender, mut receiver) = mpsc::unbounded_channel();
        self.handle.call(|client, now| {
            lock(&self.pending).insert(client.send_request(now, request), sender);
        });
        let start = Instant::now();
        let mut deadline = start + timeouts.unanswered;
        loop {
            match tokio::time::timeout_at(deadline, receiver.recv()).await {
                Ok(Some(Progress::Completed(result))) => return Ok((*result)?),
                Ok(Some(Progress::Receiving)) => deadline = Instant::now() + timeouts.answered,
                Ok(Some(Progress::Retrying)) => deadline = deadline.max(start + timeouts.answered),
                Ok(None) => return Err(anyhow!("the network driver stopped")),
                Err(_) => {
                    let cause = self.handle.call(|client, _| client.describe_delay());
                    return Err(create_timeout_error(deadline - start, cause));
                }
            }
        }
    }

    pub(crate) fn get_cluster_id(&self) -> Option<ClusterId> {
        self.handle.call(|client, _| client.get_cluster_id())
    }

    pub(crate) fn list_cluster_urls(&self) -> Vec<String> {
        self.handle.call(|client, _| client.get_cluster_urls().to_vec())
    }

    pub(crate) async fn close(self) {
        self.handle.shutdown().await;
    }
}

/// Only a result names its request. Other progress is the session's, and counts for all of them.
fn dispatch_event(pending: &mut PendingRequests, event: ClientEvent) {
    match event {
        ClientEvent::Response { id, result } => {
            if let Some(sender) = pending.remove(&id) {
                sender.send(Progress::Completed(result.into())).ok();
            }
        }
        ClientEvent::Receiving => pending.retain(|_, to| to.send(Progress::Receiving).is_ok()),
        _ => pending.retain(|_, to| to.send(Progress::Retrying).is_ok()),
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no code panics while it holds the lock")
}

/// A server's long-lived session, which concurrent requests share.
///
/// It is replaced once a request ends without an answer. The next request then tries the routers at
/// once, with no backoff, and the unanswered one is not repeated beyond the session's last caller.
#[derive(Default)]
pub struct SharedSession(Mutex<Option<Arc<RequestSession>>>);

impl SharedSession {
    /// Returns the URLs of the live routers by site, or none without a session.
    pub fn list_sites(&self) -> Vec<Vec<String>> {
        let session = lock(&self.0).clone();
        session
            .map_or_else(Vec::new, |session| session.handle.call(|client, _| client.list_sites()))
    }

    /// Repeats `request` across router failures until a timeout. Every call must pass the same
    /// `signing_key`. A refusal is a [`RequestError`].
    pub async fn send_request(
        &self,
        config: &ClientConfig,
        signing_key: &SigningKey,
        request: Request,
    ) -> anyhow::Result<Response> {
        let session = match &mut *lock(&self.0) {
            Some(session) => session.clone(),
            empty => {
                let session = RequestSession::open(config, None, signing_key.clone())?;
                empty.insert(Arc::new(session)).clone()
            }
        };
        let guard = scopeguard::guard((), |()| {
            lock(&self.0).take_if(|current| Arc::ptr_eq(current, &session));
        });
        let result = session.send_request(request, REQUEST_TIMEOUT.into()).await;
        match result.as_ref().map_err(anyhow::Error::downcast_ref) {
            Err(None | Some(RequestError::ClusterMismatch { .. })) => {}
            _ => scopeguard::ScopeGuard::into_inner(guard),
        }
        config.remember_cluster_urls(session.list_cluster_urls());
        result
    }
}
