//! What the routers and the model of Raft send to each other.

use std::sync::Arc;

use blindcast_catalog::{Command, MemoryCatalog, Outcome, Rejection};
use blindcast_format::PublicKey;
use blindcast_protocol::{Timestamp, WallTime};
use blindcast_testkit::plan::RouterFaultPlan;

use super::control::Control;
use crate::archived_log::ArchivePoll;

/// Identifies a proposal among all incarnations of a router.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct ProposalId(pub(crate) u64);

pub(crate) struct Proposal {
    pub(crate) router: usize,
    pub(crate) id: ProposalId,
    /// `None` is a read barrier.
    pub(crate) command: Option<Command>,
    pub(crate) deadline: Timestamp,
    /// The result also waits until an archive node has stored the log.
    pub(crate) needs_archive: bool,
    /// The only archive node that counts, if set.
    pub(crate) archive: Option<PublicKey>,
}

#[derive(Clone)]
pub(crate) struct Entry {
    pub(crate) time: WallTime,
    pub(crate) command: Arc<Command>,
}

pub(crate) enum ConsensusSignal {
    Propose(Proposal),
    /// Answered by `Append` once the log has entries that the archive node lacks.
    Poll(ArchivePoll),
    /// A router started with `applied_count` entries, or with an empty disk.
    Join {
        router: usize,
        applied_count: Option<usize>,
    },
    /// To a router that has joined: the number of denials that were committed before its start.
    RequireDenials(u64),
    StartFault {
        fault: usize,
        plan: RouterFaultPlan,
    },
    EndFault {
        fault: usize,
    },
    /// Starts or ends a split between the routers below `boundary` and the others.
    SetSplit {
        boundary: usize,
        is_split: bool,
    },
    /// Applies `control` to one router.
    Control {
        router: usize,
        control: Control,
    },
    /// Runs elections, commits and clock steps that are due.
    Wake,
    /// To a router or an archive node: the log from `first_index` on.
    Append {
        first_index: usize,
        entries: Vec<Entry>,
    },
    /// To a router: the state after `applied_count` entries.
    Snapshot {
        applied_count: usize,
        catalog: Box<MemoryCatalog>,
    },
    /// To a router, after the entries that precede the result.
    Result {
        id: ProposalId,
        result: Result<Outcome, Rejection>,
    },
}
