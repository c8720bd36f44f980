//! Asks the other routers for their Raft state, which they answer even before they are admitted.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::ensure;
use blindcast_catalog::{CatalogView, RouterRecord};
use futures_util::{FutureExt, StreamExt, future::join_all, stream::FuturesUnordered};
use openraft::async_runtime::WatchReceiver;
use tokio::time::sleep;

use super::{
    Replica,
    messages::{Probe, Request, Response},
    rpc::Rpc,
};
use crate::{
    raft_types::{LogId, NodeId},
    store::{
        DiskState,
        successor::{create_successor_error, record_successor},
        tables::History,
    },
};

/// Exceeds the time for which a leader without a quorum tries to confirm its leadership.
const PROBE_TIMEOUT: Duration = Duration::from_millis(1500);

const HISTORY_PROBE_INTERVAL: Duration = Duration::from_secs(5);

impl Rpc {
    /// Returns the answers of the known routers and of those at `configured_urls`, by URL.
    pub(crate) async fn probe_all_routers(
        &self,
        configured_urls: &[String],
    ) -> BTreeMap<String, Probe> {
        self.probe_urls(self.merge_urls(configured_urls)).await
    }

    pub(crate) async fn probe_urls(
        &self,
        urls: impl IntoIterator<Item = String>,
    ) -> BTreeMap<String, Probe> {
        let calls = urls.into_iter().map(async |url| {
            match self.call_url(&url, None, &Request::Probe, PROBE_TIMEOUT).await {
                Ok(Response::Probe(probe)) => Some((url, *probe)),
                _ => None,
            }
        });
        join_all(calls).await.into_iter().flatten().collect()
    }
}

/// The result of [`Replica::probe_routers`].
#[derive(Default)]
pub(super) struct ProbeAnswers {
    /// Of the other routers with this history, or with none.
    pub(super) probes: BTreeMap<NodeId, Probe>,
    /// The members of `router_urls` whose requests failed.
    pub(super) silent_urls: BTreeSet<String>,
}

impl Replica {
    pub(super) fn get_last_log_id(&self) -> Option<LogId> {
        self.raft.data_metrics().borrow_watched().last_log
    }

    pub(super) async fn create_probe(&self) -> anyhow::Result<Probe> {
        let vote = self.get_metrics().vote;
        let is_confirmed = self.raft.is_leader() && self.confirm_leadership().await.is_ok();
        let metrics = self.get_metrics();
        Ok(Probe {
            id: self.get_id(),
            url: self.config.to_record()?.url,
            routers: self.store.catalog.list_routers(),
            history: self.rpc.get_history()?,
            disk: if self.is_admitted() { DiskState::Original } else { self.store.initial_state },
            vote: metrics.vote,
            last_log_id: self.get_last_log_id(),
            head: self.store.catalog.get_version().tables.read_summary()?.head,
            is_log_proven: self.is_log_proven(),
            removed_urls: self.list_removed_urls()?,
            membership: (*metrics.membership_config).clone(),
            is_confirmed_leader: is_confirmed && metrics.vote == vote,
        })
    }

    /// Probes the other routers, and returns whether a leader is known afterwards.
    pub(crate) async fn discover_leader(&self) -> anyhow::Result<bool> {
        self.probe_routers().await?;
        Ok(self.find_leader().is_some())
    }

    /// Fails, and ends [`Self::wait_for_successor`], if the router at `url` has a later history.
    pub(super) fn compare_history(&self, other: Option<History>, url: &str) -> anyhow::Result<()> {
        let histories = self.rpc.get_history()?.zip(other);
        if histories
            .is_some_and(|(own, other)| own.cluster == other.cluster && own.created < other.created)
        {
            // The record precedes the exit. The channel's lock admits one writer.
            self.successor_url.send_modify(|successor_url| {
                if successor_url.replace(url.to_owned()).is_none() {
                    record_successor(&self.config.data_directory, url);
                }
            });
            return Err(create_successor_error(url));
        }
        Ok(())
    }

