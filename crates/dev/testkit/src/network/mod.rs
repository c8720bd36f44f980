//! The network of a scenario, which `bench` emulates and `sim` simulates.

mod access_link;
mod internet;

pub use self::{
    access_link::{AccessLink, Nat, PeerKind, compute_failed_pair_ratio},
    internet::Internet,
};
