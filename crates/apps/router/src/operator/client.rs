//! Requests to the operator's API, with failover between routers.

use std::{
    io::{BufReader, Write},
    path::Path,
    time::Duration,
};

use anyhow::{Context, anyhow, bail, ensure};
use blindcast_catalog::{
    CatalogNode, Command, Conflict, Head, Rejection, RouterRecord, SavedSummary,
};
use blindcast_format::{MerkleRoot, PublicKey, Signed, SigningKey, TitleId};
use blindcast_native::get_wall_time;
use blindcast_process::http::to_http_url;
use blindcast_protocol::WallTime;
use blindcast_protocol::invitation::{Invitation, InvitationLink};
use blindcast_protocol::range::EdgeClaims;
use blindcast_router_core::ArchivePacks;
use blindcast_router_core::EdgeStatistics;
use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
use reqwest::{Method, RequestBuilder, Response, StatusCode};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout};

use super::{
    CommandReceipt, MemberEntry, OperatorConfig, Scope,
    token::{create_token, verify_token},
};
use crate::{
    ArchiveStatus, MAX_VOTER_COUNT, RouterStatus, TitleHealth,
    http_client::create_client,
    store::backup::{read_backup, write_atomically},
};

/// Validity of a command's token. It also covers the error of the operator's clock.
const TOKEN_LIFETIME: Duration = Duration::from_secs(600);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// Exceeds the time for which a router waits for a leader.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(25);
/// Time for a router that the leader has skipped, and that is probably down.
const DIRECT_REVOCATION_TIMEOUT: Duration = Duration::from_secs(10);
/// Time for which a refused deletion is repeated. A failure without a leader takes longer.
const DELETION_RETRY_DURATION: Duration = Duration::from_secs(8);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

const COMMITTED_ROUTERS_PATH: &str = "/api/v1/routers?is_linearizable=true";

const INTERRUPTION_MESSAGE: &str =
    "the router stopped the backup; its log says whether its catalog is damaged";

pub struct OperatorClient {
    router_urls: Vec<String>,
    key: SigningKey,
    client: reqwest::Client,
}

async fn send_request(request: RequestBuilder) -> anyhow::Result<Response> {
    let response = timeout(RESPONSE_TIMEOUT, request.send()).await.context("no response")??;
    match response.status() {
        StatusCode::OK => Ok(response),
        StatusCode::PRECONDITION_FAILED => bail!(Rejection::Superseded),
        StatusCode::NOT_FOUND => bail!("HTTP status 404: not a router, or an earlier version"),
        status => {
            let text = response.text().await.unwrap_or_default();
            let body: serde_json::Value = serde_json::from_str(&text).unwrap_or_default();
            let cause = body["error"].as_str().or(text.trim_end().strip_prefix("not ready: "));
            bail!("{}", cause.unwrap_or(&format!("HTTP status {status}")))
        }
    }
}

/// Repeats `operation` until it succeeds, or returns its last error after `timeout`.
pub async fn retry_until_success<T, F: Future<Output = anyhow::Result<T>>>(
    timeout: Duration,
    operation: impl Fn() -> F,
) -> anyhow::Result<T> {
    let started = Instant::now();
    loop {
        match operation().await {
            Err(_) if started.elapsed() < timeout => sleep(POLL_INTERVAL).await,
            result => return result.with_context(|| format!("timed out after {timeout:?}")),
        }
    }
}

impl OperatorClient {
    pub fn new(router_urls: Vec<String>, key: SigningKey) -> anyhow::Result<Self> {
        Self::with_certificates(router_urls, key, None)
    }

    pub fn from_config(config: &OperatorConfig) -> anyhow::Result<Self> {
        let key = config.operator_secret.to_signing_key();
        let certificates_file = config.trusted_certificates_file.as_deref();
        Self::with_certificates(config.router_urls.clone(), key, certificates_file)
    }

    fn with_certificates(
        router_urls: Vec<String>,
        key: SigningKey,
        certificates_file: Option<&Path>,
    ) -> anyhow::Result<Self> {
        ensure!(!router_urls.is_empty(), "router_urls is empty");
        router_urls.iter().try_for_each(|url| to_http_url(url, "/").map(drop))?;
        Ok(Self { router_urls, key, client: create_client(certificates_file)? })
    }

