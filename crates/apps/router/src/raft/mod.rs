//! Replication of the catalog with openraft.
//!
//! Raft is on the upload and administration paths only. Seeks and repair read the local replica.

mod freshness;
mod handler;
pub(crate) mod leader;
mod network;
mod probe;
mod propagation;
mod proposals;
pub(crate) mod recovery;
mod replica;
pub(crate) mod rpc;
pub(crate) mod state_machine;

use blindcast_catalog::{Outcome, Rejection};
use openraft::{EmptyNode, alias};

pub(crate) use self::replica::Replica;
use self::state_machine::{Proposal, StateMachine};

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
pub(crate) type Raft = openraft::Raft<TypeConfig, StateMachine>;
pub(crate) type Metrics = openraft::RaftMetrics<TypeConfig>;
