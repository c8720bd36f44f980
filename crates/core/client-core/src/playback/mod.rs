//! Turns a [`Reader`](crate::reader::Reader)'s verified ciphertext into Media Source appends.

mod fragments;
mod load;
mod policy;
mod stream;
#[cfg(test)]
mod tests;

pub use load::MediaError;
pub use policy::{PlaybackPolicy, PlayerState};
pub use stream::{ChunkSource, Stream, StreamEvent, StreamRequest, TrackSelection};
