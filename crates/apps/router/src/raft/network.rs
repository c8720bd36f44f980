//! openraft's outgoing messages.

use std::{sync::Arc, time::Duration};

use anyhow::{anyhow, bail};
use blindcast_catalog::Head;
use openraft::{
    AnyError, EmptyNode, RaftNetworkFactory, RaftNetworkV2,
    alias::SnapshotOf,
    errors::{RPCError, ReplicationClosed, StreamingError, Unreachable},
    network::RPCOption,
    raft::{
        AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
        TransferLeaderResponse, VoteRequest, VoteResponse,
    },
};

use super::{
    messages::{Request, Response},
    replacement::compute_verdict,
    rpc::Rpc,
    state_machine::SnapshotData,
};
use crate::{
    raft_types::{NodeId, TypeConfig, Vote},
    store::{catalog::DiskCatalog, log::LogStore, snapshot::stream_batches},
};

/// Covers a TLS handshake and a flush. openraft's own deadline is one heartbeat interval.
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(3);

/// Covers the flush of many batches, and the router core's reload after the last one.
const SNAPSHOT_TIMEOUT: Duration = Duration::from_secs(60);

type RpcResult<T> = Result<T, RPCError<TypeConfig>>;

#[derive(Clone)]
pub(super) struct NetworkFactory {
    pub(super) rpc: Arc<Rpc>,
    pub(super) catalog: Arc<DiskCatalog>,
    pub(super) log: LogStore,
}

impl RaftNetworkFactory<TypeConfig> for NetworkFactory {
    type Network = Network;

    async fn new_client(&mut self, target: NodeId, _: &EmptyNode) -> Network {
        Network { local: self.clone(), target }
    }
}

pub(super) struct Network {
    local: NetworkFactory,
    target: NodeId,
}

fn to_unreachable(error: anyhow::Error) -> Unreachable<TypeConfig> {
    Unreachable::new(&AnyError::error(format!("{error:#}")))
}

/// Sends a request and extracts the expected variant of the response.
macro_rules! call {
    ($network:expr, $request:expr, $variant:path) => {
        match $network.send_request($request, MESSAGE_TIMEOUT).await {
            Ok($variant(response)) => Ok(response),
            Ok(_) => Err(to_unreachable(anyhow!("unexpected response type")).into()),
            Err(error) => Err(to_unreachable(error).into()),
        }
    };
}

impl Network {
    fn read_head(&self) -> Result<Head, Unreachable<TypeConfig>> {
        let summary = self.local.catalog.get_version().tables.read_summary();
        Ok(summary.map_err(to_unreachable)?.head)
    }

    /// Repeats `request` with a verdict, if the target first reports its log.
    async fn send_request(&self, request: Request, timeout: Duration) -> anyhow::Result<Response> {
        let NetworkFactory { rpc, catalog, log } = &self.local;
        let response = rpc.call(self.target, &request, timeout).await?;
        let (Response::LogReport(report), Some(vote)) = (&response, request.get_leader_vote())
        else {
            return Ok(response);
        };
        let verdict = compute_verdict(catalog, log, &vote, self.target, report).await?;
        let request =
            Request::Compared { report: report.clone(), verdict, request: request.into() };
        match rpc.call(self.target, &request, timeout).await? {
            Response::LogReport(_) => bail!("the log of router {} has changed", self.target),
            response => Ok(response),
        }
    }

    async fn send_snapshot(
        &self,
        vote: Vote,
        snapshot: SnapshotData,
    ) -> anyhow::Result<SnapshotResponse<TypeConfig>> {
        let SnapshotData::Local(version) = snapshot else { bail!("the snapshot is not local") };
        let (transfer, mut index) = (rand::random(), 0);
        let mut batches = stream_batches(version);
        while let Some(batch) = batches.recv().await {
            let request = Request::SnapshotBatch { vote, transfer, index, batch: batch? };
            self.send_request(request, SNAPSHOT_TIMEOUT).await?;
            index += 1;
        }
        let request = Request::SnapshotEnd { vote, transfer, batch_count: index };
        match self.send_request(request, SNAPSHOT_TIMEOUT).await? {
            Response::SnapshotEnd(response) => Ok(response),
            _ => bail!("unexpected response type"),
        }
    }
}

impl RaftNetworkV2<TypeConfig> for Network {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<TypeConfig>,
        _: RPCOption,
    ) -> RpcResult<AppendResult<TypeConfig>> {
        call!(self, Request::Append(request), Response::Append).map(Into::into)
    }

    async fn vote(
        &mut self,
        request: VoteRequest<TypeConfig>,
        _: RPCOption,
    ) -> RpcResult<VoteResponse<TypeConfig>> {
        call!(self, Request::Vote(request, self.read_head()?), Response::Vote)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<TypeConfig>,
        _: RPCOption,
    ) -> RpcResult<VoteResponse<TypeConfig>> {
        call!(self, Request::PreVote(request, self.read_head()?), Response::Vote)
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<TypeConfig>,
        _: RPCOption,
    ) -> RpcResult<TransferLeaderResponse<TypeConfig>> {
        call!(self, Request::TransferLeader(request), Response::TransferLeader)
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        snapshot: SnapshotOf<TypeConfig, SnapshotData>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<TypeConfig>, StreamingError<TypeConfig>> {
        tokio::select! {
            closed = cancel => Err(closed.into()),
            result = self.send_snapshot(vote, snapshot.snapshot) => {
                result.map_err(|error| to_unreachable(error).into())
            }
        }
    }
}
