//! Reads in virtual time.

mod failover;
mod fixture;
mod premiere;
mod rebalancing;
mod tampering;