    pub fn get_public_key(&self) -> PublicKey {
        self.key.get_public_key()
    }

    fn create_request(
        &self,
        method: Method,
        url: &str,
        path: &str,
    ) -> anyhow::Result<RequestBuilder> {
        let token = create_token(&self.key, Scope::Administer, get_wall_time() + TOKEN_LIFETIME);
        Ok(self.client.request(method, to_http_url(url, path)?).bearer_auth(token))
    }

    async fn get_json<T: DeserializeOwned>(&self, url: &str, path: &str) -> anyhow::Result<T> {
        Ok(send_request(self.create_request(Method::GET, url, path)?).await?.json().await?)
    }

    pub async fn get_status(&self, url: &str) -> anyhow::Result<RouterStatus> {
        let status = timeout(STATUS_TIMEOUT, self.get_json(url, "/api/v1/status")).await;
        status.unwrap_or_else(|_| Err(anyhow!("no response within {STATUS_TIMEOUT:?}")))
    }

    /// Returns the status of the router at `url`, and whether it is ready and reaches a leader. A
    /// follower can hear its leader although its own connections to it fail.
    async fn assess_router(&self, url: &str) -> anyhow::Result<(RouterStatus, bool)> {
        let status = self.get_status(url).await?;
        let read = timeout(
            STATUS_TIMEOUT,
            self.get_json::<Vec<RouterRecord>>(url, COMMITTED_ROUTERS_PATH),
        );
        let is_usable = status.has_leader
            && status.is_ready
            && (status.is_leader || matches!(read.await, Ok(Ok(_))));
        Ok((status, is_usable))
    }

    /// Returns the first router that is ready and reaches a leader, or else the best that answers.
    async fn find_router(&self) -> anyhow::Result<&str> {
        let mut statuses: FuturesUnordered<_> = self
            .router_urls
            .iter()
            .map(|url| async move { (url, self.assess_router(url).await) })
            .collect();
        let (mut fallback, mut errors) = (None, Vec::new());
        while let Some((url, status)) = statuses.next().await {
            match status {
                Ok((_, true)) => return Ok(url),
                Ok((status, false)) => {
                    // During an election, only the routers that reach each other will have a leader.
                    let live_count =
                        status.statistics.unwrap_or_default().network.live_routers.len();
                    fallback = fallback.max(Some((status.has_leader, live_count, url.as_str())))
                }
                Err(error) => errors.push(format!("{url}: {}", error.root_cause())),
            }
        }
        fallback.map(|(.., url)| url).with_context(|| {
            format!("no router in router_urls accepted the request ({})", errors.join("; "))
        })
    }

    async fn check_readiness(&self, url: &str) -> anyhow::Result<()> {
        let status = self.get_status(url).await?;
        ensure!(status.is_ready, "{}", status.reason.unwrap_or_default());
        ensure!(status.has_leader, "it has no leader");
        ensure!(status.recovery.is_none(), "{}", status.recovery.unwrap_or_default());
        ensure!(!status.is_changing_voters, "the set of voters is changing");
        let router_count = status.voters.len() + status.learners.len();
        let expected = router_count.max(self.router_urls.len()).min(MAX_VOTER_COUNT);
        let actual = status.voters.len();
        ensure!(actual == expected, "voter count mismatch: expected {expected}, actual {actual}");
        let live_count = status.statistics.unwrap_or_default().network.live_routers.len();
        ensure!(live_count >= self.router_urls.len(), "it reaches only {live_count} routers");
        Ok(())
    }

    async fn check_all_routers(&self) -> anyhow::Result<()> {
        let checks = self.router_urls.iter().map(async |url| {
            self.check_readiness(url).await.with_context(|| format!("router {url} is not ready"))
        });
        join_all(checks).await.into_iter().collect()
    }

    /// Waits until every router in `router_urls` is ready and they agree on a full set of voters.
    pub async fn wait_until_ready(&self, timeout: Duration) -> anyhow::Result<()> {
        retry_until_success(timeout, || self.check_all_routers()).await
    }

