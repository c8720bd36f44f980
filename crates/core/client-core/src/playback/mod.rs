//! Turns a [`Reader`](crate::reader::Reader)'s verified ciphertext into Media Source appends.

mod adaptation;
mod conditions;
mod events;
mod fragments;
mod keyframe;
mod load;
mod overload;
mod policy;
mod source;
mod stream;
#[cfg(test)]
mod tests;
mod throughput;
mod tracks;
mod writer;

pub use conditions::{Buffering, PlayerConditions};
pub use events::{StreamEvent, StreamRequest};
pub use keyframe::{Keyframe, KeyframeProgress, KeyframeRead};
pub use load::MediaError;
pub use policy::{PlaybackPolicy, PlayerState};
pub use source::ChunkSource;
pub use stream::Stream;
pub use tracks::TrackSelection;
pub use writer::{ChunkWriter, MediaSourceWriter, WriteContext};
