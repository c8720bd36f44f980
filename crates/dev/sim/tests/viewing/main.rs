//! Reads in virtual time.

mod bulk;
mod capabilities;
mod failover;
mod fixture;
mod nat;
mod packet_loss;
mod peer;
mod premiere;
mod rebalancing;
mod relayed_start;
mod tampering;
mod versions;