    /// Returns once a router with a later restore of this cluster has sent or answered a request.
    /// The probes also tell the routers of an earlier history about this one.
    pub(crate) async fn wait_for_successor(&self) -> anyhow::Error {
        let probe_periodically = async {
            loop {
                let probes = self.rpc.probe_all_routers(&self.config.router_urls).await;
                for probe in probes.values() {
                    self.compare_history(probe.history, &probe.url).ok();
                }
                sleep(HISTORY_PROBE_INTERVAL).await;
            }
        };
        let mut receiver = self.successor_url.subscribe();
        tokio::select! {
            never = probe_periodically => never,
            Ok(url) = receiver.wait_for(Option::is_some) => {
                create_successor_error(url.as_deref().unwrap_or_default())
            }
        }
    }

    /// Probes every known router, and learns their URLs.
    pub(super) async fn probe_routers(&self) -> anyhow::Result<ProbeAnswers> {
        let own_url = self.config.to_record()?.url;
        let history = self.rpc.get_history()?;
        let urls = self.rpc.merge_urls(&self.config.router_urls);
        let request = Request::Probe;
        let mut calls: FuturesUnordered<_> = urls
            .iter()
            .map(|url| {
                self.rpc
                    .call_url(url, None, &request, PROBE_TIMEOUT)
                    .map(move |response| (url, response))
            })
            .collect();
        let (mut answers, mut leader) = (ProbeAnswers::default(), None);
        // A router without a catalog awaits every answer, to notice another that has its ID.
        while (leader.is_none() || history.is_none())
            && let Some((called_url, response)) = calls.next().await
        {
            let probe = match response {
                Ok(Response::Probe(probe)) => *probe,
                Ok(_) => continue,
                Err(error) => {
                    if self.config.router_urls.contains(called_url) {
                        answers.silent_urls.insert(called_url.clone());
                    }
                    *self.lock_probe_error() = Some(format!("{error:#}"));
                    continue;
                }
            };
            let url = &probe.url;
            if history.zip(probe.history).is_some_and(|(own, other)| own != other) {
                self.compare_history(probe.history, url)?;
                *self.lock_probe_error() = Some(format!("router {url} has another catalog"));
            } else if probe.id == self.get_id() {
                let is_self = *url == own_url;
                ensure!(is_self || self.is_admitted(), "router {url} also has id {}", probe.id);
            } else {
                self.rpc.learn_url(probe.id, url);
                leader = leader.or(probe.is_confirmed_leader.then_some(probe.id));
                answers.probes.insert(probe.id, probe);
            }
        }
        if !self.is_admitted() {
            // Another router may have taken this ID while this one was down.
            let newest = answers.probes.values().max_by_key(|probe| probe.last_log_id);
            let routers = newest.map_or(&[][..], |probe| &probe.routers);
            self.check_id_is_free(&self.config.to_record()?, routers).await?;
        }
        *self.probed_leader.lock().expect("no thread panics with the lock") = leader;
        Ok(answers)
    }

    /// Fails if `routers` has the ID of `router` at another URL, and a router with that ID runs there.
    pub(super) async fn check_id_is_free(
        &self,
        router: &RouterRecord,
        routers: &[RouterRecord],
    ) -> anyhow::Result<()> {
        let id = router.id.0;
        for other in routers.iter().filter(|other| other.id.0 == id && other.url != router.url) {
            let response = self.rpc.call_url(&other.url, Some(id), &Request::Probe, PROBE_TIMEOUT);
            if let Ok(Response::Probe(probe)) = response.await {
                // Both URLs may lead to the same router.
                ensure!(probe.url == router.url, "router {} also has id {id}", probe.url);
            }
        }
        Ok(())
    }

    pub(super) fn lock_probe_error(&self) -> std::sync::MutexGuard<'_, Option<String>> {
        self.probe_error.lock().expect("no thread panics with the lock")
    }
}
