//! Authenticated requests between routers, over HTTP.
//!
//! The `Authorization` header holds an [`Envelope`] and its MAC under the cluster secret, so a
//! router authenticates the sender before it reads the body. A response's MAC covers the request's,
//! so an old response cannot be replayed. A replayed request is a duplicate, which Raft tolerates.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, Mutex, MutexGuard},
    time::Duration,
};

use anyhow::{Context, anyhow, ensure};
use blindcast_catalog::CatalogView;
use blindcast_native::{LinkShaper, get_wall_time, wait_for_shaped_path};
use blindcast_process::http::to_http_url;
use blindcast_protocol::WallTime;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::{
    clocks::RouterClocks,
    messages::{Request, Response},
};
use crate::{
    RouterConfig,
    http_client::{create_client, create_unpooled_client},
    raft_types::NodeId,
    store::{catalog::DiskCatalog, tables::History},
};

/// The number is the wire version, so routers that would apply a log differently never share one.
pub(crate) const RPC_PATH: &str = "/replication/v5";

/// Bytes of a request: a batch limit plus the largest revision.
pub(crate) const MAX_REQUEST_LENGTH: usize = 128 << 20;

/// A request's timeout is extended by its length at this rate.
const MIN_BYTES_PER_S: f64 = 1e6;

#[derive(Serialize, Deserialize)]
pub(crate) struct Envelope {
    pub(crate) sender: NodeId,
    pub(crate) sender_url: String,
    /// `None` if the sender knows only the receiver's URL.
    pub(crate) receiver: Option<NodeId>,
    pub(crate) history: Option<History>,
    pub(crate) process_id: u64,
    nonce: u128,
    body_hash: [u8; 32],
}

impl Envelope {
    pub(crate) fn decode_request(&self, body: &[u8]) -> anyhow::Result<Request> {
        ensure!(blake3::hash(body) == self.body_hash, "the request body does not match its MAC");
        Ok(postcard::from_bytes(body)?)
    }
}

#[derive(Serialize, Deserialize)]
struct ResponseBody {
    sender: NodeId,
    time: WallTime,
    result: Result<Response, String>,
}

pub(crate) struct Rpc {
    id: NodeId,
    url: String,
    /// Random, so that it differs after every restart.
    pub(crate) process_id: u64,
    request_key: [u8; 32],
    response_key: [u8; 32],
    pub(crate) client: reqwest::Client,
    unpooled_client: reqwest::Client,
    /// Time after which a request that an election depends on is repeated on a new connection. A firewall may have
    /// dropped the pooled ones, and openraft sends no further heartbeat while one is in flight. Its `soft_ttl`
    /// cannot be the timeout, because a distant router's round trip exceeds it.
    hedge_delay: Duration,
    catalog: Arc<DiskCatalog>,
    /// URLs that routers reported themselves. They take precedence over the catalog's.
    learned_urls: Mutex<BTreeMap<NodeId, String>>,
    pub(super) clocks: RouterClocks,
    /// Requests name no history, so that no router exits because of them.
    pub(crate) is_history_hidden: bool,
    /// Benchmarks set these to model a partition. Messages wait while their direction is blocked.
    pub(crate) is_inbound_blocked: watch::Sender<bool>,
    pub(crate) is_outbound_blocked: watch::Sender<bool>,
    /// Benchmarks set it to model the distance between routers, and splits.
    pub(crate) shaper: std::sync::OnceLock<Arc<dyn LinkShaper>>,
}

impl Rpc {
    pub(crate) fn new(config: &RouterConfig, catalog: Arc<DiskCatalog>) -> anyhow::Result<Self> {
        let secret = config.cluster_secret.as_bytes();
        Ok(Self {
            id: config.id.0,
            url: config.to_record()?.url,
            process_id: rand::random(),
            request_key: blake3::derive_key("blindcast v1 replication request", secret),
            response_key: blake3::derive_key("blindcast v1 replication response", secret),
            client: create_client(config.trusted_certificates_file.as_deref())?,
            unpooled_client: create_unpooled_client(config.trusted_certificates_file.as_deref())?,
            hedge_delay: 2 * Duration::from_millis(config.raft.heartbeat_interval_ms.into()),
            catalog,
            learned_urls: Mutex::default(),
            clocks: RouterClocks::default(),
            is_history_hidden: false,
            is_inbound_blocked: watch::Sender::new(false),
            is_outbound_blocked: watch::Sender::new(false),
            shaper: Default::default(),
        })
    }

