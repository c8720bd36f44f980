//! Replication of the catalog with openraft.
//!
//! Raft is on the upload and administration paths only. Seeks and repair read the local replica.

pub(crate) mod clocks;
pub(crate) mod conflicts;
mod freshness;
mod handler;
pub(crate) mod leader;
pub(crate) mod messages;
mod network;
mod probe;
mod propagation;
mod proposals;
pub(crate) mod recovery;
mod replacement;
mod replica;
pub(crate) mod rpc;
pub(crate) mod state_machine;
pub(crate) mod term;

pub(crate) use self::replica::Replica;
