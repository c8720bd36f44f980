//! The Raft types that both the store and the replication use.

use std::fmt;

use blindcast_catalog::{Command, Outcome, Rejection};
use blindcast_protocol::WallTime;
use openraft::{EmptyNode, alias};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

pub(crate) type CatalogResult = Result<Outcome, Rejection>;

openraft::declare_raft_types!(
    /// A node ID is the number of a `RouterId`. Addresses are in the catalog, not in memberships.
    pub(crate) TypeConfig: D = Proposal, R = CatalogResult, NodeId = NodeId, Node = EmptyNode
);

pub(crate) type NodeId = u16;
pub(crate) type Entry = alias::EntryOf<TypeConfig>;
pub(crate) type LogId = alias::LogIdOf<TypeConfig>;
pub(crate) type StoredMembership = alias::StoredMembershipOf<TypeConfig>;
pub(crate) type Vote = alias::VoteOf<TypeConfig>;
pub(crate) type Metrics = openraft::RaftMetrics<TypeConfig>;

/// Tells apart the entries that a rolled-back cluster has given one log ID.
pub(crate) fn hash_entry(entry: &Entry) -> u64 {
    xxh3_64(&postcard::to_vec(entry).expect("entries have an encoding"))
}

/// The same in every attempt to commit one command.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ProposalId {
    /// The proposer's last applied index at its first attempt.
    pub(crate) base_index: u64,
    pub(crate) nonce: u128,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Proposal {
    pub(crate) id: ProposalId,
    /// The leader's clock, unless most routers agree on another time.
    pub(crate) time: WallTime,
    pub(crate) command: Command,
}

impl fmt::Display for Proposal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "proposal {:x}", self.id.nonce)
    }
}

/// Omits the command, which may hold megabytes.
impl fmt::Debug for Proposal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}
