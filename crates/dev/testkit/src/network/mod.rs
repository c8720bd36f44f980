//! The network of a scenario, which `bench` emulates and `sim` simulates.

mod access_link;
mod congestion;
mod delivery_rate;
mod flow;
mod internet;
mod queue;
mod socket;

pub use self::{
    access_link::{AccessLink, Nat, PeerKind, compute_failed_pair_ratio},
    congestion::Algorithm,
    flow::{Flow, Path, Transmission},
    internet::Internet,
    queue::LinkQueue,
    socket::{get_send_buffer_length, get_wire_length},
};
