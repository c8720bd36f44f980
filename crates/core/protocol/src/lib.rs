//! Wire messages, their limits, and the contract between state machines and drivers.

pub mod archive;
pub mod capability;
pub mod health;
pub mod invitation;
pub mod locate;
mod located_chunks;
pub mod mesh;
pub mod message;
pub mod nat;
pub mod node;
pub mod owner;
pub mod range;
pub mod seek_layout;
pub mod session;
pub mod signal;
pub mod storage;
pub mod time;
pub mod transfer;
pub mod upgrade;

pub use message::{Message, Priority, RequestId};
pub use node::{ConnectionId, EgressRate, Input, Node, Outbox, Output};
pub use session::{PeerAddress, RouterId};
pub use time::{Timestamp, WallTime};