    /// Like [`Self::wait_until_ready`] for the routers in the catalog, whose number it returns.
    pub async fn wait_for_all_routers(
        &self,
        min_count: usize,
        timeout: Duration,
    ) -> anyhow::Result<usize> {
        retry_until_success(timeout, || async {
            let routers = self.list_committed_routers().await?;
            let count = routers.len();
            ensure!(count >= min_count, "only {count} of {min_count} routers have joined");
            let router_urls = routers.into_iter().map(|router| router.url).collect();
            let cluster = Self { router_urls, key: self.key.clone(), client: self.client.clone() };
            cluster.check_all_routers().await?;
            Ok(count)
        })
        .await
    }

    /// Commits `command` to the catalog. If it fails and is executed later, it undoes no command
    /// of the operator, and no withdrawal, that was issued after this call.
    pub async fn execute(&self, command: &Command) -> anyhow::Result<CommandReceipt> {
        self.execute_checked(command, || std::future::ready(Ok(()))).await
    }

    /// Like [`Self::execute`] if `check` succeeds. For a retirement or a restoration, no
    /// withdrawal is committed between the start of the last `check` and the command.
    pub(crate) async fn execute_checked<F: Future<Output = anyhow::Result<()>>>(
        &self,
        command: &Command,
        check: impl Fn() -> F,
    ) -> anyhow::Result<CommandReceipt> {
        self.execute_at_router(self.find_router().await?, command, check).await
    }

    async fn execute_at_router<F: Future<Output = anyhow::Result<()>>>(
        &self,
        url: &str,
        command: &Command,
        check: impl Fn() -> F,
    ) -> anyhow::Result<CommandReceipt> {
        let started = Instant::now();
        loop {
            let mut path = "/api/v1/commands".to_owned();
            if command.can_be_superseded() {
                let status: RouterStatus = self.get_json(url, "/api/v1/status").await?;
                path += &format!("?base_index={}", status.catalog.applied_index.unwrap_or(0));
            }
            check().await?;
            let error = match self.send_command(url, &path, command).await {
                Err(error) if !error.is::<Rejection>() => error,
                Err(_) if started.elapsed() < RESPONSE_TIMEOUT => continue,
                result => return result,
            };
            // The first copy may be committed, so a repeat keeps its base and undoes no later command.
            let Some(other) = self.find_replacement(url).await else { return Err(error) };
            let result = self.send_command(other, &path, command).await;
            return result.map_err(|_| error.context("the command may have taken effect"));
        }
    }

    async fn send_command(
        &self,
        url: &str,
        path: &str,
        command: &Command,
    ) -> anyhow::Result<CommandReceipt> {
        let request = self.create_request(Method::POST, url, path)?.json(command);
        Ok(send_request(request).await?.json().await?)
    }

    /// Returns a router that is ready and reaches a leader, if the one at `url` no longer does.
    async fn find_replacement(&self, url: &str) -> Option<&str> {
        let is_usable = async |url| matches!(self.assess_router(url).await, Ok((_, true)));
        if is_usable(url).await {
            return None;
        }
        let other = self.find_router().await.ok()?;
        is_usable(other).await.then_some(other)
    }

    /// Tells the router at `url` that its volume was not rolled back. It needs no leader.
    pub async fn confirm_router(&self, url: &str) -> anyhow::Result<()> {
        send_request(self.create_request(Method::POST, url, "/api/v1/confirmation")?)
            .await
            .map(drop)
    }

    pub async fn set_member(
        &self,
        key: PublicKey,
        name: &str,
        quota_bytes: u64,
    ) -> anyhow::Result<CommandReceipt> {
        self.execute(&Command::SetMember { key, name: name.to_owned(), quota_bytes }).await
    }

    /// Signs an invitation. No router learns of it until it is used.
    pub fn create_invitation(
        &self,
        name: String,
        quota_bytes: u64,
        lifetime: Duration,
        storefront_url: Option<String>,
    ) -> InvitationLink {
        let expiry_s = (get_wall_time() + lifetime).to_unix_seconds();
        let invitation =
            self.key.sign(Invitation { id: rand::random(), name, quota_bytes, expiry_s });
        InvitationLink { invitation, router_urls: self.router_urls.clone(), storefront_url }
    }

