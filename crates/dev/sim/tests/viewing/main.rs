//! Reads in virtual time.

mod failover;
mod fixture;
mod packet_loss;
mod premiere;
mod rebalancing;
mod tampering;
