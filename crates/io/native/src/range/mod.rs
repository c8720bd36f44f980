//! Connections to range endpoints, opened and accepted.

mod client;
mod link;
mod table;

pub(crate) use client::connect_range;
pub use link::{RangeChunk, RangeConnection, RangeResponse};
pub(crate) use table::{RangeInbox, RangeLinks};