    /// A request that arrives late does not delete a later upload of `title`.
    pub async fn delete_title(&self, title: TitleId) -> anyhow::Result<CommandReceipt> {
        let path = format!("/api/v1/titles/{title}/updated");
        let fetch_version = || async {
            let url = self.find_router().await?;
            self.get_json::<(WallTime, Vec<MerkleRoot>)>(url, &path).await
        };
        let ((mut updated, roots), started) = (fetch_version().await?, Instant::now());
        loop {
            let command =
                Command::DeleteTitleVersion { requester: self.get_public_key(), title, updated };
            match self.execute(&command).await {
                // A new link or publication voids it only for the sake of a sender that has given up.
                Err(error) if started.elapsed() < DELETION_RETRY_DURATION => {
                    let current = fetch_version().await.ok();
                    let current = current.filter(|other| other.0 != updated && other.1 == roots);
                    updated = current.ok_or(error)?.0;
                }
                result => return result,
            }
        }
    }

    /// Returns the catalog's summary, and whether it supersedes the one that ends at `saved_head`.
    pub(crate) async fn fetch_summary(
        &self,
        saved_head: Option<Head>,
    ) -> anyhow::Result<(SavedSummary, bool)> {
        let request =
            self.create_request(Method::POST, self.find_router().await?, "/api/v1/summary")?;
        Ok(send_request(request.json(&saved_head.unwrap_or_default())).await?.json().await?)
    }

    /// Lets the leader overwrite the commands with which `node` conflicts. It asks every router,
    /// because that node may itself lead the routers that share its commands.
    pub async fn discard_conflict(&self, node: CatalogNode) -> anyhow::Result<CommandReceipt> {
        let mut listings: FuturesUnordered<_> = (self.router_urls.iter())
            .map(async |url| {
                (url, self.get_json::<Vec<(CatalogNode, Conflict)>>(url, "/api/v1/conflicts").await)
            })
            .collect();
        let mut errors = String::new();
        while let Some((url, listing)) = listings.next().await {
            let listing =
                listing.inspect_err(|error| errors += &format!("; {url}: {}", error.root_cause()));
            let mut conflicts = listing.unwrap_or_default().into_iter();
            let Some((_, conflict)) = conflicts.find(|(other, _)| *other == node) else { continue };
            // An invented position could give up commands that do not exist yet.
            let head = conflict.head.filter(|_| conflict.is_authentic).with_context(|| {
                format!(
                    "{node} has reported no position that a known cluster_secret has signed; start \
                     it without its catalog-* files, or run `blindcast archives retire --force`"
                )
            })?;
            let command = Command::DiscardHistory { position: head.position };
            let request = self.create_request(Method::POST, url, "/api/v1/commands")?;
            return Ok(send_request(request.json(&command)).await?.json().await?);
        }
        bail!(
            "no leader has recorded a conflict with {node}; if there is no leader, run `blindcast \
             routers confirm` for each router whose commands are to be kept{errors}"
        )
    }

    pub async fn approve_archive(&self, key: PublicKey) -> anyhow::Result<CommandReceipt> {
        self.execute(&Command::SetArchiveApproval { key, is_approved: true }).await
    }

    pub async fn list_archives(&self) -> anyhow::Result<Vec<ArchiveStatus>> {
        self.get_json(self.find_router().await?, "/api/v1/archives").await
    }

    pub async fn list_archive_packs(&self) -> anyhow::Result<Vec<ArchivePacks>> {
        self.get_json(self.find_router().await?, "/api/v1/archives/packs").await
    }

    /// Returns all titles, worst first.
    pub async fn list_titles(&self) -> anyhow::Result<Vec<TitleHealth>> {
        self.get_json(self.find_router().await?, "/api/v1/titles").await
    }

    pub async fn list_members(&self) -> anyhow::Result<Vec<MemberEntry>> {
        self.get_json(self.find_router().await?, "/api/v1/members").await
    }