    fn lock_urls(&self) -> MutexGuard<'_, BTreeMap<NodeId, String>> {
        self.learned_urls.lock().expect("no thread panics with the URL lock")
    }

    pub(crate) fn learn_url(&self, id: NodeId, url: &str) {
        self.lock_urls().insert(id, url.to_owned());
    }

    /// Returns the URL of every other router that is in the catalog or has made contact.
    pub(crate) fn list_urls(&self) -> BTreeMap<NodeId, String> {
        let routers = self.catalog.list_routers().into_iter();
        let mut urls: BTreeMap<_, _> = routers.map(|router| (router.id.0, router.url)).collect();
        urls.extend(self.lock_urls().clone());
        urls.remove(&self.id);
        urls
    }

    /// Returns `configured_urls` and those of [`Self::list_urls`], without this router's.
    pub(super) fn merge_urls(&self, configured_urls: &[String]) -> BTreeSet<String> {
        let urls = self.list_urls().into_values().chain(configured_urls.iter().cloned());
        urls.filter(|url| *url != self.url).collect()
    }

    pub(crate) fn get_history(&self) -> anyhow::Result<Option<History>> {
        Ok(self.catalog.get_version().read_meta()?.history)
    }

    pub(crate) async fn wait_for_inbound(&self) {
        self.is_inbound_blocked.subscribe().wait_for(|is_blocked| !is_blocked).await.ok();
    }

    pub(crate) async fn wait_for_outbound(&self) {
        self.is_outbound_blocked.subscribe().wait_for(|is_blocked| !is_blocked).await.ok();
    }

    pub(crate) async fn call(
        &self,
        target: NodeId,
        request: &Request,
        timeout: Duration,
    ) -> anyhow::Result<Response> {
        let url = self.lock_urls().get(&target).cloned();
        let url = url.or_else(|| self.list_urls().remove(&target));
        let url = url.with_context(|| format!("the URL of router {target} is unknown"))?;
        self.call_url(&url, Some(target), request, timeout).await
    }

    pub(crate) async fn call_url(
        &self,
        url: &str,
        receiver: Option<NodeId>,
        request: &Request,
        timeout: Duration,
    ) -> anyhow::Result<Response> {
        let body = postcard::to_vec(request)?;
        let timeout = timeout + Duration::from_secs_f64(body.len() as f64 / MIN_BYTES_PER_S);
        let hedge_body = request.is_hedged().then(|| body.clone());
        let hedge = async {
            let body = hedge_body?;
            tokio::time::sleep(self.hedge_delay).await;
            self.exchange(&self.unpooled_client, url, receiver, body).await.ok()
        };
        let exchanges = async {
            tokio::select! {
                result = self.exchange(&self.client, url, receiver, body) => result,
                Some(response) = hedge => Ok(response),
            }
        };
        let result = tokio::time::timeout(timeout, exchanges).await;
        let result = result.unwrap_or_else(|_| Err(anyhow!("no response within {timeout:.1?}")));
        result.with_context(|| format!("request to router {url} failed"))
    }

    async fn exchange(
        &self,
        client: &reqwest::Client,
        url: &str,
        receiver: Option<NodeId>,
        body: Vec<u8>,
    ) -> anyhow::Result<Response> {
        let envelope = postcard::to_vec(&Envelope {
            sender: self.id,
            sender_url: self.url.clone(),
            receiver,
            history: self.get_history()?.filter(|_| !self.is_history_hidden),
            process_id: self.process_id,
            nonce: rand::random(),
            body_hash: blake3::hash(&body).into(),
        })?;
        let mac = blake3::keyed_hash(&self.request_key, &envelope);
        let request = client.post(to_http_url(url, RPC_PATH)?);
        let request = request.bearer_auth(format!("{mac}{}", hex::encode(envelope))).body(body);
        self.wait_for_outbound().await;
        let shaper = self.shaper.get().map(Arc::as_ref);
        wait_for_shaped_path(shaper, url, 0.5).await;
        let response = request.send().await?;
        let status = response.status();
        ensure!(status != reqwest::StatusCode::UNAUTHORIZED, "it has another cluster_secret");
        ensure!(status != reqwest::StatusCode::NOT_FOUND, "it has another wire version");
        let bytes = response.error_for_status()?.bytes().await?;
        self.wait_for_inbound().await;
        wait_for_shaped_path(shaper, url, 0.5).await;
        let (actual, body) = bytes.split_first_chunk::<32>().context("truncated response")?;
        ensure!(self.compute_response_mac(mac, body) == *actual, "invalid response MAC");
        let ResponseBody { sender, time, result } = postcard::from_bytes(body)?;
        // A router can reach itself under another URL.
        if sender != self.id {
            self.clocks.record_reading(sender, time);
        }
        result.map_err(anyhow::Error::msg)
    }

    /// Returns the envelope in a bearer token and its MAC, if the MAC is valid.
    pub(crate) fn authenticate(&self, token: &str) -> Option<(Envelope, blake3::Hash)> {
        let bytes = hex::decode(token).ok()?;
        let (actual, envelope) = bytes.split_first_chunk::<32>()?;
        // Comparison with a `blake3::Hash` takes constant time.
        let mac =
            Some(blake3::keyed_hash(&self.request_key, envelope)).filter(|mac| mac == actual)?;
        Some((postcard::from_bytes(envelope).ok()?, mac))
    }

    pub(crate) fn encode_response(
        &self,
        request_mac: blake3::Hash,
        result: anyhow::Result<Response>,
    ) -> Bytes {
        let result = result.map_err(|error| format!("{error:#}"));
        let body = ResponseBody { sender: self.id, time: get_wall_time(), result };
        let body = postcard::to_vec(&body).expect("responses have an encoding");
        [self.compute_response_mac(request_mac, &body).as_bytes(), &*body].concat().into()
    }

    fn compute_response_mac(&self, request_mac: blake3::Hash, body: &[u8]) -> blake3::Hash {
        let mut hasher = blake3::Hasher::new_keyed(&self.response_key);
        hasher.update(request_mac.as_bytes()).update(body).finalize()
    }
}
