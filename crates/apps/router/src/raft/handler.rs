//! Requests from other routers.

use anyhow::{Context, bail, ensure};

use super::{
    Replica,
    messages::{Request, Response},
    replica::SnapshotTransfer,
    rpc::Envelope,
    state_machine::{SnapshotData, to_snapshot},
};
use crate::{
    raft_types::Vote,
    store::{
        files::run_blocking,
        snapshot::{RowBatch, SnapshotFile},
    },
};

impl Replica {
    pub(crate) async fn handle_request(
        &self,
        envelope: &Envelope,
        request: Request,
    ) -> anyhow::Result<Response> {
        let id = self.get_id();
        ensure!(envelope.receiver.is_none_or(|receiver| receiver == id), "this is router {id}");
        let histories = self.rpc.get_history()?.zip(envelope.history);
        if histories.is_none_or(|(own, other)| own == other) {
            self.rpc.learn_url(envelope.sender, &envelope.sender_url);
        } else {
            self.compare_history(envelope.history, &envelope.sender_url)?;
            let is_probe = matches!(request, Request::Probe);
            ensure!(is_probe, "router {id} has the catalog of another bootstrap or restore");
        }
        let (request, verdict) = match request {
            Request::Compared { report, verdict, request } => (*request, Some((report, verdict))),
            request => (request, None),
        };
        if let Some(vote) = request.get_leader_vote() {
            self.admit_leader(&vote)?;
            if let Some(report) = self.check_leader(envelope, &vote, verdict).await? {
                return Ok(Response::LogReport(report));
            }
        }
        Ok(match request {
            Request::Append(request) => {
                Response::Append(self.raft.append_entries(request).await?.into())
            }
            Request::Vote(request, head) => {
                self.admit_candidate(&request, head)?;
                Response::Vote(self.raft.vote(request).await?)
            }
            Request::PreVote(request, head) => {
                self.admit_candidate(&request, head)?;
                Response::Vote(self.raft.pre_vote(request).await?)
            }
            Request::TransferLeader(request) => {
                ensure!(self.is_admitted(), "router {id} has not caught up");
                Response::TransferLeader(self.raft.handle_transfer_leader(request).await?)
            }
            Request::SnapshotBatch { vote, transfer, index, batch } => {
                self.admit_snapshot(&vote)?;
                self.receive_batch(transfer, index, batch).await?;
                Response::SnapshotBatch
            }
            Request::SnapshotEnd { vote, transfer, batch_count } => {
                self.admit_snapshot(&vote)?;
                self.install_snapshot(vote, transfer, batch_count).await?
            }
            Request::Probe => Response::Probe(Box::new(self.create_probe().await?)),
            Request::CommitAndProbe => {
                self.commit_empty_entry().await?;
                Response::Probe(Box::new(self.create_probe().await?))
            }
            Request::WaitForArchive { index, archive } => {
                let wait = self.archives.wait_for_index(&*self.store.catalog, index, archive);
                Response::Committed { index, result: wait.await }
            }
            Request::Position => Response::Position(self.read_position().await?),
            Request::WaitForEntry { index } => self.wait_for_entry(index).await,
            Request::WaitForApplication { index } => self.answer_application_request(index).await,
            Request::Propose { .. } | Request::Register(..) | Request::ReadIndex => {
                self.answer_as_leader(&request).await?
            }
            Request::ArchiveProgress(report) => {
                self.archives.record_report(report);
                Response::ArchiveProgress
            }
            Request::Compared { .. } => bail!("a compared request is nested in another"),
            Request::Status => bail!("a status request is not for the replica"),
        })
    }

    /// Keeps a deposed leader from interrupting the current leader's transfer.
    fn admit_snapshot(&self, vote: &Vote) -> anyhow::Result<()> {
        self.store.check_directory()?;
        let own_vote = self.get_metrics().vote;
        ensure!(vote.leader_id >= own_vote.leader_id, "vote {vote} is below {own_vote}");
        Ok(())
    }

    async fn receive_batch(&self, id: u64, index: u64, batch: RowBatch) -> std::io::Result<()> {
        let (slot, directory) =
            (self.transfer.clone(), self.store.catalog.get_directory().to_owned());
        run_blocking(move || {
            let mut slot = slot.lock().expect("no thread panics with the transfer lock");
            if index == 0 {
                *slot = None;
                *slot = Some(SnapshotTransfer { id, file: SnapshotFile::create(&directory)? });
            }
            let mut transfer = take_transfer(&mut slot, id, index)?;
            let result = transfer.file.append(&batch);
            result.inspect_err(|error| tracing::error!(%error, "cannot write the snapshot"))?;
            *slot = Some(transfer);
            Ok(())
        })
        .await
    }

    async fn install_snapshot(&self, vote: Vote, id: u64, count: u64) -> anyhow::Result<Response> {
        let slot = self.transfer.clone();
        let snapshot = run_blocking(move || {
            let mut slot = slot.lock().expect("no thread panics with the transfer lock");
            let file = take_transfer(&mut slot, id, count)?.file;
            Ok(to_snapshot(file.finish()?, SnapshotData::Received(Box::new(file))))
        })
        .await?;
        tracing::info!(batch_count = count, "installing a catalog snapshot");
        Ok(Response::SnapshotEnd(self.raft.install_full_snapshot(vote, snapshot).await?))
    }
}

fn take_transfer(
    slot: &mut Option<SnapshotTransfer>,
    id: u64,
    batch_count: u64,
) -> anyhow::Result<SnapshotTransfer> {
    slot.take_if(|transfer| transfer.id == id && transfer.file.get_batch_count() == batch_count)
        .with_context(|| format!("no snapshot transfer {id:x} with {batch_count} batches"))
}
