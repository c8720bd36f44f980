//! The sans-IO state machines of viewers and owners.

pub mod owner;
pub mod playback;
pub mod reader;
