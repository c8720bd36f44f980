//! The requests between routers, and their responses.

use std::collections::BTreeSet;

use blindcast_catalog::{Command, Head, RouterRecord, schema::RevisionNumber};
use blindcast_format::PublicKey;
use openraft::raft::{
    AppendEntriesRequest, AppendError, AppendResult, ConflictHint, SnapshotResponse,
    TransferLeaderRequest, TransferLeaderResponse, VoteRequest, VoteResponse,
};
use serde::{Deserialize, Serialize};

use super::replacement::{LogReport, Verdict};
use crate::{
    archive_progress::ProgressReport,
    raft_types::{CatalogResult, LogId, NodeId, ProposalId, StoredMembership, TypeConfig, Vote},
    store::{DiskState, snapshot::RowBatch, tables::History},
};

#[derive(Serialize, Deserialize)]
pub(crate) enum Request {
    Append(AppendEntriesRequest<TypeConfig>),
    /// With the candidate's last applied command, as is the next.
    Vote(VoteRequest<TypeConfig>, Head),
    PreVote(VoteRequest<TypeConfig>, Head),
    TransferLeader(TransferLeaderRequest<TypeConfig>),
    /// Batch `index` of a snapshot. Index 0 abandons any other transfer.
    SnapshotBatch {
        vote: Vote,
        transfer: u64,
        index: u64,
        batch: RowBatch,
    },
    SnapshotEnd {
        vote: Vote,
        transfer: u64,
        batch_count: u64,
    },
    Probe,
    /// To the leader, as are the next two.
    Propose {
        id: ProposalId,
        command: Command,
    },
    /// Proposes `Command::SetRouter` for a router that may have no log yet, and reports its head.
    Register(RouterRecord, Head),
    ReadIndex,
    /// For the dashboard.
    Status,
    Position,
    /// From the leader, once entry `index` is committed.
    WaitForEntry {
        index: u64,
    },
    /// From the router that an archive node has polled.
    ArchiveProgress(ProgressReport),
    /// Like `Probe`, after the leader has committed a new entry.
    CommitAndProbe,
    /// To the leader, which every polled router reaches. Answered with `Committed`.
    WaitForArchive {
        index: u64,
        archive: Option<PublicKey>,
    },
    /// Repeats a leader's `request`, which was answered with `report`.
    Compared {
        report: LogReport,
        verdict: Verdict,
        request: Box<Request>,
    },
    /// Like `WaitForEntry`, also for a router that does not serve yet.
    WaitForApplication {
        index: u64,
    },
}

impl Request {
    /// Returns whether this is a heartbeat or a vote, which is short and may be repeated.
    pub(crate) fn is_hedged(&self) -> bool {
        match self {
            Self::Append(request) => request.entries.is_empty(),
            request => matches!(request, Self::Vote(..) | Self::PreVote(..)),
        }
    }

    /// Returns the sender's vote, if the request can change the receiver's log or catalog.
    pub(super) fn get_leader_vote(&self) -> Option<Vote> {
        match self {
            Self::Append(request) => Some(request.vote),
            Self::SnapshotBatch { vote, .. } | Self::SnapshotEnd { vote, .. } => Some(*vote),
            _ => None,
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Response {
    Append(AppendResponse),
    Vote(VoteResponse<TypeConfig>),
    TransferLeader(TransferLeaderResponse<TypeConfig>),
    SnapshotBatch,
    SnapshotEnd(SnapshotResponse<TypeConfig>),
    Probe(Box<Probe>),
    /// The requester observes `result` once it has applied the entry at `index`.
    Committed {
        index: u64,
        result: CatalogResult,
    },
    /// A `RouterStatus` in JSON, which tolerates fields of a later version.
    Status(String),
    Position(Position),
    /// If `is_effective`, the router has applied the entry, or will before it serves.
    WaitForEntry {
        is_effective: bool,
    },
    ArchiveProgress,
    /// The leader must send `Request::Compared`.
    LogReport(LogReport),
}

/// openraft's `AppendResult`, which has no encoding of its own.
#[derive(Serialize, Deserialize)]
pub(crate) enum AppendResponse {
    Matched(Option<LogId>),
    Conflict { log_id: LogId, hint: Option<Vec<LogId>> },
    HigherVote(Vote),
}

impl From<AppendResult<TypeConfig>> for AppendResponse {
    fn from(result: AppendResult<TypeConfig>) -> Self {
        match result {
            Ok(log_id) => Self::Matched(log_id),
            Err(AppendError::Conflict { log_id, hint }) => {
                Self::Conflict { log_id, hint: hint.map(|hint| hint.log_ids) }
            }
            Err(AppendError::HigherVote(vote)) => Self::HigherVote(vote),
        }
    }
}

impl From<AppendResponse> for AppendResult<TypeConfig> {
    fn from(response: AppendResponse) -> Self {
        match response {
            AppendResponse::Matched(log_id) => Ok(log_id),
            AppendResponse::Conflict { log_id, hint } => {
                Err(AppendError::Conflict { log_id, hint: hint.map(ConflictHint::new) })
            }
            AppendResponse::HigherVote(vote) => Err(AppendError::HigherVote(vote)),
        }
    }
}

/// A router's Raft state, as it reports it to another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Probe {
    pub(super) id: NodeId,
    pub(crate) url: String,
    /// The routers in its catalog.
    pub(super) routers: Vec<RouterRecord>,
    pub(crate) history: Option<History>,
    pub(super) disk: DiskState,
    pub(super) vote: Vote,
    pub(super) last_log_id: Option<LogId>,
    /// Its last applied command.
    pub(super) head: Head,
    /// A stamp file or a read barrier has shown that its log is not rolled back.
    pub(super) is_log_proven: bool,
    /// The result of `Replica::list_removed_urls`.
    pub(super) removed_urls: BTreeSet<String>,
    pub(super) membership: StoredMembership,
    /// A quorum acknowledged the router as leader after the probe arrived.
    pub(super) is_confirmed_leader: bool,
}

/// How far one router has progressed.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Position {
    /// The router is admitted, and its log provably has every committed entry that it acknowledged.
    pub(super) is_log_complete: bool,
    /// That does not rest on `routers confirm`.
    pub(super) is_log_proven: bool,
    /// The router is not draining, and no write to its disk is failing.
    pub(super) is_available: bool,
    pub(super) last_log_index: Option<u64>,
    /// Its last applied command.
    pub(super) head: Head,
    pub(super) next_revision_number: RevisionNumber,
}