    /// Returns the routers in one router's catalog, which may lag. It needs no leader.
    pub async fn list_routers(&self) -> anyhow::Result<Vec<RouterRecord>> {
        self.get_json(self.find_router().await?, "/api/v1/routers").await
    }

    /// Returns the routers after every change that was committed before the call.
    pub async fn list_committed_routers(&self) -> anyhow::Result<Vec<RouterRecord>> {
        self.get_json(self.find_router().await?, COMMITTED_ROUTERS_PATH).await
    }

    /// Downloads and verifies a backup, and returns its length in bytes.
    pub async fn save_backup(&self, path: &Path) -> anyhow::Result<u64> {
        let url = self.find_router().await?;
        let mut response =
            send_request(self.create_request(Method::GET, url, "/api/v1/backup")?).await?;
        let length = write_atomically(path, async |file| {
            while let Some(bytes) =
                timeout(RESPONSE_TIMEOUT, response.chunk()).await?.context(INTERRUPTION_MESSAGE)?
            {
                file.write_all(&bytes)?;
            }
            read_backup(BufReader::new(file.reopen()?), |_| Ok(()))
        })
        .await?;
        let completion = self.create_request(Method::POST, url, "/api/v1/backup/completion")?;
        if let Err(error) = send_request(completion).await {
            tracing::warn!("the backup is complete, but the metrics will not show it: {error:#}");
        }
        Ok(length)
    }

    pub fn create_edge_token(&self, url: String, lifetime: Duration) -> Signed<EdgeClaims> {
        self.key.sign(EdgeClaims { url, expires: get_wall_time() + lifetime })
    }

    pub async fn revoke_edge_token(
        &self,
        token: &Signed<EdgeClaims>,
    ) -> anyhow::Result<CommandReceipt> {
        ensure!(
            token.get_signer() == self.get_public_key(),
            "the edge token is not signed by this cluster's operator"
        );
        self.execute(&Command::RevokeToken { digest: token.compute_credential_digest() }).await
    }

    /// Returns the edges that the first serving router knows.
    pub async fn list_edges(&self) -> anyhow::Result<Vec<EdgeStatistics>> {
        let mut result = Err(anyhow::anyhow!("no router is configured"));
        for url in &self.router_urls {
            result = self.get_status(url).await.and_then(|status| {
                let statistics = status.statistics.with_context(|| format!("{url} is starting"))?;
                Ok(statistics.delivery.edges)
            });
            if result.is_ok() {
                break;
            }
        }
        result
    }

    /// `text` is a token, or a dashboard URL with one. Routers that the leader skips are told directly,
    /// because tabs leave a router that is cut off and then relay nothing to it.
    pub async fn revoke_token(&self, text: &str) -> anyhow::Result<CommandReceipt> {
        let token = text.rsplit_once('#').map_or(text, |(_, token)| token);
        let (_, digest) = verify_token(token.trim(), self.get_public_key(), get_wall_time())?;
        let routers = self.list_committed_routers().await?;
        let mut receipt = self.execute(&Command::RevokeToken { digest }).await?;
        let skipped = routers.iter().filter(|router| receipt.skipped_routers.contains(&router.id));
        let requests = skipped.map(async |router| {
            let request = self.create_request(Method::POST, &router.url, "/api/v1/revoked-tokens");
            let request = request.ok()?.json(&digest).timeout(DIRECT_REVOCATION_TIMEOUT);
            send_request(request).await.ok().map(|_| router.id)
        });
        let informed_routers = join_all(requests).await;
        receipt.skipped_routers.retain(|id| !informed_routers.contains(&Some(*id)));
        Ok(receipt)
    }

