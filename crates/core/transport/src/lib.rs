//! The parts of a driver that need no I/O: the native and browser drivers share them.

mod description;
mod fair_queue;
mod frame;
mod limits;
mod multiplexer;
mod pacer;
pub mod range;
mod request_queue;
mod saturation;
mod schedule;
mod sctp;
mod sdp;
pub mod shaping;
mod shared_frame;
pub mod socket;
mod traffic;

pub use description::{
    Candidate, CandidateAddress, CandidateKind, Description, DescriptionError, DtlsRole,
};
pub use fair_queue::{FairQueue, MAX_INPUTS_PER_TURN};
pub use frame::{Frame, FrameError, MAX_FRAME_LENGTH, peek_control_messages};
pub use limits::{ConnectionError, Limits};
pub use multiplexer::{ConnectionKind, MAX_BUFFERED_LENGTH, Multiplexer, Tap, Transmit};
pub use request_queue::RequestQueue;
pub use sctp::{SctpAssociation, SctpError};
pub use shared_frame::SharedFrame;
pub use traffic::{Traffic, TrafficCounters};