    /// Returns the dashboard URL of a router that answers, or else of the first. Its fragment is a
    /// token that permits only the dashboard and the metrics.
    pub async fn get_dashboard_url(&self, lifetime: Duration) -> anyhow::Result<String> {
        let mut router_url = &self.router_urls[0];
        for url in &self.router_urls {
            if self.get_status(url).await.is_ok() {
                router_url = url;
                break;
            }
        }
        let url = to_http_url(router_url, "/dashboard/")?;
        Ok(format!("{url}#{}", create_token(&self.key, Scope::Monitor, get_wall_time() + lifetime)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_cluster::TestCluster;

    #[test]
    fn operator_avoids_an_isolated_router_while_there_is_no_leader() {
        let TestCluster { routers, router_urls, client, runtime, .. } = &TestCluster::<4>::start();
        let mut indices = [0, 1, 2, 3];
        indices.sort_by_key(|index| &router_urls[*index]);
        indices[2..].iter().for_each(|index| routers[*index].set_blocked(true, true));
        let check_split = || async {
            let mut states = indices.iter().zip([2, 2, 1, 1]).map(|(index, live_count)| {
                let status = routers[*index].get_status();
                let network = status.statistics.unwrap_or_default().network;
                !status.has_leader && network.live_routers.len() == live_count
            });
            ensure!(
                states.all(|is_expected| is_expected),
                "the routers have not noticed the split"
            );
            Ok(())
        };
        runtime.block_on(retry_until_success(Duration::from_secs(60), check_split)).unwrap();
        assert_eq!(runtime.block_on(client.find_router()).unwrap(), router_urls[indices[1]]);
    }

    #[test]
    fn repeat_at_another_router_does_not_undo_a_later_command() {
        let TestCluster { routers, router_urls, client, runtime, .. } = &TestCluster::<3>::start();
        let index = routers.iter().position(|router| router.get_status().is_leader).unwrap();
        let key = PublicKey([1; 32]);
        let enrollment = Command::SetMember { key, name: String::new(), quota_bytes: 1 };
        let (leader, call_count) = (&routers[index], std::cell::Cell::new(0));
        // The enrollment is committed without an answer, and a removal follows it.
        let lose_answer = || async {
            if call_count.replace(call_count.get() + 1) == 0 {
                leader.server.replica.propose(enrollment.clone()).await?;
                leader.server.replica.propose(Command::RemoveMember { key }).await?;
                leader.set_blocked(true, true);
            }
            Ok(())
        };
        let execution = client.execute_at_router(&router_urls[index], &enrollment, lose_answer);
        let error = runtime.block_on(execution).unwrap_err();
        assert!(error.to_string().contains("may have taken effect"), "{error:#}");
        let members = runtime.block_on(client.list_members()).unwrap();
        assert!(members.iter().all(|entry| !entry.member.is_enrolled));
    }

    #[test]
    fn command_fails_over_if_its_router_is_cut_off_after_the_choice() {
        let TestCluster { routers, router_urls, client, runtime, .. } = &TestCluster::<3>::start();
        let index = routers.iter().position(|router| router.get_status().is_leader).unwrap();
        let leader = &routers[index];
        let block_leader = || async {
            leader.set_blocked(true, true);
            Ok(())
        };
        let command = Command::RemoveMember { key: PublicKey([1; 32]) };
        runtime
            .block_on(client.execute_at_router(&router_urls[index], &command, block_leader))
            .unwrap();
    }

    #[test]
    fn revoked_token_ends_on_a_router_that_only_the_operator_reaches() {
        let TestCluster { routers, router_urls, client, runtime, .. } = &TestCluster::<3>::start();
        let index = routers.iter().position(|router| !router.get_status().is_leader).unwrap();
        let token = create_token(&client.key, Scope::Monitor, get_wall_time() + TOKEN_LIFETIME);
        let get_metrics_status = || {
            let request = client.client.get(to_http_url(&router_urls[index], "/metrics").unwrap());
            runtime.block_on(async { request.bearer_auth(&token).send().await }).unwrap().status()
        };
        routers[index].set_blocked(true, true);
        assert_eq!(get_metrics_status(), StatusCode::OK);
        let mut connected_urls = router_urls.to_vec();
        connected_urls.remove(index);
        let operator = OperatorClient::new(connected_urls, client.key.clone()).unwrap();
        let receipt = runtime.block_on(operator.revoke_token(&token)).unwrap();
        assert_eq!(get_metrics_status(), StatusCode::UNAUTHORIZED);
        assert!(receipt.skipped_routers.is_empty(), "{receipt:?}");
    }
}
